#include "gateway/responder_set.h"

#include <boost/asio/post.hpp>
#include <utility>

#include "gateway/body_responder.h"
#include "gateway/request_errors.h"
#include "gateway/stream_responder.h"

namespace moeserve {

Responder& ResponderSet::AddResponder(TenantId tenant_id,
                                      Responder::Setup setup, bool is_stream) {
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
  // The cap may have changed since the runners copied their tenant.
  if (const Tenant* tenant =
          context_.ledger.tenants()->FindByKeyHash(responder->key_hash())) {
    responder->UpdateTenant(*tenant);
  }
  group.emplace(number, responder);
  shares_.Acquire(tenant_id, stream_count);
  if (!timer_) {
    tick_times_.fill(Clock::now());
    timer_.emplace(context_.event_loop, kTickInterval,
                   [this] { TickDueGroups(); });
  }
  return *responder;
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
      if (const auto error = FindAccessError(*tenants, responder->key_hash())) {
        responder->Interrupt(*error, /*should_wait_for_ledger=*/true);
      } else {
        responder->UpdateTenant(*tenants->FindByKeyHash(responder->key_hash()));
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

// On a busy event loop each expiry is late. Those delays must not add up, or a
// kill would lose the acknowledgements of more than the last second.
void ResponderSet::TickDueGroups() {
  if (size() == 0) return timer_.reset();
  constexpr Duration kDueAge = kGroupCount * kTickInterval - kTickInterval / 2;
  const TimePoint now = Clock::now();
  do {
    TickNextGroup(now);
  } while (now - tick_times_[tick_count_ % kGroupCount] >= kDueAge);
}

void ResponderSet::TickNextGroup(TimePoint now) {
  const size_t index = tick_count_++ % kGroupCount;
  tick_times_[index] = now;
  for (const auto& [number, responder] : groups_[index])
    responder->HandleTick();
  if (tick_count_ % kGroupCount != 0) return;
  for (const auto& [tenant_id, responders] : flushing_responders_) {
    for (Responder* responder : responders) responder->OfferSlotsToResumes();
  }
}

}  // namespace moeserve
