#include <fmt/format.h>

#include <map>
#include <string>

#include "cli/command.h"

namespace moeserve {
namespace {

std::string DescribeFlagValues(CLI::Option& option) {
  if (option.get_expected_max() == 0) return "BOOLEAN";
  try {
    const std::string& range = option.get_validator(0)->get_name();
    return range.empty() ? option.get_type_name() : range;
  } catch (const CLI::OptionNotFound&) {  // The option has no validator.
    return option.get_type_name();
  }
}

absl::Status PrintFlagTable() {
  fmt::print("# The output of `moeserve flag-table`.\n");
  for (const char* role :
       {"controller", "expert-host", "orchestrator", "gateway"}) {
    CLI::App app;
    app.set_help_flag();
    // Owns the variables to which the options refer.
    const CommandAction action = GetCommands().at(role).configure(app);
    std::map<std::string, std::string> descriptions;
    for (CLI::Option* option : app.get_options()) {
      if (option == app.get_config_ptr()) continue;
      for (const std::string& name : option->get_lnames()) {
        descriptions[name] = DescribeFlagValues(*option);
      }
    }
    fmt::print("\n[{}]\n", role);
    for (const auto& [name, description] : descriptions) {
      fmt::print("{} = \"{}\"\n", name, description);
    }
  }
  return absl::OkStatus();
}

const CommandRegistration kFlagTableCommand(
    "flag-table",
    {"Print the flags of each role and their values, as TOML",
     [](CLI::App& /*app*/) -> CommandAction { return PrintFlagTable; }});

}  // namespace
}  // namespace moeserve
