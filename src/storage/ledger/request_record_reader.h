#ifndef MOESERVE_STORAGE_LEDGER_REQUEST_RECORD_READER_H_
#define MOESERVE_STORAGE_LEDGER_REQUEST_RECORD_READER_H_

#include <vector>

#include "storage/ledger/ledger_callback.h"
#include "storage/ledger/prompt_prefixes.h"
#include "storage/ledger/request_record.h"

namespace moeserve {

// Reads a tenant's committed requests and usage. See LedgerCallback for the
// threading rules.
class RequestRecordReader {
 public:
  virtual ~RequestRecordReader() = default;

  // NotFound covers other tenants' requests.
  virtual void FindRequest(RequestQuery query,
                           LedgerCallback<RequestRecord> callback) = 0;

  virtual void MatchPrompt(
      PrefixQuery query, LedgerCallback<std::vector<PrefixMatch>> callback) = 0;

  // InvalidArgument for an unknown `after_id` or a `limit` out of range.
  virtual void ListRequests(RequestListQuery query,
                            LedgerCallback<RequestPage> callback) = 0;

  // Includes every committed settlement. The bounds are exact to the second
  // within the retention period; older ones are rounded down to 15 minutes.
  // InvalidArgument if that could change the usage of a final period.
  virtual void GetUsage(TenantId tenant_id, Period period,
                        LedgerCallback<PeriodUsage> callback) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_REQUEST_RECORD_READER_H_
