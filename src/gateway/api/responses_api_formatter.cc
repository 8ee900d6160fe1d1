#include "gateway/api/responses_api_formatter.h"

#include <utility>

#include "boost/json.hpp"
#include "fmt/format.h"
#include "gateway/api/output_item_id.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr int kOpeningEventCount = 4;
constexpr char kDeltaEventType[] = "response.output_text.delta";

void AppendTypedEvent(const char* type, int sequence_number,
                      json::object fields, std::string& output) {
  fields["type"] = type;
  fields["sequence_number"] = sequence_number;
  output +=
      fmt::format("event: {}\ndata: {}\n\n", type, json::serialize(fields));
}

json::object MakeTextPart(const std::string& text) {
  return {{"type", "output_text"},
          {"text", text},
          {"annotations", json::array()},
          {"logprobs", json::array()}};
}

json::object MakeResponseUsage(const TokenUsage& usage) {
  return {{"input_tokens", usage.prompt_tokens},
          {"input_tokens_details",
           json::object{{"cached_tokens", usage.cached_tokens}}},
          {"output_tokens", usage.completion_tokens},
          {"output_tokens_details", json::object{{"reasoning_tokens", 0}}},
          {"total_tokens", usage.prompt_tokens + usage.completion_tokens},
          {"expert_calls", usage.expert_calls}};
}

}  // namespace

ResponsesApiFormatter::ResponsesApiFormatter(const GenerationRequest& request,
                                             const ResponseOptions& options,
                                             const ResponseHeader& header)
    : initial_response_({{"id", header.id},
                         {"object", "response"},
                         {"created_at", header.created},
                         {"model", header.model},
                         {"status", "in_progress"},
                         {"error", nullptr},
                         {"incomplete_details", nullptr},
                         {"output", json::array()},
                         {"usage", nullptr},
                         {"max_output_tokens", request.max_tokens},
                         {"parallel_tool_calls", false},
                         {"tool_choice", "none"},
                         {"tools", json::array()},
                         {"store", false}}),
      message_id_(MakeMessageId(header.id)),
      return_token_ids_(options.return_token_ids) {}

void ResponsesApiFormatter::AddToken(TokenId token, std::string_view text) {
  tokens_.push_back(token);
  text_ += text;
}

size_t ResponsesApiFormatter::AppendTokenEvent(TokenId token,
                                               std::string_view text,
                                               std::string& output) {
  AppendOpeningEventsOnce(output);
  json::object fields = MakeDelta(text);
  fields["position"] = tokens_.size();
  if (return_token_ids_)
    fields["token_ids"].emplace_array().emplace_back(token);
  AppendTypedEvent(kDeltaEventType, GetNextSequenceNumber(), std::move(fields),
                   output);
  AddToken(token, text);
  // No string contains this, because its quotes would be escaped.
  return output.rfind(R"(,"logprobs":)") - !text.empty();
}

// The specification has the error's fields at the top level, but SDKs raise
// only for an `error` object.
void ResponsesApiFormatter::AppendErrorEvent(const ApiError& error,
                                             std::string& output) {
  AppendOpeningEventsOnce(output);
  const json::value details = json::parse(FormatErrorObject(error));
  json::object fields = details.get_object();
  fields["error"] = details;
  int number = GetNextSequenceNumber();
  AppendTrailerEvents(number, output);
  AppendTypedEvent("error", number, std::move(fields), output);
}

void ResponsesApiFormatter::AppendFinalEvents(const OutputDecoder& decoder,
                                              const TokenUsage& usage,
                                              std::string& output) {
  AppendOpeningEventsOnce(output);
  int number = GetNextSequenceNumber();
  if (!decoder.withheld_text().empty()) {
    AppendTypedEvent(kDeltaEventType, number++,
                     MakeDelta(decoder.withheld_text()), output);
    text_ += decoder.withheld_text();
  }
  const FinishReason reason = decoder.finish_reason();
  const json::object response = MakeFinalResponse(reason, usage);
  AppendTypedEvent(
      "response.output_text.done", number++,
      AddPartLocation({{"text", text_}, {"logprobs", json::array()}}), output);
  AppendTypedEvent("response.content_part.done", number++,
                   AddPartLocation({{"part", MakeTextPart(text_)}}), output);
  AppendTypedEvent("response.output_item.done", number++,
                   {{"output_index", 0}, {"item", response.at("output").at(0)}},
                   output);
  AppendTrailerEvents(number, output);
  AppendTypedEvent(reason == FinishReason::kStop ? "response.completed"
                                                 : "response.incomplete",
                   number, {{"response", response}}, output);
}

