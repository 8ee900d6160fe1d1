#include "gateway/request_spending.h"

#include <algorithm>
#include <utility>

namespace moeserve {

std::shared_ptr<RequestSpending> RequestSpending::AcquireInstance(
    RequestContext& context, TenantId tenant_id, const ResponseHeader& header) {
  std::weak_ptr<RequestSpending>& entry =
      context.spending_by_request[header.id];
  if (auto instance = entry.lock()) return instance;
  auto instance = std::make_shared<RequestSpending>(context, tenant_id, header);
  entry = instance;
  return instance;
}

RequestSpending::RequestSpending(RequestContext& context, TenantId tenant_id,
                                 const ResponseHeader& header)
    : context_(context),
      tenant_id_(tenant_id),
      request_id_(header.id),
      created_time_(header.created),
      call_count_(context.spending.GetUnconfirmedCalls(tenant_id, header.id)) {
  if (call_count_ > 0) MarkRunning();  // A usage read must not drop them.
  context_.spending.ReadPastUsageIfDue(tenant_id_, created_time_);
}

RequestSpending::~RequestSpending() {
  context_.spending_by_request.erase(request_id_);
  if (is_running_) context_.spending.AddRunningRequests(tenant_id_, -1);
  if (added_call_count_ == 0) return;
  if (!owner_epoch_) {
    context_.spending.AddCalls(tenant_id_, created_time_, -added_call_count_);
  } else if (!is_settled_) {
    context_.spending.SetUnconfirmedCalls(tenant_id_, request_id_, call_count_);
  }
}

void RequestSpending::SetOwner(int epoch, int64_t billed_call_count) {
  owner_epoch_ = epoch;
  is_settled_ = false;
  call_count_ = std::max(call_count_, billed_call_count);
}

void RequestSpending::RaiseCallCount(int epoch, int64_t call_count) {
  if (epoch != owner_epoch_ || call_count <= call_count_) return;
  const int64_t call_delta =
      call_count - std::exchange(call_count_, call_count);
  MarkRunning();
  added_call_count_ += call_delta;
  context_.spending.AddCalls(tenant_id_, created_time_, call_delta);
}

void RequestSpending::MarkSuperseded(int epoch) {
  if (epoch == owner_epoch_) owner_epoch_.reset();
}

void RequestSpending::MarkSettled(int epoch) {
  if (epoch == owner_epoch_) is_settled_ = true;
}

void RequestSpending::MarkRunning() {
  if (!std::exchange(is_running_, true))
    context_.spending.AddRunningRequests(tenant_id_, 1);
}

}  // namespace moeserve
