// Drives a private, durable PostgreSQL through the Ledger API.

#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <deque>
#include <random>
#include <thread>

#include "base/crypto.h"
#include "base/supervisor/port_allocator.h"
#include "base/supervisor/postgres_server.h"
#include "base/temporary_directory_testing.h"
#include "net/rpc/periodic_timer.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr int kGatewayCount = 4;
constexpr int kTenantCount = 400;
constexpr int kTokenCount = 200;
constexpr Duration kStreamDuration = 7500ms;
constexpr Duration kCheckpointInterval = 800ms;
constexpr Duration kRunDuration = 40s;
constexpr int64_t kMonthSeconds = 29 * 86400;

class Server {
 public:
  Server() : process_(StartPostgres(options_).value()) {
    while (!OpenLedger(url()).ok()) std::this_thread::sleep_for(20ms);
  }

  std::string url() const {
    return FormatPostgresUrl({&options_.port, 1}, options_.password);
  }

  // Shuts the server down, which adds its CPU time to RUSAGE_CHILDREN.
  void Stop() {
    process_->Signal(SIGINT);
    process_->WaitForExit();
  }

  void Restart() {
    process_ = StartPostgres(options_).value();
    while (!OpenLedger(url()).ok()) std::this_thread::sleep_for(20ms);
  }

 private:
  TemporaryDirectory directory_;
  PortAllocator ports_;
  PostgresOptions options_{directory_.path() / "postgres",
                           directory_.path() / "postgres.log",
                           ports_.ReserveAny().value(), GenerateRandomHex(16)};
  std::unique_ptr<ChildProcess> process_;
};

// Spreads completed requests over the last month; tenant 1 has a fifth of them.
void AddHistory(const Server& server, int64_t row_count) {
  auto connection = OpenLedger(server.url()).value();
  connection.set_deadline(TimePoint::max());
  const std::string script =
      fmt::format(R"(
    INSERT INTO requests
      SELECT 'cmpl-' || lpad(to_hex(n), 32, '0'),
             CASE WHEN n % 5 = 0 THEN 1 ELSE 1 + n % {1} END,
             {2} - {3} + n * {3} / {0}, 0, 0, 1000, 400, 55108, 96, 200,
             'completed', NULL, NULL, NULL, sha256('')
      FROM generate_series(1::bigint, {0}) AS n;
    INSERT INTO usage_rollups
      SELECT span, tenant_id, created_time / span * span, count(*),
             1000 * count(*), 400 * count(*), 200 * count(*), 74308 * count(*)
      FROM requests, unnest(ARRAY[1, 30, 900, 10800, 86400]) AS span
      GROUP BY 3, 2, 1 ORDER BY 3)",
                  row_count, kTenantCount, std::time(nullptr), kMonthSeconds);
  for (const std::string& statement : {script, std::string("VACUUM ANALYZE")}) {
    const absl::Status status = connection.ExecuteScript(statement);
    if (!status.ok()) throw std::runtime_error(status.ToString());
  }
}

