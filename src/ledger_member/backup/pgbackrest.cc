#include "ledger_member/backup/pgbackrest.h"

#include <charconv>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "base/file.h"
#include "base/status_macros.h"
#include "ledger_member/io/observer.h"

namespace moeserve::ledger_member {
namespace {

// Returns N for an option repoN-NAME, and otherwise 0.
int GetRepositoryKey(const std::string& name) {
  int key = 0;
  return name.starts_with("repo") &&
                 absl::SimpleAtoi(name.substr(4, name.find('-') - 4), &key)
             ? key
             : 0;
}

}  // namespace

absl::StatusOr<BackupOptions> ReadBackupOptions(const MemberConfig& config) {
  if (!config.HasBackups()) {
    return absl::FailedPreconditionError("the inventory has no table [backup]");
  }
  ASSIGN_OR_RETURN(const std::string text, ReadFile(config.backup_config_file));
  // Boost's INI parser refuses the repeated keys of pgBackRest's format.
  std::map<std::string, BackupOptions> sections;
  std::string section;
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line[0] == '#') continue;
    if (line[0] == '[') {
      section = std::string(line);
      continue;
    }
    std::pair<std::string, std::string> option =
        absl::StrSplit(line, absl::MaxSplits('=', 1));
    absl::StripAsciiWhitespace(&option.first);
    absl::StripAsciiWhitespace(&option.second);
    sections[section][option.first] = option.second;
  }
  sections["[moeserve]"].merge(sections["[global]"]);
  return sections["[moeserve]"];
}

std::vector<int> ListRepositoryKeys(const BackupOptions& options) {
  std::set<int> keys;
  for (const auto& [name, value] : options) keys.insert(GetRepositoryKey(name));
  keys.erase(0);
  return {keys.begin(), keys.end()};
}

absl::StatusOr<uint64_t> GetMaxQueueBytes(const BackupOptions& options) {
  const std::string value =
      options.contains(kQueueOption) ? options.at(kQueueOption) : "";
  const std::string text = absl::AsciiStrToLower(value);
  uint64_t count = 0;
  const auto [unit, error] =
      std::from_chars(text.data(), text.data() + text.size(), count);
  int shift = 0;  // pgBackRest's units are all binary.
  for (const std::string prefix : {"", "k", "m", "g", "t", "p"}) {
    if (error == std::errc() && (unit == prefix || unit == prefix + "b" ||
                                 (shift > 0 && unit == prefix + "ib"))) {
      return count << shift;
    }
    shift += 10;
  }
  return absl::InvalidArgumentError(
      absl::StrCat(kQueueOption, " must be a size such as 16GiB; got ", value));
}

CommandLine BuildBackupCommand(const MemberConfig& config,
                               const CommandLine& arguments) {
  CommandLine command = {kBackupProgram,
                         "--config=" + config.backup_config_file.string(),
                         "--stanza=moeserve"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

Invocation BuildInvocation(const BackupOptions& options,
                           const CommandLine& arguments) {
  Invocation invocation{{kBackupProgram, "--no-config", "--stanza=moeserve"}};
  invocation.command.insert(invocation.command.end(), arguments.begin(),
                            arguments.end());
  for (const auto& [name, value] : options) {
    if (name.starts_with("tls-server-")) continue;
    invocation
        .variables["PGBACKREST_" + absl::AsciiStrToUpper(absl::StrReplaceAll(
                                       name, {{"-", "_"}}))] = value;
  }
  return invocation;
}

BackupOptions SelectRepositoryOptions(BackupOptions options, int key) {
  std::erase_if(options, [&](const auto& option) {
    const int option_key = GetRepositoryKey(option.first);
    return option.first == kQueueOption ||
           (option_key != 0 && option_key != key);
  });
  // For one asynchronous process per repository.
  for (const char* name : {"lock-path", "spool-path"}) {
    absl::StrAppend(&options[name], "-repo", key);
  }
  return options;
}

absl::Status CheckArchive(const MemberConfig& config) {
  ASSIGN_OR_RETURN(BackupOptions options, ReadBackupOptions(config));
  ASSIGN_OR_RETURN(const Member primary, FindPrimaryMember(config));
  fs::current_path(config.state_directory);
  for (size_t number = 2; number <= config.members.size(); ++number) {
    const std::string prefix = absl::StrCat("pg", number, "-");
    if (options[prefix + "host"] == primary.host) continue;
    std::erase_if(options, [&](const auto& option) {
      return option.first.starts_with(prefix);
    });
  }
  ASSIGN_OR_RETURN(
      const int exit_code,
      RunProgram(BuildInvocation(options, {"--no-backup-standby", "check"})));
  if (exit_code == 0) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("pgbackrest check exited with status ", exit_code));
}

}  // namespace moeserve::ledger_member
