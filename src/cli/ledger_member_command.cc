#include <csignal>
#include <cstdlib>
#include <iostream>
#include <memory>
#include <string>

#include "base/catch_exceptions.h"
#include "base/status_macros.h"
#include "cli/admin/restore_script.h"
#include "cli/command.h"
#include "ledger_member/backup/base_backup.h"
#include "ledger_member/backup/repository.h"
#include "ledger_member/backup/wal_archiver.h"
#include "ledger_member/data_directory.h"
#include "ledger_member/etcd_member.h"
#include "ledger_member/promotion.h"
#include "ledger_member/restore_calls.h"
#include "ledger_member/startup.h"

namespace moeserve::ledger_member {
namespace {

using MemberAction = std::function<absl::Status(const MemberConfig&)>;

struct MemberFlags {
  std::string config_file = "/etc/moeserve/ledger-member.json";
  std::string connection_string;
  std::string wal_file;
  int repository_key = 1;
  std::string backup_type = "full";
  std::string function;
  std::string arguments;
  MemberAction action;  // Empty for `call` and `print-migrations`.
  MemberConfig config;  // Background threads refer to it until the exit.
};

// For a refusal that needs no further message.
absl::Status ExitIfFalse(const absl::StatusOr<bool>& result) {
  if (result.ok() && !*result) std::_Exit(1);
  return result.status();
}

absl::Status TakeBackupNow(const MemberConfig& config, int repository_key,
                           const std::string& backup_type) {
  ASSIGN_OR_RETURN(const auto repositories, FetchRepositories(config));
  const auto repository =
      std::ranges::find(repositories, repository_key, &Repository::key);
  if (repository == repositories.end()) {
    return absl::InvalidArgumentError(
        "--repo must be a configured repository; got " +
        std::to_string(repository_key));
  }
  if (!repository->error.empty()) {
    return absl::UnavailableError("the repository cannot be read");
  }
  return TakeBackup(config, *repository, backup_type);
}

absl::Status RunMemberAction(MemberFlags& flags) {
  if (!flags.action) {
    std::cout << (flags.function.empty()
                      ? BuildRestoreMigrationScript()
                      : CallForRestore(flags.config_file, flags.function,
                                       flags.arguments))
              << std::endl;
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(flags.config, MemberConfig::Load(flags.config_file));
  // PostgreSQL and Patroni must load the system's libraries.
  if (!flags.config.library_directory.empty()) unsetenv("LD_LIBRARY_PATH");
  return flags.action(flags.config);
}

CommandAction ConfigureLedgerMember(CLI::App& app) {
  const auto flags = std::make_shared<MemberFlags>();
  MemberFlags& values = *flags;
  app.add_option(
         "--config", values.config_file,
         "The file that `moeserve up` or the deployment generator wrote")
      ->type_name("FILE");
  app.require_subcommand(1)->fallthrough();
  const auto add_command = [&](const char* name, const char* summary,
                               const MemberAction& action) {
    return app.add_subcommand(name, summary)->callback([&values, action] {
      values.action = action;
    });
  };
  // Help omits the empty group.
  const auto add_hook = [&](const char* name, const MemberAction& action) {
    return add_command(name, "", action)->group("");
  };

  add_command("start", "Run Patroni and its monitor", StartMember);
  add_command("start-etcd", "Run etcd", SuperviseEtcd);
  add_command("start-backups",
              "Run pgBackRest's server and the backup schedule",
              [](const MemberConfig& config) {
                std::signal(SIGTERM, [](int) { std::_Exit(0); });
                return RunBackups(config);
              });
  add_command("accept-data-loss",
              "Promote the reachable member with the newest WAL, although it "
              "may lack confirmed commits",
              AcceptDataLoss);
  add_command("check-archive", "Archive the current WAL in every repository",
              CheckArchive);

  add_hook("check-promotion", [](const MemberConfig& config) {
    return ExitIfFalse(CheckPromotion(config));
  });
  add_hook("prepare-start", PrepareServerStart);
  add_hook("create-database", CreateDatabase);
  CLI::App* clone = add_hook("clone", [&values](const MemberConfig& config) {
    return ClonePrimary(config, values.connection_string);
  });
  // Patroni passes these, and an empty --connstring= if it knows no leader.
  clone->add_option("--connstring", values.connection_string)->expected(0, 1);
  for (const char* name :
       {"--datadir", "--keep_data", "--no_leader", "--role", "--scope"}) {
    clone->add_option(name);
  }
  add_hook("archive-wal",
           [&values](const MemberConfig& config) {
             return ExitIfFalse(ArchiveWalFile(config, values.wal_file));
           })
      ->add_option("file", values.wal_file)
      ->required();
  CLI::App* backup =
      add_hook("take-backup", [&values](const MemberConfig& config) {
        return TakeBackupNow(config, values.repository_key, values.backup_type);
      });
  backup->add_option("--repo", values.repository_key);
  backup->add_option("--type", values.backup_type);
  add_hook("print-migrations", nullptr);
  CLI::App* call = add_hook("call", nullptr);
  call->add_option("function", values.function)->required();
  call->add_option("arguments", values.arguments)->required();

  return [flags]() -> absl::Status {
    const absl::Status status =
        CatchExceptions([&] { return RunMemberAction(*flags); });
    if (!status.ok()) std::cerr << "error: " << status.message() << "\n";
    // Exit handlers would free OpenSSL's state under the polling threads.
    std::_Exit(status.ok() ? 0 : 1);
  };
}

const CommandRegistration kLedgerMemberCommand(
    "ledger-member",
    {"Run or repair a member of a replicated ledger", ConfigureLedgerMember});

}  // namespace
}  // namespace moeserve::ledger_member
