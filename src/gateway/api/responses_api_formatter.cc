#include "gateway/api/responses_api_formatter.h"

#include <utility>

#include "boost/json.hpp"
#include "fmt/format.h"
#include "gateway/api/output_item_id.h"
#include "model/grammar/grammar.h"

namespace moeserve {
namespace {

namespace json = boost::json;

json::object MakeInitialResponse(const GenerationRequest& request,
                                 const ResponseHeader& header) {
  json::object response({{"id", header.id},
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
                         {"store", false}});
  if (header.echoed_fields.empty()) return response;
  json::error_code error;
  json::value echo = json::parse(header.echoed_fields, error);
  if (!echo.is_object()) return response;
  for (auto& field : echo.get_object())
    response[field.key()] = std::move(field.value());
  return response;
}

const char* GetItemStatus(FinishReason reason) {
  return reason == FinishReason::kStop ? "completed" : "incomplete";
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
           json::object{{"cached_tokens", usage.cached_tokens},
                        {"cache_write_tokens", 0}}},
          {"output_tokens", usage.completion_tokens},
          {"output_tokens_details", json::object{{"reasoning_tokens", 0}}},
          {"total_tokens", usage.prompt_tokens + usage.completion_tokens},
          {"expert_calls", usage.expert_calls}};
}

}  // namespace

ResponsesApiFormatter::ResponsesApiFormatter(const GenerationRequest& request,
                                             const ResponseOptions& options,
                                             const ResponseHeader& header)
    : initial_response_(MakeInitialResponse(request, header)),
      request_id_(header.id),
      message_id_(MakeMessageId(header.id)),
      return_token_ids_(options.return_token_ids),
      may_call_tools_(request.grammar && request.grammar->has_tool_calls()) {}

void ResponsesApiFormatter::SkipToken(TokenId token,
                                      const DecodedToken& decoded) {
  is_skipping_ = true;
  AddToken(token, decoded);
  is_skipping_ = false;
}

size_t ResponsesApiFormatter::AppendTokenEvent(TokenId token,
                                               const DecodedToken& decoded,
                                               std::string& output) {
  AddToken(token, decoded);
  MoveEventsTo(output);
  // No string contains these, because its quotes would be escaped.
  if (!is_message_open()) return output.rfind(R"("position":)");
  return output.rfind(R"(,"logprobs":)") - !decoded.text.empty();
}

void ResponsesApiFormatter::AddToken(TokenId token,
                                     const DecodedToken& decoded) {
  OpenResponseOnce();
  if (!has_message_ && !decoded.text.empty()) OpenMessage();
  text_ += decoded.text;
  std::string_view text = decoded.text;
  for (const ToolCallDelta& delta : decoded.tool_call_deltas) {
    if (!delta.name.empty()) {
      if (!text.empty()) AddDeltaEvent(text);
      CloseItem("completed");
      calls_.push_back({.name = delta.name, .spelling = delta.spelling});
      AddOpeningEvent("response.output_item.added",
                      {{"output_index", GetOutputIndex()},
                       {"item", MakeCall(delta.index, "in_progress")}});
    }
    calls_.back().arguments += delta.arguments;
    text = delta.arguments;
  }
  AddDeltaEvent(text, &token);
  tokens_.push_back(token);
}

void ResponsesApiFormatter::AddDeltaEvent(std::string_view text,
                                          const TokenId* token) {
  if (is_skipping_) return AddEvent("", {});
  // The only event type that needs no item, and that every SDK ignores.
  const char* type = "keepalive";
  json::object fields;
  if (is_message_open()) {
    type = "response.output_text.delta";
    fields = AddLocation(
        {{"delta", json::string(text)}, {"logprobs", json::array()}});
  } else if (!calls_.empty()) {
    type = "response.function_call_arguments.delta";
    fields["delta"] = text;
    fields = AddLocation(std::move(fields));
  }
  if (token != nullptr) {
    fields["position"] = tokens_.size();
    if (return_token_ids_)
      fields["token_ids"].emplace_array().emplace_back(*token);
  }
  AddEvent(type, std::move(fields));
}

// The specification has the error's fields at the top level, but SDKs raise
// only for an `error` object.
void ResponsesApiFormatter::AppendErrorEvent(const ApiError& error,
                                             std::string& output) {
  OpenResponseOnce();
  const json::value details = json::parse(FormatErrorObject(error));
  json::object fields = details.get_object();
  fields["error"] = details;
  if (is_message_open()) AddTrailerEvents();
  AddEvent("error", std::move(fields));
  MoveEventsTo(output);
}

void ResponsesApiFormatter::AppendFinalEvents(const OutputDecoder& decoder,
                                              const TokenUsage& usage,
                                              std::string& output) {
  OpenResponseOnce();
  if (!has_message_ && calls_.empty()) OpenMessage();
  if (!decoder.withheld_text().empty()) {
    AddDeltaEvent(decoder.withheld_text());
    text_ += decoder.withheld_text();
  }
  const FinishReason reason = decoder.finish_reason();
  CloseItem(GetItemStatus(reason));
  json::object response = MakeFinalResponse(reason, usage);
  if (has_message_ && !calls_.empty()) {  // The calls keep their indices.
    json::array& items = response["output"].get_array();
    items.insert(items.begin() + 1, MakeTrailer());
  }
  AddEvent(reason == FinishReason::kStop ? "response.completed"
                                         : "response.incomplete",
           {{"response", std::move(response)}});
  MoveEventsTo(output);
}

