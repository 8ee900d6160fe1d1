#ifndef MOESERVE_MODEL_GRAMMAR_WORK_BUDGET_H_
#define MOESERVE_MODEL_GRAMMAR_WORK_BUDGET_H_

#include <cstdint>

#include "absl/status/status.h"
#include "fmt/format.h"

namespace moeserve {

inline constexpr int64_t kMaxCompilationStepCount = 4'000'000;

// Bounds the time and memory of compiling the schemas of one request. It counts
// steps, so a schema is accepted on every machine or on none.
class WorkBudget {
 public:
  absl::Status SpendSteps(int64_t count) {
    step_count_ += count;
    if (step_count_ <= kMaxCompilationStepCount) return absl::OkStatus();
    return absl::InvalidArgumentError(
        fmt::format("exceeds the limit of {} compilation steps per request",
                    kMaxCompilationStepCount));
  }

 private:
  int64_t step_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_WORK_BUDGET_H_
