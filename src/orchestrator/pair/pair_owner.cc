#include "orchestrator/pair/pair_owner.h"

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// More missing keys and values would delay a step longer than an offload saves.
constexpr size_t kMaxInlineUpdateBytes = size_t{64} << 10;
// Mirrors wait while this much is unsent.
constexpr size_t kMaxUpdateBacklogBytes = size_t{4} << 20;
constexpr size_t kMaxUpdateBytes = size_t{1} << 20;

int CountDistinctExperts(const ExpertBatch& batch, const ModelConfig& config) {
  const ExpertRowLayout layout(config);
  ExpertMask experts = 0;
  for (int row = 0; row < batch.row_count; ++row)
    experts |= GetInputExperts(layout.GetInput(batch.inputs.data(), row));
  return CountExperts(experts);
}

}  // namespace

PairOwner::PairOwner(PairContext& context, ForwardedCalls& calls,
                     const Pairing& pairing, const Endpoint& partner_endpoint)
    : context_(context),
      calls_(calls),
      pairing_(pairing),
      partner_(context.runtime.event_loop(), partner_endpoint,
               context.runtime.GetExpertConnectionOptions(),
               {.on_open = [this](Connection&) { SendPing(); },
                .on_frame =
                    [this](Connection&, const Frame& frame) {
                      return HandleFrame(frame);
                    },
                .on_close =
                    [this](Connection&, const absl::Status&) {
                      mirrors_.clear();
                      FailOffloads();
                    }}) {}

bool PairOwner::IsPartnerCall(int layer) const {
  return layer % 2 == pairing_.GetPartnerLayerParity() &&
         layer + 1 < context_.decoder.config().layer_count;
}

void PairOwner::SendPing() {
  Connection* connection = partner_.GetConnection();
  if (connection == nullptr) return;
  wire::PairRequest request;
  wire::PairPing& ping = *request.mutable_ping();
  ping.set_address(pairing_.self.orchestrator);
  ping.set_kv_layout_version(kKvLayoutVersion);
  for (auto entry = mirrors_.begin(); entry != mirrors_.end();) {
    Mirror& mirror = entry->second;
    const auto sequence = mirror.sequence.lock();
    if (!std::exchange(mirror.was_used, false) &&
        (!sequence || sequence->is_stopped())) {
      entry = mirrors_.erase(entry);
    } else {
      ping.add_mirror_ids(mirror.id);
      ++entry;
    }
  }
  connection->Send(MessageType::kPairRequest, request);
}

PairOwner::Mirror& PairOwner::GetMirror(
    const std::shared_ptr<Sequence>& sequence) {
  const auto [entry, is_new] = mirrors_.try_emplace(sequence.get());
  if (is_new) {
    entry->second = {sequence, next_mirror_id_++,
                     std::vector<int>(context_.decoder.config().layer_count)};
  }
  entry->second.was_used = true;
  return entry->second;
}

void PairOwner::FillUpdate(const Mirror& mirror, std::byte* const* pages,
                           int layer, int begin, int end,
                           wire::MirrorUpdate& update) const {
  update.set_mirror_id(mirror.id);
  update.set_layer(layer);
  update.set_begin(begin);
  update.set_end(end);
  if (begin == end) return;
  std::string& bytes = *update.mutable_positions();
  bytes.resize((end - begin) * context_.decoder.GetKvPositionByteSize());
  context_.decoder.PackKvPositions(layer, pages, begin, end,
                                   reinterpret_cast<std::byte*>(bytes.data()));
  context_.mirrored_bytes.Increment(bytes.size());
}

