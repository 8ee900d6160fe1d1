#include "storage/ledger/grant_renewer.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace moeserve {
namespace {

constexpr int kRepeatTimeDivisor = 5;
constexpr Duration kMaxRepeatInterval = std::chrono::seconds(1);

absl::StatusOr<Grant> DecodeGrant(const wire::OwnerCall& call,
                                  const absl::StatusOr<wire::OwnerReply>& reply,
                                  int index) {
  if (!reply.ok()) return absl::UnavailableError(reply.status().message());
  if (reply->grants_size() != call.renewals_size())
    return absl::UnavailableError("the relaying gateway renews no grants");
  if (std::ranges::binary_search(reply->locked_indices(), index))
    return postgres::MakeLockTimeoutError();
  const wire::RenewedGrant& renewed = reply->grants(index);
  if (!renewed.is_owner())
    return absl::AbortedError("the ownership was superseded or settled");
  Grant grant{renewed.token_count()};
  if (grant.token_count < call.renewals(index).required_token_count()) {
    grant.denial = renewed.is_cap_reached() ? GrantDenial::kCapReached
                                            : GrantDenial::kCapReserved;
  }
  return grant;
}

}  // namespace

void GrantRenewer::RenewGrant(const Ownership& ownership,
                              const GrantRequest& request,
                              LedgerCallback<Grant> callback) {
  open_delivery_.push_back({ownership, request, std::move(callback)});
  if (!is_group_open_) QueueOpenDelivery();
}

void GrantRenewer::GroupCalls(absl::FunctionRef<void()> make_calls) {
  is_group_open_ = true;
  make_calls();
  is_group_open_ = false;
  QueueOpenDelivery();
}

void GrantRenewer::QueueOpenDelivery() {
  if (open_delivery_.empty()) return;
  const bool is_repeat = std::ranges::all_of(
      open_delivery_, &GrantRequest::is_repeat, &Renewal::request);
  const TenantId tenant_id = open_delivery_.front().request.tenant_id;
  (is_repeat ? repeats_ : first_attempts_)
      .deliveries[tenant_id]
      .push_back(std::exchange(open_delivery_, {}));
  SendQueuedRenewals();
}

void GrantRenewer::TakeDeliveries(Queue& queue, int max_count,
                                  wire::OwnerCall& call,
                                  std::vector<Renewal>& renewals) {
  while (!queue.deliveries.empty() && call.renewals_size() < max_count) {
    auto tenant = queue.deliveries.upper_bound(queue.last_tenant_id);
    if (tenant == queue.deliveries.end()) tenant = queue.deliveries.begin();
    queue.last_tenant_id = tenant->first;
    const int delivery_number = call.renewals_size() + 1;
    for (Renewal& renewal : tenant->second.front()) {
      wire::GrantRenewal& item = *call.add_renewals();
      item.set_request_id(renewal.ownership.request_id);
      item.set_epoch(renewal.ownership.epoch);
      item.set_delivery_number(delivery_number);
      item.set_sent_token_count(renewal.request.sent_token_count);
      item.set_required_token_count(renewal.request.required_token_count);
      item.set_max_token_count(renewal.request.max_token_count);
      renewals.push_back(std::move(renewal));
    }
    tenant->second.pop_front();
    if (tenant->second.empty()) queue.deliveries.erase(tenant);
  }
}

void GrantRenewer::SendQueuedRenewals() {
  if (is_call_in_flight_) return;
  const bool has_first_attempts = !first_attempts_.deliveries.empty();
  if (!has_first_attempts && repeats_.deliveries.empty()) return;
  if (!pacer_.TryStartCommit()) return;
  const auto call = std::make_shared<wire::OwnerCall>();
  std::vector<Renewal> renewals;
  if (!repeats_.deliveries.empty() && repeat_pacer_.TryStartCommit())
    TakeDeliveries(repeats_, kMaxBatchSize / 2, *call, renewals);
  TakeDeliveries(first_attempts_, kMaxBatchSize, *call, renewals);
  if (renewals.empty()) return pacer_.SkipInterval();
  is_call_in_flight_ = true;
  call->set_renewal_number(++call_count_);
  call->set_can_skip_locked_requests(true);
  channel_.Call(call, [this, call, renewals = std::move(renewals),
                       start_time = Clock::now()](
                          const absl::StatusOr<wire::OwnerReply>& reply) {
    FinishCall(*call, renewals, Clock::now() - start_time, reply);
  });
}

void GrantRenewer::FinishCall(const wire::OwnerCall& call,
                              const std::vector<Renewal>& renewals,
                              Duration duration,
                              const absl::StatusOr<wire::OwnerReply>& reply) {
  std::vector<absl::StatusOr<Grant>> grants;
  grants.reserve(renewals.size());
  std::map<TenantId, GrantDenial> denials;
  bool has_repeat = false;
  for (const Renewal& renewal : renewals) {
    const auto& grant = grants.emplace_back(
        DecodeGrant(call, reply, static_cast<int>(grants.size())));
    has_repeat |= renewal.request.is_repeat;
    if (renewal.request.is_repeat && grant.ok() && grant->denial)
      denials[renewal.request.tenant_id] = *grant->denial;
  }
  if (has_repeat) {
    repeat_pacer_.set_interval(
        denials.empty()
            ? Duration()
            : std::min(kRepeatTimeDivisor * duration, kMaxRepeatInterval));
  }
  // These repeat first, and so are the next ones that the ledger decides.
  for (const auto& [tenant_id, denial] : denials)
    DenyQueuedRepeats(tenant_id, denial);
  for (size_t index = 0; index < renewals.size(); ++index)
    renewals[index].callback(std::move(grants[index]));
  is_call_in_flight_ = false;
  SendQueuedRenewals();
}

void GrantRenewer::DenyQueuedRepeats(TenantId tenant_id, GrantDenial denial) {
  const auto tenant = repeats_.deliveries.extract(tenant_id);
  if (tenant.empty()) return;
  for (const Delivery& delivery : tenant.mapped()) {
    for (const Renewal& renewal : delivery)
      renewal.callback(Grant{renewal.request.sent_token_count, denial});
  }
}

}  // namespace moeserve
