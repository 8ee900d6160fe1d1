#include "orchestrator/admission/admission_policy.h"

#include <algorithm>

namespace moeserve {

bool IsSmallLoad(const CostModel& cost_model,
                 const DecodePlanner& decode_planner, RowLoad load,
                 double context_length) {
  const double min_share_seconds = decode_planner.GetMinShareSeconds();
  if (!cost_model.HasLocalExperts()) {
    return cost_model.PredictPassSeconds(Priority::kUrgent, load) -
               cost_model.PredictPassSeconds(Priority::kUrgent, {}) <=
           min_share_seconds;
  }
  return cost_model.GetMarginalSeconds(Priority::kUrgent, load) <=
             cost_model.GetMarginalSeconds(Priority::kUrgent,
                                           {1, context_length}) &&
         cost_model.GetBusySeconds(Priority::kUrgent, load) <=
             2 * min_share_seconds;
}

AdmissionPolicy::AdmissionPolicy(const CostModel& cost_model,
                                 const DecodePlanner& decode_planner,
                                 const FairQueue& fair_queue,
                                 RowLoad reserved_load,
                                 double max_position_count, int context_length,
                                 bool is_last_resort, int fork_count)
    : cost_model_(cost_model),
      decode_planner_(decode_planner),
      fair_queue_(fair_queue),
      reserved_load_(reserved_load),
      max_position_count_(max_position_count),
      context_length_(context_length),
      is_last_resort_(is_last_resort),
      stream_count_(1 +
                    std::min<int>(fork_count, reserved_load.row_count / 4)) {
  verdict_ = reserved_load.position_count > max_position_count
                 ? Verdict::kKvMemoryFull
             : CanDecode(reserved_load) ? Verdict::kFeasible
                                        : Verdict::kDecodingFull;
  if (verdict_ == Verdict::kFeasible) return;
  large_accounts_ = fair_queue.ListAccounts([&](const TenantAccount& account) {
    return account.reserved_load.position_count >
               kMinShareFraction * max_position_count ||
           decode_planner.IsAboveMinShare(account, account.reserved_load,
                                          reserved_load);
  });
}

AdmissionPolicy AdmissionPolicy::IncludeForks(int fork_count) const {
  return {cost_model_,         decode_planner_,
          fair_queue_,         reserved_load_,
          max_position_count_, static_cast<int>(context_length_),
          is_last_resort_,     fork_count};
}

AdmissionPolicy::Verdict AdmissionPolicy::CheckTenant(
    const TenantAccount& account) const {
  // More streams would keep a slowed tenant over its share.
  const Verdict min_verdict = decode_planner_.IsSlowed(account)
                                  ? Verdict::kDecodingFull
                                  : Verdict::kFeasible;
  if (large_accounts_.empty()) return std::max(verdict_, min_verdict);
  const auto get_fair_load = [&](const auto& get_usage, double min_usage) {
    // The new request may need a whole context.
    const double level = get_usage(account.reserved_load +
                                   RowLoad{stream_count_, context_length_}) /
                         account.weight;
    RowLoad load = reserved_load_;
    for (const TenantAccount* other : large_accounts_) {
      const double fraction = std::max(min_usage, level * other->weight) /
                              get_usage(other->reserved_load);
      if (fraction < 1) load -= other->reserved_load * (1 - fraction);
    }
    return load;
  };
  if (get_fair_load([](RowLoad load) { return load.position_count; },
                    kMinShareFraction * max_position_count_)
          .position_count > max_position_count_) {
    return Verdict::kKvMemoryFull;
  }
  const auto get_seconds = [this](RowLoad load) {
    return cost_model_.GetMarginalSeconds(Priority::kUrgent, load);
  };
  return CanDecode(
             get_fair_load(get_seconds, decode_planner_.GetMinShareSeconds()))
             ? min_verdict
             : Verdict::kDecodingFull;
}

bool AdmissionPolicy::CanDecode(RowLoad load) const {
  if (load.empty()) return true;
  const bool is_remote = !cost_model_.HasLocalExperts();
  // The new streams are assumed to have the mean length.
  if (decode_planner_.IsFeasible(load * (1 + stream_count_ / load.row_count),
                                 is_remote && is_last_resort_))
    return true;
  // Near the gap limit, even a small load decides whether streams meet it.
  return IsSmallLoad(cost_model_, decode_planner_, load, context_length_) &&
         (!is_remote || is_last_resort_ ||
          !decode_planner_.IsFeasible(load * (1 / load.row_count),
                                      /*uses_headroom=*/true));
}

}  // namespace moeserve
