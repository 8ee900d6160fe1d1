#include "ledger_member/restore_calls.h"

#include "base/catch_exceptions.h"
#include "ledger_member/backup/repository.h"
#include "ledger_member/confirmed_position.h"
#include "ledger_member/data_directory.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/timeline_files.h"

namespace moeserve::ledger_member {
namespace {

using CallResult = absl::StatusOr<json::value>;

template <typename Value>
Value GetArgument(const json::value& arguments, size_t index) {
  return json::value_to<Value>(arguments.at(index));
}

CallResult EncodeResult(const absl::Status& status) {
  RETURN_IF_ERROR(status);
  return json::value();
}

template <typename Value>
CallResult EncodeResult(const absl::StatusOr<Value>& value) {
  RETURN_IF_ERROR(value.status());
  return json::value_from(*value);
}

json::value EncodeRepository(const Repository& repository) {
  json::array backups;
  for (const Backup& backup : repository.backups) {
    backups.push_back({{"repository_key", repository.key},
                       {"label", backup.label},
                       {"type", backup.type},
                       {"start_time", backup.start_time},
                       {"stop_time", backup.stop_time},
                       {"first_segment", backup.first_segment},
                       {"timeline", backup.timeline},
                       {"stop_lsn", backup.stop_lsn},
                       {"system_id", repository.system_id}});
  }
  return {{"key", repository.key},
          {"error", repository.error},
          {"backups", backups},
          {"archive_id", repository.archive_id},
          {"last_segment", repository.last_segment},
          {"system_id", repository.system_id},
          {"has_timed_out", repository.has_timed_out}};
}

// The arguments start with a timeline and its history file.
CallResult CallHistoryMethod(const std::string& method,
                             const json::value& arguments) {
  const History history(GetArgument<uint32_t>(arguments, 0),
                        GetArgument<std::string>(arguments, 1));
  const auto get_number = [&](size_t index) {
    return GetArgument<uint64_t>(arguments, 2 + index);
  };
  if (method == "list_entries") {
    json::array entries;
    for (const HistoryEntry& entry : history.entries()) {
      entries.push_back(
          {entry.timeline, entry.lsn, entry.reason, entry.switch_point});
    }
    return entries;
  }
  if (method == "find_loss_lsn") {
    const std::optional<Lsn> lsn = history.FindLossLsn(get_number(0));
    return lsn ? json::value(*lsn) : json::value();
  }
  if (method == "has_restore_or_loss") {
    return history.HasRestoreOrLoss(get_number(0));
  }
  if (method == "get_start_lsn") return history.GetStartLsn();
  if (method == "contains_position") {
    return history.ContainsPosition(get_number(0), get_number(1));
  }
  if (method == "format_segment") {
    return json::value(history.FormatSegment(get_number(0)));
  }
  return absl::InvalidArgumentError("unknown method of a history: " + method);
}

// The arguments start with a WAL directory.
CallResult CallWalDirectoryFunction(const std::string& function,
                                    const json::value& arguments) {
  const fs::path directory = GetArgument<std::string>(arguments, 0);
  if (function == "read_latest_history") {
    ASSIGN_OR_RETURN(const History history, ReadLatestHistory(directory));
    return json::array{history.timeline(), history.content()};
  }
  if (function == "mark_accepted_loss") {
    return EncodeResult(MarkAcceptedLoss(directory));
  }
  if (function == "mark_last_switch_as_loss") {
    return EncodeResult(MarkLastSwitchAsLoss(directory));
  }
  if (function == "mark_last_switch_as_restore") {
    return EncodeResult(MarkLastSwitchAsRestore(
        directory, GetArgument<std::string>(arguments, 1)));
  }
  return absl::InvalidArgumentError("unknown function of WAL: " + function);
}

// The arguments start with a repository's key and its archive ID.
CallResult CallRepositoryFunction(const MemberConfig& config,
                                  const std::string& function,
                                  const json::value& arguments) {
  const Repository repository{
      .key = GetArgument<int>(arguments, 0),
      .archive_id = GetArgument<std::string>(arguments, 1)};
  if (function == "list_archive") {
    return EncodeResult(ListArchive(config, repository,
                                    GetArgument<std::string>(arguments, 2)));
  }
  if (function == "fetch_history_file") {
    return EncodeResult(FetchHistoryFile(config, repository,
                                         GetArgument<uint32_t>(arguments, 2)));
  }
  return absl::InvalidArgumentError("unknown function of a repository: " +
                                    function);
}

CallResult CallMemberFunction(const MemberConfig& config,
                              const std::string& function,
                              const json::value& arguments) {
  if (function == "build_backup_command") {
    return json::value_from(
        BuildBackupCommand(config, json::value_to<CommandLine>(arguments)));
  }
  if (function == "read_backup_output") {
    return EncodeResult(
        ReadProgramOutput({.command = BuildBackupCommand(
                               config, json::value_to<CommandLine>(arguments)),
                           .timeout = kBackupCommandTimeout}));
  }
  if (function == "fetch_repositories") {
    ASSIGN_OR_RETURN(const auto repositories, FetchRepositories(config));
    json::array entries;
    for (const Repository& repository : repositories) {
      entries.push_back(EncodeRepository(repository));
    }
    return entries;
  }
  if (function == "fetch_system_id") {
    return json::value(ReadKey(config, kSystemIdKey));
  }
  if (function == "fetch_confirmed_position") {
    ASSIGN_OR_RETURN(const auto position, FetchConfirmedPosition(config));
    if (!position) return json::value();
    return json::array{json::value_from(position->switch_points),
                       position->lsn};
  }
  if (function == "skip_used_timelines") {
    return EncodeResult(
        SkipUsedTimelines(config, GetArgument<std::string>(arguments, 0),
                          GetArgument<uint32_t>(arguments, 1)));
  }
  if (function == "install_restored_data") {
    return EncodeResult(
        InstallRestoredData(config, GetArgument<uint64_t>(arguments, 0),
                            GetArgument<std::string>(arguments, 1)));
  }
  return absl::InvalidArgumentError("unknown function of a member: " +
                                    function);
}

CallResult CallFunction(const fs::path& config_file, const std::string& name,
                        const json::value& arguments) {
  const std::string group = name.substr(0, name.find('.'));
  const std::string function = name.substr(name.find('.') + 1);
  if (name == "position.contains") {
    const auto get_position = [&](size_t index) {
      return WalPosition{GetArgument<std::vector<Lsn>>(arguments, index),
                         GetArgument<Lsn>(arguments, index + 1)};
    };
    return get_position(0).Contains(get_position(2));
  }
  if (group == "history") return CallHistoryMethod(function, arguments);
  if (group == "wal") return CallWalDirectoryFunction(function, arguments);
  ASSIGN_OR_RETURN(const auto config, MemberConfig::Load(config_file));
  return group == "repository"
             ? CallRepositoryFunction(config, function, arguments)
             : CallMemberFunction(config, function, arguments);
}

}  // namespace

std::string CallForRestore(const fs::path& config_file,
                           const std::string& function,
                           const std::string& arguments) {
  const CallResult result = CatchExceptions([&] {
    return CallFunction(config_file, function, json::parse(arguments));
  });
  return json::serialize(
      result.ok()
          ? json::object{{"result", *result}}
          : json::object{{"error", std::string(result.status().message())}});
}

}  // namespace moeserve::ledger_member
