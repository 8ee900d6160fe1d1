#include "cli/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <memory>
#include <string>
#include <vector>

#include "base/text_file.h"
#include "cli/flag_types.h"

namespace moeserve {
namespace {

constexpr char kConfigFlag[] = "--config";

[[noreturn]] void ThrowConfigError(const toml::source_region& source,
                                   std::string_view message) {
  throw CLI::ValidationError(
      kConfigFlag, fmt::format("line {}: {}", source.begin.line, message));
}

// Appends the arguments that `value` would be on a command line.
void AppendFlagArguments(const toml::node& value, CLI::ConfigItem& item) {
  if (const toml::array* elements = value.as_array()) {
    for (const toml::node& element : *elements)
      AppendFlagArguments(element, item);
  } else if (const auto* text = value.as_string()) {
    item.inputs.push_back(text->get());
  } else if (const auto* integer = value.as_integer()) {
    item.inputs.push_back(fmt::to_string(integer->get()));
  } else if (const auto* number = value.as_floating_point()) {
    item.inputs.push_back(fmt::to_string(number->get()));
  } else if (const auto* boolean = value.as_boolean()) {
    item.inputs.push_back(fmt::to_string(boolean->get()));
  } else {
    ThrowConfigError(value.source(),
                     item.name + " must be a string, number, boolean or array");
  }
}

// CLI11's own parser is one for INI files: it misreads multi-line arrays,
// escapes and unterminated strings.
class TomlParser : public CLI::ConfigBase {
 public:
  explicit TomlParser(const CLI::App& app) : app_(app) {}

  std::vector<CLI::ConfigItem> from_config(
      std::istream& /*input*/) const override {
    const auto path = app_.get_config_ptr()->as<std::string>();
    toml::table document;
    try {
      document = toml::parse(GetFlagValue(kConfigFlag, ReadTextFile(path)));
    } catch (const toml::parse_error& error) {
      ThrowConfigError(error.source(),
                       fmt::format("invalid TOML (strings need quotes): {}",
                                   error.description()));
    }
    std::vector<CLI::ConfigItem> items;
    for (const auto& [key, value] : document) {
      CLI::ConfigItem item{.name = std::string(key)};
      if (value.is_table()) {
        ThrowConfigError(
            key.source(),
            fmt::format("the file must have no tables; got [{}]", item.name));
      }
      if (app_.get_option_no_throw("--" + item.name) == nullptr) {
        ThrowConfigError(
            key.source(),
            fmt::format("a key must be a flag name of `{}`; got \"{}\"",
                        app_.get_name(), item.name));
      }
      AppendFlagArguments(value, item);
      if (!item.inputs.empty()) items.push_back(std::move(item));
    }
    return items;
  }

 private:
  const CLI::App& app_;
};

}  // namespace

void AddConfigFileFlag(CLI::App& app) {
  app.set_config(kConfigFlag, "", "TOML file whose keys are these flag names")
      ->option_text("FILE");
  app.config_formatter(std::make_shared<TomlParser>(app));
}

}  // namespace moeserve
