#include "model/grammar/one_of.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/status_macros.h"
#include "boost/json.hpp"
#include "model/grammar/json_literal.h"

namespace moeserve {
namespace {

namespace json = boost::json;

using ValueSet = std::set<std::string>;  // In canonical form.

// A superset of the values of one alternative.
struct AlternativeSummary {
  int types = 0;
  std::optional<ValueSet> values;
  std::map<std::string_view, ValueSet> property_values;
  std::set<std::string_view> required_names;
  int64_t size = 1;  // Of these sets.
};

std::span<const json::value> ListConstants(const json::value* constant,
                                           const json::value* list) {
  if (constant != nullptr) return {constant, 1};
  if (list != nullptr && list->is_array()) return list->get_array();
  return {};
}

AlternativeSummary SummarizeAlternative(const SchemaKeywords& keywords) {
  AlternativeSummary summary{.types = keywords.types()};
  const auto make_set = [&](std::span<const json::value> values) {
    ValueSet set;
    for (const json::value& value : values)
      summary.size += 1 + set.insert(FormatCanonicalJson(value)).first->size();
    return set;
  };
  if (const auto values =
          ListConstants(keywords.Find("const"), keywords.Find("enum"));
      !values.empty()) {
    summary.values = make_set(values);
    int types = 0;
    for (const json::value& value : values) types |= GetJsonType(value);
    summary.types &= types;
  }
  if (const json::value* required = keywords.Find("required")) {
    for (const json::value& name : required->get_array()) {
      if (name.is_string()) summary.required_names.insert(name.get_string());
    }
  }
  const json::value* properties = keywords.Find("properties");
  if (properties == nullptr) return summary;
  for (const auto& [name, schema] : properties->get_object()) {
    if (!schema.is_object()) continue;
    const auto values = ListConstants(schema.get_object().if_contains("const"),
                                      schema.get_object().if_contains("enum"));
    if (!values.empty()) summary.property_values[name] = make_set(values);
  }
  return summary;
}

// Also returns false once `budget` is exceeded.
bool AreDisjointSets(const ValueSet& left, const ValueSet& right,
                     WorkBudget& budget) {
  return budget.SpendSteps(left.size()).ok() &&
         std::ranges::none_of(left, [&](const std::string& value) {
           return right.contains(value);
         });
}

bool SeparateAlternatives(const AlternativeSummary& left,
                          const AlternativeSummary& right,
                          SchemaKeywords& outer, WorkBudget& budget) {
  const int common_types = left.types & right.types;
  if (common_types == 0) return true;
  if (left.values && right.values)
    return AreDisjointSets(*left.values, *right.values, budget);
  if (common_types != kObjectType || left.values || right.values) return false;
  std::optional<std::string_view> optional_tag;
  for (const auto& [name, values] : left.property_values) {
    const auto other = right.property_values.find(name);
    if (other == right.property_values.end() ||
        !AreDisjointSets(values, other->second, budget)) {
      continue;
    }
    if (left.required_names.contains(name) ||
        right.required_names.contains(name) || outer.IsTag(name)) {
      return true;
    }
    if (!optional_tag) optional_tag = name;
  }
  if (optional_tag) outer.AddTag(*optional_tag);
  return optional_tag.has_value();
}

}  // namespace

absl::Status MakeDisjoint(
    const std::vector<std::vector<SchemaKeywords>>& branches,
    SchemaKeywords& outer, WorkBudget& budget) {
  const auto spend_steps = [&](int64_t count) {
    const absl::Status status = budget.SpendSteps(count);
    return status.ok() ? status
                       : absl::InvalidArgumentError(
                             "the schema " + std::string(status.message()));
  };
  std::vector<AlternativeSummary> summaries;
  for (const std::vector<SchemaKeywords>& alternatives : branches) {
    const size_t earlier_count = summaries.size();
    for (const SchemaKeywords& keywords : alternatives) {
      const AlternativeSummary& summary =
          summaries.emplace_back(SummarizeAlternative(keywords));
      RETURN_IF_ERROR(spend_steps(summary.size));
      for (const auto& earlier : std::span(summaries).first(earlier_count)) {
        const bool is_disjoint =
            SeparateAlternatives(summary, earlier, outer, budget);
        RETURN_IF_ERROR(spend_steps(1 + summary.property_values.size()));
        if (is_disjoint) continue;
        return absl::InvalidArgumentError(
            R"(the keyword "oneOf" is supported only if its branches differ )"
            "in type, in their const or enum, or in that of a property; use "
            "anyOf");
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace moeserve
