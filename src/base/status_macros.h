#ifndef MOESERVE_BASE_STATUS_MACROS_H_
#define MOESERVE_BASE_STATUS_MACROS_H_

#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

// Returns from the caller if `expression` yields an error status.
#define RETURN_IF_ERROR(expression)                                     \
  do {                                                                  \
    if (absl::Status macro_status = (expression); !macro_status.ok()) { \
      return macro_status;                                              \
    }                                                                   \
  } while (false)

// Assigns the value of a StatusOr to `target`, which may be a declaration, or
// returns its error from the caller.
#define ASSIGN_OR_RETURN(target, expression)                               \
  MOESERVE_ASSIGN_OR_RETURN(MOESERVE_CONCATENATE(macro_result_, __LINE__), \
                            target, expression)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define MOESERVE_ASSIGN_OR_RETURN(result, target, expression) \
  auto result = (expression);                                 \
  if (!result.ok()) return result.status();                   \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

#define MOESERVE_CONCATENATE(left, right) MOESERVE_PASTE(left, right)
#define MOESERVE_PASTE(left, right) left##right

#endif  // MOESERVE_BASE_STATUS_MACROS_H_
