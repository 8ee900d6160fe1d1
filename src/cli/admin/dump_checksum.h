#ifndef MOESERVE_CLI_ADMIN_DUMP_CHECKSUM_H_
#define MOESERVE_CLI_ADMIN_DUMP_CHECKSUM_H_

#include "base/file.h"

// pg_dump's format has no checksum of its DDL, which includes the ledger's
// functions. So a dump ends with one, which pg_restore never reads.
namespace moeserve {

absl::Status AppendDumpChecksum(const File& dump);

// Accepts a dump without a checksum, as earlier releases wrote it.
absl::Status VerifyDumpChecksum(const File& dump);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_DUMP_CHECKSUM_H_
