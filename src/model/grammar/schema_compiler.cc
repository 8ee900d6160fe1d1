#include "model/grammar/schema_compiler.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/grammar/characters.h"
#include "model/grammar/json_literal.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr int kReturnNode = GrammarBuilder::kReturn;
constexpr size_t kMaxSchemaDepth = 100;  // Counts each $ref that is followed.
constexpr int kStepsPerElement = 20;
constexpr int kMaxFreeDigitCount = 15;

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

class SchemaCompiler {
 public:
  SchemaCompiler(const json::value& root, bool is_strict,
                 GrammarBuilder& builder)
      : root_(root), is_strict_(is_strict), builder_(builder) {}

  // After an error, GetLocation() returns where it is.
  absl::StatusOr<int> CompileValue(const json::value& schema,
                                   std::string path_segment,
                                   SchemaKeywords keywords = SchemaKeywords()) {
    path_.push_back(std::move(path_segment));
    if (path_.size() > kMaxSchemaDepth) {
      return absl::InvalidArgumentError(fmt::format(
          "the schema exceeds the limit of {} levels", kMaxSchemaDepth));
    }
    RETURN_IF_ERROR(AddKeywords(schema, keywords));
    ASSIGN_OR_RETURN(const int node, CompileKeywords(std::move(keywords)));
    path_.pop_back();
    return node;
  }

  // Returns a JSON pointer, from the last $ref on.
  std::string GetLocation() const {
    std::string location;
    for (const std::string& segment : path_) {
      if (segment.starts_with('#')) location.clear();
      location += fmt::format("{:.80}", segment);
    }
    return location;
  }

 private:
  struct Member {
    std::string_view name;
    const json::value* schema;
    bool is_required;
  };

  // The values of one property in the branches of a oneOf.
  struct Tags {
    std::set<std::string> literals;
    size_t branch_count = 0;  // That have only values of their own.
  };

  struct Definition {
    int node = -1;
    int placeholder = -1;  // A CHOICE, for references from within.
  };

  absl::Status SpendSteps(size_t element_count) {
    const absl::Status status =
        builder_.budget().SpendSteps(kStepsPerElement * element_count);
    if (status.ok()) return absl::OkStatus();
    return absl::InvalidArgumentError("the schema " +
                                      std::string(status.message()));
  }

  // Spends for each element of the keywords that are iterated.
  absl::Status AddKeywords(const json::value& schema,
                           SchemaKeywords& keywords) {
    size_t count = schema.is_object() ? 1 + schema.get_object().size() : 1;
    if (const json::value* type = FindMember(&schema, "type"))
      count += type->is_array() ? type->get_array().size() : 0;
    RETURN_IF_ERROR(SpendSteps(count));
    RETURN_IF_ERROR(keywords.AddSchema(schema, is_strict_));
    count = 0;
    for (const char* name : {"required", "properties", "$ref", "pattern"}) {
      const json::value* value = keywords.Find(name);
      if (value == nullptr) continue;
      count += value->is_string()  ? value->get_string().size() / 16
               : value->is_array() ? value->get_array().size()
                                   : value->get_object().size();
    }
    for (const char* name : {"enum", "const", "required"}) {
      if (const json::value* value = keywords.Find(name))
        count += json::serialize(*value).size() / 8;
    }
    return SpendSteps(count);
  }

  static const json::value* FindMember(const json::value* object,
                                       std::string_view name) {
    return object != nullptr && object->is_object()
               ? object->get_object().if_contains(name)
               : nullptr;
  }

