#include "gateway/body_scheduler.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

constexpr size_t kMaxInlineBodySize = size_t{1} << 10;
constexpr size_t kMaxUrgentBodySize = size_t{64} << 10;
constexpr int64_t kMaxQueuedBytes = int64_t{32} << 20;
// In CPU time. It allows for tokenizing a few prompts of a whole context.
constexpr Duration kMaxUrgentDebt = std::chrono::milliseconds(10);
// A tenant may use its fraction of this much time in a burst.
constexpr Duration kMaxRepaymentTime = std::chrono::seconds(10);
// Holding a job, unlike refusing it at once, slows a client that repeats it.
constexpr Duration kMaxHoldTime = std::chrono::seconds(2);

// An expert call costs several times this.
constexpr double kCpuSecondsPerQuotaCall = 1e-6;
// Below 1%, so that the smallest quota cannot move another tenant's p99.
constexpr double kMinCoreFraction = 0.005;
constexpr double kMaxCoreFraction = 0.25;

double GetCoreFraction(const Tenant& tenant) {
  if (tenant.expert_calls_per_second == kUnlimited) return kMaxCoreFraction;
  return std::clamp(tenant.expert_calls_per_second * kCpuSecondsPerQuotaCall,
                    kMinCoreFraction, kMaxCoreFraction);
}

// The minimum bounds the connections that a tenant's queued jobs occupy.
int64_t GetQueuedSize(const BodyJob& job) {
  constexpr size_t kMinQueuedSize = size_t{4} << 10;
  return static_cast<int64_t>(std::max(job.body_size, kMinQueuedSize));
}

}  // namespace

Duration EstimateCachedTokenTime(const Tenant& tenant, int token_count) {
  // Over a whole context for each output token, so a small quota binds first.
  constexpr double kTokensPerQuotaCall = 50;
  constexpr double kMinTokenRate = 50'000;
  constexpr double kMaxTokenRate = 2'500'000;
  const double token_rate =
      tenant.expert_calls_per_second == kUnlimited
          ? kMaxTokenRate
          : std::clamp(tenant.expert_calls_per_second * kTokensPerQuotaCall,
                       kMinTokenRate, kMaxTokenRate);
  return FromSeconds(token_count * GetCoreFraction(tenant) / token_rate);
}

bool BodyScheduler::CanRunInline(const BodyJob& job, TimePoint now) {
  return !job.is_slow && job.body_size <= kMaxInlineBodySize &&
         GetPriority(job, now) == Priority::kUrgent;
}

bool BodyScheduler::HasCapacity(TenantId tenant_id) const {
  return queued_bytes_.CanAcquire(tenant_id, kMaxQueuedBytes);
}

void BodyScheduler::AddJob(BodyJob job, TimePoint now) {
  const TenantId tenant_id = job.tenant.id;
  // An idle tenant saves no credit.
  double& tenant_time = accounts_[tenant_id].virtual_time;
  if (!queues_.contains(tenant_id))
    tenant_time = std::max(tenant_time, virtual_time_);
  queued_bytes_.Acquire(tenant_id, GetQueuedSize(job));
  queues_[tenant_id].push_back({std::move(job), now + kMaxHoldTime});
}

std::optional<BodyJob> BodyScheduler::TakeJob(Priority priority,
                                              TimePoint now) {
  std::optional<std::pair<double, TenantId>> earliest;
  for (const auto& [tenant_id, queue] : queues_) {
    if (GetHoldTime(tenant_id, now) > Duration::zero() ||
        GetPriority(queue.front().job, now) != priority) {
      continue;
    }
    const std::pair candidate(accounts_[tenant_id].virtual_time, tenant_id);
    if (!earliest || candidate < *earliest) earliest = candidate;
  }
  if (!earliest) return std::nullopt;
  virtual_time_ = std::max(virtual_time_, earliest->first);
  return PopJob(earliest->second);
}

void BodyScheduler::ReleaseJob(const BodyJob& job) {
  queued_bytes_.Release(job.tenant.id, GetQueuedSize(job));
}

std::vector<BodyJob> BodyScheduler::TakeExpiredJobs(TimePoint now) {
  std::vector<TenantId> tenant_ids;  // One for each job.
  for (const auto& [tenant_id, queue] : queues_) {
    if (GetHoldTime(tenant_id, now) == Duration::zero()) continue;
    for (const QueuedJob& queued : queue) {
      if (queued.expiry_time > now) break;
      tenant_ids.push_back(tenant_id);
    }
  }
  std::vector<BodyJob> jobs;
  jobs.reserve(tenant_ids.size());
  for (const TenantId tenant_id : tenant_ids) {
    ReleaseJob(jobs.emplace_back(PopJob(tenant_id)));
  }
  return jobs;
}

std::optional<TimePoint> BodyScheduler::GetWakeTime(TimePoint now) {
  std::optional<TimePoint> wake_time;
  for (const auto& [tenant_id, queue] : queues_) {
    const Duration hold_time = GetHoldTime(tenant_id, now);
    if (hold_time == Duration::zero()) continue;
    wake_time = std::min({wake_time.value_or(TimePoint::max()), now + hold_time,
                          queue.front().expiry_time});
  }
  return wake_time;
}

void BodyScheduler::RecordCpuTime(const Tenant& tenant, Duration cpu_time,
                                  bool is_paid, TimePoint now) {
  Account& account = accounts_[tenant.id];
  account.virtual_time += ToSeconds(cpu_time) / tenant.weight;
  // Time that no other tenant waited for gives them no claim.
  if (queues_.empty())
    virtual_time_ = std::max(virtual_time_, account.virtual_time);
  if (is_paid) return;
  account.repayment_time =
      std::max(account.repayment_time, now) +
      FromSeconds(ToSeconds(cpu_time) / GetCoreFraction(tenant));
}

Duration BodyScheduler::GetHoldTime(TenantId tenant_id, TimePoint now) {
  return std::max(Duration::zero(), accounts_[tenant_id].repayment_time - now -
                                        kMaxRepaymentTime);
}

Priority BodyScheduler::GetPriority(const BodyJob& job, TimePoint now) {
  const auto debt = (accounts_[job.tenant.id].repayment_time - now) *
                    GetCoreFraction(job.tenant);
  const size_t max_size =
      job.precedes_first_token ? kMaxUrgentBodySize : kMaxInlineBodySize;
  return job.body_size <= max_size && debt <= kMaxUrgentDebt
             ? Priority::kUrgent
             : Priority::kBackground;
}

BodyJob BodyScheduler::PopJob(TenantId tenant_id) {
  std::deque<QueuedJob>& queue = queues_.at(tenant_id);
  BodyJob job = std::move(queue.front().job);
  queue.pop_front();
  if (queue.empty()) queues_.erase(tenant_id);
  return job;
}

}  // namespace moeserve
