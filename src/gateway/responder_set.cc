#include "gateway/responder_set.h"

#include <boost/asio/post.hpp>
#include <utility>

#include "gateway/body_responder.h"
#include "gateway/request_errors.h"
#include "gateway/stream_responder.h"

namespace moeserve {

void ResponderSet::AddResponder(Responder::Setup setup, bool is_stream) {
  Group& group = groups_[added_count_++ % kGroupCount];
  setup.on_finish = [this, &group](Responder& responder) {
    boost::asio::post(context_.event_loop, [this, &group, key = &responder] {
      size_ -= group.erase(key);
    });
  };
  std::shared_ptr<Responder> responder;
  if (is_stream) {
    responder = std::make_shared<StreamResponder>(context_, std::move(setup));
  } else {
    responder = std::make_shared<BodyResponder>(context_, std::move(setup));
  }
  group.emplace(responder.get(), responder);
  ++size_;
  if (!timer_) {
    timer_.emplace(context_.event_loop, kTickInterval,
                   [this] { TickNextGroup(); });
  }
}

void ResponderSet::InterruptAll(const ApiError& error,
                                bool should_wait_for_ledger) {
  for (const Group& group : groups_) {
    for (const auto& [key, responder] : group) {
      responder->Interrupt(error, should_wait_for_ledger);
    }
  }
}

void ResponderSet::InterruptUnauthorized() {
  const auto tenants = context_.ledger.tenants();
  for (const Group& group : groups_) {
    for (const auto& [key, responder] : group) {
      if (const auto error = FindAccessError(*tenants, responder->key_hash())) {
        responder->Interrupt(*error, /*should_wait_for_ledger=*/true);
      }
    }
  }
}

void ResponderSet::TickNextGroup() {
  if (size_ == 0) return timer_.reset();
  for (const auto& [key, responder] : groups_[tick_count_++ % kGroupCount]) {
    responder->HandleTick();
  }
}

}  // namespace moeserve
