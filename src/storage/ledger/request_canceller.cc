#include "storage/ledger/request_canceller.h"

#include <utility>

namespace moeserve {

void RequestCanceller::Cancel(const RequestReference& reference,
                              const LedgerCallback<RequestRecord>& callback) {
  const TimePoint now = Clock::now();
  cancels_.Add(
      {reference, /*can_supersede=*/false},
      [=, this](ItemResult result) {
        const absl::StatusOr<RequestRecord> record =
            UnwrapRecord(std::move(result));
        if (!record.ok() || !record->is_cancel_requested)
          return callback(record);
        auto& waiters = waiters_[reference.id];
        waiters.push_back({now + timeout_, callback});
        if (waiters.size() == 1)
          ContinueCancel(reference, CancelPolicy(now), record);
      },
      reference.tenant_id);
}

void RequestCanceller::Tick() {
  cancels_.Tick();
  for (const auto& retry : std::exchange(retries_, {})) retry();
}

void RequestCanceller::ContinueCancel(
    const RequestReference& reference, CancelPolicy policy,
    const absl::StatusOr<RequestRecord>& record) {
  const TimePoint now = Clock::now();
  policy.RecordReply(now);
  const bool is_pending =
      record.ok() && record->is_cancel_requested && !policy.IsOverdue();
  auto& waiters = waiters_.at(reference.id);
  while (!waiters.empty() && (!is_pending || now >= waiters.front().deadline)) {
    waiters.front().callback(record);
    waiters.pop_front();
  }
  if (waiters.empty()) {
    waiters_.erase(reference.id);
    return;
  }
  retries_.emplace_back([=, this] {
    cancels_.Add(
        {reference, policy.CanSupersede()},
        [=, this](ItemResult result) {
          ContinueCancel(reference, policy, UnwrapRecord(std::move(result)));
        },
        reference.tenant_id);
  });
}

}  // namespace moeserve
