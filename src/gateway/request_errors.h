#ifndef MOESERVE_GATEWAY_REQUEST_ERRORS_H_
#define MOESERVE_GATEWAY_REQUEST_ERRORS_H_

#include <cstdint>
#include <optional>
#include <string>

#include "gateway/api/error.h"
#include "storage/ledger/grant.h"
#include "storage/ledger/request_record.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

inline constexpr char kRequestCancelled[] = "request_cancelled";

// Returns a retryable error with HTTP status 503.
ApiError MakeUnavailableError(std::string code, std::string message);

// Returns `error` with the HTTP status and retryability that its code implies.
ApiError ConvertRequestError(const RequestError& error);

ApiError MakeDisconnectError();
ApiError MakeSupersededError();
ApiError MakeParserQueueError();
ApiError MakeParserTimeError(const Tenant& tenant);
ApiError MakeLedgerUnavailableError();
ApiError MakeGrantError(GrantDenial denial, const Tenant& tenant);

// Converts the error of a ledger call, without details of the database.
ApiError ConvertLedgerError(const absl::Status& status);

// `start_position` is the first position that the client asked for.
ApiError MakePastEndError(int start_position, int token_count);

ApiError MakeExpiredError(const std::string& request_id);

// Returns why `record` can be neither resumed nor read again, if so.
std::optional<ApiError> FindResumeError(const RequestRecord& record,
                                        uint64_t model_fingerprint);

// Returns an error if no tenant has the key whose SHA-256 is `key_hash`, or if
// its tenant is suspended.
std::optional<ApiError> FindAccessError(const TenantDirectory& tenants,
                                        const std::string& key_hash);

// Like FindAccessError(), but also fails if the monthly cap is reached.
std::optional<ApiError> FindGenerationAccessError(
    const TenantDirectory& tenants, const std::string& key_hash);

// Returns true unless the client caused `error`.
bool IsServiceFault(const ApiError& error);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_ERRORS_H_
