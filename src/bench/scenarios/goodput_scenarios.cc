#include <fmt/format.h>

#include "base/status_macros.h"
#include "bench/roofline.h"
#include "bench/scenarios/scenarios.h"
#include "model/generator/presets.h"

namespace moeserve::bench {

absl::Status RunGoodput(ScenarioRunner& runner) {
  const ScenarioOptions& options = runner.options();
  ASSIGN_OR_RETURN(json::value report,
                   runner.SearchCase("goodput", {}, options.run.settings.rate));
  const double goodput_per_core = GetJsonNumber(report, "/goodput_per_core");
  ASSIGN_OR_RETURN(const ModelConfig config, GetPresetConfig(options.preset));
  ASSIGN_OR_RETURN(const json::object roofline,
                   MeasureRoofline(config, options.workload,
                                   runner.server_cores(), goodput_per_core));

  runner.ExpectAtLeast("run meets all conditions",
                       report.at("passed").as_bool(), 1);
  if (options.preset == "standard" && options.run.settings.workload == "peak") {
    runner.ExpectAtLeast("goodput per core, tokens/s", goodput_per_core, 550);
  }
  runner.ExpectAtLeast("goodput over roofline",
                       GetJsonNumber(roofline, "/goodput_fraction"), 0.6);
  report.as_object().erase("tenants");
  report.as_object().erase("time_series");
  for (const auto& [name, value] : report.as_object())
    runner.AddFigure(name, value);
  runner.AddFigure("roofline", roofline);
  return absl::OkStatus();
}

absl::Status RunBlockSize(ScenarioRunner& runner) {
  json::array rows;
  double rate = runner.options().run.settings.rate;
  for (const int block_size : runner.options().block_sizes) {
    const ClusterSpec cluster{.block_size = block_size};
    const auto get_name = [&](const char* name) {
      return fmt::format("{}, block size {}", name, block_size);
    };
    ASSIGN_OR_RETURN(
        const CaseResult cold,
        runner.RunCase(BuildColdStartCase(runner, get_name("cold"), cluster)));
    ASSIGN_OR_RETURN(const CaseResult night,
                     runner.RunCase(BuildQuietNightCase(
                         runner, get_name("night"), cluster)));
    ASSIGN_OR_RETURN(const json::value peak,
                     runner.SearchCase(get_name("peak"), cluster, rate));
    rate = GetJsonNumber(peak, "/settings/rate");
    rows.push_back(json::object{
        {"block_size", block_size},
        {"goodput_per_core", GetJsonNumber(peak, "/goodput_per_core")},
        {"gap_p99_ms", GetJsonNumber(peak, "/gap_ms/p99")},
        {"cold_ttft_ms", cold.Get("/ttft_ms/max")},
        {"night_gb_seconds", night.Get("/server/expert_gb_seconds")},
        {"peak_gb_seconds", GetJsonNumber(peak, "/server/expert_gb_seconds")}});
  }
  runner.AddFigure("block_sizes", rows);
  return absl::OkStatus();
}

}  // namespace moeserve::bench
