#ifndef MOESERVE_LEDGER_MEMBER_BACKUP_INCOMPLETE_STANZA_H_
#define MOESERVE_LEDGER_MEMBER_BACKUP_INCOMPLETE_STANZA_H_

#include "ledger_member/backup/pgbackrest.h"

namespace moeserve::ledger_member {

// Moves the files that prevent the initialization of the repository `key`, and
// deletes no data. `stanza-create` refuses nonempty directories without an info
// file. Its own failure leaves those, and so does a backup during which the
// repository was emptied.
absl::Status MoveIncompleteStanza(const MemberConfig& config, int key,
                                  BackupOptions options);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_BACKUP_INCOMPLETE_STANZA_H_
