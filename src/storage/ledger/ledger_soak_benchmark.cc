// The load of tools/ledger_soak.py. Prints a JSON line when it starts, one for
// each interval, and a last one for the whole run.

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <deque>
#include <iostream>
#include <thread>

#include "base/logging.h"
#include "storage/ledger/ledger_load_testing.h"

namespace moeserve {
namespace {

constexpr int kGatewaysPerThread = 9;

void PrintResults(const LedgerLoad::Results& results,
                  const std::deque<LedgerLoad>& loads) {
  const auto get_quantile = [](const auto& latencies, double fraction) {
    return std::lround(ComputeLatencyQuantile(latencies, fraction));
  };
  int64_t stream_count = 0;
  for (const LedgerLoad& load : loads)
    stream_count += load.GetOpenRequestCount();
  const boost::json::object line = {
      {"accepted_count", results.accept_latencies_ms.size()},
      {"accept_p50_ms", get_quantile(results.accept_latencies_ms, 0.5)},
      {"accept_p99_ms", get_quantile(results.accept_latencies_ms, 0.99)},
      {"accept_max_ms", get_quantile(results.accept_latencies_ms, 1)},
      {"settle_p99_ms", get_quantile(results.settle_latencies_ms, 0.99)},
      {"error_count", results.error_count},
      {"denied_count", results.denied_count},
      {"renewal_count", results.renewal_count},
      {"settled_token_count", results.settled_token_count},
      {"stream_count", stream_count}};
  std::cout << line << '\n' << std::flush;
}

// Runs `step` on a thread for each load, and returns their results.
LedgerLoad::Results RunLoads(std::deque<LedgerLoad>& loads,
                             const std::function<void(LedgerLoad&)>& step) {
  std::vector<std::jthread> threads;
  threads.reserve(loads.size());
  for (LedgerLoad& load : loads) threads.emplace_back(step, std::ref(load));
  threads.clear();
  LedgerLoad::Results results;
  for (LedgerLoad& load : loads) results.Add(load.TakeResults());
  return results;
}

int RunSoakLoad(int argc, char** argv) {
  std::string url;
  double request_rate = 1;
  double stream_count = 1;
  int gateway_count = 1;
  double resume_window_seconds = 1;
  double interval_seconds = 1;
  int interval_count = 0;
  CLI::App app;
  app.add_option("url", url)->required();
  app.add_option("--rate", request_rate)->check(CLI::PositiveNumber);
  app.add_option("--streams", stream_count)->check(CLI::PositiveNumber);
  app.add_option("--gateways", gateway_count)->check(CLI::PositiveNumber);
  app.add_option("--resume-window", resume_window_seconds);
  app.add_option("--interval", interval_seconds);
  app.add_option("--interval-count", interval_count);
  CLI11_PARSE(app, argc, argv);
  InitializeLogging("ledger-soak");

  std::deque<LedgerLoad> loads;
  for (int index = 0; index < gateway_count; index += kGatewaysPerThread) {
    const int count = std::min(kGatewaysPerThread, gateway_count - index);
    loads.emplace_back(LedgerLoad::Options{
        .ledger = {{.resume_window = FromSeconds(resume_window_seconds)}, url},
        .request_rate = request_rate * count / gateway_count,
        .stream_duration = FromSeconds(stream_count / request_rate),
        .gateway_count = count,
        .seed = static_cast<uint64_t>(index)});
  }
  // Lets every gateway open its connections.
  RunLoads(loads, [](auto& load) { load.RunFor(std::chrono::seconds(2)); });
  for (LedgerLoad& load : loads) load.StartArrivals();
  LedgerLoad::Results totals;
  PrintResults(totals, loads);
  for (int index = 0; index < interval_count; ++index) {
    const LedgerLoad::Results results = RunLoads(
        loads, [&](auto& load) { load.RunFor(FromSeconds(interval_seconds)); });
    PrintResults(results, loads);
    totals.Add(results);
  }
  totals.Add(RunLoads(loads, &LedgerLoad::Drain));
  PrintResults(totals, loads);
  return 0;
}

}  // namespace
}  // namespace moeserve

int main(int argc, char** argv) { return moeserve::RunSoakLoad(argc, argv); }
