#ifndef MOESERVE_GATEWAY_API_OUTPUT_ITEM_ID_H_
#define MOESERVE_GATEWAY_API_OUTPUT_ITEM_ID_H_

// The ids of the output items of /v1/responses. A client may send back an id
// instead of an earlier message. Stored text expires, so an id contains the
// text. A stream's message gets its id before the text exists, so it is
// followed by a trailer: an empty reasoning item whose id has the text. See
// journal/design/responses-api.md.

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "model/text/chat_template.h"

namespace moeserve {

// Returns a message with the delivered text of a request, or with only its call
// `call_index`; or nothing if that is unknown. It resolves the ids without
// content: those of calls, and that of a stream that ended before its trailer.
using AnswerFinder = std::function<std::optional<ChatMessage>(
    std::string_view request_id, std::optional<int> call_index)>;

std::string MakeCallItemId(std::string_view request_id, int call_index);
// The inverse. Returns nothing for any other id.
std::optional<std::pair<std::string_view, int>> ParseCallItemId(
    std::string_view id);

std::string MakeMessageId(std::string_view request_id);
std::string AppendTextToId(std::string_view id, std::string_view text);
std::string MakeTrailerId(std::string_view message_id, std::string_view text);

// Returns the text that `id` contains, which is valid UTF-8, or nothing.
std::optional<std::string> ExtractTextFromId(std::string_view id);
// The inverse of MakeMessageId(). Returns "" for any other id.
std::string_view ExtractRequestId(std::string_view message_id);
bool IsTrailerId(std::string_view id);
bool IsTrailerIdOf(std::string_view id, std::string_view message_id);
// `answer_id` may contain text, or may have been dropped or replaced by the
// client, in which case any trailer matches.
bool MayBeTrailerOf(std::string_view id, std::string_view answer_id);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_OUTPUT_ITEM_ID_H_
