#include "orchestrator/pair/pair_follower.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/status_macros.h"
#include "orchestrator/execution/step_job.h"

namespace moeserve {
namespace {

// Mirrors yield to this orchestrator's own sequences. They end once this part
// of the KV memory is reserved, and start only below half of it.
constexpr double kMaxMirrorReservedFraction = 0.6;

// One long prompt can need more than the memory above `max_reserved_fraction`.
bool IsKvMemoryScarce(const PairContext& context,
                      double max_reserved_fraction) {
  return context.kv_memory.has_waiters() ||
         context.kv_cache.GetReservedFraction() > max_reserved_fraction;
}

}  // namespace

PairFollower::PairFollower(PairContext& context, ForwardedCalls& calls,
                           std::shared_ptr<Connection> connection)
    : context_(context),
      calls_(calls),
      connection_(std::move(connection)),
      layers_(context.decoder.config().layer_count) {}

absl::Status PairFollower::HandleRequest(wire::PairRequest request) {
  if (!mirrors_.empty() &&
      IsKvMemoryScarce(context_, kMaxMirrorReservedFraction)) {
    return absl::ResourceExhaustedError("KV memory is too scarce for mirrors");
  }
  if (request.has_step()) return HandleStep(std::move(*request.mutable_step()));
  if (request.has_update())
    return HandleUpdate(std::move(*request.mutable_update()));
  if (request.has_ping()) HandlePing(request.ping());
  return absl::OkStatus();
}

void PairFollower::Close() {
  is_closed_ = true;
  mirrors_.clear();
  for (Layer& layer : layers_) layer.waiters.clear();
  connection_->Close(absl::CancelledError("the pair has ended"));
}

bool PairFollower::IsComputing() const {
  return std::ranges::any_of(
      layers_, [](const Layer& layer) { return layer.run_count > 0; });
}

void PairFollower::HandlePing(const wire::PairPing& ping) {
  const absl::flat_hash_set<uint64_t> ids(ping.mirror_ids().begin(),
                                          ping.mirror_ids().end());
  std::erase_if(mirrors_,
                [&](const auto& entry) { return !ids.contains(entry.first); });
  wire::PairReply reply;
  reply.set_is_ready(
      calls_.TryConnect() &&
      (!mirrors_.empty() ||
       !IsKvMemoryScarce(context_, kMaxMirrorReservedFraction / 2)));
  connection_->Send(MessageType::kPairReply, reply);
}

absl::StatusOr<std::shared_ptr<PairFollower::Mirror>>
PairFollower::ReserveMirror(const wire::MirrorUpdate& update) {
  const ModelConfig& config = context_.decoder.config();
  if (update.layer() < 1 || update.layer() >= config.layer_count ||
      update.begin() < 0 || update.end() < update.begin() ||
      update.end() >= config.context_length ||
      update.positions().size() !=
          (update.end() - update.begin()) *
              context_.decoder.GetKvPositionByteSize()) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid mirror update: layer={} begin={} end={} byte_count={}",
        update.layer(), update.begin(), update.end(),
        update.positions().size()));
  }
  std::shared_ptr<Mirror>& mirror = mirrors_[update.mirror_id()];
  if (!mirror) {
    SequenceRequest request;
    request.generation.max_tokens = config.context_length + 1;
    mirror = std::make_shared<Mirror>(Mirror{
        std::make_shared<Sequence>(std::move(request), context_.kv_cache),
        std::vector<int>(config.layer_count)});
  }
  KvCache::PageTable& page_table = mirror->sequence->page_table;
  if (!page_table.TryReserve(update.end() + 1))
    return absl::ResourceExhaustedError("KV memory is full");
  page_table.AllocatePositions(update.end() + 1);
  return mirror;
}

bool PairFollower::TryApplyUpdate(const wire::MirrorUpdate& update,
                                  Mirror& mirror) const {
  int& count = mirror.position_counts[update.layer()];
  if (update.begin() > count) return false;
  if (update.end() <= count) return true;
  context_.decoder.UnpackKvPositions(
      update.layer(), mirror.sequence->page_table.addresses(), update.begin(),
      update.end(),
      reinterpret_cast<const std::byte*>(update.positions().data()));
  count = update.end();
  return true;
}

// An update can arrive after the ping that freed its mirror. It then has a gap,
// and the next ping frees the new mirror.
absl::Status PairFollower::HandleUpdate(wire::MirrorUpdate update) {
  ASSIGN_OR_RETURN(std::shared_ptr<Mirror> mirror, ReserveMirror(update));
  const int layer = update.layer();
  RunWhenIdle(layer, [this, mirror = std::move(mirror),
                      update = std::move(update)]() mutable {
    if (!TryApplyUpdate(update, *mirror)) return;
    update.clear_positions();
    wire::PairReply reply;
    *reply.mutable_acknowledgement() = std::move(update);
    connection_->Send(MessageType::kPairReply, reply);
  });
  return absl::OkStatus();
}

