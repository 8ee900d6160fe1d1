#ifndef MOESERVE_STORAGE_LEDGER_PAYLOAD_SHARING_H_
#define MOESERVE_STORAGE_LEDGER_PAYLOAD_SHARING_H_

#include <optional>
#include <span>
#include <vector>

#include "storage/ledger/request_store.h"
#include "storage/postgres/parameters.h"

namespace moeserve {

// A payload is `prefix`, followed by the suffix that `shared_id` names.
struct SplitPayload {
  postgres::Bytes prefix;
  std::optional<postgres::Bytes> shared_id;  // A hash of the ids that share it.
  std::optional<postgres::Bytes> suffix;     // Only in the first of them.
};

// Finds the long suffixes that consecutive requests of a tenant share, such as
// the parameters of an array's prompts.
std::vector<SplitPayload> SplitPayloads(std::span<const AcceptItem> requests);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_PAYLOAD_SHARING_H_
