#ifndef MOESERVE_GATEWAY_REQUEST_OWNERSHIP_ERRORS_H_
#define MOESERVE_GATEWAY_REQUEST_OWNERSHIP_ERRORS_H_

#include <string>

#include "gateway/api/error.h"

namespace moeserve {

// For a superseded POST without `stream` and Idempotency-Key.
ApiError MakeSupersededPostError();

// These two end a follower, whose client can safely repeat its POST.
ApiError MakeUnfollowableError();
ApiError MakeReplayQuotaError();

ApiError MakeRemovedRequestError();
ApiError MakeCancelledError(const std::string& request_id);
ApiError MakeReusedKeyError(const std::string& request_id);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_OWNERSHIP_ERRORS_H_
