#include "gateway/api/field_reader.h"

#include <cmath>

#include "absl/algorithm/container.h"
#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "gateway/api/error.h"
#include "gateway/api/exact_json_parser.h"

namespace moeserve {
namespace {

namespace json = boost::json;

// Fields that have no effect on the output, whatever their value.
constexpr std::string_view kIgnoredFields[] = {"annotations",
                                               "cache_control",
                                               "metadata",
                                               "name",
                                               "parallel_tool_calls",
                                               "prompt_cache_key",
                                               "prompt_cache_retention",
                                               "safety_identifier",
                                               "service_tier",
                                               "user"};

// Unsupported fields, each with the values at which it has no effect.
constexpr char kNeutralValues[] = R"({
  "add_generation_prompt": [true],
  "background": [false],
  "bad_words": [[]],
  "best_of": [1],
  "chat_template_kwargs": [{}],
  "continue_final_message": [false],
  "continuous_usage_stats": [false],
  "echo": [false],
  "frequency_penalty": [0],
  "function_call": ["none", "auto"],
  "functions": [[]],
  "images": [[]],
  "include": [[], ["reasoning.encrypted_content"]],
  "include_obfuscation": [false],
  "include_stop_str_in_output": [false],
  "length_penalty": [1],
  "logit_bias": [{}],
  "min_p": [0],
  "min_tokens": [0],
  "modalities": [["text"]],
  "n": [1],
  "presence_penalty": [0],
  "priority": [0],
  "reasoning": [{}, {"effort": "none"}],
  "reasoning_content": [""],
  "reasoning_effort": ["none"],
  "refusal": [""],
  "repetition_penalty": [1],
  "response_format": [{"type": "text"}],
  "return_token_strs": [false],
  "skip_special_tokens": [true],
  "stop_token_ids": [[]],
  "store": [false],
  "suffix": [""],
  "text": [{"format": {"type": "text"}}, {}],
  "thinking_blocks": [[]],
  "tool_calls": [[]],
  "tool_choice": ["none", "auto"],
  "tools": [[]],
  "top_logprobs": [0],
  "truncation": ["disabled"],
  "typical_p": [1],
  "use_beam_search": [false]
})";

std::string QuoteValue(const json::value& value) {
  json::serializer serializer;
  serializer.reset(&value);
  char buffer[kMaxQuotedValueSize];
  const std::string text = serializer.read(buffer);
  if (value.is_double()) return fmt::format("{}", value.get_double());
  return serializer.done() ? text : text + "...";
}

// A null member of `value` equals a missing one. `neutral_value` has none.
bool AreEquivalent(const json::value& value, const json::value& neutral_value) {
  if (value.is_number() && neutral_value.is_number()) {
    return value.to_number<double>() == neutral_value.to_number<double>();
  }
  if (!value.is_object() || !neutral_value.is_object()) {
    return value == neutral_value;
  }
  size_t member_count = 0;
  for (const auto& [name, member] : value.get_object()) {
    if (member.is_null()) continue;
    const json::value* expected = neutral_value.get_object().if_contains(name);
    if (expected == nullptr || !AreEquivalent(member, *expected)) return false;
    ++member_count;
  }
  return member_count == neutral_value.get_object().size();
}

absl::Status CheckIsNeutral(std::string_view name, const std::string& path,
                            const json::value& value) {
  static const json::value neutral_values = json::parse(kNeutralValues);
  std::string advice;
  if (const json::value* entry =
          neutral_values.get_object().if_contains(name)) {
    for (const json::value& neutral_value : entry->get_array()) {
      if (AreEquivalent(value, neutral_value)) return absl::OkStatus();
    }
    advice = " or set it to " + QuoteValue(entry->at(0));
  }
  return MakeParameterError(
      path,
      fmt::format("{} is not supported; omit it{}; got {}", path, advice,
                  QuoteValue(value)),
      "unsupported_parameter");
}

}  // namespace

absl::StatusOr<json::object> ParseJsonBody(std::string_view body) {
  // Windows editors start files with a byte order mark.
  if (body.starts_with("\xef\xbb\xbf")) body.remove_prefix(3);
  auto [value, error, error_offset] = ParseJsonExactly(body, kMaxJsonDepth);
  if (error) {
    return MakeParameterError(
        "",
        fmt::format("the request body must be UTF-8 JSON nested at most {} "
                    R"(deep: {} at byte {}, before "{}")",
                    kMaxJsonDepth, error.message(), error_offset,
                    body.substr(error_offset, kMaxQuotedValueSize)),
        "invalid_json");
  }
  if (!value.is_object()) {
    return MakeParameterError(
        "", "the request body must be a JSON object; got " + QuoteValue(value),
        "invalid_json");
  }
  return std::move(value.get_object());
}

