#include "cli/flag_types.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "base/status_macros.h"
#include "base/text_file.h"

namespace moeserve {
namespace {

constexpr size_t kMinSecretLength = 16;

absl::StatusOr<std::string> ReadSecretFile(const std::string& path) {
  ASSIGN_OR_RETURN(std::string secret, ReadTrimmedTextFile(path));
  if (secret.size() >= kMinSecretLength) return secret;
  return absl::InvalidArgumentError(
      fmt::format("{} must hold at least {} characters; got {}", path,
                  kMinSecretLength, secret.size()));
}

// Returns the bytes of a unit such as "MiB", or 0 if it is unknown.
double GetUnitByteCount(const std::string& unit) {
  std::string size = "1 " + unit;
  try {
    CLI::AsSizeValue(/*kb_is_1000=*/true)(size);
    return std::stod(size);
  } catch (const CLI::ValidationError&) {
    return 0;
  }
}

// CLI::AsSizeValue alone would refuse 1.5GB and accept -1.
absl::StatusOr<size_t> ParseByteSize(const std::string& text) {
  const size_t unit_index =
      std::min(text.find_first_not_of("0123456789."), text.size());
  const double unit_byte_count = GetUnitByteCount(text.substr(unit_index));
  double count = 0;
  if (absl::SimpleAtod(text.substr(0, unit_index), &count) &&
      unit_byte_count > 0 && count * unit_byte_count < 0x1p63) {
    return std::llround(count * unit_byte_count);
  }
  return absl::InvalidArgumentError(fmt::format(
      "must be a size such as 4096, 512MiB or 1.5GB; got \"{}\"", text));
}

// Returns NaN for anything but a number with an optional unit.
// absl::ParseDuration() has no days, and CLI::AsNumberWithUnit rounds.
double ParseSeconds(const std::string& text) {
  static const std::map<std::string, double> kSecondsByUnit = {
      {"", 1},        {"us", 1e-6},    {"ms", 1e-3},    {"s", 1},
      {"sec", 1},     {"second", 1},   {"seconds", 1},  {"m", 60},
      {"min", 60},    {"minute", 60},  {"minutes", 60}, {"h", 3600},
      {"hour", 3600}, {"hours", 3600}, {"d", 86400},    {"day", 86400},
      {"days", 86400}};
  const std::string lowercase = absl::AsciiStrToLower(TrimListElement(text));
  const size_t unit_index = lowercase.find_last_of("0123456789. ") + 1;
  const auto unit = kSecondsByUnit.find(lowercase.substr(unit_index));
  double count = 0;
  if (unit == kSecondsByUnit.end() ||
      !absl::SimpleAtod(lowercase.substr(0, unit_index), &count))
    return NAN;
  return count * unit->second;
}

}  // namespace

CLI::Validator RequireUint64() {
  const auto validate = [](std::string& text) {
    uint64_t value = 0;
    if (!absl::SimpleAtoi(text, &value)) {
      return fmt::format("must be a decimal integer in [0, {}]; got \"{}\"",
                         UINT64_MAX, text);
    }
    text = fmt::to_string(value);
    return std::string();
  };
  return {validate, ""};
}

std::string TrimListElement(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

CLI::Option* AddDisablingFlag(CLI::App& app, const std::string& name,
                              bool& is_enabled, const std::string& help) {
  return app.add_flag_callback(
      name, [&is_enabled] { is_enabled = false; }, help);
}

CLI::Option* AddEndpointFlag(CLI::App& app, const std::string& name,
                             Endpoint& endpoint, const std::string& help) {
  return AddParsedFlag(app, name, endpoint, Endpoint::Parse, help)
      ->type_name("HOST:PORT");
}

CLI::Option* AddEndpointListFlag(CLI::App& app, const std::string& name,
                                 std::vector<Endpoint>& endpoints,
                                 const std::string& help) {
  const auto parse = [name, &endpoints](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      endpoints.push_back(GetFlagValue(name, Endpoint::Parse(text)));
    }
  };
  return app.add_option_function<std::vector<std::string>>(name, parse, help)
      ->delimiter(',')
      ->transform(TrimListElement)
      ->type_name("HOST:PORT");
}

CLI::Option* AddSecretFileFlag(CLI::App& app, const std::string& name,
                               std::string& secret, const std::string& help) {
  return AddParsedFlag(app, name, secret, ReadSecretFile, help)
      ->type_name("FILE");
}

CLI::Option* AddCoresFlag(CLI::App& app, const std::string& name,
                          CoreSet& cores, const std::string& help) {
  return app
      .add_option_function<std::vector<std::string>>(
          name,
          [name, &cores](const std::vector<std::string>& ranges) {
            cores =
                GetFlagValue(name, ParseCoreList(absl::StrJoin(ranges, ",")));
          },
          help)
      ->type_name("LIST");
}

CLI::Validator RequireDuration(double min_seconds, double max_seconds) {
  const std::string range =
      fmt::format("a duration in [{}, {}]", min_seconds, max_seconds);
  const auto validate = [=](std::string& text) {
    const double seconds = ParseSeconds(text);
    if (seconds >= min_seconds && seconds <= max_seconds) {
      text = fmt::to_string(seconds);
      return std::string();
    }
    return fmt::format(
        "must be {} seconds, such as 1.5, 250ms, 15min or 30d; got \"{}\"",
        range, text);
  };
  return {validate, /*validator_desc=*/"", /*validator_name=*/range};
}

CLI::Option* AddSecondsFlag(CLI::App& app, const std::string& name,
                            Duration& duration, const std::string& help) {
  return app
      .add_option_function<double>(
          name,
          [&duration](double seconds) { duration = FromSeconds(seconds); },
          help)
      ->transform(RequireDuration(1e-6, 1e9))
      ->type_name("DURATION")
      ->default_str(fmt::format("{}s", ToSeconds(duration)));
}

CLI::Option* AddByteSizeFlag(CLI::App& app, const std::string& name,
                             size_t& byte_count, const std::string& help) {
  return AddParsedFlag(app, name, byte_count, ParseByteSize, help)
      ->type_name("SIZE")
      ->default_str(byte_count == 0 ? "0"
                                    : fmt::format("{}MiB", byte_count >> 20));
}

}  // namespace moeserve
