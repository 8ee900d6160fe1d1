#include "ledger_member/io/member_config.h"

#include <unistd.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "base/file.h"
#include "base/json/json_fields.h"

namespace moeserve::ledger_member {
namespace {

absl::Status ReadMember(const json::value& entry, Member& member) {
  RETURN_IF_ERROR(ReadRequiredField(entry, "name", member.name));
  RETURN_IF_ERROR(ReadRequiredField(entry, "host", member.host));
  for (const auto& [name, port] :
       {std::pair{"postgres_port", &member.postgres_port},
        {"patroni_port", &member.patroni_port},
        {"etcd_port", &member.etcd_port},
        {"etcd_peer_port", &member.etcd_peer_port},
        {"monitor_port", &member.monitor_port}}) {
    RETURN_IF_ERROR(ReadRequiredField(entry, name, *port));
  }
  return absl::OkStatus();
}

absl::Status ReadPaths(const json::value& root, MemberConfig& config) {
  const fs::path directory = config.file.parent_path();
  for (const auto& [name, path, is_required] :
       {std::tuple{"state_directory", &config.state_directory, true},
        {"etcd_directory", &config.etcd_directory, true},
        {"postgres_directory", &config.postgres_directory, true},
        {"program_file", &config.program_file, true},
        {"authority_file", &config.authority_file, true},
        {"certificate_file", &config.certificate_file, true},
        {"key_file", &config.key_file, true},
        {"library_directory", &config.library_directory, false},
        {"bootstrap_file", &config.bootstrap_file, false},
        {"backup_config_file", &config.backup_config_file, false}}) {
    std::string text;
    RETURN_IF_ERROR(is_required ? ReadRequiredField(root, name, text)
                                : ReadOptionalField(root, name, text));
    if (!text.empty()) *path = text == "." ? directory : directory / text;
  }
  return absl::OkStatus();
}

absl::Status ReadConfigFields(const json::value& root, MemberConfig& config) {
  RETURN_IF_ERROR(ReadRequiredField(root, "name", config.name));
  for (const json::value& entry : GetJsonArray(root, "/members")) {
    RETURN_IF_ERROR(ReadMember(entry, config.members.emplace_back()));
  }
  if (std::ranges::count(config.members, config.name, &Member::name) != 1) {
    return absl::InvalidArgumentError(
        "name must be that of one entry of members; got " + config.name);
  }
  RETURN_IF_ERROR(ReadRequiredField(root, "passwords", config.passwords));
  for (const char* user : {"postgres", "replicator", "patroni"}) {
    if (!config.passwords.contains(user)) {
      return absl::InvalidArgumentError(absl::StrCat("passwords lacks ", user));
    }
  }
  RETURN_IF_ERROR(
      ReadRequiredField(root, "has_postgres_tls", config.has_postgres_tls));
  RETURN_IF_ERROR(ReadRequiredField(root, "has_watchdog", config.has_watchdog));
  RETURN_IF_ERROR(
      ReadRequiredField(root, "default_parameters", config.default_parameters));
  RETURN_IF_ERROR(ReadRequiredField(root, "client_hosts", config.client_hosts));
  return ReadPaths(root, config);
}

}  // namespace

absl::StatusOr<MemberConfig> MemberConfig::Load(const fs::path& file) {
  // `moeserve up` may pass the directory as a descriptor, which Patroni's
  // children do not inherit.
  MemberConfig config{
      .file = absl::StrReplaceAll(
          fs::absolute(file).string(),
          {{"/proc/self/", absl::StrCat("/proc/", getpid(), "/")}})};
  ASSIGN_OR_RETURN(const json::value root, ReadJsonFile(config.file));
  const absl::Status status = ReadConfigFields(root, config);
  if (!status.ok()) return AddPathToError(file, status);
  return config;
}

const Member& MemberConfig::GetMember(const std::string& member_name) const {
  return *std::ranges::find(members, member_name, &Member::name);
}

std::vector<Member> MemberConfig::ListPeers() const {
  std::vector<Member> peers = members;
  std::erase_if(peers, [&](const Member& peer) { return peer.name == name; });
  return peers;
}

bool MemberConfig::HasDatabase() const {
  return fs::exists(GetDataDirectory() / "global/pg_control");
}

Settings MemberConfig::GetTlsOptions() const {
  if (!has_postgres_tls) return {{"sslmode", "disable"}};
  return {{"sslmode", "verify-full"}, {"sslrootcert", authority_file}};
}

absl::StatusOr<std::vector<std::string>> LoadClientHosts(const fs::path& file) {
  ASSIGN_OR_RETURN(const json::value root, ReadJsonFile(file));
  return GetJsonField<std::vector<std::string>>(root.get_object(),
                                                "client_hosts");
}

std::string FormatSlotName(const std::string& member_name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(member_name),
                             {{"-", "_"}, {".", "_"}});
}

}  // namespace moeserve::ledger_member