double GetCpuSeconds(int who) {
  rusage usage{};
  getrusage(who, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         1e-6 * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

// Open-loop arrivals of streams that checkpoint and then settle.
class Load {
 public:
  Load(const std::string& url, double request_rate)
      : request_rate_(request_rate) {
    for (auto& ledger : ledgers_) {
      ledger = Ledger::Create(
                   event_loop_,
                   {.url = url, .spool_directory = spool_directory_.path()},
                   metrics_, {[](const Ownership&, OwnerNotice) {}})
                   .value();
    }
  }

  void Run(benchmark::State& state) {
    const PeriodicTimer timer(event_loop_, 1ms, [this] { Tick(); });
    event_loop_.run_for(kRunDuration);
    ReportLatencies("accept", accept_latencies_, state);
    ReportLatencies("settle", settle_latencies_, state);
    state.counters["settled_per_s"] =
        settle_latencies_.size() / ToSeconds(kRunDuration - kStreamDuration);
    state.counters["streams"] = checkpoints_.size() + settlements_.size();
    state.counters["errors"] = error_count_;
  }

 private:
  struct Stream {
    Ledger* ledger;
    Ownership ownership;
    TimePoint start_time;
    TimePoint due_time;
  };

  static void ReportLatencies(const std::string& name,
                              std::vector<double>& latencies,
                              benchmark::State& state) {
    std::ranges::sort(latencies);
    for (const int percentile : {50, 99}) {
      state.counters[fmt::format("{}_p{}_ms", name, percentile)] =
          latencies.at(latencies.size() * percentile / 100);
    }
  }

  void Tick() {
    const TimePoint now = Clock::now();
    while (request_count_ < ToSeconds(now - start_time_) * request_rate_) {
      Accept(*ledgers_[request_count_++ % kGatewayCount], now);
    }
    for (; !checkpoints_.empty() && checkpoints_[0].due_time <= now;
         checkpoints_.pop_front()) {
      Stream stream = checkpoints_[0];
      const auto age = stream.due_time - stream.start_time;
      stream.ledger->Checkpoint(
          stream.ownership,
          std::span(tokens_).first(kTokenCount * age / kStreamDuration));
      const bool is_last = age + kCheckpointInterval >= kStreamDuration;
      stream.due_time += is_last ? kStreamDuration - age : kCheckpointInterval;
      (is_last ? settlements_ : checkpoints_).push_back(std::move(stream));
    }
    for (; !settlements_.empty() && settlements_[0].due_time <= now;
         settlements_.pop_front()) {
      settlements_[0].ledger->Settle(settlements_[0].ownership, tokens_, {},
                                     [this, now](const auto& record) {
                                       RecordLatency(record.ok(), now,
                                                     settle_latencies_);
                                     });
    }
  }

  void Accept(Ledger& ledger, TimePoint now) {
    // Log-uniform, which is close to Zipf(1).
    const double tenant =
        std::pow(kTenantCount, std::generate_canonical<double, 32>(random_));
    ledger.Accept(
        {.id = GenerateRequestId("cmpl-"),
         .tenant_id = static_cast<TenantId>(tenant),
         .created_time = std::time(nullptr),
         .body_hash = std::string(32, 'h'),
         .layer_count = 24,
         .prompt_token_count = 1000,
         .payload = GenerateRandomBytes(2000)},
        [this, &ledger, now](const absl::StatusOr<Claim>& claim) {
          RecordLatency(claim.ok(), now, accept_latencies_);
          if (!claim.ok()) return;
          checkpoints_.push_back({&ledger, *claim->ownership, Clock::now(),
                                  Clock::now() + kCheckpointInterval});
        });
  }

  void RecordLatency(bool is_ok, TimePoint start_time,
                     std::vector<double>& latencies) {
    error_count_ += is_ok ? 0 : 1;
    if (is_ok) latencies.push_back(ToMilliseconds(Clock::now() - start_time));
  }

  const double request_rate_;
  const std::vector<TokenId> tokens_ = std::vector<TokenId>(kTokenCount, 1000);
  boost::asio::io_context event_loop_;
  prometheus::Registry metrics_;
  TemporaryDirectory spool_directory_;
  std::array<std::unique_ptr<Ledger>, kGatewayCount> ledgers_;
  const TimePoint start_time_ = Clock::now() + 200ms;  // After connecting.
  std::mt19937 random_;
  std::deque<Stream> checkpoints_;
  std::deque<Stream> settlements_;
  std::vector<double> accept_latencies_;
  std::vector<double> settle_latencies_;
  int64_t request_count_ = 0;
  int error_count_ = 0;
};

// Returns the median time to read the usage of the busiest tenant, with random
// bounds that are multiples of `bound_step_seconds`.
double MeasureMonthUsageMs(const Server& server, int64_t bound_step_seconds) {
  auto connection = OpenLedger(server.url()).value();
  std::mt19937 random;
  const auto draw_bound = [&](int64_t min_age_seconds) {
    const int64_t age_seconds = min_age_seconds + random() % 43200;
    return (std::time(nullptr) - age_seconds) / bound_step_seconds *
           bound_step_seconds;
  };
  std::vector<double> times(1001);
  for (double& time : times) {
    const Period period{draw_bound(kMonthSeconds - 43200), draw_bound(0)};
    const TimePoint start_time = Clock::now();
    benchmark::DoNotOptimize(ReadUsage(connection, 1, period).value());
    time = ToMilliseconds(Clock::now() - start_time);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void BenchmarkLedger(benchmark::State& state) {
  Server server;
  AddHistory(server, state.range(1));
  state.counters["month_usage_ms"] = MeasureMonthUsageMs(server, 1);
  state.counters["calendar_month_usage_ms"] =
      MeasureMonthUsageMs(server, 86400);
  server.Stop();
  const double server_start_seconds = GetCpuSeconds(RUSAGE_CHILDREN);
  const double client_start_seconds = GetCpuSeconds(RUSAGE_SELF);
  server.Restart();
  while (state.KeepRunning()) Load(server.url(), state.range(0)).Run(state);
  server.Stop();
  state.counters["postgres_cores"] =
      (GetCpuSeconds(RUSAGE_CHILDREN) - server_start_seconds) /
      ToSeconds(kRunDuration);
  state.counters["client_cores"] =
      (GetCpuSeconds(RUSAGE_SELF) - client_start_seconds) /
      ToSeconds(kRunDuration);
}

BENCHMARK(BenchmarkLedger)
    ->ArgNames({"rate", "rows"})
    ->Args({100, 0})
    ->Args({4000, 10'000'000})
    ->Args({4000, 0})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace moeserve