  absl::StatusOr<int> CompileKeywords(SchemaKeywords keywords) {
    if (const json::value* reference = keywords.Take("$ref")) {
      ASSIGN_OR_RETURN(const json::value* target, ResolveReference(*reference));
      return CompileDefinition(*target, std::string(reference->get_string()),
                               keywords);
    }
    for (const char* name : {"allOf", "anyOf", "oneOf"}) {
      if (const json::value* branches = keywords.Take(name))
        return CompileBranches(name, branches->get_array(), keywords);
    }
    if (keywords.Find("enum") != nullptr || keywords.Find("const") != nullptr) {
      ASSIGN_OR_RETURN(auto literals, keywords.ListEnumLiterals());
      return builder_.AddLiterals(std::move(literals), kReturnNode);
    }
    const int types = keywords.SelectTypes();
    std::vector<int> nodes;
    if ((types & kObjectType) != 0) {
      ASSIGN_OR_RETURN(nodes.emplace_back(), CompileObject(keywords));
    }
    if ((types & kArrayType) != 0) {
      ASSIGN_OR_RETURN(nodes.emplace_back(), CompileArray(keywords));
    }
    if ((types & kStringType) != 0) {
      ASSIGN_OR_RETURN(nodes.emplace_back(), CompileString(keywords));
    }
    if ((types & kNumberType) != 0) {
      ASSIGN_OR_RETURN(nodes.emplace_back(), CompileNumber(keywords));
    }
    if ((types & kBooleanType) != 0)
      nodes.push_back(builder_.AddLiterals({"false", "true"}, kReturnNode));
    if ((types & kNullType) != 0)
      nodes.push_back(builder_.AddLiterals({"null"}, kReturnNode));
    return builder_.AddChoice(nodes);
  }

  absl::StatusOr<const json::value*> ResolveReference(
      const json::value& reference) const {
    const std::string uri = DecodePercentEscapes(reference.get_string());
    json::error_code error;
    const json::value* target = uri.starts_with('#')
                                    ? root_.find_pointer(uri.substr(1), error)
                                    : nullptr;
    if (target != nullptr) return target;
    return absl::InvalidArgumentError(fmt::format(
        R"(the keyword "$ref" must point into this schema; got {:.80})",
        FormatJsonLiteral(reference)));
  }

  // Compiles `schema` once, however often and recursively it is used.
  absl::StatusOr<int> CompileDefinition(const json::value& schema,
                                        std::string path_segment,
                                        const SchemaKeywords& keywords) {
    const auto [entry, is_new] = definitions_.try_emplace({&schema, keywords});
    Definition& definition = entry->second;
    if (is_new) {
      ASSIGN_OR_RETURN(definition.node,
                       CompileValue(schema, std::move(path_segment), keywords));
      if (definition.placeholder >= 0) {
        builder_.message()
            .mutable_nodes(definition.placeholder)
            ->add_children(definition.node);
      }
    }
    if (definition.node >= 0) return definition.node;
    if (definition.placeholder < 0)
      definition.placeholder = builder_.AddChoice({});
    return definition.placeholder;
  }

  // Compiles the schema in the keyword `name`, or any value without one.
  absl::StatusOr<int> CompileSubschema(const SchemaKeywords& keywords,
                                       const char* name, int types = kAnyType) {
    const json::value* schema = keywords.Find(name);
    return CompileDefinition(
        schema == nullptr || *schema == true ? any_schema_ : *schema,
        fmt::format("/{}", name), SchemaKeywords(types));
  }

  absl::StatusOr<int> CompileBranches(std::string_view name,
                                      const json::array& branches,
                                      SchemaKeywords keywords) {
    if (name == "oneOf") RETURN_IF_ERROR(MakeDisjoint(branches, keywords));
    if (name == "allOf" && branches.size() > 1) {
      return absl::InvalidArgumentError(
          R"(the keyword "allOf" is supported only with one branch)");
    }
    std::vector<int> nodes;
    for (const json::value& branch : branches) {
      const std::string segment = fmt::format("/{}/{}", name, nodes.size());
      ASSIGN_OR_RETURN(nodes.emplace_back(),
                       CompileValue(branch, segment, keywords));
    }
    return builder_.AddChoice(nodes);
  }

