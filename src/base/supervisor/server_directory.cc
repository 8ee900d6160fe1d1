#include "base/supervisor/server_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <thread>

#include "absl/strings/strip.h"
#include "base/clock.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLockTimeout = std::chrono::seconds(3);

// Keeps the owner of a directory that another user has used before.
absl::StatusOr<std::optional<Account>> ChooseAccount(const File& directory) {
  if (geteuid() != 0) return std::nullopt;
  struct stat status {};
  fstat(directory.descriptor(), &status);
  if (status.st_uid != 0) return Account{status.st_uid, status.st_gid};
  if (const passwd* user = getpwnam("postgres")) {
    return Account{user->pw_uid, user->pw_gid};
  }
  return absl::FailedPreconditionError(
      "PostgreSQL cannot run as root, and there is no postgres user; install "
      "the postgresql package");
}

bool AreParentsSearchable(fs::path path) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if ((fs::status(path).permissions() & fs::perms::others_exec) ==
        fs::perms::none) {
      return false;
    }
  }
  return true;
}

}  // namespace

absl::StatusOr<File> LockDirectory(const fs::path& directory) {
  ASSIGN_OR_RETURN(File file, File::Open(directory, O_RDONLY | O_DIRECTORY));
  const TimePoint deadline = Clock::now() + kLockTimeout;
  while (flock(file.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (Clock::now() >= deadline) {
      return absl::AbortedError(fmt::format(
          "{} is in use by another process, such as another `moeserve up`",
          directory.string()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return file;
}

absl::StatusOr<ServerDirectory> ServerDirectory::Open(const fs::path& path) {
  mkdir(path.c_str(), 0700);  // A failure shows when it is opened.
  ASSIGN_OR_RETURN(File lock, LockDirectory(path));
  ASSIGN_OR_RETURN(const auto account, ChooseAccount(lock));
  ServerDirectory directory(std::move(lock), account);
  RETURN_IF_ERROR(directory.SetOwner(path));
  return directory;
}

absl::Status ServerDirectory::WriteFile(const std::string& name,
                                        std::string_view contents) const {
  RETURN_IF_ERROR(WriteFileAtomically(path() / name, contents, 0600));
  return SetOwner(path() / name);
}

absl::Status ServerDirectory::CreateDirectory(const std::string& name) const {
  mkdir((path() / name).c_str(), 0700);  // A failure shows when it is used.
  return SetOwner(path() / name);
}

absl::StatusOr<ServerProgram> ServerDirectory::ShareOwnProgram() const {
  constexpr const char* kOwnProgram = "/proc/self/exe";
  // The suffix appears once an upgrade has replaced the file.
  const fs::path file = std::string(
      absl::StripSuffix(fs::read_symlink(kOwnProgram).string(), " (deleted)"));
  if (fs::exists(file) && (!account_ || AreParentsSearchable(file / ""))) {
    return ServerProgram{file};
  }
  ServerProgram program{"program/moeserve"};
  std::map<std::string, fs::path> sources = {{program.file, kOwnProgram}};
  if (const fs::path libraries = file.parent_path() / "../lib/moeserve";
      fs::exists(libraries)) {
    program.library_directory = "program";
    for (const auto& entry : fs::directory_iterator(libraries)) {
      sources["program" / entry.path().filename()] = entry.path();
    }
  }
  RETURN_IF_ERROR(CreateDirectory("program"));
  for (const auto& [name, source] : sources) {
    ASSIGN_OR_RETURN(const std::string contents, ReadFile(source));
    RETURN_IF_ERROR(WriteFileAtomically(path() / name, contents, 0700));
    RETURN_IF_ERROR(SetOwner(path() / name));
  }
  return program;
}

std::string ServerDirectory::GetServerPath(const std::string& name) const {
  if (!account_ || name.starts_with('/') || AreParentsSearchable(path()))
    return path() / name;
  return fmt::format("/proc/self/fd/{}/{}", kInheritedDescriptor, name);
}

ProcessOptions ServerDirectory::GetProcessOptions(
    std::vector<std::string> command, const fs::path& log_file) const {
  return {.command = std::move(command),
          .log_file = log_file,
          .environment = {{"PATH=/usr/bin:/bin", "LC_ALL=C", "TZ=UTC"}},
          .account = account_,
          .descriptor = lock_.descriptor(),
          .has_descendants = true};
}

absl::Status ServerDirectory::SetOwner(const fs::path& path) const {
  if (!account_ ||
      lchown(path.c_str(), account_->user_id, account_->group_id) == 0) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(
      fmt::format("cannot change the owner of {}: {}", path.string(),
                  std::strerror(errno)));
}

}  // namespace moeserve
