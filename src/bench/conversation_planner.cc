#include "bench/conversation_planner.h"

#include <optional>

namespace moeserve::bench {
namespace {

constexpr double kAssumedFirstTokenSeconds = 1;

}  // namespace

ConversationPlanner::ConversationPlanner(const WorkloadOptions& options,
                                         uint64_t seed)
    : options_(options), random_(seed), queues_(options.tenant_count) {}

bool ConversationPlanner::AssignConversation(int first_length,
                                             int message_length,
                                             TraceRequest& request) {
  Queue& queue = queues_[request.tenant];
  queue.erase(queue.begin(),
              queue.lower_bound(request.arrival_s - kMaxDueSeconds));
  std::optional<Conversation> conversation;
  if (!queue.empty() && queue.begin()->first <= request.arrival_s) {
    conversation = queue.extract(queue.begin()).mapped();
    conversation->token_count += message_length + request.max_tokens;
  }
  const bool is_first =
      !conversation || conversation->token_count > options_.context_length;
  if (is_first) {
    conversation = {conversation_count_++, first_length + request.max_tokens};
  }
  request.conversation = conversation->id;
  if (!std::bernoulli_distribution(1 / options_.mean_turn_count)(random_)) {
    const double think_seconds = std::exponential_distribution<double>(
        1 / options_.mean_think_seconds)(random_);
    queue.emplace(request.arrival_s + kAssumedFirstTokenSeconds +
                      request.max_tokens * options_.seconds_per_token +
                      think_seconds,
                  *conversation);
  }
  return is_first;
}

}  // namespace moeserve::bench
