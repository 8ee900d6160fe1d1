#ifndef MOESERVE_GATEWAY_API_CHOICE_DECODER_H_
#define MOESERVE_GATEWAY_API_CHOICE_DECODER_H_

#include <bitset>
#include <vector>

#include "gateway/api/response_options.h"
#include "model/generation_request.h"
#include "model/text/output_decoder.h"

namespace moeserve {

inline constexpr int kMaxChoiceCount = 32;

// The choices of a request share one sequence of positions, which is recorded,
// billed and resumed like a single output. It has the order of delivery: in a
// stream the unfinished choices take turns, and in a body each follows the end
// of the previous one.
class ChoiceOrder {
 public:
  ChoiceOrder(const GenerationRequest& request, const ResponseOptions& options)
      : choice_count_(request.choice_count), is_interleaved_(options.stream) {}

  // Passes a position of next_choice(). Requires !is_finished().
  void Advance(bool is_last_token);

  int next_choice() const { return next_choice_; }
  bool IsChoiceFinished(int index) const { return finished_choices_[index]; }
  bool is_finished() const { return IsChoiceFinished(next_choice_); }

 private:
  int choice_count_;
  bool is_interleaved_;
  int next_choice_ = 0;
  std::bitset<kMaxChoiceCount> finished_choices_;
};

// An OutputDecoder for each choice of that sequence.
class ChoiceDecoder {
 public:
  // `tokenizer` must outlive the decoder; the other arguments need not.
  ChoiceDecoder(const Tokenizer& tokenizer, const GenerationRequest& request,
                const ResponseOptions& options)
      : order_(request, options),
        decoders_(request.choice_count, OutputDecoder(tokenizer, request)) {}

  // Decodes a token of order().next_choice(). Requires !order().is_finished().
  DecodedToken DecodeToken(TokenId token);

  const ChoiceOrder& order() const { return order_; }
  const std::vector<OutputDecoder>& decoders() const { return decoders_; }
  int position_count() const { return position_count_; }

 private:
  ChoiceOrder order_;
  std::vector<OutputDecoder> decoders_;
  int position_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_CHOICE_DECODER_H_
