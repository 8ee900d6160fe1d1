#ifndef MOESERVE_GATEWAY_REQUEST_LISTING_H_
#define MOESERVE_GATEWAY_REQUEST_LISTING_H_

#include <boost/json/object.hpp>

#include "gateway/body_worker.h"
#include "gateway/router.h"

namespace moeserve {

// Returns the body of GET /v1/requests/{id}.
boost::json::object DescribeRecord(const RequestRecord& record);

// Reads the query parameters start_time and end_time.
absl::StatusOr<Period> ParsePeriod(const RequestTarget& target);

// Answers `call` with the page of requests that its query parameters select.
// `call.tenant` is charged the time to format it.
absl::Status SendRequestListing(BodyWorker& worker, Ledger& ledger,
                                TenantId tenant_id, const HttpCall& call);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_LISTING_H_
