#include "storage/ledger/grant_renewer.h"

#include <memory>
#include <utility>

namespace moeserve {
namespace {

absl::StatusOr<Grant> DecodeGrant(const wire::OwnerCall& call,
                                  const absl::StatusOr<wire::OwnerReply>& reply,
                                  int index) {
  if (!reply.ok()) return absl::UnavailableError(reply.status().message());
  if (reply->grants_size() != call.renewals_size())
    return absl::UnavailableError("the relaying gateway renews no grants");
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
  wire::GrantRenewal& renewal = *queued_call_.add_renewals();
  renewal.set_request_id(ownership.request_id);
  renewal.set_epoch(ownership.epoch);
  renewal.set_delivery_number(is_group_open_ ? delivery_count_
                                             : ++delivery_count_);
  renewal.set_sent_token_count(request.sent_token_count);
  renewal.set_required_token_count(request.required_token_count);
  renewal.set_max_token_count(request.max_token_count);
  queued_callbacks_.push_back(std::move(callback));
  SendQueuedRenewals();
}

void GrantRenewer::GroupCalls(absl::FunctionRef<void()> make_calls) {
  ++delivery_count_;
  is_group_open_ = true;
  make_calls();
  is_group_open_ = false;
  SendQueuedRenewals();
}

void GrantRenewer::SendQueuedRenewals() {
  if (is_call_in_flight_ || is_group_open_ || queued_callbacks_.empty() ||
      !pacer_.TryStartCommit())
    return;
  is_call_in_flight_ = true;
  queued_call_.set_renewal_number(++call_count_);
  const auto call =
      std::make_shared<const wire::OwnerCall>(std::exchange(queued_call_, {}));
  channel_.Call(call,
                [this, call, callbacks = std::exchange(queued_callbacks_, {})](
                    const absl::StatusOr<wire::OwnerReply>& reply) {
                  for (int index = 0; index < call->renewals_size(); ++index)
                    callbacks[index](DecodeGrant(*call, reply, index));
                  is_call_in_flight_ = false;
                  SendQueuedRenewals();
                });
}

}  // namespace moeserve
