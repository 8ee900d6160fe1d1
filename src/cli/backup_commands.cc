#include <iostream>
#include <memory>

#include "base/status_macros.h"
#include "cli/admin/backup.h"
#include "cli/admin_flags.h"
#include "cli/command.h"
#include "cli/flag_types.h"

namespace moeserve {
namespace {

struct BackupFlags {
  AdminFlags admin;
  std::filesystem::path dump_file;
  UnverifiedKeys unverified_keys = UnverifiedKeys::kRefuse;
};

CommandAction ConfigureBackup(CLI::App& app) {
  auto flags = std::make_shared<BackupFlags>();
  AddLedgerFlags(app, flags->admin);
  app.add_option("file", flags->dump_file, "The dump to write")->required();
  return [flags]() -> absl::Status {
    ASSIGN_OR_RETURN(const auto connection,
                     flags->admin.ConnectWithoutMigration());
    return BackUpLedger(connection, flags->dump_file);
  };
}

CommandAction ConfigureRestore(CLI::App& app) {
  auto flags = std::make_shared<BackupFlags>();
  AddAdminFlags(app, flags->admin);
  app.add_option("file", flags->dump_file, "A dump from `moeserve backup`")
      ->required()
      ->check(CLI::ExistingFile);
  AddChoiceFlag(app, "--unverified-keys", flags->unverified_keys,
                {{"refuse", UnverifiedKeys::kRefuse},
                 {"revoke", UnverifiedKeys::kRevoke},
                 {"keep", UnverifiedKeys::kKeep}},
                "For a new ledger, which cannot tell whether the keys of the "
                "dump were revoked since: refuse the restore, revoke the keys, "
                "or keep them valid");
  return [flags]() -> absl::Status {
    ASSIGN_OR_RETURN(auto connection, flags->admin.Connect());
    ASSIGN_OR_RETURN(
        const auto rows,
        RestoreLedger(connection, flags->dump_file, flags->unverified_keys));
    std::cout << FormatReport(rows, flags->admin.format);
    return absl::OkStatus();
  };
}

const CommandRegistration kBackupCommand("backup",
                                         {"Write a dump of the ledger",
                                          ConfigureBackup});
const CommandRegistration kRestoreCommand(
    "restore", {"Restore a dump, and keep the ledger's bills and revocations",
                ConfigureRestore});

}  // namespace
}  // namespace moeserve
