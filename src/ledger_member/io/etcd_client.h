#ifndef MOESERVE_LEDGER_MEMBER_IO_ETCD_CLIENT_H_
#define MOESERVE_LEDGER_MEMBER_IO_ETCD_CLIENT_H_

#include <string>

#include "base/clock.h"
#include "base/json/json_fields.h"
#include "ledger_member/io/member_config.h"
#include "ledger_member/rules/etcd_rule.h"

namespace moeserve::ledger_member {

// Calls version 2 of etcd's API.

inline constexpr const char* kScope = "moeserve";  // Of Patroni's keys.
inline constexpr const char* kLeaderKey = "leader";
// Patroni exits if the data directory has another one.
inline constexpr const char* kSystemIdKey = "initialize";
// A member of a new cluster answers only once it has a quorum.
inline constexpr std::chrono::seconds kEtcdProbeTimeout(1);

struct EtcdRequest {
  std::string method = "GET";
  std::string path;
  json::value body;
  Duration timeout = std::chrono::seconds(3);
};

// Returns the JSON body, also if the key or member is absent or a precondition
// fails. After an error, the request must be repeated.
absl::StatusOr<json::value> RequestEtcd(const MemberConfig& config,
                                        const Member& member,
                                        const EtcdRequest& request);

// Like RequestEtcd(), but tries the members in turn, the local one first, until
// one answers. Fails after a round that ends after `deadline`.
absl::StatusOr<json::value> CallEtcdUntil(const MemberConfig& config,
                                          const EtcdRequest& request,
                                          TimePoint deadline);

// These wait for a quorum, however long that takes.
json::value CallEtcd(const MemberConfig& config, const EtcdRequest& request);
// Returns "" if the key has no value.
std::string ReadKey(const MemberConfig& config, const std::string& key);
void WriteKey(const MemberConfig& config, const std::string& key,
              const std::string& value);
void DeleteKey(const MemberConfig& config, const std::string& key,
               const Settings& conditions = {});

// Returns the path of one of Patroni's keys.
std::string FormatKeyPath(const std::string& key, const Settings& parameters);

// Returns the result of a quorum read of all keys from `member`.
Keyspace FetchKeyspace(const MemberConfig& config, const Member& member,
                       Duration timeout = kEtcdProbeTimeout);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_ETCD_CLIENT_H_
