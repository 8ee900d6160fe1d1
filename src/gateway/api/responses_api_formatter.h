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

  void AppendTokenEvent(TokenId token, std::string_view text,
                        std::string& output);
  void AppendErrorEvent(const ApiError& error, std::string& output);

  // In both, FinishReason::kNone means that the request was cancelled.
  void AppendFinalEvents(FinishReason reason, const TokenUsage& usage,
                         std::string& output);
  std::string FormatBody(FinishReason reason, const TokenUsage& usage) const;

 private:
  void AppendOpeningEventsOnce(std::string& output);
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
