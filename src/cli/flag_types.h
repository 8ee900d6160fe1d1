#ifndef MOESERVE_CLI_FLAG_TYPES_H_
#define MOESERVE_CLI_FLAG_TYPES_H_

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <string>
#include <type_traits>
#include <utility>

#include "absl/status/statusor.h"
#include "absl/strings/numbers.h"
#include "base/clock.h"
#include "base/machine.h"
#include "net/rpc/endpoint.h"

namespace moeserve {

// Returns the value of `result`, or throws its error as that of flag `name`.
template <typename Value>
Value GetFlagValue(const std::string& name, absl::StatusOr<Value> result) {
  if (result.ok()) return *std::move(result);
  throw CLI::ValidationError(name, std::string(result.status().message()));
}

// A transform that accepts a decimal number in [min, max]. CLI::Range would
// accept NaN, and read a leading zero as octal.
template <typename Number>
CLI::Validator RequireRange(Number min, Number max) {
  const std::string range = fmt::format(
      "{} in [{}, {}]", std::is_integral_v<Number> ? "an integer" : "a number",
      min, max);
  const auto validate = [min, max, range](std::string& text) {
    double value = 0;
    if (absl::SimpleAtod(text, &value) && value >= min && value <= max &&
        value == static_cast<Number>(value)) {
      text = fmt::to_string(static_cast<Number>(value));
      return std::string();
    }
    return fmt::format("must be {}; got \"{}\"", range, text);
  };
  return {validate, /*validator_desc=*/"", /*validator_name=*/range};
}

// A transform that accepts any decimal uint64_t, which RequireRange() would
// round to a double.
CLI::Validator RequireUint64();

// A transform for the elements of a list such as "a, b".
std::string TrimListElement(const std::string& text);

// Declares a flag whose text `parse` converts to a StatusOr.
template <typename Value, typename Parser>
CLI::Option* AddParsedFlag(CLI::App& app, const std::string& name, Value& value,
                           Parser parse, const std::string& help) {
  return app.add_option_function<std::string>(
      name,
      [name, parse, &value](const std::string& text) {
        value = GetFlagValue(name, parse(text));
      },
      help);
}

// Declares a flag that takes a key of `choices`, in any letter case.
template <typename Value>
CLI::Option* AddChoiceFlag(CLI::App& app, const std::string& name, Value& value,
                           const std::map<std::string, Value>& choices,
                           const std::string& help) {
  CLI::Option* option = app.add_option_function<std::string>(
      name,
      [&value, choices](const std::string& text) { value = choices.at(text); },
      help);
  for (const auto& [text, choice] : choices) {
    if (choice == value) option->default_str(text);
  }
  return option->transform(CLI::IsMember(choices, CLI::ignore_case));
}

// Declares a flag without a value that clears `is_enabled`.
CLI::Option* AddDisablingFlag(CLI::App& app, const std::string& name,
                              bool& is_enabled, const std::string& help);

// Declares a flag that takes HOST:PORT.
CLI::Option* AddEndpointFlag(CLI::App& app, const std::string& name,
                             Endpoint& endpoint, const std::string& help);

// Declares a flag that takes HOST:PORT entries, separated by commas.
CLI::Option* AddEndpointListFlag(CLI::App& app, const std::string& name,
                                 std::vector<Endpoint>& endpoints,
                                 const std::string& help);

// Declares a flag that names a file with a secret. Secrets come from files
// because command lines are visible to all users.
CLI::Option* AddSecretFileFlag(CLI::App& app, const std::string& name,
                               std::string& secret, const std::string& help);

// Declares a flag that takes a list of cores such as 0-3,8.
CLI::Option* AddCoresFlag(CLI::App& app, const std::string& name,
                          CoreSet& cores, const std::string& help);

// A transform that converts a duration such as 1.5, 250ms, 15min or 30d to
// seconds, the default unit, and requires that they are in [min, max].
CLI::Validator RequireDuration(double min_seconds, double max_seconds);

// Declares a flag that takes a positive duration, as in RequireDuration().
CLI::Option* AddSecondsFlag(CLI::App& app, const std::string& name,
                            Duration& duration, const std::string& help);

// Declares a flag that takes a size such as 512MiB or 2GB.
CLI::Option* AddByteSizeFlag(CLI::App& app, const std::string& name,
                             size_t& byte_count, const std::string& help);

}  // namespace moeserve

#endif  // MOESERVE_CLI_FLAG_TYPES_H_