absl::Status MakeValueError(std::string_view param,
                            std::string_view expectation,
                            const json::value& value) {
  return MakeParameterError(param, fmt::format("{} must be {}; got {}", param,
                                               expectation, QuoteValue(value)));
}

absl::Status RejectOtherFields(const json::object& object,
                               const std::vector<std::string_view>& names) {
  for (const auto& [key, value] : object) {
    const std::string_view name = key;
    if (value.is_null() || absl::c_linear_search(names, name)) continue;
    return MakeValueError(
        name.substr(0, kMaxQuotedValueSize),
        names.empty() ? "omitted; this endpoint takes no field"
                      : fmt::format("omitted; this endpoint takes only {}",
                                    fmt::join(names, ", ")),
        value);
  }
  return absl::OkStatus();
}

std::optional<int64_t> ToInteger(const json::value& value, int64_t minimum,
                                 int64_t maximum) {
  // A larger double may have been rounded when it was parsed.
  constexpr double kMaxExactDouble = 0x1p53;
  if (value.is_double() && std::abs(value.get_double()) >= kMaxExactDouble) {
    return std::nullopt;
  }
  json::error_code error;
  const auto number = value.to_number<int64_t>(error);
  if (error || number < minimum || number > maximum) return std::nullopt;
  return number;
}

absl::StatusOr<FieldReader> FieldReader::Open(const json::value& value,
                                              std::string path) {
  if (!value.is_object()) return MakeValueError(path, "an object", value);
  return FieldReader(value.get_object(), std::move(path));
}

const json::value* FieldReader::Find(std::string_view name) {
  read_names_.push_back(name);
  const json::value* value = object_->if_contains(name);
  return value == nullptr || value->is_null() ? nullptr : value;
}

absl::StatusOr<const json::value*> FieldReader::Require(std::string_view name) {
  if (const json::value* value = Find(name)) return value;
  return MakeParameterError(GetPath(name), GetPath(name) + " is required",
                            "missing_required_parameter");
}

absl::StatusOr<std::string_view> FieldReader::RequireString(
    std::string_view name) {
  ASSIGN_OR_RETURN(const json::value* value, Require(name));
  if (value->is_string()) return std::string_view(value->get_string());
  return MakeValueError(GetPath(name), "a string", *value);
}

absl::StatusOr<bool> FieldReader::ReadBool(std::string_view name,
                                           bool default_value) {
  const json::value* value = Find(name);
  if (value == nullptr) return default_value;
  if (value->is_bool()) return value->get_bool();
  return MakeValueError(GetPath(name), "true or false", *value);
}

absl::StatusOr<std::optional<int>> FieldReader::ReadInteger(
    std::string_view name, int minimum, int maximum) {
  const json::value* value = Find(name);
  if (value == nullptr) return std::nullopt;
  if (const auto number = ToInteger(*value, minimum, maximum)) return *number;
  return MakeValueError(GetPath(name),
                        fmt::format("an integer in [{}, {}]", minimum, maximum),
                        *value);
}

absl::StatusOr<std::optional<double>> FieldReader::ReadNumber(
    std::string_view name, double minimum, double maximum) {
  const json::value* value = Find(name);
  if (value == nullptr) return std::nullopt;
  if (value->is_number()) {
    const auto number = value->to_number<double>();
    if (number >= minimum && number <= maximum) return number;
  }
  return MakeValueError(GetPath(name),
                        fmt::format("a number in [{}, {}]", minimum, maximum),
                        *value);
}

absl::Status FieldReader::RejectUnsupportedFields() const {
  for (const json::key_value_pair& field : *object_) {
    const std::string_view name = field.key();
    if (field.value().is_null() || absl::c_linear_search(read_names_, name) ||
        absl::c_linear_search(kIgnoredFields, name)) {
      continue;
    }
    RETURN_IF_ERROR(CheckIsNeutral(name, GetPath(name), field.value()));
  }
  return absl::OkStatus();
}

std::string FieldReader::GetPath(std::string_view name) const {
  return fmt::format("{}{}{}", path_, path_.empty() ? "" : ".",
                     name.substr(0, kMaxQuotedValueSize));
}

}  // namespace moeserve
