#include "protocol/session/received_grammars.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "model/grammar/grammar.h"
#include "protocol/session/conversion.h"

namespace moeserve {

void ReceivedGrammars::ApplyCommand(const wire::SetGrammar& command) {
  if (command.grammar().empty()) {
    grammars_.erase(command.grammar_id());
  } else {
    grammars_[command.grammar_id()] = Grammar::Parse(command.grammar());
  }
}

absl::StatusOr<GenerationRequest> ReceivedGrammars::ConvertRequest(
    const wire::StartSession& start) const {
  if (start.grammar_id() == 0) return ConvertFromWire(start.request());
  const auto entry = grammars_.find(start.grammar_id());
  if (entry == grammars_.end()) {
    return absl::InvalidArgumentError(
        fmt::format("grammar_id {} is unknown", start.grammar_id()));
  }
  RETURN_IF_ERROR(entry->second.status());
  return ConvertFromWire(start.request(), *entry->second);
}

}  // namespace moeserve
