#ifndef MOESERVE_MODEL_GRAMMAR_GRAMMAR_H_
#define MOESERVE_MODEL_GRAMMAR_GRAMMAR_H_

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "model/grammar/grammar.pb.h"

namespace moeserve {

inline constexpr int kGrammarVersion = 1;
inline constexpr size_t kMaxGrammarSize = 512 << 10;  // Serialized bytes.
inline constexpr int kMaxAlternativeCount = 256;
inline constexpr size_t kMaxIgnoredKeywordCount = 8;
// The limit of a NUMBER node's values and of 10^scale.
inline constexpr int64_t kMaxScaledNumber = 1'000'000'000'000'000'000;
inline constexpr int kMaxNumberScale = 18;

// The valid outputs of a request. Immutable.
class Grammar {
 public:
  // Returns InvalidArgument, with a message that continues "the schema", if
  // `message` is malformed, exceeds a limit or has a part that cannot end.
  static absl::StatusOr<std::shared_ptr<const Grammar>> Create(
      wire::Grammar message, std::vector<std::string> ignored_keywords = {});

  // The inverse of bytes(). Recent results are shared. Thread-safe.
  static absl::StatusOr<std::shared_ptr<const Grammar>> Parse(
      const std::string& bytes);

  const wire::Grammar& message() const { return message_; }
  const std::string& bytes() const { return bytes_; }
  bool has_tool_calls() const {
    return message_.has_tool_call_marker() || message_.text_marker_size() > 0;
  }
  // The locations of unknown schema keywords. They are not serialized.
  const std::vector<std::string>& ignored_keywords() const {
    return ignored_keywords_;
  }
  size_t EstimateMemorySize() const;

  // Returns the size of the shortest match from `node` to a RETURN, as
  // docs/model.md counts it.
  int64_t GetClosingCost(int node) const { return closing_costs_[node]; }

 private:
  wire::Grammar message_;
  std::string bytes_;
  std::vector<int64_t> closing_costs_;
  std::vector<std::string> ignored_keywords_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_GRAMMAR_H_
