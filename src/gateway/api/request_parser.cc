#include "gateway/api/request_parser.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <map>

#include "base/status_macros.h"
#include "fmt/format.h"
#include "gateway/api/choice_decoder.h"
#include "gateway/api/error.h"
#include "gateway/api/field_reader.h"
#include "gateway/api/prompt_fields.h"
#include "gateway/api/tool_history.h"

namespace moeserve {
namespace {

namespace json = boost::json;

using Prompt = std::vector<TokenId>;

constexpr int kDefaultCompletionMaxTokens = 16;
constexpr int kMaxInt = std::numeric_limits<int>::max();
// A lower temperature selects the largest logit; dividing by it could overflow.
constexpr double kMinTemperature = 1e-5;
constexpr size_t kMaxLocationSize = 120;  // Proxies limit the size of headers.

absl::StatusOr<ResponseOptions> ReadResponseOptions(FieldReader& fields,
                                                    RequestKind kind) {
  ResponseOptions options;
  if (kind == RequestKind::kEither) {
    if (fields.Find("messages") != nullptr) {
      kind = RequestKind::kChat;
    } else if (fields.Find("input") != nullptr) {
      kind = RequestKind::kResponses;
    }
  }
  options.is_responses_api = kind == RequestKind::kResponses;
  options.is_chat = options.is_responses_api || kind == RequestKind::kChat;
  ASSIGN_OR_RETURN(options.stream, fields.ReadBool("stream", false));
  ASSIGN_OR_RETURN(options.return_token_ids,
                   fields.ReadBool("return_token_ids", false));
  if (!options.is_chat) {
    ASSIGN_OR_RETURN(options.echo, fields.ReadBool("echo", false));
  }
  if (!options.is_responses_api) {
    ASSIGN_OR_RETURN(
        options.prompt_logprob_count,
        fields.ReadInteger("prompt_logprobs", 0, kMaxTopLogprobCount));
  }
  if (const json::value* value = fields.Find("stream_options")) {
    ASSIGN_OR_RETURN(FieldReader stream_options,
                     FieldReader::Open(*value, "stream_options"));
    ASSIGN_OR_RETURN(options.include_usage,
                     stream_options.ReadBool("include_usage", false));
    RETURN_IF_ERROR(stream_options.RejectUnsupportedFields());
  }
  return options;
}

absl::StatusOr<uint64_t> ReadSeed(FieldReader& fields) {
  const json::value* value = fields.Find("seed");
  if (value == nullptr) return 0;
  if (value->is_uint64()) return value->get_uint64();
  using Limits = std::numeric_limits<int64_t>;
  if (const auto seed = ToInteger(*value, Limits::min(), Limits::max())) {
    return static_cast<uint64_t>(*seed);
  }
  return MakeValueError("seed", "a 64-bit integer", *value);
}

// Chat has a boolean `logprobs` and a separate count; completions has a count.
absl::StatusOr<std::optional<int>> ReadTopLogprobCount(FieldReader& fields,
                                                       bool is_chat) {
  const json::value* logprobs = fields.Find("logprobs");
  if (!is_chat && (logprobs == nullptr || !logprobs->is_bool())) {
    return fields.ReadInteger("logprobs", 0, kMaxTopLogprobCount);
  }
  ASSIGN_OR_RETURN(const bool is_enabled, fields.ReadBool("logprobs", false));
  ASSIGN_OR_RETURN(const std::optional<int> count,
                   fields.ReadInteger("top_logprobs", 0, kMaxTopLogprobCount));
  if (is_enabled) return count.value_or(0);
  if (count.value_or(0) == 0) return std::nullopt;
  return MakeValueError("top_logprobs", "0 unless logprobs is true", *count);
}

absl::StatusOr<LogitAdjustments> ReadLogitAdjustments(FieldReader& fields,
                                                      int vocabulary_size) {
  ASSIGN_OR_RETURN(
      const auto frequency_penalty,
      fields.ReadNumber("frequency_penalty", -kMaxPenalty, kMaxPenalty));
  ASSIGN_OR_RETURN(
      const auto presence_penalty,
      fields.ReadNumber("presence_penalty", -kMaxPenalty, kMaxPenalty));
  LogitAdjustments adjustments;
  adjustments.frequency_penalty = frequency_penalty.value_or(0);
  adjustments.presence_penalty = presence_penalty.value_or(0);
  const json::value* biases = fields.Find("logit_bias");
  if (biases == nullptr) return adjustments;
  if (!biases->is_object()) {
    return MakeValueError("logit_bias", "an object", *biases);
  }
  std::map<TokenId, float> bias_by_token;
  for (const auto& [key, value] : biases->get_object()) {
    TokenId token = -1;
    if (std::from_chars(key.begin(), key.end(), token).ptr != key.end() ||
        token < 0 || token >= vocabulary_size) {
      return MakeValueError(
          "logit_bias",
          fmt::format("keyed by token ids in [0, {}]", vocabulary_size - 1),
          json::string(key));
    }
    if (value.is_null()) continue;
    if (!value.is_number() ||
        !(std::abs(value.to_number<double>()) <= kMaxLogitBias)) {
      return MakeValueError("logit_bias",
                            fmt::format("a number in [-{0}, {0}] for token {1}",
                                        kMaxLogitBias, token),
                            value);
    }
    const auto bias = static_cast<float>(value.to_number<double>());
    if (bias != 0) bias_by_token[token] = bias;
  }
  adjustments.biases.assign(bias_by_token.begin(), bias_by_token.end());
  return adjustments;
}

absl::StatusOr<SamplingOptions> ReadSamplingOptions(
    FieldReader& fields, const ResponseOptions& options, int vocabulary_size) {
  ASSIGN_OR_RETURN(const auto temperature,
                   fields.ReadNumber("temperature", 0, 2));
  ASSIGN_OR_RETURN(const auto top_p, fields.ReadNumber("top_p", 0, 1));
  ASSIGN_OR_RETURN(const auto top_k, fields.ReadInteger("top_k", -1, kMaxInt));
  SamplingOptions sampling;
  if (temperature) {
    sampling.temperature = *temperature < kMinTemperature ? 0 : *temperature;
  }
  sampling.top_p = top_p.value_or(1);
  sampling.top_k = std::max(0, top_k.value_or(0));
  if (sampling.top_p == 0) {  // The smallest nucleus is one token.
    sampling.top_p = 1;
    sampling.top_k = 1;
  }
  ASSIGN_OR_RETURN(sampling.seed, ReadSeed(fields));
  ASSIGN_OR_RETURN(sampling.adjustments,
                   ReadLogitAdjustments(fields, vocabulary_size));
  if (options.is_responses_api) return sampling;
  ASSIGN_OR_RETURN(sampling.top_logprob_count,
                   ReadTopLogprobCount(fields, options.is_chat));
  return sampling;
}

absl::StatusOr<std::vector<std::string>> ReadStopStrings(FieldReader& fields) {
  std::vector<std::string> stop_strings;
  const json::value* stop = fields.Find("stop");
  if (stop == nullptr) return stop_strings;
  const std::span<const json::value> elements =
      stop->is_array() ? std::span(stop->get_array()) : std::span(stop, 1);
  for (const json::value& element : elements) {
    if (elements.size() > kMaxStopStringCount || !element.is_string() ||
        element.get_string().size() > kMaxStopStringSize) {
      return MakeValueError(
          "stop",
          fmt::format("a string or up to {} strings, each of at most {} bytes",
                      kMaxStopStringCount, kMaxStopStringSize),
          *stop);
    }
    if (!element.get_string().empty()) {
      stop_strings.emplace_back(element.get_string());
    }
  }
  return stop_strings;
}

// Reads vLLM's min_p, repetition_penalty, min_tokens and stop_token_ids.
absl::Status ReadExtendedOptions(FieldReader& fields,
                                 const Tokenizer& tokenizer,
                                 GenerationRequest& request) {
  ASSIGN_OR_RETURN(const auto min_p, fields.ReadNumber("min_p", 0, 1));
  ASSIGN_OR_RETURN(const auto penalty,
                   fields.ReadNumber("repetition_penalty", 0.01, 100));
  ASSIGN_OR_RETURN(const auto min_tokens,
                   fields.ReadInteger("min_tokens", 0, kMaxInt));
  if (const json::value* ids = fields.Find("stop_token_ids")) {
    ASSIGN_OR_RETURN(request.stop_tokens,
                     ReadTokenIds(*ids, "stop_token_ids", tokenizer));
    if (request.stop_tokens.size() > kMaxStopTokenCount) {
      return MakeValueError(
          "stop_token_ids",
          fmt::format("at most {} token ids", kMaxStopTokenCount), *ids);
    }
  }
  ExtendedSamplingOptions& options = request.sampling.extended;
  options.min_p = min_p.value_or(0);
  options.repetition_penalty = penalty.value_or(1);
  options.min_token_count = min_tokens.value_or(0);
  if (options.min_token_count == 0) return absl::OkStatus();
  options.end_tokens = request.stop_tokens;
  for (TokenId token = 0; token < tokenizer.vocabulary_size(); ++token) {
    if (tokenizer.IsEndOfSequence(token)) options.end_tokens.push_back(token);
  }
  return absl::OkStatus();
}

// Returns ParsedRequest::ignored_parameters.
std::string ListIgnoredParameters(FieldReader& fields,
                                  const GenerationRequest& request) {
  std::vector<std::string> names;
  const json::value* tier = fields.Find("service_tier");
  if (tier != nullptr && *tier != "auto" && *tier != "default")
    names.emplace_back("service_tier");
  if (request.grammar && !request.grammar->message().has_free_text()) {
    if (!request.stop_strings.empty()) names.emplace_back("stop");
    if (!request.stop_tokens.empty()) names.emplace_back("stop_token_ids");
    if (request.sampling.extended.min_token_count > 0)
      names.emplace_back("min_tokens");
    if (request.ignore_eos) names.emplace_back("ignore_eos");
  }
  if (request.grammar) {
    for (const std::string& location : request.grammar->ignored_keywords()) {
      std::string& name = names.emplace_back();
      for (const unsigned char byte : location.substr(0, kMaxLocationSize)) {
        name += byte > ' ' && byte <= '~' && byte != ',' && byte != '%'
                    ? std::string(1, byte)
                    : fmt::format("%{:02X}", byte);
      }
    }
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

// Tokenizes prompts and checks that they fit the context.
class PromptReader {
 public:
  PromptReader(const ModelConfig& config, const Tokenizer& tokenizer,
               bool has_output)
      : context_length_(config.context_length),
        tokenizer_(tokenizer),
        has_output_(has_output) {}

  absl::StatusOr<std::vector<Prompt>> ReadChatPrompt(
      FieldReader& fields, bool is_responses_api,
      std::span<const std::string> tool_descriptions,
      const AnswerFinder& find_answer) const {
    const char* name = is_responses_api ? "input" : "messages";
    // Each reference copies its answer, and a body can have 40,000 of them.
    size_t answer_size = 0;
    const auto find_answer_within_context = [&](std::string_view id,
                                                std::optional<int> call_index) {
      std::optional<ChatMessage> answer;
      if (find_answer && CheckTextSize(name, answer_size).ok())
        answer = find_answer(id, call_index);
      if (answer) answer_size += GetContentSize({&*answer, 1});
      return answer;
    };
    auto result = is_responses_api
                      ? ReadInputMessages(fields, find_answer_within_context)
                      : ReadMessages(fields);
    RETURN_IF_ERROR(CheckTextSize(name, answer_size));
    ASSIGN_OR_RETURN(auto messages, std::move(result));
    RETURN_IF_ERROR(RenderTools(tokenizer_, tool_descriptions, messages));
    RETURN_IF_ERROR(CheckTextSize(name, GetContentSize(messages)));
    std::vector<Prompt> prompts = {ApplyChatTemplate(tokenizer_, messages)};
    RETURN_IF_ERROR(CheckTokenCount(name, prompts[0].size()));
    return prompts;
  }

  absl::StatusOr<std::vector<Prompt>> ReadCompletionPrompts(
      FieldReader& fields) const {
    ASSIGN_OR_RETURN(const json::value* value, fields.Require("prompt"));
    ASSIGN_OR_RETURN(const bool add_special_tokens,
                     fields.ReadBool("add_special_tokens", true));
    const json::array* array = value->if_array();
    const bool is_batch =
        array != nullptr && !array->empty() && !array->front().is_number();
    const std::span<const json::value> elements =
        is_batch ? std::span(*array) : std::span(value, 1);
    if (elements.size() > kMaxPromptCount) {
      return MakeParameterError(
          "prompt", fmt::format("prompt must hold at most {} prompts; got {}",
                                kMaxPromptCount, elements.size()));
    }
    std::vector<Prompt> prompts;
    for (const json::value& element : elements) {
      ASSIGN_OR_RETURN(Prompt prompt, ReadPrompt(element, add_special_tokens));
      if (prompt.empty()) {
        return MakeValueError("prompt", "at least one token", element);
      }
      RETURN_IF_ERROR(CheckTokenCount("prompt", prompt.size()));
      prompts.push_back(std::move(prompt));
    }
    return prompts;
  }

  // LangChain recognizes this error by its code, and LiteLLM by its message.
  absl::Status MakeOverflowError(std::string_view param,
                                 std::string_view detail) const {
    return MakeParameterError(
        param,
        fmt::format("This model's maximum context length is {} tokens, but {}",
                    context_length_, detail),
        "context_length_exceeded");
  }

 private:
  absl::StatusOr<Prompt> ReadPrompt(const json::value& value,
                                    bool add_special_tokens) const {
    if (value.is_array()) return ReadTokenIds(value, "prompt", tokenizer_);
    if (!value.is_string()) {
      return MakeValueError(
          "prompt", "a string, an array of token ids, or an array of either",
          value);
    }
    RETURN_IF_ERROR(CheckTextSize("prompt", value.get_string().size()));
    return EncodePrompt(tokenizer_, value.get_string(), add_special_tokens);
  }

  absl::Status CheckTextSize(std::string_view param, size_t size) const {
    if (size <= context_length_ * tokenizer_.max_token_size()) {
      return absl::OkStatus();
    }
    return MakeOverflowError(
        param, fmt::format("{} has {} bytes of text", param, size));
  }

  absl::Status CheckTokenCount(std::string_view param, size_t count) const {
    if (count + has_output_ <= context_length_) return absl::OkStatus();
    return MakeOverflowError(
        param,
        fmt::format("{} has {} tokens{}", param, count,
                    has_output_ ? " and the output needs at least 1" : ""));
  }

  int context_length_;
  const Tokenizer& tokenizer_;
  bool has_output_;
};

}  // namespace

absl::StatusOr<ParsedRequest> ParseGenerationRequest(
    std::string_view body, RequestKind kind, const ModelConfig& config,
    const Tokenizer& tokenizer, const AnswerFinder& find_answer,
    const GrammarSource& get_grammar) {
  ASSIGN_OR_RETURN(const json::object object, ParseJsonBody(body));
  FieldReader fields(object);
  RETURN_IF_ERROR(CheckModelField(fields, config.name));

  ParsedRequest parsed;
  ASSIGN_OR_RETURN(parsed.options, ReadResponseOptions(fields, kind));
  const bool is_chat = parsed.options.is_chat;
  const bool is_responses_api = parsed.options.is_responses_api;
  parsed.has_seed = fields.Find("seed") != nullptr;

  GenerationRequest common;
  ASSIGN_OR_RETURN(
      common.sampling,
      ReadSamplingOptions(fields, parsed.options, tokenizer.vocabulary_size()));
  ASSIGN_OR_RETURN(common.stop_strings, ReadStopStrings(fields));
  ASSIGN_OR_RETURN(common.ignore_eos, fields.ReadBool("ignore_eos", false));
  RETURN_IF_ERROR(ReadExtendedOptions(fields, tokenizer, common));

  const char* limit_name =
      is_responses_api ? "max_output_tokens" : "max_tokens";
  const int min_limit =
      parsed.options.echo || parsed.options.prompt_logprob_count ? 0 : 1;
  ASSIGN_OR_RETURN(auto limit,
                   fields.ReadInteger(limit_name, min_limit, kMaxInt));
  if (!is_responses_api && fields.Find("max_completion_tokens") != nullptr) {
    limit_name = "max_completion_tokens";
    ASSIGN_OR_RETURN(limit, fields.ReadInteger(limit_name, min_limit, kMaxInt));
  }
  common.is_prompt_only = limit == 0;
  common.prompt_logprob_count = std::max(
      parsed.options.prompt_logprob_count,
      parsed.options.echo ? common.sampling.top_logprob_count : std::nullopt);
  if (!is_responses_api) {
    ASSIGN_OR_RETURN(const auto count,
                     fields.ReadInteger("n", 1, kMaxChoiceCount));
    common.choice_count = count.value_or(1);
  }

  ASSIGN_OR_RETURN(ConstraintFields constraint,
                   ReadConstraintFields(fields, parsed.options));
  const OutputSpecification& specification = constraint.specification;
  parsed.echoed_fields = std::move(constraint.echoed_fields);
  const PromptReader reader(config, tokenizer, !common.is_prompt_only);
  ASSIGN_OR_RETURN(
      std::vector<Prompt> prompts,
      is_chat ? reader.ReadChatPrompt(fields, is_responses_api,
                                      constraint.tool_descriptions, find_answer)
              : reader.ReadCompletionPrompts(fields));
  RETURN_IF_ERROR(fields.RejectUnsupportedFields());
  // Only `store: false` has passed that check.
  parsed.should_retain_output =
      is_responses_api && parsed.options.stream &&
      common.stop_strings.empty() && common.stop_tokens.empty() &&
      specification.tools.empty() && fields.Find("store") == nullptr;
  if (parsed.options.stream && prompts.size() > 1) {
    return MakeParameterError(
        "prompt",
        fmt::format("prompt must hold one prompt when stream is true; got {}",
                    prompts.size()));
  }

  if (common.choice_count * prompts.size() > kMaxChoiceCount) {
    return MakeValueError(
        "n",
        fmt::format("at most {} for {} prompts",
                    kMaxChoiceCount / prompts.size(), prompts.size()),
        common.choice_count);
  }

  const size_t bias_count = common.sampling.adjustments.biases.size();
  const size_t choice_count = common.choice_count * prompts.size();
  if (bias_count * choice_count > kMaxTotalBiasCount) {
    return MakeParameterError(
        "logit_bias",
        fmt::format("logit_bias must have at most {} entries for {} choices; "
                    "got {}",
                    kMaxTotalBiasCount / choice_count, choice_count,
                    bias_count));
  }

  if (!specification.empty()) {
    ASSIGN_OR_RETURN(common.grammar,
                     get_grammar ? get_grammar(specification)
                                 : CompileGrammar(specification, tokenizer));
  }
  parsed.ignored_parameters = ListIgnoredParameters(fields, common);

  for (Prompt& prompt : prompts) {
    const int available_count = config.context_length - prompt.size();
    if (limit > available_count) {
      return reader.MakeOverflowError(
          limit_name,
          fmt::format("the prompt has {} tokens, so {} must be in [{}, {}]; "
                      "got {}",
                      prompt.size(), limit_name, min_limit, available_count,
                      *limit));
    }
    GenerationRequest& generation = parsed.generations.emplace_back(common);
    generation.prompt = std::move(prompt);
    generation.max_tokens = limit.value_or(
        is_chat ? available_count
                : std::min(available_count, kDefaultCompletionMaxTokens));
    ExtendedSamplingOptions& extended = generation.sampling.extended;
    if (extended.repetition_penalty != 1) extended.prompt = generation.prompt;
    if (extended.min_token_count > generation.max_tokens) {
      return MakeValueError(
          "min_tokens",
          fmt::format("at most {} = {}", limit_name, generation.max_tokens),
          extended.min_token_count);
    }
    if (generation.is_prompt_only) generation.max_tokens = 1;
    if (generation.prompt.size() == 1) generation.prompt_logprob_count.reset();
  }
  return parsed;
}

}  // namespace moeserve
