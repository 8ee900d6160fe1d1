#include "storage/ledger/resume_window_queue.h"

#include <utility>
#include <vector>

#include "base/crypto.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr Duration kWindowRestartInterval = std::chrono::milliseconds(500);
constexpr int kMaxWindowRestartsPerTenant = 128;  // In one statement.
// Four times the default max_streams, whose resumes may all come at once.
constexpr size_t kMaxQueuedWindowRestarts = 1024;

}  // namespace

void ResumeWindowQueue::AddRequest(const RequestQuery& query,
                                   Duration retry_delay) {
  if (query.id.empty() ? query.idempotency_key.empty()
                       : !IsValidRequestId(query.id)) {
    return;
  }
  std::deque<Item>& items = items_[query.tenant_id];
  if (items.size() == kMaxQueuedWindowRestarts) return;
  items.push_back({query.tenant_id, query.id,
                   query.id.empty() ? ComputeSha256(query.idempotency_key) : "",
                   ToSeconds(retry_delay)});
}

void ResumeWindowQueue::Tick(TimePoint now) {
  if (items_.empty() || now < write_time_) return;
  std::vector<Item> batch;
  for (auto& [tenant_id, items] : items_) {
    for (int count = 0; count < kMaxWindowRestartsPerTenant && !items.empty();
         ++count) {
      batch.push_back(std::move(items.front()));
      items.pop_front();
    }
  }
  std::erase_if(items_, [](const auto& entry) { return entry.second.empty(); });
  write_time_ = TimePoint::max();
  // An error is not retried, because the client's next attempt repeats the
  // item.
  worker_.Submit<bool>(
      [batch = std::move(batch)](auto& connection) -> absl::StatusOr<bool> {
        postgres::Parameters parameters;
        parameters.AddArray(batch, &Item::tenant_id)
            .AddArray(batch, &Item::id)
            .AddArray(batch,
                      [](const Item& item) {
                        return postgres::Bytes{item.idempotency_hash};
                      })
            .AddArray(batch, &Item::retry_delay_seconds);
        RETURN_IF_ERROR(
            connection
                .Execute("SELECT restart_resume_windows($1, $2, $3, $4)",
                         parameters)
                .status());
        return true;
      },
      [this, now](const absl::StatusOr<bool>& /*result*/) {
        write_time_ = now + kWindowRestartInterval;
      });
}

}  // namespace moeserve
