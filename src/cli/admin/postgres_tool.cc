#include "cli/admin/postgres_tool.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "absl/strings/ascii.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

// Returns a path that child processes can open too.
std::string GetDescriptorPath(int descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor);
}

absl::StatusOr<File> CreateMemoryFile(const std::string& contents) {
  const int descriptor = memfd_create("postgres-tool", MFD_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, "memfd_create");
  absl::StatusOr<File> file = File::Open(GetDescriptorPath(descriptor), O_RDWR);
  close(descriptor);
  RETURN_IF_ERROR(file.status());
  RETURN_IF_ERROR(file->WriteAt(0, std::as_bytes(std::span(contents))));
  return file;
}

std::string FormatServiceFile(postgres::ConnectionSettings settings) {
  settings.erase("service");  // Its values are among the settings already.
  // A server that is busy with a bulk load may stop reading for a while.
  settings["tcp_user_timeout"] = "60000";
  std::string text = "[ledger]\n";
  for (const auto& [keyword, value] : settings) {
    if (!value.empty()) text += fmt::format("{}={}\n", keyword, value);
  }
  return text;
}

}  // namespace

absl::StatusOr<PostgresTool> PostgresTool::Start(
    std::vector<std::string> command, int file_descriptor,
    const postgres::ConnectionSettings& settings) {
  ASSIGN_OR_RETURN(File service_file,
                   CreateMemoryFile(FormatServiceFile(settings)));
  ASSIGN_OR_RETURN(File log_file, CreateMemoryFile(""));
  std::string name = command[0];
  command.insert(command.begin() + 1,
                 fmt::format("--file=/dev/fd/{}", kInheritedDescriptor));
  command.insert(
      command.begin(),
      {"/usr/bin/env", "PGSERVICE=ledger",
       "PGSERVICEFILE=" + GetDescriptorPath(service_file.descriptor())});
  ASSIGN_OR_RETURN(
      auto process,
      ChildProcess::Start({.command = std::move(command),
                           .log_file = GetDescriptorPath(log_file.descriptor()),
                           .descriptor = file_descriptor}));
  return PostgresTool(std::move(name), std::move(service_file),
                      std::move(log_file), std::move(process));
}

absl::Status PostgresTool::WaitForSuccess() {
  const int exit_code = process_->WaitForExit();
  if (exit_code == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::string output, ReadOutput());
  absl::StripAsciiWhitespace(&output);
  return absl::UnknownError(
      fmt::format("{} exited with code {}: {}", name_, exit_code, output));
}

absl::StatusOr<std::string> PostgresTool::ReadOutput() const {
  return ReadFile(process_->options().log_file);
}

}  // namespace moeserve
