// The load of tools/ledger_soak.py. Prints a JSON line for each interval, and a
// last one for the whole run.

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <iostream>

#include "base/logging.h"
#include "storage/ledger/ledger_load_testing.h"

namespace moeserve {
namespace {

void PrintResults(const LedgerLoad::Results& results,
                  size_t first_accept_index) {
  const auto latencies =
      std::span(results.accept_latencies_ms).subspan(first_accept_index);
  const boost::json::object line = {
      {"accepted_count", latencies.size()},
      {"accept_p50_ms", ComputeLatencyQuantile(latencies, 0.5)},
      {"accept_p99_ms", ComputeLatencyQuantile(latencies, 0.99)},
      {"accept_max_ms", ComputeLatencyQuantile(latencies, 1)},
      {"total_settled_count", results.settle_latencies_ms.size()},
      {"total_error_count", results.error_count}};
  std::cout << line << '\n' << std::flush;
}

int RunSoakLoad(int argc, char** argv) {
  std::string url;
  double request_rate = 0;
  double resume_window_seconds = 0;
  double interval_seconds = 0;
  int interval_count = 0;
  CLI::App app;
  app.option_defaults()->required();
  app.add_option("url", url);
  app.add_option("request-rate", request_rate);
  app.add_option("resume-window-seconds", resume_window_seconds);
  app.add_option("interval-seconds", interval_seconds);
  app.add_option("interval-count", interval_count);
  CLI11_PARSE(app, argc, argv);
  InitializeLogging("ledger-soak");

  LedgerLoad load({{.resume_window = FromSeconds(resume_window_seconds)}, url},
                  request_rate);
  for (int index = 0; index < interval_count; ++index) {
    const size_t accept_count = load.results().accept_latencies_ms.size();
    load.RunFor(FromSeconds(interval_seconds));
    PrintResults(load.results(), accept_count);
  }
  load.Drain();
  PrintResults(load.results(), 0);
  return 0;
}

}  // namespace
}  // namespace moeserve

int main(int argc, char** argv) { return moeserve::RunSoakLoad(argc, argv); }
