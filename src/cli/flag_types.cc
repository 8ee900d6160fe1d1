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

CLI::Option* AddSecondsFlag(CLI::App& app, const std::string& name,
                            Duration& duration, const std::string& help) {
  return app
      .add_option_function<double>(
          name,
          [&duration](double seconds) { duration = FromSeconds(seconds); },
          help)
      ->transform(RequireRange(1e-6, 1e9))
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", ToSeconds(duration)));
}

CLI::Option* AddByteSizeFlag(CLI::App& app, const std::string& name,
                             size_t& byte_count, const std::string& help) {
  return AddParsedFlag(app, name, byte_count, ParseByteSize, help)
      ->type_name("SIZE")
      ->default_str(byte_count == 0 ? "0"
                                    : fmt::format("{}MiB", byte_count >> 20));
}

}  // namespace moeserve
