#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_PLANNER_TESTING_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_PLANNER_TESTING_H_

#include <memory>
#include <utility>

#include "gtest/gtest.h"
#include "model/generator/presets.h"
#include "orchestrator/scheduling/prefill_planner.h"

namespace moeserve {

// The planners of a 4-thread orchestrator of `standard`, with modelled samples.
class PlannerFixture : public testing::Test {
 protected:
  static constexpr int kThreadCount = 4;
  static constexpr RowLoad kTrainingLoad = {100, 100'000};

  static LayerSample MakeSample(RowLoad load, double round_trip_seconds = 0) {
    LayerSample sample{
        .load = load,
        .task_time = FromSeconds(50e-6 + 2e-6 * load.row_count +
                                 15e-9 * load.position_count),
        .call = {.network_time = FromSeconds(round_trip_seconds),
                 .compute_time = FromSeconds(200e-6 + 1.5e-6 * load.row_count),
                 .expert_count = 64,
                 .host_thread_count = kThreadCount,
                 .is_local = true}};
    sample.latency = sample.task_time / kThreadCount +
                     sample.call.compute_time + sample.call.network_time;
    return sample;
  }

  void TrainModel(double round_trip_seconds = 0) {
    for (int index = 0; index < 2000; ++index) {
      cost_model_.RecordLayer(Priority::kUrgent,
                              MakeSample(kTrainingLoad, round_trip_seconds));
      LayerSample sample = MakeSample(kTrainingLoad, round_trip_seconds);
      sample.load = sample.load * 3;
      cost_model_.RecordLayer(Priority::kBackground, sample);
    }
  }

  // Records decode passes of `load` whose experts are on other machines.
  void RecordRemotePasses(int pass_count, RowLoad load,
                          double round_trip_seconds) {
    LayerSample sample = MakeSample(load, round_trip_seconds);
    sample.call.is_local = false;
    for (int index = 0; index < pass_count * config_.layer_count; ++index)
      cost_model_.RecordLayer(Priority::kUrgent, sample);
  }

  std::shared_ptr<Sequence> MakeSequence(SequenceRequest request,
                                         int prompt_size) {
    request.generation = {.prompt = std::vector<TokenId>(prompt_size),
                          .max_tokens = 90};
    auto sequence = std::make_shared<Sequence>(std::move(request), kv_cache_);
    sequence->account = fair_queue_.GetAccount(sequence->request.tenant, 1);
    sequence->arrival_time = now_ += std::chrono::microseconds(1);
    return sequence;
  }

  const ModelConfig config_ = *GetPresetConfig("standard");
  SchedulerOptions options_;
  TimePoint now_;
  KvCache kv_cache_{*KvPagePool::Create({1, kOsPageSize}, kHugePageSize), 0};
  CostModel cost_model_{config_, kThreadCount};
  FairQueue fair_queue_;
  DecodePlanner decode_planner_{cost_model_, fair_queue_, options_};
  PrefillPlanner prefill_planner_{cost_model_, fair_queue_, decode_planner_,
                                  options_};
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_PLANNER_TESTING_H_