// Layers go in order, so that the first pass finds each one acknowledged.
void PairOwner::UpdateMirror(const std::shared_ptr<Sequence>& sequence,
                             int position_count) {
  Connection* connection = partner_.GetConnection();
  if (!is_ready_ || connection == nullptr ||
      connection->GetQueuedByteCount() > kMaxUpdateBacklogBytes) {
    return;
  }
  Mirror& mirror = GetMirror(sequence);
  const int layer_count = context_.decoder.config().layer_count;
  const int max_count =
      kMaxUpdateBytes / context_.decoder.GetKvPositionByteSize();
  const int end = std::min(position_count, mirror.sent_count + max_count);
  wire::PairRequest request;
  for (int layer = 1; layer < layer_count; ++layer) {
    const int begin =
        std::max(mirror.sent_count, mirror.acknowledged_counts[layer]);
    if (!IsPartnerCall(layer - 1) || begin >= end) continue;
    FillUpdate(mirror, sequence->page_table.addresses(), layer, begin, end,
               *request.mutable_update());
    connection->Send(MessageType::kPairRequest, request, Priority::kBackground);
  }
  mirror.sent_count = std::max(mirror.sent_count, end);
}

// Otherwise starts to update them.
bool PairOwner::HasCurrentMirrors(LayerStep& step) {
  size_t missing_count = 0;
  for (const auto& segment : step.segments()) {
    missing_count +=
        segment->begin -
        GetMirror(segment->sequence).acknowledged_counts[step.layer() + 1];
  }
  if (missing_count * context_.decoder.GetKvPositionByteSize() <=
      kMaxInlineUpdateBytes) {
    return true;
  }
  // A later update would delay the first ones, and a step can carry the rest.
  const int min_count = kMaxInlineUpdateBytes / step.segments().size() /
                        context_.decoder.GetKvPositionByteSize();
  for (const auto& segment : step.segments()) {
    const Mirror& mirror = GetMirror(segment->sequence);
    const int count = std::max(mirror.sent_count,
                               mirror.acknowledged_counts[step.layer() + 1]);
    if (segment->begin - count > min_count)
      UpdateMirror(segment->sequence, segment->begin);
  }
  return false;
}

bool PairOwner::TryOffload(const std::shared_ptr<LayerStep>& step,
                           Duration timeout, LayerOffload::Handler on_end) {
  const size_t residual_size = context_.GetResidualByteSize();
  const size_t row_count = step->segments().size();
  Connection* connection = partner_.GetConnection();
  if (connection == nullptr || !calls_.TryConnect() ||
      row_count > calls_.GetMaxRowCount() ||
      row_count * residual_size > kMaxFramePayloadSize / 4 ||
      !HasCurrentMirrors(*step)) {
    return false;
  }
  // The call goes first. The residuals then travel while the experts run.
  const uint64_t call_id = next_call_id_ += 2;
  calls_.SendCall(call_id, *step->batch(), context_.block_size);

  const int layer = step->layer() + 1;
  wire::PairRequest request;
  wire::PairStep& message = *request.mutable_step();
  message.set_call_id(call_id);
  message.set_layer(layer);
  message.mutable_residuals()->reserve(row_count * residual_size);
  for (const auto& segment : step->segments()) {
    const TokenRow& row = segment->rows[0];
    const Mirror& mirror = GetMirror(segment->sequence);
    FillUpdate(mirror, row.kv_pages, layer, mirror.acknowledged_counts[layer],
               row.position, *message.add_rows());
    message.mutable_residuals()->append(
        reinterpret_cast<const char*>(row.residual), residual_size);
  }
  connection->Send(MessageType::kPairRequest, request);
  AwaitOffload(call_id, step, timeout, std::move(on_end));
  return true;
}

void PairOwner::AwaitOffload(uint64_t call_id,
                             const std::shared_ptr<LayerStep>& step,
                             Duration timeout, LayerOffload::Handler on_end) {
  auto timer = std::make_shared<Timer>(context_.runtime.event_loop(), timeout);
  timer->async_wait([this, call_id, weak_timer = std::weak_ptr(timer)](
                        boost::system::error_code) {
    if (weak_timer.expired()) return;
    is_ready_ = false;
    SendPing();
    FailOffload(call_id);
  });
  (*offloads_)[call_id] = {step, std::move(on_end), Clock::now(),
                           std::move(timer)};
  calls_.AwaitResults(
      call_id + 1, step->layer() + 1, step->batch()->row_count,
      [this, call_id, weak_offloads = std::weak_ptr(offloads_)](
          std::shared_ptr<ExpertBatch> batch, Duration host_time) {
        if (weak_offloads.expired() || !offloads_->contains(call_id)) return;
        Offload& offload = offloads_->at(call_id);
        offload.batch = std::move(batch);
        offload.host_time = host_time;
        FinishIfAnswered(call_id);
      });
}

