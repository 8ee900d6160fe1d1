#ifndef MOESERVE_BENCH_OPEN_ENDED_H_
#define MOESERVE_BENCH_OPEN_ENDED_H_

#include <string>
#include <string_view>

#include "bench/trace.h"
#include "model/reference/reference_model.h"
#include "model/text/tokenizer.h"

namespace moeserve::bench {

// Returns the shortest suffix of the UTF-8 `text` that occurs in it only once.
// If there is none of a size that the API accepts, returns the longest that it
// does accept.
std::string ChooseStopString(std::string_view text);

// Runs the reference for each open-ended request of `trace`, on all cores of
// the calling thread. Sets `stop_string` to end the output near `max_tokens`,
// and then `max_tokens` to the exact length. A request whose `max_tokens`
// fills the context gets no stop string.
absl::Status PrepareOpenEndedRequests(const ReferenceModel& model,
                                      const Tokenizer& tokenizer, Trace& trace);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_OPEN_ENDED_H_
