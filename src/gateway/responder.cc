#include "gateway/responder.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "gateway/http_responses.h"
#include "gateway/request/ownership_errors.h"
#include "gateway/request_errors.h"

namespace moeserve {
namespace {

using Phase = RequestRunner::Phase;

// A client that leaves its last bytes unacknowledged for this long has stopped
// reading. A distant one gets kFlushRoundTripCount round trips instead.
constexpr Duration kFlushTimeout = std::chrono::milliseconds(600);
constexpr int kFlushRoundTripCount = 4;
constexpr Duration kMaxFlushTimeout = std::chrono::seconds(4);

}  // namespace

Responder::Responder(boost::asio::io_context& event_loop, Setup setup)
    : event_loop_(event_loop), setup_(std::move(setup)) {
  exchange().SetObserver(this);
  for (const auto& runner : runners()) {
    runner->set_on_change([this] { AdvanceUnlessFinished(); });
    runner->set_is_array_prompt(runners().size() > 1);
  }
}

void Responder::Interrupt(const ApiError& error, bool should_wait_for_ledger) {
  interruption_ = error;
  AdvanceUnlessFinished();
  if (should_wait_for_ledger) return;
  for (const auto& runner : runners()) runner->StopWaitingForSettlement(error);
  AdvanceUnlessFinished();
}

void Responder::UpdateTenant(const Tenant& tenant) {
  for (const auto& runner : runners()) runner->UpdateTenant(tenant);
}

void Responder::ScheduleAdvance(bool is_backlog) {
  if (std::exchange(is_advance_scheduled_, true)) return;
  const auto advance = [this, weak_self = weak_from_this(), is_backlog] {
    const auto self = weak_self.lock();
    if (!self || is_finished_) return;
    is_advance_scheduled_ = false;
    if (!is_backlog) return Advance();
    is_backlog_turn_ = true;
    RunCharged([this] { Advance(); });
    is_backlog_turn_ = false;
  };
  if (is_backlog) return runners().front()->AddBacklogTask(advance);
  boost::asio::post(event_loop_, advance);
}

void Responder::ReserveCpuTime(Duration cpu_time) {
  if (cpu_time == Duration::zero()) return;
  reserved_cpu_time_ += cpu_time;
  setup_.charge_cpu_time(cpu_time);
}

void Responder::RunCharged(absl::FunctionRef<void()> work) {
  const double unpaid_fraction = GetUnpaidFraction();
  if (unpaid_fraction == 0) return work();
  const Duration start_time = GetThreadCpuTime();
  work();
  const Duration cpu_time =
      FromSeconds(ToSeconds(GetThreadCpuTime() - start_time) * unpaid_fraction);
  const Duration reserved_time = std::min(cpu_time, reserved_cpu_time_);
  reserved_cpu_time_ -= reserved_time;
  if (cpu_time > reserved_time)
    setup_.charge_cpu_time(cpu_time - reserved_time);
}

bool Responder::ClaimRequests() {
  RequestRunner::StartClaims(runners());
  RequestRunner::RequestBodyGrants(runners());
  return std::ranges::all_of(runners(), &RequestRunner::can_deliver);
}

std::optional<ApiError> Responder::FindError() const {
  for (const auto& runner : runners()) {
    if (runner->error()) return runner->error();
  }
  if (std::ranges::all_of(runners(), &RequestRunner::is_expired))
    return MakeExpiredError(runners().front()->content().header.id);
  // A body is sent whole, so two connections that each own a part of an array
  // would wait for each other.
  if (!flush_end_offset_ &&
      std::ranges::any_of(runners(), &RequestRunner::is_waiting_for_owner) &&
      std::ranges::any_of(runners(), &RequestRunner::is_owner)) {
    return MakeUnfollowableError();
  }
  if (interruption_ || exchange().IsConnected()) return interruption_;
  return MakeDisconnectError();
}

bool Responder::PollFlush(uint64_t end_offset) {
  if (exchange().GetDeliveredOffset() >= end_offset ||
      !exchange().IsConnected()) {
    flush_timer_.reset();
    return true;
  }
  if (std::exchange(flush_end_offset_, end_offset) != end_offset &&
      end_offset != kUnwrittenOffset) {
    exchange().WatchDelivery(end_offset);
  }
  if (!flush_timer_) {
    for (const auto& runner : runners()) runner->EndOutput();
    StartFlushTimer(kFlushTimeout, &Responder::HandleFlushTimeout);
  }
  // The bill cannot wait any longer, and the client must not read past it. A
  // reset would fail the prompts of an array that are not cancelled.
  if (is_flush_overdue_ && (FindError() || AreRequestsCancelled()))
    exchange().AbortUnlessDelivered(end_offset);
  return false;
}

bool Responder::AreRequestsCancelled() const {
  return HasPendingCancel() &&
         std::ranges::all_of(runners(), [](const auto& runner) {
           return runner->is_cancel_requested() || runner->is_ending();
         });
}

bool Responder::HasPendingCancel() const {
  return std::ranges::any_of(runners(), [](const auto& runner) {
    return runner->is_cancel_requested() && !runner->is_ending();
  });
}

void Responder::StartFlushTimer(Duration timeout,
                                void (Responder::*handler)()) {
  flush_timer_.emplace(event_loop_, timeout)
      .async_wait([weak_self = weak_from_this(), handler](auto /*error*/) {
        const auto self = weak_self.lock();
        if (self && self->flush_timer_) (*self.*handler)();
      });
}

// Slots are freed before the last write, so that the client's next request
// finds them. Without this, a tenant that reads nothing could fill the gateway.
void Responder::HandleFlushTimeout() {
  for (const auto& runner : runners()) runner->ReacquireStreamSlot();
  setup_.on_flush_timeout(*this);
  const Duration timeout = std::min(
      kFlushRoundTripCount * exchange().GetRoundTripTime(), kMaxFlushTimeout);
  if (timeout <= kFlushTimeout) return MarkFlushOverdue();
  StartFlushTimer(timeout - kFlushTimeout, &Responder::MarkFlushOverdue);
}

void Responder::ReleaseSlotsIfDelivered() {
  if (!flush_timer_ || exchange().GetDeliveredOffset() < flush_end_offset_)
    return;
  for (const auto& runner : runners()) runner->source().Release();
}

void Responder::OfferSlotsToResumes() {
  for (const auto& runner : runners()) runner->source().OfferSlotToResumes();
}

void Responder::MarkFlushOverdue() {
  is_flush_overdue_ = true;
  AdvanceUnlessFinished();
}

bool Responder::AreRequestsSettled() const {
  return std::ranges::count(runners(), Phase::kSettled,
                            &RequestRunner::phase) == runners().size();
}

HttpHeaders Responder::MakeHeaders() const {
  HttpHeaders headers = setup_.headers;
  const RequestRunner& runner = *runners().front();
  if (runner.is_recorded()) {
    const RequestContent& content = runner.content();
    headers.emplace_back("x-request-id", content.header.id);
    headers.emplace_back(
        "x-seed",
        std::to_string(static_cast<int64_t>(content.generation.sampling.seed)));
  }
  return headers;
}

void Responder::SendError(const ApiError& error) {
  if (!exchange().IsConnected()) return;
  if (!runners().front()->is_recorded()) setup_.on_refusal(error.http_status);
  const HttpResponse response = MakeErrorResponse(error, MakeHeaders());
  runners().front()->HandleErrorResponse(response);
  exchange().SendResponse(response);
}

void Responder::Finish() {
  is_finished_ = true;
  if (reserved_cpu_time_ > Duration::zero())
    setup_.charge_cpu_time(-std::exchange(reserved_cpu_time_, {}));
  ReleaseExchange();
  setup_.on_finish(*this);
}

}  // namespace moeserve
