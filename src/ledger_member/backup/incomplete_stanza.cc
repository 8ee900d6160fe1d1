#include "ledger_member/backup/incomplete_stanza.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <future>
#include <span>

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
  bool operator==(const StoredObject&) const = default;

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

absl::StatusOr<std::string> RunRepositoryCommand(const MemberConfig& config,
                                                 int key, CommandLine arguments,
                                                 std::string input = "") {
  arguments.insert(arguments.begin(), absl::StrCat("--repo=", key));
  return ReadProgramOutput({.command = BuildBackupCommand(config, arguments),
                            .input = std::move(input)});
}

absl::Status CopyObject(const MemberConfig& config, int key,
                        const StoredObject& object) {
  ASSIGN_OR_RETURN(
      std::string content,
      RunRepositoryCommand(config, key, {"repo-get", "--raw", object.name}));
  if (content.size() != object.size) {
    return absl::DataLossError(
        absl::StrCat("repo-get returned ", content.size(), " bytes of ",
                     object.name, "; expected ", object.size));
  }
  return RunRepositoryCommand(
             config, key, {"repo-put", "--raw", "incomplete-" + object.name},
             std::move(content))
      .status();
}

absl::Status RunForEachObject(
    std::span<const StoredObject> objects,
    const std::function<absl::Status(const StoredObject&)>& action) {
  std::atomic<size_t> next_index = 0;
  std::array<std::future<absl::Status>, kMoveThreadCount> results;
  for (std::future<absl::Status>& result : results) {
    result = std::async(std::launch::async, [&]() -> absl::Status {
      for (size_t index; (index = next_index++) < objects.size();) {
        RETURN_IF_ERROR(action(objects[index]));
      }
      return absl::OkStatus();
    });
  }
  for (auto& result : results) RETURN_IF_ERROR(result.get());
  return absl::OkStatus();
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

// Object storage has no rename. All objects are copied before any is removed,
// so a backup is always whole under one of its names. The destinations are
// fixed, so a later call continues an interrupted one.
absl::Status MoveObjects(const MemberConfig& config, int key) {
  ASSIGN_OR_RETURN(auto objects, ListStaleObjects(config, key));
  if (objects.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(
      RunForEachObject(objects, std::bind_front(CopyObject, config, key)));
  // An operator may have restored the info files meanwhile.
  ASSIGN_OR_RETURN(const auto current_objects, ListStaleObjects(config, key));
  if (current_objects != objects) return absl::OkStatus();
  const auto remove_object = [&](const StoredObject& object) {
    return RunRepositoryCommand(config, key, {"repo-rm", object.name}).status();
  };
  // A manifest marks its backup as complete, so it is removed first.
  const auto first_other = std::partition(
      objects.begin(), objects.end(), [](const StoredObject& object) {
        return object.name.ends_with("/backup.manifest");
      });
  RETURN_IF_ERROR(
      RunForEachObject({objects.begin(), first_other}, remove_object));
  RETURN_IF_ERROR(
      RunForEachObject({first_other, objects.end()}, remove_object));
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
  RenameStanzaDirectories(options.at(prefix + "-path"));
  return absl::OkStatus();
}

}  // namespace moeserve::ledger_member
