#include "ledger_member/startup.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/file.h"
#include "ledger_member/data_directory.h"
#include "ledger_member/disk_checks.h"
#include "ledger_member/epoch.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/io/subprocess.h"
#include "ledger_member/monitor.h"
#include "ledger_member/patroni_config.h"
#include "ledger_member/timeline_files.h"

namespace moeserve::ledger_member {
namespace {

// Without these, pg_basebackup waits 15 minutes or more for a source that is
// lost.
constexpr const char* kConnectionService = R"([timeouts]
connect_timeout=10
keepalives_idle=5
keepalives_interval=1
tcp_user_timeout=10000
)";

// Patroni deletes the data directory whenever the clone command does not
// succeed, even if it was killed or could not start. No setting prevents that.
constexpr const char* kPatroniLauncher = R"(#!/usr/bin/python3
if __name__ == "__main__":
    from patroni.__main__ import main
    from patroni.postgresql import Postgresql
    assert Postgresql.remove_data_directory
    Postgresql.remove_data_directory = lambda self: None
    main()
)";

fs::path GetLauncherFile(const MemberConfig& config) {
  return config.state_directory / "bin/patroni";
}

// Returns the shell commands that precede Patroni's calls of a program.
Settings BuildProgramWrappers(const MemberConfig& config) {
  return {
      // Patroni's own bootstrap cannot be interrupted, because it creates the
      // roles only after the data directory has appeared.
      {"pg_ctl",
       "[ \"$1\" = initdb ] && exec " + FormatHook(config, "create-database")},
      // Patroni recovers a crashed primary in single-user mode, which appends
      // records to that timeline. An old disk would then seem to be the newest,
      // and a standby that streams from it would overwrite its own WAL. Without
      // that step, Patroni starts the server as a standby, whose recovery
      // appends nothing.
      {"postgres", "[ \"$1\" = --single ] && exit 0\n" +
                       FormatHook(config, "prepare-start") +
                       " || exit\nset -- \"$@\" " +
                       QuoteCommand(BuildServerOptions(config))}};
}

absl::Status WriteUnsyncedScript(const fs::path& path,
                                 const std::string& text) {
  RETURN_IF_ERROR(ReplaceFileUnsynced(path, text));
  fs::permissions(path, fs::perms::owner_all);
  return absl::OkStatus();
}

// Creates Patroni's bin_dir and libpq's service file.
absl::Status PrepareStateDirectory(const MemberConfig& config) {
  const fs::path directory = config.state_directory / "bin";
  fs::remove_all(directory);
  fs::create_directory(directory);
  const Settings wrappers = BuildProgramWrappers(config);
  for (const auto& entry : fs::directory_iterator(config.postgres_directory)) {
    const std::string name = entry.path().filename();
    if (wrappers.contains(name)) {
      RETURN_IF_ERROR(WriteUnsyncedScript(
          directory / name,
          absl::StrCat("#!/bin/sh\n", wrappers.at(name), "\nexec ",
                       QuoteCommand({entry.path()}), " \"$@\"\n")));
    } else {
      fs::create_symlink(entry.path(), directory / name);
    }
  }
  RETURN_IF_ERROR(
      WriteUnsyncedScript(GetLauncherFile(config), kPatroniLauncher));
  const fs::path service_file = config.state_directory / "pg_service.conf";
  setenv("PGSERVICEFILE", service_file.c_str(), /*replace=*/1);
  setenv("PGSERVICE", "timeouts", /*replace=*/1);
  return ReplaceFileUnsynced(service_file, kConnectionService);
}

absl::Status PrepareEtcd(const MemberConfig& config) {
  // A standby can then lead at once, while this member recovers.
  DeleteKey(config, kLeaderKey, {{"prevValue", config.name}});
  const std::string text = ReadKey(config, "config");
  ASSIGN_OR_RETURN(const json::object stored,
                   ParseJsonObject(text.empty() ? "{}" : text));
  const json::object settings = BuildClusterSettings(config, stored);
  if (settings != stored) WriteKey(config, "config", json::serialize(settings));
  return absl::OkStatus();
}

// The system ID is empty during a bootstrap, which only the first member runs.
void CancelInterruptedBootstrap(const MemberConfig& config) {
  const json::value response = CallEtcd(
      config, {.path = FormatKeyPath(kSystemIdKey, {{"quorum", "true"}})});
  const json::value* index = FindJson(response, "/node/modifiedIndex");
  if (config.name == config.members[0].name && index != nullptr &&
      GetJsonString(response, "/node/value").empty()) {
    DeleteKey(config, kSystemIdKey, {{"prevIndex", json::serialize(*index)}});
  }
}

absl::Status DescribeSystemError(const char* operation) {
  return absl::InternalError(
      absl::StrCat("cannot ", operation, ": ", std::strerror(errno)));
}

// Has the kernel send SIGTERM to this process, after its exec, once the child
// that it forks first has exited.
absl::Status TerminateWithNextChild() {
  // The write end is closed by exec, and stays open in the child.
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    return DescribeSystemError("create a pipe");
  }
  fcntl(ends[0], F_SETFD, 0);
  fcntl(ends[0], F_SETOWN, getpid());
  fcntl(ends[0], F_SETSIG, SIGTERM);
  fcntl(ends[0], F_SETFL, O_ASYNC);
  return absl::OkStatus();
}

}  // namespace

absl::Status StartMember(const MemberConfig& config) {
  umask(0077);
  RETURN_IF_ERROR(CheckDataIsReadable(config));
  RETURN_IF_ERROR(PrepareStateDirectory(config));
  RETURN_IF_ERROR(PrepareEtcd(config));
  RETURN_IF_ERROR(WritePatroniConfig(config, Candidacy()));
  CancelInterruptedBootstrap(config);
  RETURN_IF_ERROR(FinishInterruptedClone(config));
  SetAsideSupersededData(config);
  RETURN_IF_ERROR(TerminateWithNextChild());
  const pid_t patroni_pid = getpid();
  const pid_t monitor_pid = fork();
  if (monitor_pid < 0) return DescribeSystemError("start the monitor");
  if (monitor_pid > 0) {
    execl(GetLauncherFile(config).c_str(), "patroni",
          GetPatroniConfigFile(config).c_str(), nullptr);
    return DescribeSystemError("run Patroni");
  }
  // Frees the monitor's port before the next start.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  return RunMonitor(config, patroni_pid);
}

absl::Status PrepareServerStart(const MemberConfig& config) {
  // With the most WAL, this member would keep the others out of Patroni's race,
  // and it may be unable to send that WAL to them.
  if (const absl::Status status = ProbeDisk(config); !status.ok()) {
    Reports reports;
    for (const Member& peer : config.ListPeers()) {
      SqlSession session(config, peer);
      reports.push_back(ObserveMember(config, peer, session).report);
    }
    if (HasSuccessor(config.name, reports)) {
      return absl::FailedPreconditionError(
          absl::StrCat("PostgreSQL stays down until another member leads: ",
                       status.message()));
    }
  }
  return RemoveUnreachedTimelines(config);
}

}  // namespace moeserve::ledger_member
