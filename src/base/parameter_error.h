#ifndef MOESERVE_BASE_PARAMETER_ERROR_H_
#define MOESERVE_BASE_PARAMETER_ERROR_H_

#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace moeserve {

// Returns `status` with the name of the parameter at fault and an error code.
absl::Status AttachErrorDetails(absl::Status status, std::string_view param,
                                std::string_view code);

// Returns an InvalidArgument status with these details. `message` should name
// the parameter and the value.
absl::Status MakeParameterError(std::string_view param,
                                std::string_view message,
                                std::string_view code = "invalid_value");

// Both return "" for a status without details.
std::string GetErrorParameter(const absl::Status& status);
std::string GetErrorCode(const absl::Status& status);

}  // namespace moeserve

#endif  // MOESERVE_BASE_PARAMETER_ERROR_H_
