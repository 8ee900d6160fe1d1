#ifndef MOESERVE_MODEL_GRAMMAR_GRAMMAR_MATCHER_H_
#define MOESERVE_MODEL_GRAMMAR_GRAMMAR_MATCHER_H_

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "model/grammar/decimal_state.h"
#include "model/grammar/grammar.h"
#include "model/grammar/member_state.h"
#include "model/grammar/scalar_states.h"
#include "model/grammar/set_state.h"
#include "model/grammar/text_marker_finder.h"
#include "model/grammar/token_index.h"
#include "model/grammar/tool_call_syntax.h"
#include "model/sampler.h"

namespace moeserve {

// Follows one output through a grammar, and lists the tokens that may come
// next. Its state is a function of the output, so a new matcher takes over at
// any position. Not thread-safe.
class GrammarMatcher {
 public:
  // `index` must outlive the matcher.
  GrammarMatcher(std::shared_ptr<const Grammar> grammar,
                 const TokenIndex& index);

  // Returns the TokenMask of the tokens that may follow `output`, which has at
  // least one, or an empty span if all may. `output` must extend that of the
  // last call. The result is valid until the thread's next call.
  std::span<const uint64_t> ComputeMask(std::span<const TokenId> output);

  // As ComputeMask(), but the model's unmasked token decides whether a call
  // starts, and whether a spelling is longer than necessary. docs/model.md has
  // the rules of the second draw. The result refers to the matcher.
  AllowedTokens ComputeAllowedTokens(std::span<const TokenId> output);

  size_t frame_count() const { return current_.frame_count; }

 private:
  // The literals from `begin` to `end` start with the `size` consumed bytes.
  struct LiteralState {
    int begin = 0;
    int end = 0;
    int size = 0;
  };
  struct SingleSpaceState {};
  struct TokenState {};
  struct EndState {};

  // One way to parse the output so far.
  struct Branch {
    int node = 0;
    int frame = -1;
    std::variant<LiteralState, SingleSpaceState, SpaceState, TokenState,
                 StringState, NameState, NumberState, DecimalState, MemberState,
                 std::shared_ptr<const SetState>, EndState>
        state;
  };

  // The branches after a symbol, in the order of the schema.
  struct BranchSet {
    void Clear();
    void AddBranch(Branch branch, int automaton = -1);

    std::vector<Branch> branches;
    int cost = 0;  // Of computing their mask.
    int last_automaton = -1;
    size_t frame_count = 0;  // The size of `frames_` after the symbol.
  };

  // A call from a REPEAT or MEMBERS node. Branches share their callers' frames.
  struct Frame {
    int node;
    int call_count;
    int parent;
    std::shared_ptr<const UsedKeys> keys;
    int64_t return_step = -1;
  };

  GrammarMatcher(std::shared_ptr<const Grammar> grammar,
                 const TokenIndex& index, int root);

  const wire::GrammarNode& GetNode(int index) const {
    return grammar_->message().nodes(index);
  }

  // Returns a null state unless the plain tokens of a string apply to `branch`.
  std::pair<const wire::GrammarNode*, const StringState*> FindString(
      const Branch& branch) const;

  // Returns "" for a token of the model that the tokenizer lacks.
  std::string_view GetDrawnBytes(const FirstDraw& draw) const {
    return draw.token < index_.vocabulary_size() ? index_.GetBytes(draw.token)
                                                 : "";
  }

  std::span<const uint64_t> ComputeSecondMask(const FirstDraw& draw);
  void RemoveFillerTokens(const FirstDraw& draw, TokenMask& mask);
  // Returns false, and does nothing, outside a number.
  bool RestrictNumberTokens(const FirstDraw& draw, TokenMask& mask) const;
  void SelectNextRequiredKeys(TokenMask& mask) const;
  bool AcceptsBytes(std::string_view bytes);
  void StartAtNode(int root);
  void ConsumeToken(TokenId token);
  void RemoveUnusedFrames();
  void ConsumeSymbol(const BranchSet& from, Symbol symbol, BranchSet& to);
  void ConsumeLiteralByte(Branch branch, int byte, BranchSet& to);
  void ConsumeMemberByte(Branch branch, int byte, BranchSet& to);
  void StartStep(BranchSet& to);
  void EnterNode(int index, int frame, int call_count, BranchSet& to,
                 std::shared_ptr<const UsedKeys> keys = nullptr);

  void AddTokensByByte(const TokenTrie& trie, const BranchSet& from,
                       TokenMask& mask);
  void AddTokensInString(TokenMask& mask);
  void RemoveTokensOfUsedKeys(TokenMask& mask);
  void AddPlainTokens(const wire::CharacterAutomaton* automaton, int state,
                      int64_t max_length, TokenMask& mask);

  const std::shared_ptr<const Grammar> grammar_;
  const TokenIndex& index_;
  TextMarkerFinder marker_finder_;
  bool is_in_free_text_;
  bool is_undecided_;  // Between content and calls.
  bool is_closing_ = false;
  size_t token_count_ = 0;
  int64_t symbol_count_ = 0;
  BranchSet current_;
  std::vector<Frame> frames_;
  int64_t step_ = 0;
  int visit_count_ = 0;  // Of nodes, in this step.
  // The last result of AddPlainTokens() for a pattern, and its arguments.
  TokenMask pattern_mask_;
  std::tuple<const wire::CharacterAutomaton*, int, int64_t> pattern_key_;
  TokenMask first_mask_;
  TokenMask second_mask_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_GRAMMAR_MATCHER_H_
