#include "model/grammar/schema_references.h"

#include <string>
#include <string_view>

#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/grammar/characters.h"
#include "model/grammar/json_literal.h"

namespace moeserve {
namespace {

namespace json = boost::json;

// A $ref is a URI fragment.
std::string DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  for (; !text.empty(); text.remove_prefix(1)) {
    if (text.size() > 2 && text[0] == '%' && ParseHexDigit(text[1]) >= 0 &&
        ParseHexDigit(text[2]) >= 0) {
      decoded += static_cast<char>(ParseHexDigit(text[1]) * 16 +
                                   ParseHexDigit(text[2]));
      text.remove_prefix(2);
    } else {
      decoded += text[0];
    }
  }
  return decoded;
}

}  // namespace

SchemaReferences::SchemaReferences(const json::value& root) : root_(root) {
  AddReferences(root, &root);
}

void SchemaReferences::AddReferences(const json::value& value,
                                     const json::value* resource) {
  if (value.is_array()) {
    for (const json::value& element : value.get_array())
      AddReferences(element, resource);
  }
  if (!value.is_object()) return;
  // An $id that is only a fragment names an anchor.
  const json::value* id = value.get_object().if_contains("$id");
  if (id != nullptr && id->is_string() && !id->get_string().empty() &&
      !id->get_string().starts_with('#')) {
    resource = &value;
  }
  for (const json::key_value_pair& member : value.get_object()) {
    if (member.key() == "$ref" && resource != &root_)
      resources_[&member.value()] = resource;
    AddReferences(member.value(), resource);
  }
}

absl::StatusOr<const json::value*> SchemaReferences::ResolveReference(
    const json::value& reference) const {
  const std::string uri = DecodePercentEscapes(reference.get_string());
  const auto entry = resources_.find(&reference);
  for (const json::value* resource :
       {entry == resources_.end() ? nullptr : entry->second, &root_}) {
    if (resource == nullptr || !uri.starts_with('#')) continue;
    json::error_code error;
    if (const json::value* target =
            resource->find_pointer(uri.substr(1), error)) {
      return target;
    }
  }
  return absl::InvalidArgumentError(fmt::format(
      R"(the keyword "$ref" must point into this schema; got {:.80})",
      FormatJsonLiteral(reference)));
}

}  // namespace moeserve
