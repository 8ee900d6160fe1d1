#include "cli/flag_types.h"

#include <fmt/format.h>

#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "base/file.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kMinSecretLength = 16;

absl::StatusOr<std::string> ReadSecretFile(const std::string& path) {
  ASSIGN_OR_RETURN(std::string secret, ReadFile(path));
  absl::StripAsciiWhitespace(&secret);
  if (secret.size() >= kMinSecretLength) return secret;
  return absl::InvalidArgumentError(
      fmt::format("{} must hold at least {} characters; got {}", path,
                  kMinSecretLength, secret.size()));
}

}  // namespace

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
      ->check(CLI::Range(1e-6, 1e9).description(""))
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", ToSeconds(duration)));
}

CLI::Option* AddByteSizeFlag(CLI::App& app, const std::string& name,
                             size_t& byte_count, const std::string& help) {
  return app.add_option(name, byte_count, help)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->type_name("SIZE");
}

}  // namespace moeserve
