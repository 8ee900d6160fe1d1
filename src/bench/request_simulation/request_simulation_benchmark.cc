// Runs seeds of the request simulation; see docs/simulation.md.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "absl/debugging/failure_signal_handler.h"
#include "bench/request_simulation/request_simulation.h"

namespace moeserve::request_simulation {
namespace {

thread_local uint64_t running_seed = 0;

struct Summary {
  void AddResult(uint64_t seed, SeedResult result) {
    const std::lock_guard lock(mutex);
    for (const auto& [event, count] : result.coverage) coverage[event] += count;
    if (result.violation) failures[seed] = *std::move(result.violation);
  }

  std::mutex mutex;
  Coverage coverage;
  std::map<uint64_t, Violation> failures;  // By seed.
};

void PrintSeedOnCrash() {
  absl::InstallFailureSignalHandler({.writerfn = [](const char* text) {
    if (text == nullptr) fmt::print(stderr, "seed {} crashed\n", running_seed);
  }});
}

int RunProgram(int argc, char** argv) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  int thread_count = 1;
  CLI::App app("Simulates gateways, their ledger and clients, with faults");
  app.add_option("--seed", first_seed, "The first seed")->capture_default_str();
  app.add_option("--seed-count", seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--threads", thread_count, "Each runs one seed at a time")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  PrintSeedOnCrash();

  Summary summary;
  std::atomic<uint64_t> next_index = 0;
  const auto run_seeds = [&] {
    for (uint64_t index = 0; (index = next_index++) < seed_count;) {
      running_seed = first_seed + index;
      summary.AddResult(running_seed, SimulateSeed(running_seed));
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  for (std::jthread& thread : threads) thread.join();

  if (seed_count == 1 || !summary.failures.empty()) {
    running_seed =
        summary.failures.empty() ? first_seed : summary.failures.begin()->first;
    fmt::print("trace of seed {}:\n{}\n", running_seed,
               SimulateSeed(running_seed).trace);
  }
  for (const auto& [event, count] : summary.coverage)
    fmt::print("{:>10} {}\n", count, event);
  for (const auto& [seed, violation] : summary.failures)
    fmt::print("seed {} {}: {}\n", seed, violation.rule, violation.message);
  fmt::print("{} of {} seeds failed\n", summary.failures.size(), seed_count);
  return summary.failures.empty() ? 0 : 1;
}

}  // namespace
}  // namespace moeserve::request_simulation

int main(int argc, char** argv) {
  return moeserve::request_simulation::RunProgram(argc, argv);
}
