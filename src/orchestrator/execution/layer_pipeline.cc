#include "orchestrator/execution/layer_pipeline.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/prefetch.h"
#include "orchestrator/execution/expert_counts.h"
#include "orchestrator/execution/step_job.h"

namespace moeserve {
namespace {

// How long finished segments wait for the rest of their cohort. A split costs
// batch size for the remaining layers.
constexpr auto kStragglerTimeout = std::chrono::milliseconds(10);
// Shorter load times include the sending and hedging of calls to warm hosts.
constexpr auto kMinLoadWait = std::chrono::milliseconds(100);
// A call that is pending for longer waits for more than a queue or one
// retransmission, so the segments behind it will not run soon.
constexpr auto kMinBlockingTime = std::chrono::milliseconds(300);
// In a pass of 24 layers that exceeds kMaxTokenGap, some layer takes longer.
constexpr auto kMinSlowLayerTime = std::chrono::milliseconds(20);
// The mean number of segments of unanswered calls that one check reads, at
// most.
constexpr int kMaxSegmentsPerCheck = 1024;

}  // namespace

LayerPipeline::LayerPipeline(boost::asio::io_context& event_loop,
                             const Decoder& decoder,
                             ExpertClient& expert_client, Executor& executor,
                             Priority priority, Handlers handlers)
    : event_loop_(event_loop),
      decoder_(decoder),
      expert_client_(expert_client),
      executor_(executor),
      priority_(priority),
      handlers_(std::move(handlers)),
      layers_(decoder.config().layer_count + 1) {}

void LayerPipeline::Launch(SegmentList segments) {
  ++launch_count_;
  const TimePoint now = Clock::now();
  for (auto& segment : segments) {
    segment->launch_index = launch_count_;
    segment->launch_time = now;
    in_flight_load_ += segment->GetLoad();
    layers_[0].ready_segments.push_back(std::move(segment));
  }
  if (!straggler_timer_) {
    pause_meter_.Restart(now);
    straggler_timer_.emplace(event_loop_, kStragglerTimeout / 2,
                             [this] { CheckStragglers(); });
  }
  StartStep(0);
}

void LayerPipeline::StartSteps() {
  for (int layer = layers_.size() - 1; layer >= 0; --layer) StartStep(layer);
}

LayerPipeline::Activity LayerPipeline::GetActivity(Duration stall_time) const {
  const TimePoint now = Clock::now();
  Activity activity{.load = in_flight_load_};
  for (const Layer& layer : layers_) {
    activity.cohort_count +=
        layer.is_computing && !layer.ready_segments.empty();
  }
  // Later segments of these sequences cannot start the paired layer.
  absl::flat_hash_set<std::pair<const Sequence*, int>> blocked_layers;
  for (const auto& cohort : cohorts_) {
    if (!cohort->call_time || now - *cohort->call_time < stall_time) {
      ++activity.cohort_count;
      continue;
    }
    activity.load -= cohort->pending_load;
    if (now - *cohort->call_time < kMinBlockingTime) continue;
    for (const Sequence* sequence : cohort->continued_sequences)
      blocked_layers.emplace(sequence, cohort->step->layer() + 1);
  }
  if (blocked_layers.empty()) return activity;
  for (int layer = 0; layer < layers_.size(); ++layer) {
    for (const auto& segment : layers_[layer].ready_segments) {
      if (segment && blocked_layers.contains({segment->sequence.get(), layer}))
        activity.load -= segment->GetLoad();
    }
  }
  return activity;
}

// One step at a time computes at each layer, so a segment can rely on the keys
// and values of every step that started before its own.
void LayerPipeline::StartStep(int layer) {
  if (layers_[layer].is_computing ||
      stragglers_.ShouldDelay(layers_[layer].ready_segments, layer)) {
    return;
  }
  SegmentList segments = TakeRunnableSegments(layer);
  if (segments.empty()) return;
  layers_[layer].is_computing = true;
  const auto& cohort = cohorts_.emplace_back(std::make_shared<Cohort>());
  for (const auto& segment : segments) cohort->load += segment->GetLoad();
  cohort->step =
      std::make_unique<LayerStep>(decoder_, layer, std::move(segments),
                                  priority_, executor_.worker_count());
  cohort->batch = cohort->step->batch();

  const std::weak_ptr weak_cohort = cohort;
  StepHandlers handlers{
      .on_complete =
          [this, weak_cohort](Duration task_time) {
            const auto finished = weak_cohort.lock();
            finished->task_time = task_time;
            FinishStep(finished);
          },
      .on_straggler_count_change =
          [this, weak_cohort](int change) {
            const auto owner = weak_cohort.lock();
            stragglers_.Update({owner, owner->step.get()}, change);
            StartSteps();
          }};
  if (SubmitStep(event_loop_, executor_, *cohort->step, priority_, weak_cohort,
                 std::move(handlers)))
    statistics_.inline_time += Clock::now() - cohort->start_time;
}

// Leaves behind the segments that overtook an earlier one of their sequence.
SegmentList LayerPipeline::TakeRunnableSegments(int layer) {
  SegmentList& ready = layers_[layer].ready_segments;
  const bool is_head = layer + 1 == layers_.size();
  // A sequence has one decode segment at most, so there is no order to check.
  // Reading each sequence would cost a cache miss on the critical path.
  if (priority_ == Priority::kUrgent && layer > 0 &&
      ready.size() <= max_row_count_) {
    return std::exchange(ready, {});
  }
  SegmentList runnable;
  runnable.reserve(ready.size());
  int row_count = 0;
  // Repeats because a segment can be queued before its predecessor.
  for (size_t previous_size = 0; ready.size() != previous_size;) {
    previous_size = ready.size();
    for (auto& segment : ready) {
      DropIfStopped(segment);
      if (!segment) continue;
      // The first token must follow all logprobs of its prompt.
      if (!is_head || segment->scores_prompt) {
        const bool is_merge =
            !runnable.empty() &&
            segment->launch_index != runnable.back()->launch_index;
        if (row_count + segment->row_count() >
            (is_merge ? max_row_count_ : kMaxExpertBatchRowCount))
          continue;
        if (priority_ == Priority::kBackground) {
          int& projected_count = segment->sequence->projected_counts[layer];
          if (projected_count != segment->begin) continue;
          projected_count = segment->end;
        }
        row_count += segment->row_count();
      }
      runnable.push_back(std::move(segment));
    }
    std::erase(ready, nullptr);
  }
  return runnable;
}

void LayerPipeline::FinishStep(const std::shared_ptr<Cohort>& cohort) {
  const int layer = cohort->step->layer();
  layers_[layer].is_computing = false;
  ++statistics_.step_count;
  statistics_.step_time += Clock::now() - cohort->start_time;
  if (layer + 1 == layers_.size()) {
    std::erase(cohorts_, cohort);
    SegmentList& segments = cohort->step->segments();
    for (const auto& segment : segments) in_flight_load_ -= segment->GetLoad();
    handlers_.on_pass_complete(segments, cohort->task_time);
  } else if (cohort->step->batch()->row_count > 0) {
    cohort->call_time = Clock::now();
    cohort->pending_load = cohort->load;
    if (priority_ == Priority::kBackground) UpdatePendingSegments(*cohort);
    cohort->is_row_complete.resize(cohort->batch->row_count);
    if (!TryOffload(cohort)) CallExperts(cohort);
  } else {
    ForwardCompleteSegments(cohort);
  }
  StartStep(layer);
}

void LayerPipeline::UpdatePendingSegments(Cohort& cohort) {
  cohort.pending_load = {};
  cohort.continued_sequences.clear();
  for (const auto& segment : cohort.step->segments()) {
    if (!segment) continue;
    cohort.pending_load += segment->GetLoad();
    if (!segment->samples_token)
      cohort.continued_sequences.push_back(segment->sequence.get());
  }
}

// The result of an offload writes the next layer's keys and values, so it must
// not meet a straggler there.
bool LayerPipeline::TryOffload(const std::shared_ptr<Cohort>& cohort) {
  LayerStep& step = *cohort->step;
  if (offload_ == nullptr ||
      stragglers_.ShouldDelay(step.segments(), step.layer() + 1))
    return false;
  cohort->is_offloaded = offload_->TryOffload(
      {cohort, &step},
      [this, weak_cohort = std::weak_ptr(cohort)](
          std::shared_ptr<ExpertBatch> batch, Duration task_time) {
        const std::shared_ptr<Cohort> pending = weak_cohort.lock();
        if (!batch) return CallExperts(pending);
        pending->task_time += task_time;
        pending->complete_row_count = batch->row_count;
        pending->batch = std::move(batch);
        RecordCompleteCall(*pending);
        ForwardCompleteSegments(pending);
      });
  return cohort->is_offloaded;
}

void LayerPipeline::CallExperts(const std::shared_ptr<Cohort>& cohort) {
  const std::shared_ptr<ExpertBatch>& batch = cohort->step->batch();
  if (priority_ == Priority::kBackground)
    CountRouterChoices(decoder_.config(), *cohort->step);
  const auto on_rows_complete = [this, weak_cohort = std::weak_ptr(cohort)](
                                    std::span<const int> row_indices) {
    const std::shared_ptr<Cohort> pending = weak_cohort.lock();
    if (!pending) return;
    RecordLoadWait(pending->step->batch()->timing.load_time);
    pending->complete_row_count += row_indices.size();
    if (pending->complete_row_count == pending->is_row_complete.size()) {
      RecordCompleteCall(*pending);
      return ForwardCompleteSegments(pending);
    }
    for (const int row : row_indices) pending->is_row_complete[row] = true;
    if (!pending->first_result_time) pending->first_result_time = Clock::now();
  };
  const auto on_failure =
      [this, weak_cohort = std::weak_ptr(cohort)](const absl::Status& status) {
        if (const auto pending = weak_cohort.lock())
          FailCohort(pending, status);
      };
  expert_client_.CallExperts(batch, {on_rows_complete, on_failure});
}

void LayerPipeline::RecordLoadWait(Duration load_time) {
  if (load_time < kMinLoadWait) return;
  const TimePoint now = Clock::now();
  load_wait_time_ +=
      std::min(load_time, now - std::exchange(load_wait_end_time_, now));
}

// An offload counts as two layers, each with the mean of its times.
void LayerPipeline::RecordCompleteCall(const Cohort& cohort) {
  const TimePoint now = Clock::now();
  const ExpertBatch& batch = *cohort.batch;
  const int layer_count = batch.layer + 1 - cohort.step->layer();
  const Duration step_time = *cohort.call_time - cohort.start_time;
  const LayerSample sample{cohort.load, cohort.task_time / layer_count,
                           (now - cohort.start_time) / layer_count,
                           batch.timing, static_cast<int>(cohorts_.size())};
  for (int index = 0; index < layer_count; ++index) {
    statistics_.call_time += sample.latency - step_time;
    ++statistics_.call_count;
    statistics_.call_row_count += batch.row_count;
    statistics_.calling_step_time += step_time;
    statistics_.step_task_time += sample.task_time;
    statistics_.network_time += batch.timing.network_time;
    statistics_.expert_task_time +=
        batch.timing.compute_time * batch.timing.host_thread_count;
    if (batch.row_count < cohort.load.row_count)
      return;  // A prompt's last layer.
    handlers_.on_layer_complete(sample);
    if (offload_) offload_->RecordLayer(sample, cohort.is_offloaded);
  }
  statistics_.step_count += layer_count - 1;
  statistics_.step_time += (layer_count - 1) * step_time;
}

// Also ends the cohort if that leaves it no segment.
void LayerPipeline::ForwardCompleteSegments(
    const std::shared_ptr<Cohort>& cohort) {
  LayerStep& step = *cohort->step;
  const bool is_complete =
      cohort->complete_row_count == step.batch()->row_count;
  const auto first_row = cohort->is_row_complete.begin();
  const int next_layer = cohort->batch->layer + 1;
  SegmentList& ready = layers_[next_layer].ready_segments;
  ready.reserve(ready.size() + step.segments().size());
  // Other cores have read the segments, so each store below would miss.
  for (const auto& segment : step.segments()) {
    if (segment)
      PrefetchForWriting(&segment->batch, sizeof segment->batch +
                                              sizeof segment->batch_row_index);
  }
  const TimePoint now = Clock::now();
  const bool is_slow = priority_ == Priority::kUrgent && cohort->call_time &&
                       now - cohort->start_time >= kMinSlowLayerTime;
  bool has_pending_segment = false;
  for (int index = 0; index < step.segments().size(); ++index) {
    std::unique_ptr<Segment>& segment = step.segments()[index];
    if (!segment) continue;
    if (!is_complete &&
        !std::all_of(first_row + step.GetBatchRowIndex(index),
                     first_row + step.GetBatchRowIndex(index + 1),
                     std::identity())) {
      has_pending_segment = true;
      continue;
    }
    if (is_slow) RecordSlowLayer(*cohort, *segment, now);
    segment->batch = cohort->batch;
    segment->batch_row_index = step.GetBatchRowIndex(index);
    ready.push_back(std::move(segment));
  }
  cohort->first_result_time.reset();
  if (has_pending_segment) {
    UpdatePendingSegments(*cohort);
  } else {
    std::erase(cohorts_, cohort);
  }
  StartStep(next_layer);
}

void LayerPipeline::RecordSlowLayer(const Cohort& cohort, Segment& segment,
                                    TimePoint now) {
  if (!segment.delays) segment.delays = std::make_unique<PassDelays>();
  PassDelays& delays = *segment.delays;
  const ExpertCallTiming& timing = cohort.batch->timing;
  ++delays.slow_layer_count;
  delays.step_time += *cohort.call_time - cohort.start_time;
  delays.retry_time += timing.retry_time;
  delays.load_time += timing.load_time - timing.retry_time;
  delays.network_time += timing.network_time;
  delays.host_time +=
      now - *cohort.call_time - timing.load_time - timing.network_time;
  if (now - cohort.start_time <= delays.layer_time) return;
  delays.layer = cohort.batch->layer;
  delays.layer_time = now - cohort.start_time;
  delays.late_host = cohort.batch->late_host;
}

void LayerPipeline::FailCohort(const std::shared_ptr<Cohort>& cohort,
                               const absl::Status& status) {
  ForwardCompleteSegments(cohort);
  std::erase(cohorts_, cohort);
  for (auto& segment : cohort->step->segments()) {
    if (segment && !segment->sequence->is_stopped()) {
      handlers_.on_sequence_failure(*segment->sequence, status);
    }
    DropIfStopped(segment);
  }
}

void LayerPipeline::DropIfStopped(std::unique_ptr<Segment>& segment) {
  if (!segment || !segment->sequence->is_stopped()) return;
  in_flight_load_ -= segment->GetLoad();
  segment.reset();
}

// Splits slow cohorts, and frees the segments of stopped sequences that wait.
void LayerPipeline::CheckStragglers() {
  const TimePoint now = Clock::now();
  pause_meter_.RecordEvent(now);
  const bool checks_all = skipped_check_count_ == 0;
  int segment_count = 0;
  for (const auto& cohort : std::vector(cohorts_)) {
    if (!cohort->call_time || now - *cohort->call_time < kStragglerTimeout) {
      continue;
    }
    if (cohort->first_result_time
            ? now - *cohort->first_result_time < kStragglerTimeout
            : !checks_all) {
      continue;
    }
    segment_count += std::ssize(cohort->step->segments());
    for (auto& segment : cohort->step->segments()) DropIfStopped(segment);
    ForwardCompleteSegments(cohort);
  }
  skipped_check_count_ = checks_all ? segment_count / kMaxSegmentsPerCheck
                                    : skipped_check_count_ - 1;
  StartSteps();
  if (in_flight_load_.empty()) straggler_timer_.reset();
  handlers_.on_capacity_available();
}

}  // namespace moeserve