absl::Status PairOwner::HandleFrame(const Frame& frame) {
  if (frame.type != MessageType::kPairReply) return absl::OkStatus();
  wire::PairReply reply;
  RETURN_IF_ERROR(ParseMessage(frame, reply));
  if (reply.has_is_ready()) {
    is_ready_ = reply.is_ready();
  } else if (reply.has_acknowledgement()) {
    const wire::MirrorUpdate& update = reply.acknowledgement();
    for (auto& [sequence, mirror] : mirrors_) {
      if (mirror.id != update.mirror_id() ||
          size_t(update.layer()) >= mirror.acknowledged_counts.size())
        continue;
      int& count = mirror.acknowledged_counts[update.layer()];
      count = std::max(count, std::min(update.end(), mirror.sent_count));
    }
  } else if (const uint64_t call_id = reply.result().call_id();
             reply.has_result() && offloads_->contains(call_id)) {
    offloads_->at(call_id).result = std::move(*reply.mutable_result());
    FinishIfAnswered(call_id);
  }
  return absl::OkStatus();
}

void PairOwner::FinishIfAnswered(uint64_t call_id) {
  const auto entry = offloads_->find(call_id);
  if (!entry->second.result || !entry->second.batch) return;
  const Offload offload = std::move(offloads_->extract(entry).mapped());
  const std::shared_ptr<LayerStep> step = offload.step.lock();
  if (!step) return;
  const wire::PairStepResult& result = *offload.result;
  if (!TryApplyResult(result, *step)) return offload.on_end(nullptr, {});

  ExpertCallTiming& timing = offload.batch->timing;
  timing.network_time =
      std::max(Clock::now() - offload.start_time - offload.host_time -
                   FromSeconds(result.elapsed_seconds()),
               Duration::zero()) /
      2;
  timing.load_time =
      (timing.load_time + FromSeconds(result.load_seconds())) / 2;
  timing.compute_time =
      (timing.compute_time + FromSeconds(result.compute_seconds())) / 2;
  timing.expert_count =
      CountDistinctExperts(*step->batch(), context_.decoder.config());
  timing.host_thread_count = context_.executor.worker_count();
  context_.offloads.Increment();
  offload.on_end(offload.batch, FromSeconds(result.task_seconds()));
}

bool PairOwner::TryApplyResult(const wire::PairStepResult& result,
                               LayerStep& step) {
  const size_t residual_size = context_.GetResidualByteSize();
  const size_t position_size = context_.decoder.GetKvPositionByteSize();
  const size_t row_count = step.segments().size();
  if (result.residuals().size() != row_count * residual_size ||
      result.positions().size() != row_count * position_size) {
    return false;
  }
  const int layer = step.layer() + 1;
  const auto* positions =
      reinterpret_cast<const std::byte*>(result.positions().data());
  for (size_t index = 0; index < row_count; ++index) {
    const Segment* segment = step.segments()[index].get();
    if (segment == nullptr) continue;
    const TokenRow& row = segment->rows[0];
    std::memcpy(row.residual, result.residuals().data() + index * residual_size,
                residual_size);
    context_.decoder.UnpackKvPositions(layer, row.kv_pages, row.position,
                                       row.position + 1,
                                       positions + index * position_size);
    // The mirror may have been freed since the step was sent.
    const auto mirror = mirrors_.find(segment->sequence.get());
    if (mirror != mirrors_.end())
      mirror->second.acknowledged_counts[layer] = row.position + 1;
  }
  return true;
}

void PairOwner::FailOffload(uint64_t call_id) {
  const Offload offload = std::move(offloads_->extract(call_id).mapped());
  context_.failed_offloads.Increment();
  if (const auto step = offload.step.lock()) offload.on_end(nullptr, {});
}

void PairOwner::FailOffloads() {
  is_ready_ = false;
  while (!offloads_->empty()) FailOffload(offloads_->begin()->first);
}

}  // namespace moeserve
