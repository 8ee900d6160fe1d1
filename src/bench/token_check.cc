#include "bench/token_check.h"

#include <fmt/format.h>

#include <random>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "bench/reference_tasks.h"
#include "bench/service_level.h"
#include "model/reference/verifier.h"

namespace moeserve::bench {

namespace {

absl::Status VerifyRecord(const ReferenceModel& model, RequestRecord& record) {
  record.is_verified = true;
  if (record.logprobs.size() != record.tokens.size()) {
    record.AddViolation(fmt::format("{} tokens have {} logprobs",
                                    record.tokens.size(),
                                    record.logprobs.size()));
    return absl::OkStatus();
  }
  const SamplingOptions sampling{
      .temperature = static_cast<float>(record.request.temperature),
      .seed = record.request.seed,
      .top_logprob_count = 0};
  const auto mismatch = VerifyTokens(model, record.request.prompt, sampling,
                                     record.tokens, record.logprobs);
  if (absl::IsInvalidArgument(mismatch.status())) {
    // The server streamed something that the model cannot take.
    record.AddViolation(std::string(mismatch.status().message()));
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(mismatch.status());
  if (mismatch->has_value()) {
    record.AddViolation(fmt::format("position {}: {}", (*mismatch)->position,
                                    (*mismatch)->description));
  }
  return absl::OkStatus();
}

}  // namespace

bool WasAffectedByFault(const RequestRecord& record) {
  return record.resume_count > 0 || record.outcome == Outcome::kError ||
         record.outcome == Outcome::kDisconnected ||
         GetMaxGapSeconds(record) > kMaxGapSeconds;
}

absl::Status VerifyRecords(const ReferenceModel& model, double fraction,
                           std::vector<RequestRecord>& records) {
  std::mt19937_64 random(GenerateRandomUint64());
  std::bernoulli_distribution is_sampled(fraction);
  std::vector<RequestRecord*> selected;
  for (RequestRecord& record : records) {
    if (!record.tokens.empty() &&
        (is_sampled(random) || WasAffectedByFault(record))) {
      selected.push_back(&record);
    }
  }
  return RunReferenceTasks("verified", selected.size(), [&](int index) {
    return VerifyRecord(model, *selected[index]);
  });
}

}  // namespace moeserve::bench
