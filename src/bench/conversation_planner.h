#ifndef MOESERVE_BENCH_CONVERSATION_PLANNER_H_
#define MOESERVE_BENCH_CONVERSATION_PLANNER_H_

#include <cstdint>
#include <map>
#include <random>
#include <vector>

#include "bench/workload.h"

namespace moeserve::bench {

// Groups given arrivals into conversations, so that the load stays an open
// loop. An arrival continues the conversation of its tenant that has been due
// for longest, or else starts one. A conversation is due once its reply and a
// think time should have ended.
class ConversationPlanner {
 public:
  // A conversation that has been due for this long has ended.
  static constexpr double kMaxDueSeconds = 60;

  ConversationPlanner(const WorkloadOptions& options, uint64_t seed);

  // Sets `request.conversation`. Returns true if that is a new one, whose
  // prompt has `first_length` tokens; otherwise the request adds
  // `message_length`. Call it in order of arrival.
  bool AssignConversation(int first_length, int message_length,
                          TraceRequest& request);

 private:
  struct Conversation {
    int64_t id = 0;
    int token_count = 0;
  };
  using Queue = std::multimap<double, Conversation>;  // By due time.

  const WorkloadOptions options_;
  std::mt19937_64 random_;
  std::vector<Queue> queues_;  // By tenant.
  int64_t conversation_count_ = 0;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_CONVERSATION_PLANNER_H_
