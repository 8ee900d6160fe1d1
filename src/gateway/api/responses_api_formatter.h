#ifndef MOESERVE_GATEWAY_API_RESPONSES_API_FORMATTER_H_
#define MOESERVE_GATEWAY_API_RESPONSES_API_FORMATTER_H_

#include <string>
#include <string_view>
#include <vector>

#include "boost/json/object.hpp"
#include "boost/json/value.hpp"
#include "gateway/api/error.h"
#include "gateway/api/response_fields.h"
#include "gateway/api/response_options.h"
#include "model/generation_request.h"
#include "model/text/output_decoder.h"

namespace moeserve {

// Formats the output of /v1/responses: one message with one text part. Give it
// every token in order, from position 0. The first Append call prepends the
// events that open the response, which SDKs also require in a resumed stream.
class ResponsesApiFormatter {
 public:
  ResponsesApiFormatter(const GenerationRequest& request,
                        const ResponseOptions& options,
                        const ResponseHeader& header);

  // Adds a token to the output without an event.
  void AddToken(TokenId token, std::string_view text);

  size_t AppendTokenEvent(TokenId token, std::string_view text,
                          std::string& output);
  void AppendErrorEvent(const ApiError& error, std::string& output);

  // Ends the output where `decoder`, which has decoded the same tokens, is.
  // Before a stop condition, the request was cancelled.
  void AppendFinalEvents(const OutputDecoder& decoder, const TokenUsage& usage,
                         std::string& output);

  // Returns a response that is not streamed. Call no other method.
  std::string FormatBody(std::vector<TokenId> tokens, std::string text,
                         FinishReason reason, const TokenUsage& usage);

  // Returns the offset of the text, after its opening quote, in FormatBody().
  static size_t FindTextOffset(std::string_view body);

 private:
  void AppendOpeningEventsOnce(std::string& output);
  // Advances `sequence_number` past the events.
  void AppendTrailerEvents(int& sequence_number, std::string& output) const;
  boost::json::object MakeDelta(std::string_view text) const;
  int GetNextSequenceNumber() const;
  // Returns `fields` with the ids of the message and of its text part.
  boost::json::object AddPartLocation(boost::json::object fields) const;
  boost::json::object MakeMessage(const char* status,
                                  boost::json::array content) const;
  boost::json::object MakeFinalResponse(FinishReason reason,
                                        const TokenUsage& usage) const;

  boost::json::object initial_response_;
  std::string message_id_;
  bool return_token_ids_;
  bool has_opening_events_ = false;
  std::vector<TokenId> tokens_;
  std::string text_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_RESPONSES_API_FORMATTER_H_
