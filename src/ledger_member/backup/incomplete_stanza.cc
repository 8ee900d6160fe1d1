#include "ledger_member/backup/incomplete_stanza.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <future>

#include "base/json/json_fields.h"
#include "ledger_member/backup/repository.h"
#include "ledger_member/io/files.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::array kStanzaDirectories = {"archive/moeserve",
                                           "backup/moeserve"};
// Another member may still write to a stanza with a newer change.
constexpr int64_t kMinStanzaAgeSeconds = 30;
constexpr int kMoveThreadCount = 4;

struct StoredObject {
  std::string name;
  size_t size = 0;
};

bool IsInfoFile(const std::string& name) {
  return name.ends_with(".info") || name.ends_with(".info.copy");
}

void RenameStanzaDirectories(const fs::path& repository_path) {
  std::vector<fs::path> directories;
  for (const char* name : kStanzaDirectories) {
    const fs::path directory = repository_path / name;
    const std::vector<std::string> names = ListFileNames(directory);
    if (names.empty()) continue;
    if (std::ranges::any_of(names, IsInfoFile) ||
        GetFileAgeSeconds(directory) < kMinStanzaAgeSeconds) {
      return;
    }
    directories.push_back(directory);
  }
  for (const fs::path& directory : directories) {
    const fs::path destination =
        repository_path /
        absl::StrCat("incomplete-", directory.parent_path().filename().string(),
                     "-", GetUnixTime());
    fs::rename(directory, destination);
    spdlog::warn("moved the unusable {} to {}; you can delete it",
                 directory.string(), destination.string());
  }
}

// Removes `object` only after all its bytes are stored under the new name.
absl::Status MoveObject(const MemberConfig& config, int key,
                        const StoredObject& object) {
  const auto run = [&](CommandLine arguments, std::string input) {
    arguments.insert(arguments.begin(), absl::StrCat("--repo=", key));
    return ReadProgramOutput({.command = BuildBackupCommand(config, arguments),
                              .input = std::move(input)});
  };
  ASSIGN_OR_RETURN(std::string content,
                   run({"repo-get", "--raw", object.name}, ""));
  if (content.size() != object.size) {
    return absl::DataLossError(
        absl::StrCat("repo-get returned ", content.size(), " bytes of ",
                     object.name, "; expected ", object.size));
  }
  RETURN_IF_ERROR(run({"repo-put", "--raw", "incomplete-" + object.name},
                      std::move(content))
                      .status());
  return run({"repo-rm", object.name}, "").status();
}

// Returns none if the stanza is initialized or has changed recently.
absl::StatusOr<std::vector<StoredObject>> ListStaleObjects(
    const MemberConfig& config, int key) {
  std::vector<StoredObject> objects;
  for (const char* directory : kStanzaDirectories) {
    ASSIGN_OR_RETURN(
        const std::string output,
        QueryRepository(config, key,
                        {"repo-ls", "--recurse", "--output=json", directory}));
    ASSIGN_OR_RETURN(const json::object entries, ParseJsonObject(output));
    for (const auto& entry : entries) {
      if (GetJsonString(entry.value(), "/type") != "file") continue;
      std::string name = absl::StrCat(directory, "/", entry.key_c_str());
      if (IsInfoFile(name) ||
          GetUnixTime() - GetJsonNumber(entry.value(), "/time") <
              kMinStanzaAgeSeconds) {
        return std::vector<StoredObject>();
      }
      objects.push_back(
          {std::move(name), entry.value().at("size").to_number<size_t>()});
    }
  }
  return objects;
}

// Object storage has no rename. A move by copying is not atomic, so it must not
// split a complete backup. The destinations are fixed, so a later call
// continues an interrupted one.
absl::Status MoveObjects(const MemberConfig& config, int key) {
  ASSIGN_OR_RETURN(const auto objects, ListStaleObjects(config, key));
  if (objects.empty()) return absl::OkStatus();
  for (const StoredObject& object : objects) {
    if (!object.name.ends_with("/backup.manifest")) continue;
    return absl::FailedPreconditionError(absl::StrCat(
        "it has no info file, but ", object.name,
        " belongs to a complete backup; restore the info files, or move ",
        kStanzaDirectories[0], " and ", kStanzaDirectories[1]));
  }
  std::atomic<size_t> next_index = 0;
  std::array<std::future<absl::Status>, kMoveThreadCount> results;
  for (std::future<absl::Status>& result : results) {
    result = std::async(std::launch::async, [&]() -> absl::Status {
      for (size_t index; (index = next_index++) < objects.size();) {
        RETURN_IF_ERROR(MoveObject(config, key, objects[index]));
      }
      return absl::OkStatus();
    });
  }
  for (auto& result : results) RETURN_IF_ERROR(result.get());
  spdlog::warn(
      "moved {} unusable objects of repo{} to the prefix incomplete-; you can "
      "delete them",
      objects.size(), key);
  return absl::OkStatus();
}

}  // namespace

absl::Status MoveIncompleteStanza(const MemberConfig& config, int key,
                                  BackupOptions options) {
  const std::string prefix = absl::StrCat("repo", key);
  const std::string type = options[prefix + "-type"];
  if (!type.empty() && type != "posix" && type != "cifs") {
    return MoveObjects(config, key);
  }
  if (!options.contains(prefix + "-host")) {
    RenameStanzaDirectories(options.at(prefix + "-path"));
  }
  return absl::OkStatus();
}

}  // namespace moeserve::ledger_member
