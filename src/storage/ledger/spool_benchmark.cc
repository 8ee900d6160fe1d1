// Times Ledger::Checkpoint() at 100,000 calls/s over 5,000 streams, while the
// spool is synced and PostgreSQL writes to the same disk.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <ctime>
#include <numeric>

#include "base/temporary_directory_testing.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/postgres_testing.h"

namespace moeserve {
namespace {

constexpr size_t kStreamCount = 5000;
constexpr size_t kTokensPerStream = 200;
constexpr size_t kCallsPerMillisecond = 100;

std::vector<Ownership> AcceptStreams(boost::asio::io_context& event_loop,
                                     Ledger& ledger) {
  std::vector<Ownership> ownerships;
  for (size_t index = 0; index < kStreamCount; ++index) {
    ledger.Accept({.id = GenerateRequestId("cmpl-"),
                   .tenant_id = 1,
                   .created_time = std::time(nullptr),
                   .rates = {92, 96},
                   .prompt_token_count = 10},
                  [&](const absl::StatusOr<Claim>& claim) {
                    ownerships.push_back(claim.value().ownership.value());
                  });
  }
  while (ownerships.size() < kStreamCount) event_loop.run_one();
  return ownerships;
}

void BenchmarkCheckpoint(benchmark::State& state) {
  const auto postgres = TestPostgres::Create().value();
  const TemporaryDirectory spool_directory;
  boost::asio::io_context event_loop;
  prometheus::Registry metrics;
  const auto ledger =
      Ledger::Create(event_loop,
                     {.url = postgres->CreateDatabase().value(),
                      .spool_directory = spool_directory.path()},
                     metrics, {[](const Ownership&, OwnerNotice) {}})
          .value();
  const std::vector<Ownership> ownerships = AcceptStreams(event_loop, *ledger);
  const std::vector<TokenId> tokens(kTokensPerStream, 1000);
  std::vector<double> times_us(kStreamCount * kTokensPerStream);

  while (state.KeepRunning()) {
    TimePoint due_time = Clock::now();
    for (size_t index = 0; index < times_us.size(); ++index) {
      if (index % kCallsPerMillisecond == 0) {
        event_loop.run_until(due_time += std::chrono::milliseconds(1));
      }
      const TimePoint start_time = Clock::now();
      ledger->Checkpoint(ownerships[index % kStreamCount],
                         std::span(tokens).first(1 + index / kStreamCount));
      times_us[index] = 1e6 * ToSeconds(Clock::now() - start_time);
    }
  }

  std::ranges::sort(times_us);
  state.counters["mean_us"] =
      std::reduce(times_us.begin(), times_us.end()) / times_us.size();
  state.counters["p50_us"] = times_us[times_us.size() / 2];
  state.counters["p99_us"] = times_us[times_us.size() * 99 / 100];
  state.counters["p99.99_us"] = times_us[times_us.size() * 9999 / 10000];
  state.counters["max_us"] = times_us.back();
}

BENCHMARK(BenchmarkCheckpoint)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace moeserve
