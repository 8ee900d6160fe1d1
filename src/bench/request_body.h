#ifndef MOESERVE_BENCH_REQUEST_BODY_H_
#define MOESERVE_BENCH_REQUEST_BODY_H_

#include <string>
#include <vector>

#include "bench/workload.h"
#include "model/text/tokenizer.h"
#include "net/client/deployment.h"

namespace moeserve::bench {

// Returns the schema of structured requests. It requires more records than fit
// an output, so the lengths are those of the same trace without it.
const json::value& GetStructuredSchema();

// Returns the JSON body of `request`. `tokenizer` is needed only for chat.
std::string FormatRequestBody(const TraceRequest& request, RequestFormat format,
                              const Deployment& deployment,
                              const Tokenizer* tokenizer);

// Returns the tokens that a server derives from the chat body for `prompt`.
std::vector<TokenId> GetChatPromptTokens(const std::vector<TokenId>& prompt,
                                         const Tokenizer& tokenizer);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_REQUEST_BODY_H_
