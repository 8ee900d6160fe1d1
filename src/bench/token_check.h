#ifndef MOESERVE_BENCH_TOKEN_CHECK_H_
#define MOESERVE_BENCH_TOKEN_CHECK_H_

#include <vector>

#include "bench/request_record.h"
#include "model/reference/reference_model.h"
#include "model/text/tokenizer.h"

namespace moeserve::bench {

// Returns true if a request stalled, resumed or failed after it had a token.
bool WasAffectedByFault(const RequestRecord& record);

// Compares tokens and logprobs bit for bit with the reference, on all cores of
// the calling thread. Verifies `fraction` of the records, and all that met a
// fault. Sets `is_verified`, and `violation` on a mismatch. Only structured
// requests need `tokenizer`.
absl::Status VerifyRecords(const ReferenceModel& model, double fraction,
                           std::vector<RequestRecord>& records,
                           const Tokenizer* tokenizer = nullptr);

// Returns the random sample that VerifyRecords() would verify, reduced to
// `max_count` streams. Those that met a fault have priority for half of them.
std::vector<StreamSample> SampleStreams(double fraction, size_t max_count,
                                        std::vector<RequestRecord>& records);

// Returns a record that VerifyRecords() can verify.
RequestRecord ConvertToRecord(const StreamSample& sample);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_TOKEN_CHECK_H_