  absl::Status AddTags(const json::value& schema, Tags& tags) {
    std::span<const json::value> values;
    if (const json::value* constant = FindMember(&schema, "const")) {
      values = {constant, 1};
    } else if (const json::value* list = FindMember(&schema, "enum");
               list != nullptr && list->is_array()) {
      values = list->get_array();
    }
    RETURN_IF_ERROR(SpendSteps(values.size()));
    // Other values have several spellings, such as 1 and 1.0.
    tags.branch_count +=
        !values.empty() &&
        std::ranges::all_of(values, [&](const json::value& value) {
          return value.is_primitive() && !value.is_double() &&
                 tags.literals.insert(FormatJsonLiteral(value)).second;
        });
    return absl::OkStatus();
  }

  // oneOf equals anyOf if its branches differ in type, in their strings, or in
  // the values of a property, which then becomes the tag of `outer`.
  absl::Status MakeDisjoint(const json::array& branches,
                            SchemaKeywords& outer) {
    int seen_types = 0;
    bool is_disjoint = true;
    size_t object_count = 0;
    std::set<std::string> strings;
    std::map<std::string_view, Tags> tags_by_name;
    for (const json::value& branch : branches) {
      SchemaKeywords keywords(outer.types());
      RETURN_IF_ERROR(AddKeywords(branch, keywords));
      if (const json::value* reference = keywords.Take("$ref")) {
        ASSIGN_OR_RETURN(const json::value* target,
                         ResolveReference(*reference));
        RETURN_IF_ERROR(AddKeywords(*target, keywords));
      }
      if (keywords.Find("enum") != nullptr ||
          keywords.Find("const") != nullptr) {
        ASSIGN_OR_RETURN(const auto literals, keywords.ListEnumLiterals());
        if (std::ranges::all_of(literals, [&](const std::string& literal) {
              return literal[0] == '"' && strings.insert(literal).second;
            })) {
          continue;
        }
      }
      is_disjoint &= (seen_types & keywords.types() & ~kObjectType) == 0;
      seen_types |= keywords.types();
      if ((keywords.types() & kObjectType) == 0) continue;
      ++object_count;
      ASSIGN_OR_RETURN(const auto members, ListMembers(keywords));
      for (const Member& member : members)
        RETURN_IF_ERROR(AddTags(*member.schema, tags_by_name[member.name]));
    }
    is_disjoint &= strings.empty() || (seen_types & kStringType) == 0;
    if (is_disjoint && object_count < 2) return absl::OkStatus();
    for (const auto& [name, tags] : tags_by_name) {
      if (!is_disjoint || outer.tag_name() || tags.branch_count < object_count)
        continue;
      outer.set_tag_name(name);
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(
        R"(the keyword "oneOf" is supported only if its branches differ in )"
        "type, in their strings or in the const or enum of a property; use "
        "anyOf");
  }

  absl::StatusOr<std::vector<Member>> ListMembers(
      const SchemaKeywords& keywords) const {
    std::set<std::string_view> required_names;
    if (const json::value* required = keywords.Find("required")) {
      for (const json::value& name : required->get_array()) {
        if (!name.is_string()) {
          return absl::InvalidArgumentError(
              R"(the keyword "required" must be an array of strings)");
        }
        required_names.insert(name.get_string());
      }
    }
    std::vector<Member> members;
    if (const json::value* properties = keywords.Find("properties")) {
      for (const auto& [name, schema] : properties->get_object()) {
        const bool is_required = required_names.erase(name) > 0 ||
                                 keywords.tag_name() == std::string_view(name);
        if (is_required || schema != false)
          members.push_back({name, &schema, is_required});
      }
    }
    const json::value* other = keywords.Find("additionalProperties");
    for (const std::string_view name : required_names) {
      if (other != nullptr && *other == false) {
        return absl::InvalidArgumentError(fmt::format(
            R"(the keyword "required" names "{:.64}", which is not in "properties")",
            name));
      }
      members.push_back({name, other == nullptr ? &any_schema_ : other, true});
    }
    return members;
  }

  // Only the listed properties are generated, in their order.
  absl::StatusOr<int> CompileObject(const SchemaKeywords& keywords) {
    ASSIGN_OR_RETURN(const std::vector<Member> members, ListMembers(keywords));
    const json::value* properties = keywords.Find("properties");
    const json::value* other = keywords.Find("additionalProperties");
    const int end = builder_.AddLiterals({"}"}, kReturnNode);
    if (members.empty() &&
        (other == nullptr ? properties == nullptr : *other != false) &&
        (properties == nullptr || properties->get_object().empty())) {
      return CompileMap(keywords, end);
    }
    if (!members.empty() && keywords.Find("propertyNames") != nullptr) {
      return absl::InvalidArgumentError(
          R"(the keyword "propertyNames" is not supported beside "properties")");
    }
    // Where to continue if no member has been written, and if one has.
    int as_first = end;
    int as_later = end;
    for (auto member = members.rbegin(); member != members.rend(); ++member) {
      ASSIGN_OR_RETURN(
          const int value,
          CompileValue(*member->schema,
                       fmt::format("/properties/{:.64}", member->name)));
      const int key =
          builder_.AddPunctuation(json::serialize(member->name) + ":",
                                  builder_.AddCall(value, as_later));
      const int comma = builder_.AddPunctuation(",", key);
      as_first =
          member->is_required ? key : builder_.AddChoice({key, as_first});
      as_later =
          member->is_required ? comma : builder_.AddChoice({comma, as_later});
    }
    return builder_.AddLiterals({"{"}, as_first);
  }

  absl::StatusOr<int> CompileMap(const SchemaKeywords& keywords, int end) {
    ASSIGN_OR_RETURN(const int key,
                     CompileSubschema(keywords, "propertyNames", kStringType));
    ASSIGN_OR_RETURN(const int value,
                     CompileSubschema(keywords, "additionalProperties"));
    const int member =
        builder_.AddCall(key, builder_.AddPunctuation(":", value));
    return builder_.AddLiterals(
        {"{"},
        builder_.AddElements(member, builder_.AddPunctuation(",", member), 0,
                             OutputBounds::kUnbounded, end));
  }

  absl::StatusOr<int> CompileArray(const SchemaKeywords& keywords) {
    ASSIGN_OR_RETURN(const auto counts,
                     keywords.GetCountRange("minItems", "maxItems"));
    const auto [min_count, max_count] = counts;
    std::span<const json::value> prefix;
    if (const json::value* items = keywords.Find("prefixItems"))
      prefix = items->get_array();
    const json::value* is_unique = keywords.Find("uniqueItems");
    if (is_unique != nullptr && *is_unique == true && max_count > 1)
      return CompileSet(keywords, min_count, max_count);
    const int prefix_size = std::min<int64_t>(prefix.size(), max_count);
    const json::value* items = keywords.Find("items");
    int next = builder_.AddLiterals({"]"}, kReturnNode);
    if (items != nullptr && *items == false) {
      if (min_count > prefix_size) {
        return absl::InvalidArgumentError(
            R"(the keyword "minItems" exceeds the items that are allowed)");
      }
    } else if (items != nullptr || prefix.empty() || min_count > prefix_size) {
      ASSIGN_OR_RETURN(const int item, CompileSubschema(keywords, "items"));
      const int later_item = builder_.AddPunctuation(",", item);
      next = builder_.AddElements(
          prefix_size > 0 ? later_item : item, later_item,
          std::max(0, min_count - prefix_size), max_count - prefix_size, next);
    }
    for (int index = prefix_size - 1; index >= 0; --index) {
      ASSIGN_OR_RETURN(
          const int item,
          CompileValue(prefix[index], fmt::format("/prefixItems/{}", index)));
      next = builder_.AddCall(item, next);
      if (index > 0) next = builder_.AddPunctuation(",", next);
    }
    return builder_.AddLiterals({"["}, next);
  }

  absl::StatusOr<int> CompileSet(const SchemaKeywords& keywords, int min_count,
                                 int max_count) {
    absl::StatusOr<int> node =
        absl::InvalidArgumentError(R"(is not supported beside "prefixItems")");
    if (keywords.Find("prefixItems") == nullptr) {
      ASSIGN_OR_RETURN(const int item, CompileSubschema(keywords, "items"));
      node = builder_.AddSet(item, min_count, max_count);
    }
    if (node.ok()) return node;
    return absl::InvalidArgumentError(R"(the keyword "uniqueItems" )" +
                                      std::string(node.status().message()));
  }

  absl::StatusOr<int> CompileString(const SchemaKeywords& keywords) {
    ASSIGN_OR_RETURN(const auto lengths,
                     keywords.GetCountRange("minLength", "maxLength"));
    absl::StatusOr<int> node = builder_.AddString(
        keywords.GetPatterns(), lengths.first, lengths.second);
    if (node.ok()) return node;
    return absl::InvalidArgumentError(
        fmt::format(R"(the keyword "{}" {})",
                    keywords.Find("pattern") != nullptr ? "pattern" : "format",
                    std::string(node.status().message())));
  }

  absl::StatusOr<int> CompileNumber(const SchemaKeywords& keywords) {
    const NumberRange range = keywords.GetNumberRange();
    if (!range.is_integer && !range.multiple_of &&
        range.minimum == std::numeric_limits<double>::lowest() &&
        range.maximum == std::numeric_limits<double>::max()) {
      if (any_number_ < 0) any_number_ = CompileAnyNumber();
      return any_number_;
    }
    if (auto node = MakeNumberNode(range))
      return builder_.AddNode(*std::move(node));
    return absl::InvalidArgumentError(
        R"(the keywords "minimum", "maximum" and "multipleOf" allow no number )"
        "within the limit of 15 digits");
  }

  int CompileAnyNumber() {
    const auto add_optional = [&](int node, int next) {
      return builder_.AddRepeat(node, node, 0, 1, next);
    };
    std::vector<std::string> digits;
    for (char digit = '1'; digit <= '9'; ++digit) digits.emplace_back(1, digit);
    const std::vector<std::string> leading_digits = digits;
    digits.emplace_back("0");
    const int digit = builder_.AddLiterals(digits, kReturnNode);
    const auto add_digits = [&](int min_count, int max_count, int next) {
      return builder_.AddRepeat(digit, digit, min_count, max_count, next);
    };
    const int exponent = builder_.AddLiterals(
        {"e", "e+", "e-", "E", "E+", "E-"}, add_digits(1, 2, kReturnNode));
    const int fraction = builder_.AddLiterals(
        {"."}, add_digits(1, kMaxFreeDigitCount, kReturnNode));
    const int tail =
        add_optional(fraction, add_optional(exponent, kReturnNode));
    const int zero = builder_.AddLiterals({"0"}, tail);
    const int positive = builder_.AddLiterals(
        leading_digits, add_digits(0, kMaxFreeDigitCount - 1, tail));
    const int magnitude = builder_.AddChoice({zero, positive});
    return builder_.AddChoice(
        {magnitude, builder_.AddLiterals({"-"}, magnitude)});
  }

  const json::value& root_;
  const bool is_strict_;
  GrammarBuilder& builder_;
  const json::value any_schema_ = true;
  std::vector<std::string> path_;
  std::map<std::pair<const json::value*, SchemaKeywords>, Definition>
      definitions_;
  int any_number_ = -1;
};

}  // namespace

absl::StatusOr<int> CompileSchema(const json::value& schema, int types,
                                  bool is_strict, GrammarBuilder& builder) {
  SchemaCompiler compiler(schema, is_strict, builder);
  absl::StatusOr<int> node =
      compiler.CompileValue(schema, "#", SchemaKeywords(types));
  if (node.ok()) return node;
  return absl::InvalidArgumentError(
      fmt::format("at {}, {}", compiler.GetLocation(),
                  std::string(node.status().message())));
}

}  // namespace moeserve
