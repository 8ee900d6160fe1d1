#include "ledger_member/backup/repository.h"

#include <spdlog/spdlog.h>

#include <future>

#include "absl/strings/str_split.h"
#include "base/catch_exceptions.h"
#include "base/json/json_fields.h"

namespace moeserve::ledger_member {
namespace {

constexpr int kUnreadableStatusCode = 99;  // In the output of `info`.
constexpr size_t kChecksumDigitCount = 40;

std::string FormatArchivePath(const Repository& repository,
                              const std::string& name) {
  return absl::StrCat("archive/moeserve/", repository.archive_id,
                      name.empty() ? "" : "/", name);
}

// The name has a checksum, and may have the suffix of a compression.
bool IsArchivedSegment(const std::string& name) {
  const std::vector<std::string> parts =
      absl::StrSplit(name, absl::ByAnyChar("-."));
  return (parts.size() == 2 || parts.size() == 3) && IsSegmentName(parts[0]) &&
         parts[1].size() == kChecksumDigitCount;
}

Backup ParseBackup(const json::value& entry) {
  return {.label = std::string(GetJsonString(entry, "/label")),
          .type = std::string(GetJsonString(entry, "/type")),
          .start_time = entry.at_pointer("/timestamp/start").as_int64(),
          .stop_time = entry.at_pointer("/timestamp/stop").as_int64(),
          .first_segment = std::string(GetJsonString(entry, "/archive/start")),
          .timeline = GetTimeline(GetJsonString(entry, "/archive/stop")),
          .stop_lsn = ParseLsn(GetJsonString(entry, "/lsn/stop"))};
}

Repository ParseRepository(int key, const json::value& stanza) {
  Repository repository{key};
  if (stanza.at_pointer("/repo/0/status/code") == kUnreadableStatusCode) {
    repository.error = GetJsonString(stanza, "/repo/0/status/message");
    return repository;
  }
  // `stanza-upgrade` adds a database, and only the last one receives WAL.
  int64_t database_id = 0;
  for (const json::value& entry : GetJsonArray(stanza, "/db")) {
    if (entry.at("repo-key") == key &&
        entry.at("id").as_int64() > database_id) {
      database_id = entry.at("id").as_int64();
      repository.system_id = entry.at("system-id").to_number<uint64_t>();
    }
  }
  if (database_id == 0) return repository;
  const json::object database = {{"id", database_id}, {"repo-key", key}};
  for (const json::value& entry : GetJsonArray(stanza, "/archive")) {
    if (entry.at("database") != database) continue;
    repository.archive_id = GetJsonString(entry, "/id");
    repository.last_segment = GetJsonString(entry, "/max");
  }
  for (const json::value& entry : GetJsonArray(stanza, "/backup")) {
    repository.has_manual_backup |=
        FindJson(entry, absl::StrCat("/annotation/", kScheduledAnnotation)) ==
        nullptr;
    if (entry.at("database") == database) {
      repository.backups.push_back(ParseBackup(entry));
    }
  }
  return repository;
}

Repository FetchRepository(const MemberConfig& config, int key,
                           Duration timeout) {
  const auto repository = CatchExceptions([&]() -> absl::StatusOr<Repository> {
    ASSIGN_OR_RETURN(
        const std::string output,
        QueryRepository(config, key, {"--output=json", "info"}, timeout));
    ASSIGN_OR_RETURN(const json::value stanzas, ParseJson(output));
    return ParseRepository(key, stanzas.at(0));
  });
  return repository.value_or(Repository{
      .key = key,
      .error = std::string(repository.status().message()),
      .has_timed_out = absl::IsDeadlineExceeded(repository.status())});
}

}  // namespace

absl::StatusOr<std::string> QueryRepository(const MemberConfig& config, int key,
                                            CommandLine arguments,
                                            Duration timeout) {
  arguments.insert(arguments.begin(), absl::StrCat("--repo=", key));
  return ReadProgramOutput(
      {.command = BuildBackupCommand(config, arguments), .timeout = timeout});
}

absl::StatusOr<std::vector<Repository>> FetchRepositories(
    const MemberConfig& config, Duration timeout) {
  ASSIGN_OR_RETURN(const BackupOptions options, ReadBackupOptions(config));
  std::vector<std::future<Repository>> results;
  for (const int key : ListRepositoryKeys(options)) {
    results.push_back(std::async(std::launch::async, FetchRepository,
                                 std::cref(config), key, timeout));
  }
  std::vector<Repository> repositories;
  for (std::future<Repository>& result : results) {
    const Repository& repository = repositories.emplace_back(result.get());
    if (!repository.error.empty()) {
      spdlog::error("repo{} cannot be read: {}", repository.key,
                    repository.error);
    }
  }
  return repositories;
}

absl::StatusOr<std::vector<std::string>> ListArchive(
    const MemberConfig& config, const Repository& repository,
    const std::string& directory) {
  ASSIGN_OR_RETURN(
      const std::string output,
      QueryRepository(config, repository.key,
                      {"repo-ls", FormatArchivePath(repository, directory)}));
  std::vector<std::string> names =
      absl::StrSplit(output, '\n', absl::SkipEmpty());
  if (directory.empty()) return names;
  std::erase_if(names, std::not_fn(IsArchivedSegment));
  for (std::string& name : names) name.resize(kSegmentNameSize);
  return names;
}

absl::StatusOr<std::string> FetchHistoryFile(const MemberConfig& config,
                                             const Repository& repository,
                                             uint32_t timeline) {
  return QueryRepository(
      config, repository.key,
      {"repo-get",
       FormatArchivePath(repository, FormatHistoryFileName(timeline))});
}

}  // namespace moeserve::ledger_member
