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
#include "model/grammar/decimal_state.h"
#include "model/grammar/json_literal.h"
#include "model/grammar/schema_reader.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr int kReturnNode = GrammarBuilder::kReturn;
// The numbers, arrays and objects of a schema's enums that may have any
// spelling. Each is a node and an alternative.
constexpr int kMaxStructuredConstantCount = 128;

absl::Status AddKeywordName(std::string_view name, const absl::Status& status) {
  if (status.ok()) return status;
  return absl::InvalidArgumentError(fmt::format(R"(the keyword "{}" {})", name,
                                                std::string(status.message())));
}

template <typename Value>
absl::StatusOr<Value> AddKeywordName(std::string_view name,
                                     absl::StatusOr<Value> result) {
  if (result.ok()) return result;
  return AddKeywordName(name, result.status());
}

const char* GetPatternKeyword(const SchemaKeywords& keywords) {
  return keywords.Find("pattern") != nullptr ? "pattern" : "format";
}

// Returns a pattern, without anchors, that matches only `text`.
std::string EscapePatternText(std::string_view text) {
  std::string pattern;
  for (const char byte : text) {
    if (std::string_view(R"(\^$.|?*+()[]{})").find(byte) !=
        std::string_view::npos) {
      pattern.push_back('\\');
    }
    pattern.push_back(byte);
  }
  return pattern;
}

class SchemaCompiler {
 public:
  SchemaCompiler(const json::value& root, bool is_strict,
                 GrammarBuilder& builder)
      : reader_(root, is_strict, builder.budget()),
        builder_(builder),
        is_minimal_(builder.bounds().is_minimal) {}

  // After an error, reader() has its location.
  absl::StatusOr<int> CompileValue(const json::value& schema,
                                   std::string path_segment,
                                   SchemaKeywords keywords = SchemaKeywords()) {
    RETURN_IF_ERROR(
        reader_.EnterSchema(schema, std::move(path_segment), keywords));
    ASSIGN_OR_RETURN(const int node, CompileKeywords(std::move(keywords)));
    reader_.LeaveSchema();
    return node;
  }

  const SchemaReader& reader() const { return reader_; }

 private:
  struct Definition {
    int node = -1;
    int placeholder = -1;  // A CHOICE, for references from within.
  };

  // The union of the alternatives of a schema of strings.
  struct StringChoices {
    std::set<std::string_view> constants;
    std::vector<StringRule> rules;
  };

