#include "ledger_member/io/etcd_client.h"

#include <spdlog/spdlog.h>

#include <set>

#include "absl/strings/str_join.h"
#include "ledger_member/io/http_request.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::milliseconds kEtcdRetryDelay(500);

void CollectKeys(const json::value& node, Keyspace::value_type& keys) {
  for (const json::value& child : GetJsonArray(node, "/nodes")) {
    CollectKeys(child, keys);
  }
  if (FindJson(node, "/value") != nullptr) {
    keys[std::string(GetJsonString(node, "/key"))] = {
        std::string(GetJsonString(node, "/value")),
        GetJsonNumber(node, "/modifiedIndex")};
  }
}

}  // namespace

absl::StatusOr<json::value> RequestEtcd(const MemberConfig& config,
                                        const Member& member,
                                        const EtcdRequest& request) {
  ASSIGN_OR_RETURN(
      const MemberResponse response,
      SendRequest(
          config,
          {.host = member.host,
           .port = member.etcd_port,
           .method = request.method,
           .target = request.path,
           .headers = {{"Content-Type", "application/json"}},
           .body = request.body.is_null() ? "" : json::serialize(request.body),
           .timeout = request.timeout,
           .reuses_connection = request.method == "GET"}));
  if (!std::set<unsigned>{200, 201, 204, 404, 409, 410, 412}.contains(
          response.status)) {
    return absl::UnavailableError(
        absl::StrCat("status ", response.status, ": ", response.body));
  }
  return ParseJson(response.body.empty() ? "{}" : response.body);
}

absl::StatusOr<json::value> CallEtcdUntil(const MemberConfig& config,
                                          const EtcdRequest& request,
                                          TimePoint deadline) {
  std::vector<Member> members = config.ListPeers();
  members.insert(members.begin(), config.GetLocalMember());
  while (true) {
    std::vector<std::string> errors;
    for (const Member& member : members) {
      auto response = RequestEtcd(config, member, request);
      if (response.ok()) return response;
      errors.push_back(
          absl::StrCat(member.name, ": ", response.status().message()));
    }
    if (GetBootTime() > deadline) {
      return absl::DeadlineExceededError("etcd has no quorum: " +
                                         absl::StrJoin(errors, "; "));
    }
    spdlog::info("waiting for etcd: {}", absl::StrJoin(errors, "; "));
    SleepFor(kEtcdRetryDelay);
  }
}

json::value CallEtcd(const MemberConfig& config, const EtcdRequest& request) {
  return *CallEtcdUntil(config, request, TimePoint::max());
}

std::string ReadKey(const MemberConfig& config, const std::string& key) {
  return std::string(GetJsonString(
      CallEtcd(config, {.path = FormatKeyPath(key, {{"quorum", "true"}})}),
      "/node/value"));
}

void WriteKey(const MemberConfig& config, const std::string& key,
              const std::string& value) {
  CallEtcd(config, {"PUT", FormatKeyPath(key, {{"value", value}})});
}

void DeleteKey(const MemberConfig& config, const std::string& key,
               const Settings& conditions) {
  CallEtcd(config, {"DELETE", FormatKeyPath(key, conditions)});
}

std::string FormatKeyPath(const std::string& key, const Settings& parameters) {
  return absl::StrCat("/v2/keys/service/", kScope, "/", key, "?",
                      FormatQuery(parameters));
}

Keyspace FetchKeyspace(const MemberConfig& config, const Member& member,
                       Duration timeout) {
  const auto response = RequestEtcd(
      config, member,
      {.path = "/v2/keys?quorum=true&recursive=true", .timeout = timeout});
  const json::value* root =
      response.ok() ? FindJson(*response, "/node") : nullptr;
  if (root == nullptr) return std::nullopt;
  Keyspace::value_type keys;
  CollectKeys(*root, keys);
  return keys;
}

}  // namespace moeserve::ledger_member
