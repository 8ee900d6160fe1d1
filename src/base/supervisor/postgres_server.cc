#include "base/supervisor/postgres_server.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <vector>

#include "base/status_macros.h"
#include "base/supervisor/server_directory.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;

constexpr int kMinVersion = 14;
constexpr int kMaxVersion = 99;

// initdb writes to another name first, so that a crash leaves no partial data/.
absl::Status InitializeDatabase(const PostgresOptions& options,
                                const ServerDirectory& directory,
                                const fs::path& programs) {
  fs::remove_all(directory.path() / "data.new");
  RETURN_IF_ERROR(directory.WriteFile("password", options.password));
  std::vector<std::string> command = {
      programs / "initdb",
      "--pgdata=" + directory.GetServerPath("data.new"),
      "--pwfile=" + directory.GetServerPath("password"),
      "--username=postgres",
      "--auth=scram-sha-256",
      "--encoding=UTF8",
      "--no-locale",
      "--data-checksums",
      "--no-instructions"};
  if (!options.is_durable) command.emplace_back("--no-sync");
  ASSIGN_OR_RETURN(const auto initdb,
                   ChildProcess::Start(directory.GetProcessOptions(
                       std::move(command), options.log_file)));
  if (initdb->WaitForExit() != 0) return initdb->DescribeExit();
  fs::remove(directory.path() / "password");
  fs::rename(directory.path() / "data.new", directory.path() / "data");
  ASSIGN_OR_RETURN(const File parent, File::Open(directory.path(), O_RDONLY));
  return parent.Sync();
}

}  // namespace

absl::StatusOr<std::unique_ptr<ChildProcess>> StartPostgres(
    const PostgresOptions& options) {
  ASSIGN_OR_RETURN(const ServerDirectory directory,
                   ServerDirectory::Open(options.directory));
  const fs::path data_directory = directory.path() / "data";
  ASSIGN_OR_RETURN(const fs::path programs,
                   FindPostgresPrograms(data_directory));
  if (!fs::exists(data_directory)) {
    RETURN_IF_ERROR(InitializeDatabase(options, directory, programs));
  }
  // The pid in it may belong to a zombie or to an unrelated process by now.
  fs::remove(data_directory / "postmaster.pid");

  std::vector<std::string> command = {programs / "postgres",
                                      "-D",
                                      directory.GetServerPath("data"),
                                      "-p",
                                      std::to_string(options.port),
                                      "-h",
                                      "127.0.0.1"};
  for (const auto& [name, value] : GetPostgresSettings()) {
    command.push_back(fmt::format("--{}={}", name, value));
  }
  if (!options.is_durable) command.emplace_back("--fsync=off");
  return ChildProcess::Start(
      directory.GetProcessOptions(std::move(command), options.log_file));
}

std::string FormatPostgresUrl(std::span<const uint16_t> ports,
                              const std::string& password,
                              const std::string& database) {
  return fmt::format(
      "postgresql://postgres:{}@127.0.0.1:{}/{}?sslmode=disable{}", password,
      fmt::join(ports, ",127.0.0.1:"), database,
      ports.size() > 1 ? "&target_session_attrs=read-write" : "");
}

absl::StatusOr<fs::path> FindPostgresPrograms(const fs::path& data_directory) {
  int data_version = 0;
  std::ifstream(data_directory / "PG_VERSION") >> data_version;
  for (int version = kMaxVersion; version >= kMinVersion; --version) {
    const fs::path programs =
        fmt::format("/usr/lib/postgresql/{}/bin", version);
    if ((data_version == 0 || data_version == version) &&
        fs::exists(programs / "initdb")) {
      return programs;
    }
  }
  return absl::NotFoundError(fmt::format(
      "found no PostgreSQL server in /usr/lib/postgresql; install the package "
      "postgresql{}",
      data_version == 0 ? "" : fmt::format("-{}", data_version)));
}

std::map<std::string, std::string> GetPostgresSettings() {
  return {
      // A socket path may be too long, and /dev/shm keeps segments after a
      // kill.
      {"unix_socket_directories", ""},
      {"dynamic_shared_memory_type", "mmap"},
      {"max_connections", "800"},
      {"shared_buffers", "512MB"},
      {"max_wal_size", "2GB"},
      // The details of an error may quote a row, which may hold a prompt.
      {"log_error_verbosity", "terse"},
  };
}

}  // namespace moeserve
