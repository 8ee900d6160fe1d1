#include "bench/run.h"

#include <algorithm>
#include <optional>
#include <thread>

#include "base/machine.h"
#include "base/status_macros.h"
#include "bench/billing_check.h"
#include "bench/open_ended.h"
#include "bench/progress.h"
#include "bench/request_body.h"
#include "bench/token_check.h"

namespace moeserve::bench {

namespace {

constexpr std::chrono::milliseconds kPollInterval(20);
// Usage and heartbeat counters include everything that is at least this old.
constexpr std::chrono::milliseconds kSettlementDelay(1100);
// Long enough for the last measured request to miss its first-token deadline.
constexpr double kProbeOverrunSeconds = 1.5;
// Covers the longest first-token limit.
constexpr double kMaxFirstTokenSeconds = 5;
constexpr int kMaxDefaultThreadCount = 4;
constexpr size_t kMaxListedCount = 10;

double GetUnixSeconds() {
  return ToSeconds(std::chrono::system_clock::now().time_since_epoch());
}

// One run, from the readings before it to the checks after it.
class Run {
 public:
  Run(const Deployment& deployment, const RunOptions& options)
      : deployment_(deployment), options_(options) {
    result_.settings = options.settings;
    result_.shard_indexes = {options.shard_index};
  }

  absl::StatusOr<RunOutput> Execute(Load load) {
    RETURN_IF_ERROR(Prepare(load));
    if (options_.wait_for_start) RETURN_IF_ERROR(options_.wait_for_start());
    RETURN_IF_ERROR(SendLoad(std::move(load)));
    for (RequestRecord& record : output_.records) {
      record.is_cut_off = options_.settings.overrun_s > 0 &&
                          record.outcome == Outcome::kUnfinished;
      if (options_.client.format.IsChat(record.request)) {
        record.request.prompt =
            GetChatPromptTokens(record.request.prompt, *tokenizer_);
      }
    }
    Summarize();
    std::this_thread::sleep_for(kSettlementDelay);
    const bool is_final = options_.mode == RunMode::kComplete ||
                          EvaluateConditions(result_).AreServiceLevelsMet();
    if (model_ && is_final) {
      RETURN_IF_ERROR(CheckRecords());
      Summarize();
    }
    return std::move(output_);
  }

