#ifndef MOESERVE_BASE_STATUS_TESTING_H_
#define MOESERVE_BASE_STATUS_TESTING_H_

#include <string>
#include <utility>

#include "base/status_macros.h"
#include "gmock/gmock.h"

namespace moeserve {

inline const absl::Status& GetStatus(const absl::Status& status) {
  return status;
}

template <typename Value>
const absl::Status& GetStatus(const absl::StatusOr<Value>& result) {
  return result.status();
}

// Matches a Status or StatusOr with `code` whose message contains `text`.
MATCHER_P2(HasError, code, text, "") {
  const absl::Status& status = GetStatus(arg);
  *result_listener << "status is " << status;
  return status.code() == code &&
         std::string(status.message()).find(text) != std::string::npos;
}

}  // namespace moeserve

#define ASSERT_OK(expression) \
  ASSERT_EQ(::moeserve::GetStatus(expression), absl::OkStatus())
#define EXPECT_OK(expression) \
  EXPECT_EQ(::moeserve::GetStatus(expression), absl::OkStatus())

#define ASSERT_OK_AND_ASSIGN(target, expression)                               \
  MOESERVE_ASSERT_OK_AND_ASSIGN(MOESERVE_CONCATENATE(macro_result_, __LINE__), \
                                target, expression)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define MOESERVE_ASSERT_OK_AND_ASSIGN(result, target, expression) \
  auto result = (expression);                                     \
  ASSERT_OK(result);                                              \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

#endif  // MOESERVE_BASE_STATUS_TESTING_H_
