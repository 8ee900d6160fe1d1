#include "base/parameter_error.h"

#include "absl/strings/cord.h"

namespace moeserve {
namespace {

constexpr char kParamPayload[] = "moeserve/param";
constexpr char kCodePayload[] = "moeserve/code";

std::string GetPayload(const absl::Status& status, const char* name) {
  return std::string(status.GetPayload(name).value_or(absl::Cord()));
}

}  // namespace

absl::Status AttachErrorDetails(absl::Status status, std::string_view param,
                                std::string_view code) {
  status.SetPayload(kParamPayload, absl::Cord(std::string(param)));
  status.SetPayload(kCodePayload, absl::Cord(std::string(code)));
  return status;
}

absl::Status MakeParameterError(std::string_view param,
                                std::string_view message,
                                std::string_view code) {
  return AttachErrorDetails(absl::InvalidArgumentError(std::string(message)),
                            param, code);
}

std::string GetErrorParameter(const absl::Status& status) {
  return GetPayload(status, kParamPayload);
}

std::string GetErrorCode(const absl::Status& status) {
  return GetPayload(status, kCodePayload);
}

}  // namespace moeserve
