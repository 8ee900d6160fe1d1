#include "orchestrator/pair/worker_pair.h"

#include <utility>

#include "base/status_macros.h"

namespace moeserve {

WorkerPair::WorkerPair(const PairContext& context, PairMode mode,
                       Duration gap_limit)
    : context_(context),
      mode_(mode),
      policy_(mode, gap_limit / context.decoder.config().layer_count) {}

void WorkerPair::UpdateTable(const wire::ClusterTable& table,
                             const std::string& address) {
  if (mode_ == PairMode::kNever) return;
  context_.block_size = table.block_size();
  std::optional<Pairing> pairing = FindPairing(table, address);
  if (pairing == pairing_) return;
  StopOwner();
  StopFollower();
  calls_.reset();
  pairing_ = std::move(pairing);
  if (pairing_)
    calls_.emplace(context_.runtime, context_.decoder.config(), *pairing_);
}

absl::Status WorkerPair::HandleRequest(Connection& connection,
                                       const Frame& frame) {
  wire::PairRequest request;
  RETURN_IF_ERROR(ParseMessage(frame, request));
  if (!follower_ || &follower_->connection() != &connection) {
    // The sender pings until it gets an answer.
    if (!pairing_ || !policy_.AcceptsMirrors() ||
        request.ping().address() != pairing_->partner.orchestrator ||
        request.ping().kv_layout_version() != kKvLayoutVersion) {
      return absl::OkStatus();
    }
    StopFollower();
    follower_ = std::make_shared<PairFollower>(context_, *calls_,
                                               connection.shared_from_this());
  }
  return follower_->HandleRequest(std::move(request));
}

void WorkerPair::RunMaintenance() {
  if (follower_ &&
      (!follower_->connection().is_open() || !policy_.AcceptsMirrors()))
    StopFollower();
  std::erase_if(closed_followers_,
                [](const auto& follower) { return !follower->IsComputing(); });
  if (!pairing_) return;
  const TimePoint now = Clock::now();
  calls_->RemoveExpired(now);
  if (!policy_.IsEnabled(now)) return StopOwner();
  if (owner_) return owner_->SendPing();
  const auto endpoint = Endpoint::Parse(pairing_->partner.orchestrator);
  if (!endpoint.ok() || !calls_->TryConnect()) return;
  owner_.emplace(context_, *calls_, *pairing_, *endpoint);
}

void WorkerPair::PrepareSequence(const Segment& segment) {
  if (owner_) owner_->UpdateMirror(segment.sequence, segment.end);
}

bool WorkerPair::TryOffload(const std::shared_ptr<LayerStep>& step,
                            Handler on_end) {
  return owner_ && owner_->is_ready() && owner_->IsPartnerCall(step->layer()) &&
         !policy_.ShouldSampleOrdinaryPath() &&
         owner_->TryOffload(step, policy_.GetTimeout(), std::move(on_end));
}

void WorkerPair::StopOwner() {
  if (!owner_) return;
  owner_->FailOffloads();
  owner_.reset();
}

void WorkerPair::StopFollower() {
  if (!follower_) return;
  follower_->Close();
  closed_followers_.push_back(std::move(follower_));
}

}  // namespace moeserve
