#include "model/grammar/schema_reader.h"

#include <algorithm>
#include <utility>

#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/grammar/grammar.h"
#include "model/grammar/one_of.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr size_t kMaxSchemaDepth = 100;  // Counts each $ref that is followed.
constexpr int kStepsPerElement = 20;

}  // namespace

// Spends for each element of the keywords that are iterated.
absl::Status SchemaReader::EnterSchema(const json::value& schema,
                                       std::string path_segment,
                                       SchemaKeywords& keywords) {
  path_.push_back(std::move(path_segment));
  if (path_.size() > kMaxSchemaDepth) {
    return absl::InvalidArgumentError(fmt::format(
        "the schema exceeds the limit of {} levels", kMaxSchemaDepth));
  }
  size_t count = 1;
  if (const json::object* object = schema.if_object()) {
    const json::value* type = object->if_contains("type");
    count += object->size();
    count += type != nullptr && type->is_array() ? type->get_array().size() : 0;
  }
  RETURN_IF_ERROR(SpendSteps(count));
  ASSIGN_OR_RETURN(const auto ignored_names,
                   keywords.AddSchema(schema, is_strict_));
  for (const std::string_view name : ignored_names) {
    if (ignored_keywords_.size() == kMaxIgnoredKeywordCount) break;
    ignored_keywords_.insert(fmt::format("{}/{:.64}", GetLocation(), name));
  }
  count = 0;
  for (const char* name : {"required", "properties", "patternProperties",
                           "$ref", "pattern", "anyOf", "oneOf"}) {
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

absl::StatusOr<std::vector<SchemaKeywords>> SchemaReader::ListAlternatives(
    const json::value& schema, std::string path_segment, int types) {
  std::vector<SchemaKeywords> alternatives;
  RETURN_IF_ERROR(AddAlternatives(schema, std::move(path_segment),
                                  SchemaKeywords(types),
                                  /*checks_branches=*/true, alternatives));
  return alternatives;
}

absl::Status SchemaReader::AddAlternatives(
    const json::value& schema, std::string path_segment,
    SchemaKeywords keywords, bool checks_branches,
    std::vector<SchemaKeywords>& alternatives) {
  if (IsFalseSchema(schema)) return absl::OkStatus();
  RETURN_IF_ERROR(EnterSchema(schema, std::move(path_segment), keywords));
  if (const json::value* reference = keywords.Take("$ref")) {
    ASSIGN_OR_RETURN(const json::value* target,
                     references_.ResolveReference(*reference));
    RETURN_IF_ERROR(AddAlternatives(*target,
                                    std::string(reference->get_string()),
                                    keywords, checks_branches, alternatives));
  } else if (const auto [name, branches] = keywords.TakeBranches();
             branches != nullptr) {
    if (checks_branches)
      RETURN_IF_ERROR(CheckBranches(name, *branches, keywords));
    for (size_t index = 0; index < branches->size(); ++index) {
      RETURN_IF_ERROR(AddAlternatives((*branches)[index],
                                      fmt::format("/{}/{}", name, index),
                                      keywords, checks_branches, alternatives));
    }
  } else {
    alternatives.push_back(std::move(keywords));
  }
  LeaveSchema();
  return absl::OkStatus();
}

absl::Status SchemaReader::CheckBranches(std::string_view name,
                                         const json::array& branches,
                                         SchemaKeywords& outer) {
  if (name == "allOf" && branches.size() > 1) {
    return absl::InvalidArgumentError(
        R"(the keyword "allOf" is supported only with one branch)");
  }
  if (name != "oneOf") return absl::OkStatus();
  std::vector<std::vector<SchemaKeywords>> alternatives(branches.size());
  for (size_t index = 0; index < branches.size(); ++index) {
    RETURN_IF_ERROR(
        AddAlternatives(branches[index], fmt::format("/oneOf/{}", index),
                        SchemaKeywords(outer.types()),
                        /*checks_branches=*/false, alternatives[index]));
  }
  return MakeDisjoint(alternatives, outer, budget_);
}

absl::Status SchemaReader::SpendSteps(size_t element_count) {
  const absl::Status status =
      budget_.SpendSteps(kStepsPerElement * element_count);
  if (status.ok()) return absl::OkStatus();
  return absl::InvalidArgumentError("the schema " +
                                    std::string(status.message()));
}

std::string SchemaReader::GetLocation() const {
  std::string location;
  for (const std::string& segment : path_) {
    if (segment.starts_with('#')) location.clear();
    location += fmt::format("{:.80}", segment);
  }
  return location;
}

}  // namespace moeserve
