#include "model/grammar/string_formats.h"

#include <map>

#include "fmt/format.h"

namespace moeserve {
namespace {

using FormatMap = std::map<std::string_view, StringFormat>;

constexpr char kIpv4Pattern[] =
    R"(((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)\.){3}(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d))";

// RFC 3339, without the year 0, which most parsers refuse.
std::string MakeDatePattern() {
  const char* year = R"(([1-9]\d{3}|0[1-9]\d\d|00[1-9]\d|000[1-9]))";
  const char* multiple_of_4 = "(0[48]|[2468][048]|[13579][26])";
  return fmt::format(R"(({0}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|)"
                     R"((0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)|)"
                     R"((\d\d{1}|{1}00)-02-29))",
                     year, multiple_of_4);
}

// RFC 3339, with leap seconds only in UTC.
std::string MakeTimePattern() {
  return R"((([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d+)?)"
         R"(([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)|23:59:60(\.\d+)?([Zz]|[+-]00:00)))";
}

// ISO 8601. RFC 3339 has the subset that skips no unit between two others.
std::string MakeDurationPattern() {
  return fmt::format(
      R"(P(\d+W|(\d+Y(\d+M)?(\d+D)?|\d+M(\d+D)?|\d+D)({0})?|{0}))",
      fmt::format(R"(T(\d+H(\d+M)?({0})?|\d+M({0})?|{0}))", R"(\d+S)"));
}

// RFC 4291: eight groups, of which `::` stands for at least one, and an IPv4
// address for the last two.
std::string MakeIpv6Pattern() {
  const char* group = R"([\da-fA-F]{1,4})";
  std::string before_ipv4 = fmt::format("({}:){{6}}", group);
  std::string groups = fmt::format("({0}:){{7}}{0}", group);
  for (int count = 0; count <= 7; ++count) {
    const std::string head =
        count == 0 ? "::" : fmt::format("({}:){{{}}}:", group, count);
    groups += "|" + head;
    if (count < 7)
      groups += fmt::format("({0}(:{0}){{0,{1}}})?", group, 6 - count);
    if (count < 6)
      before_ipv4 += fmt::format("|{}({}:){{0,{}}}", head, group, 5 - count);
  }
  return fmt::format("({}|({}){})", groups, before_ipv4, kIpv4Pattern);
}

// The Mailbox of RFC 5321, without IPv6 literals.
std::string MakeEmailPattern() {
  const char* atom = R"([\w!#$%&'*+/=?^`{|}~-]+)";
  const char* label = R"([a-zA-Z\d](-*[a-zA-Z\d])*)";
  return fmt::format(
      R"(({0}(\.{0})*|"([ !#-\[\]-~]|\\[ -~])*")@({1}(\.{1})*|\[{2}\]))", atom,
      label, kIpv4Pattern);
}

// RFC 3986.
std::string MakeUriPattern() {
  const auto match_character = [](const char* extra_characters) {
    return fmt::format(R"(([\w.~!$&'()*+,;={}-]|%[\da-fA-F]{{2}}))",
                       extra_characters);
  };
  const std::string authority = fmt::format(
      R"(({}*@)?({}*|\[({}|[vV][\da-fA-F]+\.[\w.~!$&'()*+,;=:-]+)\])(:\d*)?)",
      match_character(":"), match_character(""), MakeIpv6Pattern());
  return fmt::format(
      R"([a-zA-Z][a-zA-Z\d+.-]*:(//{0}(/{1}*)?|/?({2}{1}*)?)(\?{3}*)?(#{3}*)?)",
      authority, match_character(":@/"), match_character(":@"),
      match_character(":@/?"));
}

FormatMap MakeFormats() {
  const std::string label = R"([a-zA-Z\d]([a-zA-Z\d-]{0,61}[a-zA-Z\d])?)";
  // Otherwise the month of 03/05/2026 starts the year, and www.a.org a scheme.
  const std::string year_prefix = "[1-9]";
  const std::string scheme_prefix =
      "(https?|wss?|s?ftps?|file|ssh|s3|gs)://|(mailto|tel|urn):";
  return {
      {"date", {.pattern = MakeDatePattern(), .prefix_pattern = year_prefix}},
      {"time", {MakeTimePattern()}},
      {"date-time",
       {.pattern = MakeDatePattern() + "[Tt]" + MakeTimePattern(),
        .prefix_pattern = year_prefix}},
      {"duration", {MakeDurationPattern()}},
      {"email", {MakeEmailPattern()}},
      {"hostname", {label + R"((\.)" + label + ")*", 253}},
      {"ipv4", {kIpv4Pattern}},
      {"ipv6", {MakeIpv6Pattern()}},
      {"uri",
       {.pattern = MakeUriPattern(),
        .prefix_pattern = scheme_prefix,
        .is_prefix_only_default = true}},
      {"uuid", {R"([\da-fA-F]{8}(-[\da-fA-F]{4}){3}-[\da-fA-F]{12})"}}};
}

}  // namespace

const StringFormat* FindStringFormat(std::string_view name) {
  static const auto& formats = *new FormatMap(MakeFormats());
  const auto entry = formats.find(name);
  return entry == formats.end() ? nullptr : &entry->second;
}

}  // namespace moeserve
