#ifndef MOESERVE_LEDGER_MEMBER_IO_MEMBER_CONFIG_H_
#define MOESERVE_LEDGER_MEMBER_IO_MEMBER_CONFIG_H_

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace moeserve::ledger_member {

namespace fs = std::filesystem;

struct Member {
  std::string name;
  std::string host;  // An IP address.
  uint16_t postgres_port = 0;
  uint16_t patroni_port = 0;
  uint16_t etcd_port = 0;
  uint16_t etcd_peer_port = 0;
  uint16_t monitor_port = 0;
};

using Settings = std::map<std::string, std::string>;

// ledger-member.json, which `moeserve up` or the deployment generator writes.
// Its paths are relative to its directory.
struct MemberConfig {
  static absl::StatusOr<MemberConfig> Load(const fs::path& file);

  // `member_name` must be that of a member.
  const Member& GetMember(const std::string& member_name) const;
  const Member& GetLocalMember() const { return GetMember(name); }
  std::vector<Member> ListPeers() const;
  fs::path GetDataDirectory() const { return state_directory / "data"; }
  fs::path GetWalDirectory() const { return GetDataDirectory() / "pg_wal"; }
  bool HasDatabase() const;
  bool HasBackups() const { return !backup_config_file.empty(); }
  // Returns the libpq options of connections to any member.
  Settings GetTlsOptions() const;

  fs::path file;
  std::string name;
  std::vector<Member> members;
  Settings passwords;  // Of the users postgres, replicator and patroni.
  fs::path state_directory;
  fs::path etcd_directory;
  fs::path postgres_directory;  // Of PostgreSQL's programs.
  fs::path program_file;        // moeserve, which the hooks run.
  fs::path authority_file;
  fs::path certificate_file;
  fs::path key_file;
  // Also of Patroni's API. etcd always uses TLS.
  bool has_postgres_tls = false;
  bool has_watchdog = false;
  // Of PostgreSQL; `patronictl edit-config` overrides them.
  Settings default_parameters;
  std::vector<std::string> client_hosts;  // May log in as moeserve.

  // These are optional.
  fs::path library_directory;   // LD_LIBRARY_PATH of `program_file`.
  fs::path bootstrap_file;      // SQL to run in a new database.
  fs::path backup_config_file;  // Of pgBackRest.
};

// Ignores the other fields, which a later release may have installed.
absl::StatusOr<std::vector<std::string>> LoadClientHosts(const fs::path& file);

// Returns the name that Patroni gives to the member's replication slot.
std::string FormatSlotName(const std::string& member_name);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_MEMBER_CONFIG_H_
