#include "gateway/api/choice_decoder.h"

namespace moeserve {

void ChoiceOrder::Advance(bool is_last_token) {
  finished_choices_[next_choice_] = is_last_token;
  if (!is_last_token && !is_interleaved_) return;
  for (int count = 0; count < choice_count_; ++count) {
    if (++next_choice_ == choice_count_) next_choice_ = 0;
    if (!finished_choices_[next_choice_]) return;
  }
}

DecodedToken ChoiceDecoder::DecodeToken(TokenId token) {
  DecodedToken decoded = decoders_[order_.next_choice()].DecodeToken(token);
  order_.Advance(decoded.finish_reason != FinishReason::kNone);
  ++position_count_;
  return decoded;
}

}  // namespace moeserve
