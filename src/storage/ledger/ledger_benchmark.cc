// Drives a private, durable PostgreSQL through the Ledger API.

#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <random>
#include <thread>

#include "base/crypto.h"
#include "base/supervisor/port_allocator.h"
#include "base/supervisor/postgres_server.h"
#include "base/temporary_directory_testing.h"
#include "storage/ledger/ledger_load_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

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
  const std::string script = fmt::format(R"(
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
                                         row_count, LedgerLoad::kTenantCount,
                                         std::time(nullptr), kMonthSeconds);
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

void RunLoad(const Server& server, benchmark::State& state) {
  const LedgerLoad::Options options{
      .ledger = {.url = server.url()},
      .request_rate = static_cast<double>(state.range(0))};
  LedgerLoad load(options);
  load.StartArrivals();
  load.RunFor(kRunDuration);
  const LedgerLoad::Results results = load.TakeResults();
  for (const int percentile : {50, 99}) {
    state.counters[fmt::format("accept_p{}_ms", percentile)] =
        ComputeLatencyQuantile(results.accept_latencies_ms, percentile / 100.0);
    state.counters[fmt::format("settle_p{}_ms", percentile)] =
        ComputeLatencyQuantile(results.settle_latencies_ms, percentile / 100.0);
  }
  state.counters["settled_per_s"] =
      results.settle_latencies_ms.size() /
      ToSeconds(kRunDuration - options.stream_duration);
  state.counters["streams"] = load.GetOpenRequestCount();
  state.counters["errors"] = results.error_count;
}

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
  while (state.KeepRunning()) RunLoad(server, state);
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