 private:
  absl::Status Prepare(Load& load) {
    int tenant_count = options_.settings.tenant_count;
    for (const TraceRequest& request : load.trace) {
      tenant_count = std::max(tenant_count, request.tenant + 1);
      measured_count_ += window_.Contains(request.arrival_s);
    }
    if (tenant_count > std::ssize(deployment_.tenants)) {
      return absl::InvalidArgumentError(fmt::format(
          "the load has tenant {}, but the cluster has {} tenants; raise "
          "--tenants of `moeserve up`",
          tenant_count - 1, deployment_.tenants.size()));
    }
    const bool has_open_ended_request =
        std::ranges::any_of(load.trace, &TraceRequest::is_open_ended);
    if (options_.client.format.is_chat || has_open_ended_request ||
        std::ranges::any_of(load.trace, &TraceRequest::is_structured)) {
      ASSIGN_OR_RETURN(tokenizer_,
                       Tokenizer::Load(deployment_.model_directory));
      if (tokenizer_->chat_format() == nullptr)
        return absl::InvalidArgumentError(
            "a chat workload needs a model with a chat format");
    }
    if (has_open_ended_request) {
      ASSIGN_OR_RETURN(const ReferenceModel model,
                       ReferenceModel::Load(deployment_.model_directory));
      RETURN_IF_ERROR(PrepareOpenEndedRequests(model, *tokenizer_, load.trace));
    }
    result_.server_cores = options_.server_cores > 0
                               ? options_.server_cores
                               : GetServerCores(deployment_).size();
    if (!deployment_.is_moeserve || options_.mode == RunMode::kProbe) {
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(model_, ReferenceModel::Load(deployment_.model_directory));
    ASSIGN_OR_RETURN(result_.usage_before,
                     FetchTenantUsage(deployment_, tenant_count,
                                      Clock::now() + kSettlementDelay));
    initial_snapshot_ = TakeServerSnapshot(deployment_, 0);
    return absl::OkStatus();
  }

  absl::StatusOr<TimePoint> ChooseStartTime() {
    double& start_time = result_.settings.start_time;
    const double now = GetUnixSeconds();
    if (start_time == 0) start_time = now + 0.1;
    if (start_time < now) {
      return absl::FailedPreconditionError(fmt::format(
          "--start-time {} passed {:.1f} s before the load was ready",
          start_time, now - start_time));
    }
    return Clock::now() + FromSeconds(start_time - now);
  }

  absl::Status SendLoad(Load load) {
    const AffinityGuard guard;
    LoadOptions load_options{
        .client = options_.client,
        .routing = options_.routing,
        .thread_count = std::min(GetCoreCount(), kMaxDefaultThreadCount),
        .window = window_,
        .mean_gap_limit_s = options_.settings.gap_limit_ms / 1e3};
    if (!options_.client_cores.empty()) {
      RETURN_IF_ERROR(SetAffinity(options_.client_cores));
      load_options.thread_count = GetCoreCount();
    }
    if (tokenizer_) load_options.client.tokenizer = &*tokenizer_;
    ASSIGN_OR_RETURN(start_time_, ChooseStartTime());

    LoadGenerator generator(deployment_, std::move(load), load_options,
                            start_time_);
    while (MonitorLoad(generator)) std::this_thread::sleep_for(kPollInterval);
    output_.records = generator.Finish();
    result_.client_cpu_seconds = generator.cpu_seconds();
    return absl::OkStatus();
  }

  // Returns false when the load must stop.
  bool MonitorLoad(LoadGenerator& generator) {
    const double now_s = ToSeconds(Clock::now() - start_time_);
    const LoadProgress& progress = generator.progress();
    if (now_s < 0) progress_timer_ = {};
    if (progress_timer_.IsDue(Clock::now())) PrintLoadProgress(progress, now_s);
    if (options_.mode != RunMode::kComplete && IsFailing(progress, now_s)) {
      result_.was_stopped_early = true;
      return false;
    }
    if (!has_last_snapshot_ && now_s >= next_snapshot_s_) TakeSnapshot(now_s);
    if (!has_last_snapshot_) return true;
    if (now_s >= options_.disconnect_time_s) return false;
    if (options_.settings.overrun_s > 0) {
      return now_s < window_.end_s + options_.settings.overrun_s;
    }
    if (options_.mode == RunMode::kProbe) {
      return now_s < window_.end_s + kProbeOverrunSeconds;
    }
    // Another shard's measured requests may still need this shard's trace. A
    // closed loop has no end of its own.
    const RunSettings& settings = options_.settings;
    if (progress.active_measured_count == 0 &&
        (settings.shard_count == 1 || settings.concurrency > 0)) {
      generator.StopArrivals();
    }
    return !generator.IsIdle();
  }

  bool IsFailing(const LoadProgress& progress, double now_s) const {
    if (now_s >= window_.start_s) {
      return progress.measured_miss_count >
             (1 - kMinGoodFraction) * measured_count_;
    }
    // A cold start may cause a few misses, but not this many.
    return progress.miss_count > std::max(0.25 * progress.sent_count, 50.0);
  }

  void TakeSnapshot(double now_s) {
    has_last_snapshot_ = now_s >= window_.end_s;
    next_snapshot_s_ =
        options_.on_snapshot
            ? std::min(next_snapshot_s_ + options_.snapshot_interval_s,
                       window_.end_s)
            : window_.end_s;
    if (options_.shard_index != 0) return;
    const ServerSnapshot snapshot = TakeServerSnapshot(deployment_, now_s);
    if (options_.on_snapshot) options_.on_snapshot(snapshot);
    if (!window_snapshot_) window_snapshot_ = snapshot;
    if (has_last_snapshot_) {
      result_.server = SummarizeServer(*window_snapshot_, snapshot);
    }
  }

  void PrintLoadProgress(const LoadProgress& progress, double now_s) {
    const int64_t token_count = progress.token_count;
    PrintProgress(
        "{:5.0f} s  {:<9}  {} streams  {:.0f} tokens/s  {} sent  {} missed",
        now_s,
        now_s < window_.start_s ? "warm-up"
        : now_s < window_.end_s ? "measuring"
                                : "finishing",
        progress.active_count.load(),
        (token_count - printed_token_count_) / (now_s - printed_time_s_),
        progress.sent_count.load(), progress.miss_count.load());
    printed_token_count_ = token_count;
    printed_time_s_ = now_s;
  }

  absl::Status CheckBills() {
    const TimePoint deadline = Clock::now() + options_.check_timeout;
    RETURN_IF_ERROR(FetchMissingUsage(deployment_, output_.records, deadline,
                                      options_.allows_late_bills));
    for (RequestRecord& record : output_.records) {
      CheckUsage(GetBillingRates(model_->config()), record);
    }
    ASSIGN_OR_RETURN(
        result_.usage_after,
        FetchTenantUsage(deployment_, result_.usage_before.size(), deadline));
    result_.executed_call_count = static_cast<int64_t>(
        GetCounterGrowth(initial_snapshot_, TakeServerSnapshot(deployment_, 0),
                         "/expert_host/expert_calls_total"));
    return absl::OkStatus();
  }

  absl::Status CheckRecords() {
    if (absl::Status status = CheckBills(); !status.ok()) {
      if (!options_.should_report_check_errors) return status;
      result_.check_errors.emplace_back(status.message());
    }
    if (options_.deferred_stream_count > 0) {
      result_.unverified_streams =
          SampleStreams(options_.verify_fraction,
                        options_.deferred_stream_count, output_.records);
      return absl::OkStatus();
    }
    return VerifyRecords(*model_, options_.verify_fraction, output_.records,
                         tokenizer_ ? &*tokenizer_ : nullptr);
  }

  void Summarize() {
    result_.totals = SummarizeRecords(output_.records, window_,
                                      options_.settings.gap_limit_ms / 1e3);
    result_.violations.clear();
    result_.stalls.clear();
    std::set<std::string> errors;
    for (const RequestRecord& record : output_.records) {
      ListViolation(record, result_);
      ListStalls(record, result_);
      if (!record.error.empty() && errors.size() < kMaxListedCount) {
        errors.insert(record.error);
      }
    }
    result_.errors.assign(errors.begin(), errors.end());
  }

  const Deployment& deployment_;
  const RunOptions& options_;
  const Window window_ = options_.settings.window;
  RunOutput output_;
  RunResult& result_ = output_.result;
  std::optional<Tokenizer> tokenizer_;
  std::optional<ReferenceModel> model_;  // Set if the run is checked.
  ServerSnapshot initial_snapshot_;
  std::optional<ServerSnapshot> window_snapshot_;  // At the window's start.
  int64_t measured_count_ = 0;
  TimePoint start_time_;
  double next_snapshot_s_ = window_.start_s;
  bool has_last_snapshot_ = false;
  ProgressTimer progress_timer_;
  int64_t printed_token_count_ = 0;
  double printed_time_s_ = 0;
};

}  // namespace

absl::StatusOr<RunOutput> RunLoad(const Deployment& deployment, Load load,
                                  const RunOptions& options) {
  return Run(deployment, options).Execute(std::move(load));
}

absl::StatusOr<RunOutput> RunWorkload(const Deployment& deployment,
                                      const WorkloadOptions& workload_options,
                                      RunOptions options) {
  options.client.format = workload_options.format;
  options.settings.tenant_count = workload_options.tenant_count;
  Load load;
  if (options.settings.concurrency == 0) {
    load.trace = GenerateRunTrace(workload_options, options);
  } else if (workload_options.is_open_ended) {
    return absl::InvalidArgumentError(
        "--concurrency must be omitted for the open-ended workload, whose stop "
        "strings are chosen before the run; use --rate");
  } else if (workload_options.mean_turn_count > 1) {
    return absl::InvalidArgumentError(
        "--concurrency must be omitted for the multi-turn workload, whose "
        "turns are scheduled before the run; use --rate");
  } else {
    const Shard shard{options.shard_index, options.settings.shard_count};
    load.concurrency =
        (options.settings.concurrency + shard.count - 1 - shard.index) /
        shard.count;
    load.generate_request =
        [workload = Workload(workload_options, options.settings.seed),
         shard](uint64_t index) {
          return workload.GenerateRequest(index * shard.count + shard.index);
        };
  }
  return RunLoad(deployment, std::move(load), options);
}

Trace GenerateRunTrace(const WorkloadOptions& workload_options,
                       const RunOptions& options) {
  const RunSettings& settings = options.settings;
  // The load lasts as long as a good request from the end of the window can.
  const double longest_output =
      std::min<double>(workload_options.max_output_length,
                       workload_options.output_mean *
                           std::exp(4 * workload_options.output_sigma));
  const double overrun_s =
      settings.overrun_s > 0 ? settings.overrun_s
      : options.mode == RunMode::kProbe
          ? kProbeOverrunSeconds
          : kMaxFirstTokenSeconds +
                longest_output * settings.gap_limit_ms / 1e3;
  WorkloadOptions paced_options = workload_options;
  paced_options.seconds_per_token = settings.gap_limit_ms / 1e3;
  return Workload(paced_options, settings.seed)
      .GenerateTrace(settings.rate, settings.window.end_s + overrun_s,
                     /*trace_index=*/0,
                     {options.shard_index, settings.shard_count},
                     settings.rate_steps);
}

}  // namespace moeserve::bench
