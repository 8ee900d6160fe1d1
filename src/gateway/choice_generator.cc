#include "gateway/choice_generator.h"

#include <algorithm>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "gateway/api/decoded_choice.h"

namespace moeserve {

struct ChoiceGenerator::Choice final : Generation::Observer {
  void HandleAdmission(int cached_token_count) override {
    owner->observer_.HandleAdmission(cached_token_count);
  }
  void HandleReplayAdmission(int cached_token_count) override {
    if (this == owner->first_choice_)
      owner->observer_.HandleReplayAdmission(cached_token_count);
  }
  void HandleToken(SampledToken token, bool is_last) override {
    owner->HandleToken(*this, std::move(token), is_last);
  }
  void HandleGenerationFailure(const absl::Status& error) override {
    owner->observer_.HandleGenerationFailure(error);
  }
  void HandleFailover() override { owner->observer_.HandleFailover(); }

  ChoiceGenerator* owner = nullptr;
  std::optional<GenerationRequest> request;  // The first needs no copy.
  std::vector<TokenId> known_tokens;         // Until its start.
  std::optional<Generation> generation;
  // Those from `released_count` on wait for their positions.
  std::vector<SampledToken> tokens;
  size_t released_count = 0;
  bool is_complete = false;
};

ChoiceGenerator::ChoiceGenerator(RequestContext& context,
                                 const ResponseOptions& options,
                                 Generation::Task task, Observer& observer)
    : context_(context),
      task_(std::move(task)),
      observer_(observer),
      order_(*task_.request, options),
      choices_(task_.request->choice_count) {
  const GenerationRequest& request = *task_.request;
  if (!task_.known_tokens.empty()) {
    ChoiceDecoder decoder(context.tokenizer, request, options);
    for (const TokenId token : std::exchange(task_.known_tokens, {})) {
      choice_indices_.push_back(decoder.order().next_choice());
      choices_[choice_indices_.back()].known_tokens.push_back(token);
      decoder.DecodeToken(token);
    }
    order_ = decoder.order();
  }
  // A choice that waits for the others is not stalled.
  if (choices_.size() > 1 && !task_.group.generated_token_count)
    task_.group.generated_token_count = std::make_shared<size_t>();
  if (choices_.size() > 1) task_.choices = &group_;
  task_.fork_count = request.is_prompt_only ? 0 : request.choice_count - 1;
  task_.client_token_count /= request.choice_count;
  bool needs_scoring = !options.is_chat;  // A chat has them only once.
  for (int index = 0; index < request.choice_count; ++index) {
    Choice& choice = choices_[index];
    choice.owner = this;
    choice.is_complete = order_.IsChoiceFinished(index);
    if (choice.is_complete) continue;
    if (index > 0) choice.request = request.MakeChoice(index);
    // The first event of each choice has the prompt's logprobs, which are not
    // recorded. So the first choice without a known token computes them.
    if (choice.known_tokens.empty() && std::exchange(needs_scoring, false) &&
        index > 0)
      choice.request->prompt_logprob_count = request.prompt_logprob_count;
    if (!(index > 0 ? *choice.request : request).needs_model()) {
      choice.tokens.push_back({.token = request.prompt.back()});
      choice.is_complete = true;
    } else {
      StartChoice(choice);
    }
  }
  if (first_choice_ == nullptr) ScheduleStepWithoutModel();
}

ChoiceGenerator::~ChoiceGenerator() = default;

void ChoiceGenerator::StartChoice(Choice& choice) {
  Generation::Task task = task_;
  task.request_id = MakeChoiceId(task.request_id, &choice - choices_.data());
  if (choice.request) task.request = &*choice.request;
  task.known_tokens = std::move(choice.known_tokens);
  task.billed_token_count = std::ranges::count(
      std::span(choice_indices_).first(task_.billed_token_count),
      &choice - choices_.data());
  if (first_choice_ == nullptr) {
    first_choice_ = &choice;
  } else if (task.known_tokens.empty()) {
    task.reason = wire::START_REASON_CHOICE;
  }
  choice.generation.emplace(context_.orchestrators, context_.generation_options,
                            std::move(task), choice);
}

void ChoiceGenerator::HandleToken(Choice& choice, SampledToken token,
                                  bool is_last) {
  choice.tokens.push_back(std::move(token));
  choice.is_complete = is_last;
  ReleaseTokens();
}

void ChoiceGenerator::ReleaseTokens() {
  absl::InlinedVector<SampledToken, 1> tokens;
  while (!order_.is_finished()) {
    Choice& choice = choices_[order_.next_choice()];
    if (choice.tokens.empty()) break;
    tokens.push_back(std::move(choice.tokens[choice.released_count]));
    if (++choice.released_count == choice.tokens.size()) {
      choice.tokens.clear();
      choice.released_count = 0;
    }
    choice_indices_.push_back(order_.next_choice());
    order_.Advance(choice.is_complete && choice.tokens.empty());
  }
  observer_.HandleTokens({tokens.data(), tokens.size()}, order_.is_finished());
}

// The admission and the tokens are two steps, because each may destroy the
// generator.
void ChoiceGenerator::ScheduleStepWithoutModel() {
  timer_ = std::make_shared<Timer>(context_.event_loop, Duration::zero());
  timer_->async_wait([this, timer = std::weak_ptr(timer_)](auto /*error*/) {
    if (timer.expired()) return;
    if (std::exchange(task_.reason, wire::START_REASON_RECOVERY) !=
        wire::START_REASON_NEW) {
      return ReleaseTokens();
    }
    ScheduleStepWithoutModel();
    observer_.HandleAdmission(/*cached_token_count=*/0);
  });
}

void ChoiceGenerator::PublishPrefix(int billed_position_count) {
  const auto indices = std::span(choice_indices_)
                           .first(std::min<size_t>(billed_position_count,
                                                   choice_indices_.size()));
  for (size_t index = 0; index < choices_.size(); ++index) {
    if (std::optional<Generation>& generation = choices_[index].generation)
      generation->PublishPrefix(std::ranges::count(indices, index));
  }
}

void ChoiceGenerator::Stop() {
  timer_.reset();
  for (Choice& choice : choices_) {
    if (choice.generation) choice.generation->Stop();
  }
}

void ChoiceGenerator::KeepTokens() {
  for (Choice& choice : choices_) {
    if (choice.generation) choice.generation->KeepTokens();
  }
}

const wire::OrchestratorLoad* ChoiceGenerator::GetOrchestratorLoad() const {
  return first_choice_ != nullptr && first_choice_->generation
             ? first_choice_->generation->GetOrchestratorLoad()
             : nullptr;
}

}  // namespace moeserve
