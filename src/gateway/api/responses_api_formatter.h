#ifndef MOESERVE_GATEWAY_API_RESPONSES_API_FORMATTER_H_
#define MOESERVE_GATEWAY_API_RESPONSES_API_FORMATTER_H_

#include <string>
#include <string_view>
#include <vector>

#include "boost/json/object.hpp"
#include "boost/json/value.hpp"
#include "gateway/api/decoded_choice.h"
#include "gateway/api/error.h"
#include "gateway/api/response_fields.h"
#include "gateway/api/response_options.h"
#include "model/generation_request.h"
#include "model/text/output_decoder.h"

namespace moeserve {

// Formats the output of /v1/responses: a message with one text part, function
// calls, or both. Give it every token in order, from position 0. The first
// Append call prepends the events that open the response and the items so far,
// which SDKs also require in a resumed stream.
class ResponsesApiFormatter {
 public:
  ResponsesApiFormatter(const GenerationRequest& request,
                        const ResponseOptions& options,
                        const ResponseHeader& header);

  // Advances past a token that the client already has.
  void SkipToken(TokenId token, const DecodedToken& decoded);

  // As in StreamFormatter. The last event has the token's position.
  size_t AppendTokenEvent(TokenId token, const DecodedToken& decoded,
                          std::string& output);
  void AppendErrorEvent(const ApiError& error, std::string& output);

  // Ends the output where `decoder`, which has decoded the same tokens, is.
  // Before a stop condition, the request was cancelled.
  void AppendFinalEvents(const OutputDecoder& decoder, const TokenUsage& usage,
                         std::string& output);

  // Returns a response that is not streamed. Call no other method.
  std::string FormatBody(const DecodedChoice& choice, const TokenUsage& usage);

 private:
  // These add to `events_`. While tokens are skipped, only the events that open
  // an item are kept.
  void AddEvent(const char* type, boost::json::object fields);
  void AddOpeningEvent(const char* type, boost::json::object fields);
  void AddToken(TokenId token, const DecodedToken& decoded);
  // Continues the open item. With `token`, the event has the next position.
  void AddDeltaEvent(std::string_view text, const TokenId* token = nullptr);
  void OpenResponseOnce();
  void OpenMessage();
  void CloseItem(const char* status);
  void AddTrailerEvents();
  void MoveEventsTo(std::string& output);

  bool is_message_open() const { return has_message_ && calls_.empty(); }
  // Returns `fields` with the id and index of the open item.
  boost::json::object AddLocation(boost::json::object fields) const;
  int GetOutputIndex() const;
  boost::json::object MakeMessage(const char* status,
                                  boost::json::array content) const;
  boost::json::object MakeTrailer() const;
  boost::json::object MakeCall(int index, const char* status) const;
  boost::json::object MakeFinalResponse(FinishReason reason,
                                        const TokenUsage& usage) const;

  boost::json::object initial_response_;
  std::string request_id_;
  std::string message_id_;
  bool return_token_ids_;
  bool may_call_tools_;
  bool is_skipping_ = false;
  int sequence_number_ = 0;
  std::string events_;
  std::vector<TokenId> tokens_;
  bool has_message_ = false;
  std::string text_;
  std::vector<ToolCall> calls_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_RESPONSES_API_FORMATTER_H_
