#include "orchestrator/admission/fair_queue.h"

#include <algorithm>
#include <limits>

namespace moeserve {
namespace {

// Seconds of service that a tenant below its share gets ahead of those at their
// share, so that a burst of a few requests passes a flood.
constexpr double kBurstCreditSeconds = 1;
// Further seconds for replays: about what a failover adds to one orchestrator.
// A tenant that resumes in a loop then competes like any other.
constexpr double kReplayCreditSeconds = 3;
// Seconds of past service for which a tenant can be held back.
constexpr double kMaxDebtSeconds = 2 * kReplayCreditSeconds;

}  // namespace

std::shared_ptr<TenantAccount> FairQueue::GetAccount(TenantId tenant,
                                                     double weight) {
  std::shared_ptr<TenantAccount>& account = accounts_[tenant];
  if (!account) {
    account = std::make_shared<TenantAccount>();
    account->finish_tag = std::numeric_limits<double>::lowest();
  }
  account->weight = weight;
  return account;
}

double FairQueue::GetStartTag(const TenantAccount& account,
                              bool is_replay) const {
  return std::clamp(account.finish_tag,
                    virtual_time_ - kBurstCreditSeconds / account.weight,
                    virtual_time_ + kMaxDebtSeconds / account.weight) -
         (is_replay ? kReplayCreditSeconds / account.weight : 0);
}

bool FairQueue::IsFarBehind(const TenantAccount& account, bool is_replay,
                            const TenantAccount& other) const {
  return GetStartTag(account, is_replay) +
             kBurstCreditSeconds / 2 / account.weight <
         GetStartTag(other, /*is_replay=*/false);
}

bool FairQueue::HasReplayCredit(const TenantAccount& account) const {
  return GetStartTag(account, /*is_replay=*/true) <
         virtual_time_ - kBurstCreditSeconds / account.weight;
}

void FairQueue::RecordAdmission(TenantAccount& account, bool is_replay,
                                double service_seconds) {
  const double start_tag = GetStartTag(account, is_replay);
  RecordService(account, service_seconds);
  virtual_time_ = std::max(virtual_time_, start_tag);
}

void FairQueue::RecordService(TenantAccount& account,
                              double service_seconds) const {
  account.finish_tag = GetStartTag(account, /*is_replay=*/false) +
                       service_seconds / account.weight;
}

std::vector<const TenantAccount*> FairQueue::ListAccounts(
    absl::FunctionRef<bool(const TenantAccount&)> predicate) const {
  std::vector<const TenantAccount*> accounts;
  for (const auto& [tenant, account] : accounts_) {
    if (predicate(*account)) accounts.push_back(account.get());
  }
  return accounts;
}

void FairQueue::RemoveIdleAccounts() {
  const auto is_unreferenced = [](const auto& entry) {
    return entry.second.use_count() == 1;
  };
  if (std::ranges::all_of(accounts_, is_unreferenced)) *this = {};
  absl::erase_if(accounts_, [&](const auto& entry) {
    return is_unreferenced(entry) &&
           entry.second->finish_tag <
               GetStartTag(*entry.second, /*is_replay=*/false);
  });
}

}  // namespace moeserve
