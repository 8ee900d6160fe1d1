// Measures how often the verifier detects one faulty expert call.

#include <fmt/format.h>

#include <atomic>

#include "base/machine.h"
#include "base/status_testing.h"
#include "base/task_pool.h"
#include "model/kernels/random.h"
#include "model/reference/reference_testing.h"
#include "model/reference/verifier.h"

namespace moeserve {
namespace {

enum class Fault { kDroppedCall, kSubstitutedExpert };

// Forwards calls to a model, but corrupts the result of one.
class FaultyExecutor : public ExpertExecutor {
 public:
  FaultyExecutor(const ReferenceModel& model, Fault fault, int64_t call_index)
      : model_(model), fault_(fault), remaining_call_count_(call_index) {}

  absl::Status Execute(int layer, int expert,
                       std::span<const QuantizedVector* const> inputs,
                       std::span<QuantizedVector* const> outputs) override {
    RETURN_IF_ERROR(model_.experts->Execute(layer, expert, inputs, outputs));
    const int64_t row = remaining_call_count_;
    remaining_call_count_ -= std::ssize(inputs);
    if (row < 0 || row >= std::ssize(inputs)) return absl::OkStatus();
    if (fault_ == Fault::kDroppedCall) {
      outputs[row]->scale = 0;
      return absl::OkStatus();
    }
    return model_.experts->Execute(
        layer, (expert + 1) % model_.config().expert_count,
        inputs.subspan(row, 1), outputs.subspan(row, 1));
  }

 private:
  const ReferenceModel& model_;
  Fault fault_;
  int64_t remaining_call_count_;
};

struct Experiment {
  int trial_count = 0;
  int prompt_length = 0;
  int output_length = 0;
};

// Each trial corrupts a uniformly drawn call of the prompt or the output.
void ExpectDetection(const ReferenceModel& model, Fault fault,
                     Experiment experiment) {
  const auto [trial_count, prompt_length, output_length] = experiment;
  const int64_t call_count = GetBillingRates(model.config())
                                 .CountCalls(prompt_length, 0, output_length);
  std::atomic<int> detected_by_tokens = 0;
  std::atomic<int> detected_by_logprobs = 0;
  TaskPool(GetCoreCount(), "test").RunAndWait(trial_count, [&](int trial) {
    const GenerationRequest request = MakeSeededRequest(
        trial, experiment.prompt_length, experiment.output_length);
    const auto executor = std::make_shared<FaultyExecutor>(
        model, fault, GetRandomBits(/*seed=*/1, trial) % call_count);
    const ReferenceOutput output =
        RunReference({model.decoder, executor}, request).value();
    const auto has_mismatch = [&](std::span<const float> logprobs) {
      return VerifyTokens(model, request.prompt, request.sampling,
                          GetTokenIds(output), logprobs)
          .value()
          .has_value();
    };
    detected_by_tokens += has_mismatch({});
    detected_by_logprobs += has_mismatch(GetLogprobs(output));
  });
  fmt::print("{}, {} + {} tokens, {} trials: {} by tokens, {} with logprobs\n",
             model.config().name, prompt_length, output_length, trial_count,
             detected_by_tokens.load(), detected_by_logprobs.load());
  EXPECT_GE(detected_by_logprobs, 0.95 * trial_count);
}

class FaultDetectionTest : public testing::TestWithParam<Fault> {};

TEST_P(FaultDetectionTest, DetectsFaultInTiny) {
  ExpectDetection(GetTinyReferenceModel(), GetParam(), {100, 200, 60});
}

// Disabled because it takes minutes on 2 cores. It produces the table of
// docs/model-directory.md, at the mean lengths of the `peak` workload.
TEST_P(FaultDetectionTest, DISABLED_DetectsFaultAtPeakLengths) {
  for (const char* preset : {"tiny", "standard"}) {
    ExpectDetection(GenerateReferenceModel(preset), GetParam(),
                    {200, 1000, 200});
  }
}

INSTANTIATE_TEST_SUITE_P(, FaultDetectionTest,
                         testing::Values(Fault::kDroppedCall,
                                         Fault::kSubstitutedExpert),
                         [](const testing::TestParamInfo<Fault>& info) {
                           return info.param == Fault::kDroppedCall
                                      ? "DroppedCall"
                                      : "SubstitutedExpert";
                         });

}  // namespace
}  // namespace moeserve
