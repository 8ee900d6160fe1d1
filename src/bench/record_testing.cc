#include "bench/record_testing.h"

namespace moeserve::bench {

RequestRecord BuildRecord(double arrival_s, double first_token_s, double gap_s,
                          int token_count) {
  RequestRecord record{.request = {.arrival_s = arrival_s,
                                   .prompt = std::vector<TokenId>(100, 300),
                                   .max_tokens = token_count},
                       .send_time_s = arrival_s,
                       .outcome = Outcome::kCompleted,
                       .http_status = 200,
                       .id = "cmpl-1"};
  for (int position = 0; position < token_count; ++position) {
    record.tokens.push_back(position);
    record.token_times_s.push_back(arrival_s + first_token_s +
                                   position * gap_s);
  }
  record.end_time_s = record.token_times_s.back();
  record.usage = {.requests = 1,
                  .prompt_tokens = 100,
                  .cached_tokens = 16,
                  .completion_tokens = token_count,
                  .expert_calls = 4 * (23 * (100 - 16 - 1) + 24 * token_count)};
  return record;
}

}  // namespace moeserve::bench