std::string ResponsesApiFormatter::FormatBody(const DecodedChoice& choice,
                                              const TokenUsage& usage) {
  tokens_ = choice.token_ids;
  has_message_ = choice.has_content();
  text_ = choice.text;
  calls_ = choice.tool_calls;
  json::object response = MakeFinalResponse(choice.finish_reason, usage);
  if (has_message_) {
    // The id contains the text too, so it follows the copy that is billed.
    json::object& message = response["output"].at(0).get_object();
    message.erase("id");
    message["id"] = AppendTextToId(message_id_, text_);
  }
  return json::serialize(response);
}

void ResponsesApiFormatter::AddEvent(const char* type, json::object fields) {
  if (is_skipping_) {
    ++sequence_number_;
  } else {
    AddOpeningEvent(type, std::move(fields));
  }
}

void ResponsesApiFormatter::AddOpeningEvent(const char* type,
                                            json::object fields) {
  fields["type"] = type;
  fields["sequence_number"] = sequence_number_++;
  events_ +=
      fmt::format("event: {}\ndata: {}\n\n", type, json::serialize(fields));
}

void ResponsesApiFormatter::MoveEventsTo(std::string& output) {
  output += std::exchange(events_, {});
}

void ResponsesApiFormatter::OpenResponseOnce() {
  if (sequence_number_ > 0) return;
  for (const char* type : {"response.created", "response.in_progress"})
    AddOpeningEvent(type, {{"response", initial_response_}});
  if (!may_call_tools_) OpenMessage();
}

void ResponsesApiFormatter::OpenMessage() {
  has_message_ = true;
  AddOpeningEvent(
      "response.output_item.added",
      {{"output_index", 0}, {"item", MakeMessage("in_progress", {})}});
  AddOpeningEvent("response.content_part.added",
                  AddLocation({{"part", MakeTextPart("")}}));
}

void ResponsesApiFormatter::CloseItem(const char* status) {
  if (is_message_open()) {
    AddEvent("response.output_text.done",
             AddLocation({{"text", text_}, {"logprobs", json::array()}}));
    AddEvent("response.content_part.done",
             AddLocation({{"part", MakeTextPart(text_)}}));
    AddEvent(
        "response.output_item.done",
        {{"output_index", 0},
         {"item", MakeMessage(status, json::array(1, MakeTextPart(text_)))}});
    AddTrailerEvents();
  } else if (!calls_.empty()) {
    AddEvent("response.function_call_arguments.done",
             AddLocation({{"name", calls_.back().name},
                          {"arguments", calls_.back().arguments}}));
    AddEvent("response.output_item.done",
             {{"output_index", GetOutputIndex()},
              {"item", MakeCall(calls_.size() - 1, status)}});
  }
}

void ResponsesApiFormatter::AddTrailerEvents() {
  const json::object fields{{"output_index", 1}, {"item", MakeTrailer()}};
  AddOpeningEvent("response.output_item.added", fields);
  AddEvent("response.output_item.done", fields);
}

int ResponsesApiFormatter::GetOutputIndex() const {
  if (calls_.empty()) return 0;
  return (has_message_ ? 2 : 0) + calls_.size() - 1;
}

json::object ResponsesApiFormatter::AddLocation(json::object fields) const {
  fields["item_id"] = calls_.empty()
                          ? message_id_
                          : MakeCallItemId(request_id_, calls_.size() - 1);
  fields["output_index"] = GetOutputIndex();
  if (calls_.empty()) fields["content_index"] = 0;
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

json::object ResponsesApiFormatter::MakeTrailer() const {
  return {{"id", MakeTrailerId(message_id_, text_)},
          {"type", "reasoning"},
          {"summary", json::array()},
          {"encrypted_content", ""}};
}

json::object ResponsesApiFormatter::MakeCall(int index,
                                             const char* status) const {
  return {
      {"id", MakeCallItemId(request_id_, index)},
      {"type", "function_call"},
      {"status", status},
      {"call_id", MakeToolCallId(request_id_, index, calls_[index].spelling)},
      {"name", calls_[index].name},
      {"arguments", calls_[index].arguments}};
}

json::object ResponsesApiFormatter::MakeFinalResponse(
    FinishReason reason, const TokenUsage& usage) const {
  const char* status = GetItemStatus(reason);
  json::object response = initial_response_;
  response["status"] = reason == FinishReason::kNone ? "cancelled" : status;
  // The Vercel AI SDK reports any response without a reason as complete.
  if (reason != FinishReason::kStop) {
    response["incomplete_details"] = json::object{
        {"reason",
         reason == FinishReason::kLength ? "max_output_tokens" : "cancelled"}};
  }
  json::array& items = response["output"].get_array();
  if (has_message_) {
    items.emplace_back(MakeMessage(calls_.empty() ? status : "completed",
                                   json::array(1, MakeTextPart(text_))));
  }
  for (int index = 0; index < std::ssize(calls_); ++index) {
    items.emplace_back(
        MakeCall(index, index + 1 == calls_.size() ? status : "completed"));
  }
  response["usage"] = MakeResponseUsage(usage);
  if (return_token_ids_) {
    response["token_ids"] = json::array(tokens_.begin(), tokens_.end());
  }
  return response;
}

}  // namespace moeserve
