#include "model/grammar/json_literal.h"

#include <cmath>
#include <map>
#include <utility>

#include "boost/json.hpp"
#include "fmt/format.h"

namespace moeserve {
namespace {

void AppendJsonLiteral(const boost::json::value& value, bool has_spaces,
                       std::string& output) {
  const char* const comma = has_spaces ? ", " : ",";
  const char* separator = "";
  if (value.is_array()) {
    output += '[';
    for (const boost::json::value& element : value.get_array()) {
      output += std::exchange(separator, comma);
      AppendJsonLiteral(element, has_spaces, output);
    }
    output += ']';
  } else if (value.is_object()) {
    output += '{';
    for (const auto& [key, member] : value.get_object()) {
      output += std::exchange(separator, comma);
      output += boost::json::serialize(key);
      output += has_spaces ? ": " : ":";
      AppendJsonLiteral(member, has_spaces, output);
    }
    output += '}';
  } else if (!value.is_double()) {
    output += boost::json::serialize(value);
  } else if (std::isfinite(value.get_double())) {
    const std::string number = fmt::format("{}", value.get_double());
    output += number;
    if (number.find_first_of(".e") == std::string::npos) output += ".0";
  } else {
    output += "null";
  }
}

}  // namespace

std::string FormatJsonLiteral(const boost::json::value& value,
                              bool has_spaces) {
  std::string output;
  AppendJsonLiteral(value, has_spaces, output);
  return output;
}

std::string FormatCanonicalJson(const boost::json::value& value) {
  if (value.is_double()) {
    const double number = value.get_double();
    if (number == 0) return "0";  // Also for -0.0.
    if (number == std::floor(number)) return fmt::format("{:.0f}", number);
  }
  if (value.is_primitive()) return FormatJsonLiteral(value);
  if (value.is_array()) {
    std::string output = "[";
    for (const boost::json::value& element : value.get_array())
      output += FormatCanonicalJson(element) + ",";
    return output + "]";
  }
  std::map<std::string, std::string> members;
  for (const auto& [key, member] : value.get_object())
    members[boost::json::serialize(key)] = FormatCanonicalJson(member);
  std::string output = "{";
  for (const auto& [key, member] : members)
    output += fmt::format("{}:{},", key, member);
  return output + "}";
}

}  // namespace moeserve
