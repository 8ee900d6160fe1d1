#ifndef MOESERVE_MODEL_GRAMMAR_SCHEMA_REFERENCES_H_
#define MOESERVE_MODEL_GRAMMAR_SCHEMA_REFERENCES_H_

#include <map>

#include "absl/status/statusor.h"
#include "boost/json/value.hpp"

namespace moeserve {

// Resolves the `$ref`s of one schema document.
class SchemaReferences {
 public:
  // `root` must outlive this.
  explicit SchemaReferences(const boost::json::value& root);

  // `reference` is the value of a `$ref` in the document. Its pointer starts at
  // the nearest enclosing schema with an `$id`, or at the root if that schema
  // lacks the target.
  absl::StatusOr<const boost::json::value*> ResolveReference(
      const boost::json::value& reference) const;

 private:
  void AddReferences(const boost::json::value& value,
                     const boost::json::value* resource);

  const boost::json::value& root_;
  // Only for the references below an embedded `$id`.
  std::map<const boost::json::value*, const boost::json::value*> resources_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SCHEMA_REFERENCES_H_
