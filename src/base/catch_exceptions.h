#ifndef MOESERVE_BASE_CATCH_EXCEPTIONS_H_
#define MOESERVE_BASE_CATCH_EXCEPTIONS_H_

#include <exception>
#include <type_traits>

#include "absl/status/status.h"

namespace moeserve {

// Runs `function`, which returns void, a Status or a StatusOr, and converts an
// exception to an Internal status. Libraries throw on some input and on
// exhausted resources. `function` must leave no shared state half changed.
template <typename Function, typename Result = std::invoke_result_t<Function>>
std::conditional_t<std::is_void_v<Result>, absl::Status, Result>
CatchExceptions(const Function& function) {
  try {
    if constexpr (std::is_void_v<Result>) {
      function();
      return absl::OkStatus();
    } else {
      return function();
    }
  } catch (const std::exception& error) {
    return absl::InternalError(error.what());
  }
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_CATCH_EXCEPTIONS_H_
