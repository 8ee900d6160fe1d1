#include "gateway/responder_set.h"

#include <boost/asio/post.hpp>
#include <utility>

#include "gateway/body_responder.h"
#include "gateway/request_errors.h"
#include "gateway/stream_responder.h"

namespace moeserve {

ResponderSet::ResponderSet(RequestContext& context) : context_(context) {
  context_.spending.set_on_cap_reached([this] {
    boost::asio::post(context_.event_loop, [this] { InterruptUnauthorized(); });
  });
}

void ResponderSet::AddResponder(TenantId tenant_id, Responder::Setup setup,
                                bool is_stream) {
  const size_t number = added_count_++;
  Group& group = groups_[number % kGroupCount];
  const int64_t stream_count = std::ssize(setup.runners);
  setup.on_flush_timeout = [this, tenant_id](Responder& responder) {
    flushing_responders_[tenant_id].insert(&responder);
  };
  setup.on_finish = [this, &group, number, tenant_id,
                     stream_count](Responder& responder) {
    boost::asio::post(context_.event_loop, [this, &group, number, tenant_id,
                                            stream_count, key = &responder] {
      const auto entry = flushing_responders_.find(tenant_id);
      if (entry != flushing_responders_.end()) {
        entry->second.erase(key);
        if (entry->second.empty()) flushing_responders_.erase(entry);
      }
      group.erase(number);
      shares_.Release(tenant_id, stream_count);
    });
  };
  std::shared_ptr<Responder> responder;
  if (is_stream) {
    responder = std::make_shared<StreamResponder>(context_, std::move(setup));
  } else {
    responder = std::make_shared<BodyResponder>(context_, std::move(setup));
  }
  group.emplace(number, std::move(responder));
  shares_.Acquire(tenant_id, stream_count);
  if (!timer_) {
    timer_.emplace(context_.event_loop, kTickInterval,
                   [this] { TickNextGroup(); });
  }
}

void ResponderSet::InterruptAll(const ApiError& error,
                                bool should_wait_for_ledger) {
  for (const Group& group : groups_) {
    for (const auto& [number, responder] : group) {
      responder->Interrupt(error, should_wait_for_ledger);
    }
  }
}

void ResponderSet::InterruptUnauthorized() {
  const auto tenants = context_.ledger.tenants();
  for (const Group& group : groups_) {
    for (const auto& [number, responder] : group) {
      const RequestRunner& runner = responder->first_runner();
      if (const auto error = FindGenerationAccessError(
              *tenants, context_.spending, responder->key_hash())) {
        responder->Interrupt(*error, /*should_wait_for_ledger=*/true);
      } else if (runner.is_recorded() &&
                 context_.spending.ShouldStopInOutage(
                     runner.tenant_id(), runner.content().header.created)) {
        ApiError outage_error = MakeLedgerUnavailableError();
        outage_error.message += ", and monthly_expert_calls may be reached";
        responder->Interrupt(outage_error, /*should_wait_for_ledger=*/true);
      }
    }
  }
}

void ResponderSet::ReleaseDeliveredSlots(TenantId tenant_id) {
  const auto entry = flushing_responders_.find(tenant_id);
  if (entry == flushing_responders_.end()) return;
  int polled_count = 0;
  for (Responder* responder : entry->second) {
    if (polled_count++ == kMaxPolledResponseCount) return;
    responder->ReleaseSlotsIfDelivered();
  }
}

void ResponderSet::TickNextGroup() {
  if (size() == 0) return timer_.reset();
  for (const auto& [number, responder] : groups_[tick_count_++ % kGroupCount]) {
    responder->HandleTick();
  }
}

}  // namespace moeserve
