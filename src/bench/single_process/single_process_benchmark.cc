// Measures the closed-loop throughput of the `peak` workload when the
// orchestrator's scheduler and the expert host's batches run in one process,
// without sockets, HTTP or billing.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/crypto.h"
#include "base/event_loop_worker.h"
#include "base/heap.h"
#include "base/machine.h"
#include "base/status_macros.h"
#include "bench/single_process/in_process_experts.h"
#include "bench/workload.h"
#include "orchestrator/scheduling/scheduler.h"

namespace moeserve {
namespace {

struct Options {
  std::filesystem::path model_directory;
  SchedulerOptions scheduler{.first_token_limit = std::chrono::hours(1)};
  double gap_limit_seconds = 0.05;
  int concurrency = 30 * GetCoreCount();
  double warm_up_seconds = 30;
  double duration_seconds = 60;
};

// Keeps `concurrency` requests in the scheduler.
class ClosedLoop {
 public:
  ClosedLoop(boost::asio::io_context& event_loop, Scheduler& scheduler,
             int concurrency)
      : scheduler_(scheduler),
        sequences_(concurrency),
        timer_(event_loop, std::chrono::milliseconds(5),
               [this] { StartRequests(); }) {}

 private:
  void StartRequests() {
    for (std::shared_ptr<Sequence>& sequence : sequences_) {
      if (sequence && !sequence->is_stopped()) continue;
      const bench::TraceRequest request =
          workload_.GenerateRequest(next_index_);
      const auto on_token = [this, &sequence, max_tokens = request.max_tokens](
                                int position, const SampledToken& /*token*/) {
        if (position == 0) scheduler_.PublishPrefix(*sequence, 0);
        return position + 1 < max_tokens;
      };
      sequence = scheduler_.StartSequence(
          {.tenant = request.tenant,
           .generation = {.prompt = request.prompt,
                          .max_tokens = request.max_tokens,
                          .sampling = {.temperature = static_cast<float>(
                                           request.temperature),
                                       .seed = next_index_,
                                       .top_logprob_count = 0}},
           .on_admission = [](int /*cached_token_count*/) {},
           .on_token = on_token,
           .on_failure = [](const absl::Status& /*status*/) {}});
      ++next_index_;
    }
  }

  Scheduler& scheduler_;
  const bench::Workload workload_{{}, GenerateRandomUint64()};
  uint64_t next_index_ = 0;
  std::vector<std::shared_ptr<Sequence>> sequences_;
  PeriodicTimer timer_;
};

absl::Status RunBenchmark(const Options& options) {
  RetainFreedHeapMemory();
  boost::asio::io_context event_loop(1);
  ASSIGN_OR_RETURN(const auto decoder, Decoder::Load(options.model_directory));
  const size_t kv_memory_bytes = GetPhysicalMemoryBytes() / 2;
  ASSIGN_OR_RETURN(auto page_pool, KvPagePool::Create(decoder->GetKvPageShape(),
                                                      kv_memory_bytes));
  KvCache kv_cache(std::move(page_pool), kv_memory_bytes / 2);
  ASSIGN_OR_RETURN(const auto experts,
                   InProcessExperts::Load(event_loop, options.model_directory,
                                          options.scheduler.threads));
  TaskPool pool(options.scheduler.threads, "attention");
  Scheduler scheduler(event_loop, *decoder, kv_cache, *experts, pool,
                      options.scheduler);
  const ClosedLoop closed_loop(event_loop, scheduler, options.concurrency);

  EventLoopWorker worker(pool, [&] { event_loop.poll(); });
  const auto run_for = [&](double seconds) {
    for (const TimePoint end_time = Clock::now() + FromSeconds(seconds);
         Clock::now() < end_time;) {
      if (worker.RunIdleTask()) {
        event_loop.poll();
      } else {
        event_loop.run_one();
      }
    }
  };
  run_for(options.warm_up_seconds);
  const SchedulerStatistics start = scheduler.GetStatistics();
  const Duration expert_start_time = experts->GetBusyTime();
  run_for(options.duration_seconds);
  const SchedulerStatistics end = scheduler.GetStatistics();

  const double token_count =
      end.generated_token_count - start.generated_token_count;
  const double rate = token_count / options.duration_seconds;
  fmt::print(
      "{:.0f} output tokens/s, {:.0f} per core; per output token: {:.2f} "
      "prefill tokens, {:.0f} us attention, {:.0f} us experts; {:.1f} "
      "cohorts/s; {:.1f} rows per expert invocation\n",
      rate, rate / options.scheduler.threads.GetWorkerCount(),
      (end.prefilled_token_count - start.prefilled_token_count) / token_count,
      1e6 * ToSeconds(end.busy_time - start.busy_time) / token_count,
      1e6 * ToSeconds(experts->GetBusyTime() - expert_start_time) / token_count,
      (end.cohort_count - start.cohort_count) / options.duration_seconds,
      experts->GetMeanBatchSize());
  return absl::OkStatus();
}

}  // namespace
}  // namespace moeserve

int main(int argc, char** argv) {
  moeserve::Options options;
  CLI::App app("Throughput of the batched kernels in one process");
  app.option_defaults()->always_capture_default();
  app.add_option("--model-dir", options.model_directory)->required();
  app.add_option("--gap-limit", options.gap_limit_seconds, "Seconds");
  app.add_option("--concurrency", options.concurrency);
  app.add_option("--warm-up", options.warm_up_seconds, "Seconds");
  app.add_option("--duration", options.duration_seconds, "Seconds");
  CLI11_PARSE(app, argc, argv);
  options.scheduler.threads = {.cores = moeserve::GetAffinity(0),
                               .is_pinned = true};
  options.scheduler.gap_limit =
      moeserve::FromSeconds(options.gap_limit_seconds);
  const absl::Status status = moeserve::RunBenchmark(options);
  if (!status.ok()) std::cerr << "error: " << status.message() << "\n";
  return status.ok() ? 0 : 1;
}