  absl::StatusOr<int> CompileKeywords(SchemaKeywords keywords) {
    if (const json::value* reference = keywords.Take("$ref")) {
      ASSIGN_OR_RETURN(const json::value* target,
                       reader_.references().ResolveReference(*reference));
      return CompileDefinition(*target, std::string(reference->get_string()),
                               keywords);
    }
    if (const auto [name, branches] = keywords.TakeBranches();
        branches != nullptr) {
      return CompileBranches(name, *branches, keywords);
    }
    if (keywords.HasEnum()) {
      ASSIGN_OR_RETURN(const auto values, ListEnumValues(keywords));
      return CompileConstants(values);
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
      ASSIGN_OR_RETURN(const StringRule rule, keywords.GetStringRule());
      ASSIGN_OR_RETURN(const int string,
                       AddKeywordName(GetPatternKeyword(keywords),
                                      builder_.AddString(rule)));
      nodes.push_back(builder_.AddLiterals({"\""}, string));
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

  // Compiles `schema` once, however often and recursively it is used.
  absl::StatusOr<int> CompileDefinition(
      const json::value& schema, std::string path_segment,
      const SchemaKeywords& keywords = SchemaKeywords()) {
    const auto [entry, is_new] = definitions_.try_emplace(
        {schema == true ? &any_schema_ : &schema, keywords});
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

  // Returns the schema in the keyword `name`, or that of any value.
  const json::value& GetSubschema(const SchemaKeywords& keywords,
                                  const char* name) const {
    const json::value* schema = keywords.Find(name);
    return schema == nullptr ? any_schema_ : *schema;
  }

  absl::StatusOr<int> CompileBranches(std::string_view name,
                                      const json::array& branches,
                                      SchemaKeywords keywords) {
    RETURN_IF_ERROR(reader_.CheckBranches(name, branches, keywords));
    std::vector<int> nodes;
    for (size_t index = 0; index < branches.size(); ++index) {
      if (IsFalseSchema(branches[index])) continue;
      ASSIGN_OR_RETURN(
          nodes.emplace_back(),
          CompileValue(branches[index], fmt::format("/{}/{}", name, index),
                       keywords));
    }
    if (!nodes.empty()) return builder_.AddChoice(nodes);
    return AddKeywordName(
        name, absl::InvalidArgumentError("has no branch with a value"));
  }

  absl::StatusOr<std::vector<const json::value*>> ListEnumValues(
      const SchemaKeywords& keywords) {
    ASSIGN_OR_RETURN(const StringRule rule, keywords.GetStringRule());
    auto values = keywords.ListEnumValues([&](std::string_view text) {
      return AddKeywordName(GetPatternKeyword(keywords),
                            builder_.MatchesRule(rule, text));
    });
    if (keywords.Find("format") == nullptr ||
        (values.ok() &&
         std::ranges::any_of(*values, [](const json::value* value) {
           return value->is_string();
         }))) {
      return values;
    }
    // A format that no string has, as `time` for "09:00", is an annotation.
    SchemaKeywords other_keywords = keywords;
    other_keywords.Take("format");
    return ListEnumValues(other_keywords);
  }

  int CompileConstants(const std::vector<const json::value*>& values) {
    const auto is_structured = [](const json::value* value) {
      return value->is_number() || value->is_structured();
    };
    const int count = structured_constant_count_ +
                      std::ranges::count_if(values, is_structured);
    const bool is_compact = is_minimal_ || count > kMaxStructuredConstantCount;
    if (!is_compact) structured_constant_count_ = count;
    std::vector<int> nodes;
    std::vector<std::string> names;
    std::vector<std::string> literals;
    for (const json::value* value : values) {
      if (value->is_string()) {
        names.emplace_back(value->get_string());
      } else if (is_compact || !is_structured(value)) {
        literals.push_back(FormatJsonLiteral(*value));
      } else {
        nodes.push_back(CompileStructuredConstant(*value));
      }
    }
    if (!names.empty()) nodes.push_back(builder_.AddNames(std::move(names)));
    if (!literals.empty())
      nodes.push_back(builder_.AddLiterals(std::move(literals), kReturnNode));
    return builder_.AddChoice(nodes);
  }

  int CompileStructuredConstant(const json::value& value) {
    if (value.is_number()) {
      wire::DecimalRange range;
      *range.mutable_minimum() = ConvertToDecimal(value);
      *range.mutable_maximum() = range.minimum();
      return builder_.AddDecimal(std::move(range));
    }
    if (value.is_array()) {
      std::vector<int> items;
      for (const json::value& element : value.get_array())
        items.push_back(CompileConstants({&element}));
      return builder_.AddArray(items, std::nullopt, items.size(), items.size());
    }
    MemberList members;
    for (const auto& [name, member] : value.get_object())
      members.declared.push_back({name, CompileConstants({&member}), true});
    return builder_.AddMembers(members).value();
  }

  absl::StatusOr<StringChoices> ListStringChoices(
      const std::vector<SchemaKeywords>& alternatives) {
    StringChoices choices;
    for (const SchemaKeywords& keywords : alternatives) {
      if (!keywords.HasEnum()) {
        ASSIGN_OR_RETURN(choices.rules.emplace_back(),
                         keywords.GetStringRule());
        continue;
      }
      ASSIGN_OR_RETURN(const auto values, ListEnumValues(keywords));
      for (const json::value* value : values)
        choices.constants.insert(value->get_string());
    }
    return choices;
  }

  // Returns the keys that an object's schema names, without their values.
  absl::StatusOr<std::vector<MemberList::Declared>> ListDeclaredKeys(
      const SchemaKeywords& keywords, const StringChoices& allowed_keys,
      bool& is_ordered) const {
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
    std::set<std::string_view> other_names = allowed_keys.constants;
    other_names.insert(required_names.begin(), required_names.end());
    std::vector<MemberList::Declared> keys;
    is_ordered = true;
    if (const json::value* properties = keywords.Find("properties")) {
      for (const auto& [name, schema] : properties->get_object()) {
        const bool is_required = required_names.contains(name);
        is_ordered &= is_required || IsFalseSchema(schema);
        keys.push_back(
            {name, std::nullopt, is_required || keywords.IsTag(name)});
        other_names.erase(name);
      }
    }
    is_ordered &= other_names.empty();
    for (const std::string_view name : other_names)
      keys.push_back({name, std::nullopt, required_names.contains(name)});
    return keys;
  }

  // Returns the node of the value of `name`, or nothing if it must not occur.
  absl::StatusOr<std::optional<int>> CompileDeclaredValue(
      const SchemaKeywords& keywords, const StringChoices& allowed_keys,
      std::string_view name) {
    const json::object& patterns = GetPatternProperties(keywords);
    RETURN_IF_ERROR(
        reader_.SpendSteps((allowed_keys.rules.size() + patterns.size()) *
                           (1 + name.size() / 16)));
    bool is_allowed = allowed_keys.constants.contains(name);
    for (const StringRule& rule : allowed_keys.rules) {
      ASSIGN_OR_RETURN(
          const bool is_match,
          AddKeywordName("propertyNames", builder_.MatchesRule(rule, name)));
      is_allowed |= is_match;
    }
    std::vector<const json::value*> schemas;
    for (const auto& [pattern, schema] : patterns) {
      ASSIGN_OR_RETURN(
          const bool is_match,
          AddKeywordName("patternProperties",
                         builder_.MatchesRule({.patterns = {pattern}}, name)));
      if (is_match) schemas.push_back(&schema);
    }
    const json::value* properties = keywords.Find("properties");
    if (properties != nullptr && properties->get_object().contains(name))
      schemas.push_back(&properties->at(name));
    if (schemas.empty())
      schemas.push_back(&GetSubschema(keywords, "additionalProperties"));
    if (!is_allowed || std::ranges::any_of(schemas, [](const auto* schema) {
          return IsFalseSchema(*schema);
        })) {
      return std::nullopt;
    }
    const std::string segment = fmt::format("/properties/{:.64}", name);
    SchemaKeywords merged;
    for (const auto* schema : std::span(schemas).first(schemas.size() - 1)) {
      RETURN_IF_ERROR(reader_.EnterSchema(*schema, segment, merged));
      reader_.LeaveSchema();
    }
    ASSIGN_OR_RETURN(const int node,
                     CompileDefinition(*schemas.back(), segment, merged));
    return node;
  }

  static const json::object& GetPatternProperties(
      const SchemaKeywords& keywords) {
    static const auto& no_patterns = *new json::object;
    const json::value* patterns = keywords.Find("patternProperties");
    return patterns == nullptr ? no_patterns : patterns->get_object();
  }

  // Adds the STRING of the undeclared keys of `rule`. If a declared key could
  // be the only completion of a prefix, the automaton excludes the declared
  // keys, so that no mask has to search them. NotFound means that no key is
  // left.
  absl::StatusOr<int> AddUndeclaredString(StringRule rule,
                                          const MemberList& members) {
    const size_t max_length =
        rule.min_length + std::min(rule.max_length - rule.min_length,
                                   builder_.bounds().max_extra_character_count);
    if (!rule.has_patterns() && max_length == OutputBounds::kUnbounded)
      return builder_.AddString(rule);
    size_t rule_size = 0;
    for (const auto* patterns : {&rule.patterns, &rule.excluded_patterns}) {
      for (const std::string& pattern : *patterns)
        rule_size += 64 + pattern.size();
    }
    bool needs_exclusion = false;
    std::vector<std::string> names;
    for (const MemberList::Declared& member : members.declared) {
      RETURN_IF_ERROR(builder_.budget().SpendSteps(4 + member.name.size() / 2 +
                                                   rule_size / 64));
      ASSIGN_OR_RETURN(const bool is_match,
                       builder_.MatchesRule(rule, member.name));
      if (!is_match) continue;
      names.push_back(EscapePatternText(member.name));
      needs_exclusion |=
          rule.has_patterns() || member.name.size() >= max_length;
    }
    if (!needs_exclusion) return builder_.AddString(rule);
    rule.excluded_patterns.push_back(
        fmt::format("^({})$", fmt::join(names, "|")));
    absl::StatusOr<int> node = builder_.AddString(rule);
    if (!absl::IsInvalidArgument(node.status())) return node;
    return absl::InvalidArgumentError(
        fmt::format("allows {} listed names, whose pattern {}", names.size(),
                    std::string(node.status().message())));
  }

  // Adds the keys of `rule` that match `pattern`, if it is not null, and no
  // other of patternProperties.
  absl::Status AddUndeclaredKeys(const SchemaKeywords& keywords,
                                 StringRule rule,
                                 const json::key_value_pair* pattern,
                                 MemberList& members) {
    const json::value& schema =
        pattern != nullptr ? pattern->value()
                           : GetSubschema(keywords, "additionalProperties");
    if (IsFalseSchema(schema)) return absl::OkStatus();
    const json::object& patterns = GetPatternProperties(keywords);
    for (const json::key_value_pair& other : patterns) {
      (&other == pattern ? rule.patterns : rule.excluded_patterns)
          .emplace_back(other.key());
    }
    const absl::StatusOr<int> key = AddUndeclaredString(rule, members);
    if (absl::IsNotFound(key.status())) return absl::OkStatus();
    RETURN_IF_ERROR(
        AddKeywordName(patterns.empty() ? "propertyNames" : "patternProperties",
                       key.status()));
    ASSIGN_OR_RETURN(
        const int value,
        CompileDefinition(schema,
                          pattern == nullptr
                              ? "/additionalProperties"
                              : fmt::format("/patternProperties/{:.64}",
                                            std::string_view(pattern->key()))));
    members.undeclared.push_back({*key, value});
    return absl::OkStatus();
  }

  absl::StatusOr<int> CompileObject(const SchemaKeywords& keywords) {
    StringChoices allowed_keys{.rules = {StringRule()}};
    if (const json::value* names = keywords.Find("propertyNames")) {
      ASSIGN_OR_RETURN(
          const auto alternatives,
          reader_.ListAlternatives(*names, "/propertyNames", kStringType));
      ASSIGN_OR_RETURN(allowed_keys, ListStringChoices(alternatives));
    }
    MemberList members;
    ASSIGN_OR_RETURN(std::tie(members.min_count, members.max_count),
                     keywords.GetCountRange("minProperties", "maxProperties"));
    ASSIGN_OR_RETURN(members.declared, ListDeclaredKeys(keywords, allowed_keys,
                                                        members.is_ordered));
    int declared_count = 0;
    for (MemberList::Declared& member : members.declared) {
      ASSIGN_OR_RETURN(member.value, CompileDeclaredValue(
                                         keywords, allowed_keys, member.name));
      declared_count += member.value.has_value();
      if (member.value || !member.is_required) continue;
      return absl::InvalidArgumentError(fmt::format(
          R"(the keyword "required" names "{:.64}", which is not in )"
          R"("properties" or has no value)",
          member.name));
    }
    const json::object& patterns = GetPatternProperties(keywords);
    // The schema is not in the prompt, so a model that may write any key
    // replaces the listed ones with its own.
    const bool is_open = keywords.Find("properties") == nullptr ||
                         keywords.Find("additionalProperties") != nullptr;
    const bool allows_other_keys =
        is_minimal_
            ? (is_open && declared_count == 0 && patterns.empty()) ||
                  members.min_count > declared_count + std::ssize(patterns)
            : is_open || members.min_count > declared_count;
    for (const StringRule& rule : allowed_keys.rules) {
      for (const json::key_value_pair& pattern : patterns)
        RETURN_IF_ERROR(AddUndeclaredKeys(keywords, rule, &pattern, members));
      if (allows_other_keys) {
        RETURN_IF_ERROR(AddUndeclaredKeys(keywords, rule, nullptr, members));
      }
    }
    return builder_.AddMembers(members);
  }

  absl::StatusOr<int> CompileArray(const SchemaKeywords& keywords) {
    ASSIGN_OR_RETURN(const auto counts,
                     keywords.GetCountRange("minItems", "maxItems"));
    const auto [min_count, max_count] = counts;
    const json::value& items = GetSubschema(keywords, "items");
    const json::value* is_unique = keywords.Find("uniqueItems");
    if (is_unique != nullptr && *is_unique == true && max_count > 1)
      return CompileSet(keywords, min_count, max_count);
    std::vector<int> prefix;
    bool has_end = IsFalseSchema(items);
    if (const json::value* schemas = keywords.Find("prefixItems")) {
      for (const json::value& schema : schemas->get_array()) {
        if (prefix.size() == max_count || IsFalseSchema(schema)) break;
        const std::string segment =
            fmt::format("/prefixItems/{}", prefix.size());
        ASSIGN_OR_RETURN(prefix.emplace_back(), CompileValue(schema, segment));
      }
      has_end |= prefix.size() < schemas->get_array().size() ||
                 (is_minimal_ && !prefix.empty() && &items == &any_schema_ &&
                  min_count <= prefix.size());
    }
    std::optional<int> item;
    if (!has_end) {
      ASSIGN_OR_RETURN(item, CompileDefinition(items, "/items"));
    } else if (min_count > prefix.size()) {
      return absl::InvalidArgumentError(
          R"(the keyword "minItems" exceeds the items that are allowed)");
    }
    return builder_.AddArray(
        prefix, item,
        is_minimal_ ? std::max<int>(min_count, prefix.size()) : min_count,
        max_count);
  }

  absl::StatusOr<int> CompileSet(const SchemaKeywords& keywords, int min_count,
                                 int max_count) {
    if (keywords.Find("prefixItems") != nullptr) {
      return absl::InvalidArgumentError(
          R"(the keyword "uniqueItems" is not supported beside "prefixItems")");
    }
    ASSIGN_OR_RETURN(const auto alternatives,
                     reader_.ListAlternatives(GetSubschema(keywords, "items"),
                                              "/items", kAnyType));
    int types = 0;
    int open_types = 0;  // Of the alternatives without an enum.
    std::map<std::string, std::string> literals;  // By their canonical form.
    for (const SchemaKeywords& item : alternatives) {
      if (!item.HasEnum()) {
        open_types |= item.SelectTypes();
        continue;
      }
      ASSIGN_OR_RETURN(const auto values, ListEnumValues(item));
      for (const json::value* value : values) {
        types |= GetJsonType(*value);
        literals.emplace(FormatCanonicalJson(*value),
                         FormatJsonLiteral(*value));
      }
    }
    if (((types | open_types) & ~kStringType) == 0)
      return CompileStringSet(alternatives, min_count, max_count);
    int item = kReturnNode;
    if (open_types == kIntegerType && alternatives.size() == 1) {
      ASSIGN_OR_RETURN(item,
                       CompileNumber(alternatives[0], /*is_canonical=*/true));
    } else if ((open_types & ~(kBooleanType | kNullType)) == 0) {
      std::vector<std::string> texts;
      texts.reserve(literals.size());
      for (auto& [form, text] : literals) texts.push_back(std::move(text));
      if ((open_types & kBooleanType) != 0)
        texts.insert(texts.end(), {"false", "true"});
      if ((open_types & kNullType) != 0) texts.emplace_back("null");
      item = builder_.AddLiterals(std::move(texts), kReturnNode);
    } else {
      return absl::InvalidArgumentError(
          R"(the keyword "uniqueItems" is supported only for items that are )"
          "an enum, strings or integers");
    }
    return builder_.AddSet(item, min_count, max_count);
  }

  absl::StatusOr<int> CompileStringSet(
      const std::vector<SchemaKeywords>& alternatives, int min_count,
      int max_count) {
    ASSIGN_OR_RETURN(const StringChoices choices,
                     ListStringChoices(alternatives));
    MemberList members{
        .min_count = min_count, .max_count = max_count, .is_array = true};
    for (const std::string_view constant : choices.constants)
      members.declared.push_back({constant, kReturnNode});
    for (const StringRule& rule : choices.rules) {
      const absl::StatusOr<int> string = AddUndeclaredString(rule, members);
      if (absl::IsNotFound(string.status()) && !members.declared.empty())
        continue;
      RETURN_IF_ERROR(AddKeywordName("pattern", string.status()));
      members.undeclared.push_back({*string, kReturnNode});
    }
    return builder_.AddMembers(members);
  }

  absl::StatusOr<int> CompileNumber(const SchemaKeywords& keywords,
                                    bool is_canonical = false) {
    wire::DecimalRange range = keywords.GetDecimalRange();
    range.set_is_canonical(is_canonical);
    if (is_minimal_ && range.has_step()) {
      if (auto node = MakeNumberNode(keywords.GetNumberRange()))
        return builder_.AddNode(*std::move(node));
    } else if (HasValueCount(range, 1)) {
      return builder_.AddDecimal(std::move(range));
    }
    return absl::InvalidArgumentError(fmt::format(
        R"(the keywords "minimum", "maximum" and "multipleOf" allow no number{})",
        is_minimal_ ? " within the limit of 15 digits" : ""));
  }

  SchemaReader reader_;
  GrammarBuilder& builder_;
  const bool is_minimal_;
  int structured_constant_count_ = 0;
  const json::value any_schema_ = true;
  std::map<std::pair<const json::value*, SchemaKeywords>, Definition>
      definitions_;
};

}  // namespace

absl::StatusOr<CompiledSchema> CompileSchema(const json::value& schema,
                                             int types, bool is_strict,
                                             GrammarBuilder& builder) {
  SchemaCompiler compiler(schema, is_strict, builder);
  const absl::StatusOr<int> node =
      compiler.CompileValue(schema, "#", SchemaKeywords(types));
  if (node.ok())
    return CompiledSchema{*node, compiler.reader().ignored_keywords()};
  return absl::InvalidArgumentError(
      fmt::format("at {}, {}", compiler.reader().GetLocation(),
                  std::string(node.status().message())));
}

}  // namespace moeserve
