#ifndef MOESERVE_MODEL_GRAMMAR_SCHEMA_READER_H_
#define MOESERVE_MODEL_GRAMMAR_SCHEMA_READER_H_

#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "boost/json/value.hpp"
#include "model/grammar/schema_keywords.h"
#include "model/grammar/schema_references.h"
#include "model/grammar/work_budget.h"

namespace moeserve {

// Walks one schema document within a budget, and tracks the location.
class SchemaReader {
 public:
  // `root` and `budget` must outlive the reader.
  SchemaReader(const boost::json::value& root, bool is_strict,
               WorkBudget& budget)
      : references_(root), is_strict_(is_strict), budget_(budget) {}

  // Adds the keywords of `schema`, whose location ends with `path_segment`
  // until LeaveSchema().
  absl::Status EnterSchema(const boost::json::value& schema,
                           std::string path_segment, SchemaKeywords& keywords);
  void LeaveSchema() { path_.pop_back(); }

  // Returns the keywords of each alternative of `schema`, with every $ref and
  // branch followed.
  absl::StatusOr<std::vector<SchemaKeywords>> ListAlternatives(
      const boost::json::value& schema, std::string path_segment, int types);

  // Returns an error unless the keyword `name` with these `branches` can be
  // compiled like anyOf. May add tags to `outer`.
  absl::Status CheckBranches(std::string_view name,
                             const boost::json::array& branches,
                             SchemaKeywords& outer);

  absl::Status SpendSteps(size_t element_count);

  // Returns a JSON pointer, from the last $ref on.
  std::string GetLocation() const;

  const SchemaReferences& references() const { return references_; }
  // The locations of the first unknown keywords and formats.
  const std::set<std::string>& ignored_keywords() const {
    return ignored_keywords_;
  }

 private:
  // Without `checks_branches`, the result may have values that `schema` lacks.
  absl::Status AddAlternatives(const boost::json::value& schema,
                               std::string path_segment,
                               SchemaKeywords keywords, bool checks_branches,
                               std::vector<SchemaKeywords>& alternatives);

  const SchemaReferences references_;
  const bool is_strict_;
  WorkBudget& budget_;
  std::vector<std::string> path_;
  std::set<std::string> ignored_keywords_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SCHEMA_READER_H_