std::string ResponsesApiFormatter::FormatBody(std::vector<TokenId> tokens,
                                              std::string text,
                                              FinishReason reason,
                                              const TokenUsage& usage) {
  tokens_ = std::move(tokens);
  text_ = std::move(text);
  json::object response = MakeFinalResponse(reason, usage);
  // The id contains the text too, so it follows the copy that is billed.
  json::object& message = response["output"].at(0).get_object();
  message.erase("id");
  message["id"] = AppendTextToId(message_id_, text_);
  return json::serialize(response);
}

size_t ResponsesApiFormatter::FindTextOffset(std::string_view body) {
  // No string contains this, because its quotes would be escaped.
  constexpr std::string_view kTextKey = R"("text":")";
  return body.find(kTextKey) + kTextKey.size();
}

void ResponsesApiFormatter::AppendTrailerEvents(int& sequence_number,
                                                std::string& output) const {
  const json::object trailer{
      {"output_index", 1},
      {"item", json::object{{"id", MakeTrailerId(message_id_, text_)},
                            {"type", "reasoning"},
                            {"summary", json::array()},
                            {"encrypted_content", ""}}}};
  for (const char* type :
       {"response.output_item.added", "response.output_item.done"}) {
    AppendTypedEvent(type, sequence_number++, trailer, output);
  }
}

json::object ResponsesApiFormatter::MakeDelta(std::string_view text) const {
  return AddPartLocation(
      {{"delta", json::string(text)}, {"logprobs", json::array()}});
}

void ResponsesApiFormatter::AppendOpeningEventsOnce(std::string& output) {
  if (std::exchange(has_opening_events_, true)) return;
  AppendTypedEvent("response.created", 0, {{"response", initial_response_}},
                   output);
  AppendTypedEvent("response.in_progress", 1, {{"response", initial_response_}},
                   output);
  AppendTypedEvent(
      "response.output_item.added", 2,
      {{"output_index", 0}, {"item", MakeMessage("in_progress", {})}}, output);
  AppendTypedEvent("response.content_part.added", 3,
                   AddPartLocation({{"part", MakeTextPart("")}}), output);
}

int ResponsesApiFormatter::GetNextSequenceNumber() const {
  return kOpeningEventCount + tokens_.size();
}

json::object ResponsesApiFormatter::AddPartLocation(json::object fields) const {
  fields["item_id"] = message_id_;
  fields["output_index"] = 0;
  fields["content_index"] = 0;
  return fields;
}

json::object ResponsesApiFormatter::MakeMessage(const char* status,
                                                json::array content) const {
  return {{"id", message_id_},
          {"type", "message"},
          {"role", "assistant"},
          {"status", status},
          {"content", std::move(content)}};
}

json::object ResponsesApiFormatter::MakeFinalResponse(
    FinishReason reason, const TokenUsage& usage) const {
  const char* status =
      reason == FinishReason::kStop ? "completed" : "incomplete";
  json::object response = initial_response_;
  response["status"] = reason == FinishReason::kNone ? "cancelled" : status;
  // The Vercel AI SDK reports any response without a reason as complete.
  if (reason != FinishReason::kStop) {
    response["incomplete_details"] = json::object{
        {"reason",
         reason == FinishReason::kLength ? "max_output_tokens" : "cancelled"}};
  }
  response["output"].get_array().emplace_back(
      MakeMessage(status, json::array(1, MakeTextPart(text_))));
  response["usage"] = MakeResponseUsage(usage);
  if (return_token_ids_) {
    response["token_ids"] = json::array(tokens_.begin(), tokens_.end());
  }
  return response;
}

}  // namespace moeserve
