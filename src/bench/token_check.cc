#include "bench/token_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <random>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "bench/reference_tasks.h"
#include "bench/request_body.h"
#include "bench/service_level.h"
#include "gateway/api/constraint_fields.h"
#include "model/reference/verifier.h"

namespace moeserve::bench {

namespace {

absl::Status VerifyRecord(const ReferenceModel& model, RequestRecord& record,
                          TokenFilter filter) {
  record.is_verified = true;
  if (record.logprobs.size() != record.tokens.size()) {
    record.AddViolation(
        ViolationKind::kWrongToken,
        fmt::format("{} tokens have {} logprobs", record.tokens.size(),
                    record.logprobs.size()));
    return absl::OkStatus();
  }
  const SamplingOptions sampling{
      .temperature = static_cast<float>(record.request.temperature),
      .seed = record.request.seed,
      .top_logprob_count = 0,
      .filter = std::move(filter)};
  const auto mismatch = VerifyTokens(model, record.request.prompt, sampling,
                                     record.tokens, record.logprobs);
  if (absl::IsInvalidArgument(mismatch.status())) {
    // The server streamed something that the model cannot take.
    record.AddViolation(ViolationKind::kWrongToken,
                        std::string(mismatch.status().message()));
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(mismatch.status());
  if (mismatch->has_value()) {
    record.AddViolation(ViolationKind::kWrongToken,
                        fmt::format("position {}: {}", (*mismatch)->position,
                                    (*mismatch)->description));
  }
  return absl::OkStatus();
}

// Returns the records to verify, in random order.
std::vector<RequestRecord*> SelectRecords(double fraction,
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
  std::ranges::shuffle(selected, random);
  return selected;
}

}  // namespace

bool WasAffectedByFault(const RequestRecord& record) {
  return record.resume_count > 0 || record.outcome == Outcome::kError ||
         record.outcome == Outcome::kDisconnected ||
         GetMaxGapSeconds(record) > kMaxGapSeconds;
}

absl::Status VerifyRecords(const ReferenceModel& model, double fraction,
                           std::vector<RequestRecord>& records,
                           const Tokenizer* tokenizer) {
  const std::vector<RequestRecord*> selected = SelectRecords(fraction, records);
  std::shared_ptr<const Grammar> grammar;
  if (tokenizer != nullptr) {
    ASSIGN_OR_RETURN(
        grammar,
        CompileGrammar(
            {.content = SchemaParameter{"schema", &GetStructuredSchema()}},
            *tokenizer));
  }
  return RunReferenceTasks("verified", selected.size(), [&](int index) {
    RequestRecord& record = *selected[index];
    return VerifyRecord(model, record,
                        grammar && record.request.is_structured
                            ? tokenizer->MakeFilter(grammar)
                            : nullptr);
  });
}

std::vector<StreamSample> SampleStreams(double fraction, size_t max_count,
                                        std::vector<RequestRecord>& records) {
  std::vector<RequestRecord*> selected = SelectRecords(fraction, records);
  if (selected.size() > max_count) {
    std::stable_partition(selected.begin() + max_count / 2, selected.end(),
                          [](const RequestRecord* record) {
                            return WasAffectedByFault(*record);
                          });
    selected.resize(max_count);
  }
  std::vector<StreamSample> samples;
  for (const RequestRecord* record : selected) {
    samples.push_back({.id = record->id,
                       .tenant = record->request.tenant,
                       .prompt = record->request.prompt,
                       .temperature = record->request.temperature,
                       .seed = record->request.seed,
                       .tokens = record->tokens,
                       .is_structured = record->request.is_structured});
    for (const float logprob : record->logprobs) {
      samples.back().logprob_bits.push_back(std::bit_cast<uint32_t>(logprob));
    }
  }
  return samples;
}

RequestRecord ConvertToRecord(const StreamSample& sample) {
  RequestRecord record{.request = {.tenant = sample.tenant,
                                   .prompt = sample.prompt,
                                   .temperature = sample.temperature,
                                   .seed = sample.seed,
                                   .is_structured = sample.is_structured},
                       .id = sample.id,
                       .tokens = sample.tokens};
  for (const uint32_t bits : sample.logprob_bits) {
    record.logprobs.push_back(std::bit_cast<float>(bits));
  }
  return record;
}

}  // namespace moeserve::bench
