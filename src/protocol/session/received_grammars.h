#ifndef MOESERVE_PROTOCOL_SESSION_RECEIVED_GRAMMARS_H_
#define MOESERVE_PROTOCOL_SESSION_RECEIVED_GRAMMARS_H_

#include <cstdint>
#include <memory>
#include <unordered_map>

#include "absl/status/statusor.h"
#include "model/generation_request.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// The grammars that a gateway has stored on one connection.
class ReceivedGrammars {
 public:
  void ApplyCommand(const wire::SetGrammar& command);

  // Returns InvalidArgument if the grammar of `start` is unknown or malformed.
  absl::StatusOr<GenerationRequest> ConvertRequest(
      const wire::StartSession& start) const;

 private:
  std::unordered_map<uint64_t, absl::StatusOr<std::shared_ptr<const Grammar>>>
      grammars_;  // By id.
};

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_SESSION_RECEIVED_GRAMMARS_H_
