#include "ledger_member/io/patroni_client.h"

#include "absl/strings/escaping.h"
#include "ledger_member/io/http_request.h"
#include "ledger_member/io/sql_session.h"

namespace moeserve::ledger_member {
namespace {

absl::StatusOr<std::string> CallPatroni(const MemberConfig& config,
                                        const Member& member,
                                        const std::string& method,
                                        const std::string& path,
                                        const std::string& body = "") {
  MemberRequest request{.host = member.host,
                        .port = member.patroni_port,
                        .has_tls = config.has_postgres_tls,
                        .method = method,
                        .target = path,
                        .body = body,
                        .timeout = kRequestTimeout};
  if (method != "GET") {
    request.headers["Authorization"] =
        "Basic " +
        absl::Base64Escape("patroni:" + config.passwords.at("patroni"));
  }
  ASSIGN_OR_RETURN(MemberResponse response, SendRequest(config, request));
  if (response.status < 300) return std::move(response.body);
  return absl::UnavailableError(absl::StrCat(
      method, " ", path, " returned ", response.status, ": ", response.body));
}

}  // namespace

absl::StatusOr<json::value> FetchPatroniStatus(const MemberConfig& config,
                                               const Member& member) {
  ASSIGN_OR_RETURN(const std::string body,
                   CallPatroni(config, member, "GET", "/patroni"));
  ASSIGN_OR_RETURN(json::value status, ParseJson(body));
  if (GetJsonString(status, "/role").empty()) {
    return absl::UnavailableError("GET /patroni returned no role: " + body);
  }
  return status;
}

bool IsPatroniAlive(const MemberConfig& config, const Member& member) {
  return CallPatroni(config, member, "GET", "/liveness").ok();
}

absl::Status WakePatroni(const MemberConfig& config, const Member& member) {
  // Every patch does that. This one removes a setting that does not exist.
  return CallPatroni(config, member, "PATCH", "/config", R"({"wakeup": null})")
      .status();
}

absl::Status RequestClone(const MemberConfig& config) {
  return CallPatroni(config, config.GetLocalMember(), "POST", "/reinitialize")
      .status();
}

}  // namespace moeserve::ledger_member