absl::Status PairFollower::HandleStep(wire::PairStep request) {
  const int row_count = request.rows_size();
  if (row_count < 1 || row_count > calls_.GetMaxRowCount() ||
      request.residuals().size() !=
          row_count * context_.GetResidualByteSize()) {
    return absl::InvalidArgumentError(
        fmt::format("invalid pair step: row_count={} residual_bytes={}",
                    row_count, request.residuals().size()));
  }
  auto step = std::make_shared<Step>();
  for (wire::MirrorUpdate& row : *request.mutable_rows()) {
    row.set_layer(request.layer());
    ASSIGN_OR_RETURN(step->mirrors.emplace_back(), ReserveMirror(row));
  }
  step->request = std::move(request);
  calls_.AwaitResults(
      step->request.call_id(), step->request.layer() - 1, row_count,
      [this, weak_self = weak_from_this(), step](
          std::shared_ptr<ExpertBatch> batch, Duration host_time) {
        if (weak_self.expired() || is_closed_) return;
        step->batch = std::move(batch);
        step->call_time = Clock::now() - host_time;
        RunWhenIdle(step->request.layer(), [this, step] { StartStep(step); });
      });
  return absl::OkStatus();
}

void PairFollower::RunWhenIdle(int layer, std::function<void()> function) {
  layers_[layer].waiters.push_back(std::move(function));
  AddRuns(layer, 0);
}

void PairFollower::AddRuns(int layer_index, int change) {
  Layer& layer = layers_[layer_index];
  layer.run_count += change;
  if (layer.run_count == 0) layer.step.reset();
  while (layer.run_count == 0 && !layer.waiters.empty()) {
    const std::function<void()> function = std::move(layer.waiters.front());
    layer.waiters.pop_front();
    function();
  }
}

void PairFollower::StartStep(const std::shared_ptr<Step>& step) {
  const wire::PairStep& request = step->request;
  const int layer = request.layer();
  for (int index = 0; index < request.rows_size(); ++index) {
    if (!TryApplyUpdate(request.rows(index), *step->mirrors[index])) {
      return connection_->Close(
          absl::DataLossError("a pair step needs positions that were freed"));
    }
  }
  const size_t residual_size = context_.GetResidualByteSize();
  SegmentList segments;
  for (int index = 0; index < request.rows_size(); ++index) {
    const int position = request.rows(index).end();
    Mirror& mirror = *step->mirrors[index];
    // The owner has abandoned this step, and has sent a later one.
    if (mirror.position_counts[layer] != position) return;
    mirror.sequence->tokens.resize(position + 1);
    mirror.sequence->scheduled_count = position;
    Segment& segment = *segments.emplace_back(
        std::make_unique<Segment>(mirror.sequence, context_.decoder,
                                  context_.cost_model, Priority::kUrgent));
    segment.batch = step->batch;
    segment.batch_row_index = index;
    std::memcpy(segment.rows[0].residual,
                request.residuals().data() + index * residual_size,
                residual_size);
  }
  for (const auto& mirror : step->mirrors) ++mirror->position_counts[layer];
  layers_[layer].run_count = 1;
  layers_[layer].step = std::make_unique<LayerStep>(
      context_.decoder, layer, std::move(segments), Priority::kUrgent,
      context_.executor.worker_count());
  // The handlers hold no sequence, since those must end on the event loop.
  step->mirrors.clear();
  SubmitStep(context_.runtime.event_loop(), context_.executor,
             *layers_[layer].step, Priority::kUrgent, weak_from_this(),
             {.on_complete =
                  [this, step](Duration task_time) {
                    if (!is_closed_) FinishStep(*step, task_time);
                    AddRuns(step->request.layer(), -1);
                  },
              .on_straggler_count_change =
                  [this, layer](int change) { AddRuns(layer, change); }});
}

void PairFollower::FinishStep(const Step& step, Duration task_time) {
  const int layer = step.request.layer();
  LayerStep& layer_step = *layers_[layer].step;
  calls_.SendCall(step.request.call_id() + 1, *layer_step.batch(),
                  context_.block_size);

  wire::PairReply reply;
  wire::PairStepResult& result = *reply.mutable_result();
  result.set_call_id(step.request.call_id());
  result.set_elapsed_seconds(ToSeconds(Clock::now() - step.call_time));
  result.set_task_seconds(ToSeconds(task_time));
  result.set_load_seconds(ToSeconds(step.batch->timing.load_time));
  result.set_compute_seconds(ToSeconds(step.batch->timing.compute_time));
  const size_t position_size = context_.decoder.GetKvPositionByteSize();
  result.mutable_positions()->resize(layer_step.segments().size() *
                                     position_size);
  result.mutable_residuals()->reserve(step.request.residuals().size());
  auto* position =
      reinterpret_cast<std::byte*>(result.mutable_positions()->data());
  for (const auto& segment : layer_step.segments()) {
    const TokenRow& row = segment->rows[0];
    result.mutable_residuals()->append(
        reinterpret_cast<const char*>(row.residual),
        context_.GetResidualByteSize());
    context_.decoder.PackKvPositions(layer, row.kv_pages, row.position,
                                     row.position + 1, position);
    position += position_size;
  }
  connection_->Send(MessageType::kPairReply, reply);
}

}  // namespace moeserve
