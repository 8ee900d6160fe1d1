#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_REFERENCE_MODEL_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_REFERENCE_MODEL_H_

#include <memory>
#include <string>
#include <vector>

#include "bench/request_simulation/scenario.h"
#include "gateway/api/constraint_fields.h"
#include "model/generation_request.h"
#include "model/text/tokenizer.h"

namespace moeserve::request_simulation {

inline constexpr TokenId kPromptToken = 99;  // Every prompt repeats it.
inline constexpr char kSchemaField[] =
    R"("response_format":{"type":"json_schema","json_schema":{"name":"a",)"
    R"("schema":{"type":"object","required":["b"],)"
    R"("properties":{"b":{"type":"string","maxLength":40}}}}})";

const ModelConfig& GetModelConfig();
const Tokenizer& GetTokenizer();

// Returns the grammar of kSchemaField, as in ParseGenerationRequest().
std::shared_ptr<const Grammar> CompileSchema(
    const GrammarSource& get_grammar = nullptr);

// Returns ASCII tokens that depend on the seed, the length of the prompt and
// the grammar. Without one, the end-of-sequence token ends a third of them
// early.
std::vector<TokenId> GenerateOutput(const GenerationRequest& request);

// What a client must get for one prompt. It shares no code with the gateway's
// order of choices, or with its billing.
struct ExpectedOutput {
  struct Position {
    int choice_index = 0;
    std::string text;
    int logprob_count = 0;
  };
  struct Choice {
    int end_position = 0;  // After its last token.
    const char* finish_reason = "";
  };

  std::vector<TokenId> tokens;
  std::vector<Position> positions;
  std::vector<Choice> choices;
  BillingRates rates;
};

ExpectedOutput MakeExpectedOutput(const RequestPlan& plan, int seed,
                                  int prompt_index);

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_REFERENCE_MODEL_H_
