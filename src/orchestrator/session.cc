#include "orchestrator/session.h"

#include <algorithm>
#include <utility>

#include "protocol/session/conversion.h"

namespace moeserve {
namespace {

// Only the first token has the logprobs, so a replay past it computes none.
void PrepareScoring(SequenceRequest& request) {
  GenerationRequest& generation = request.generation;
  if (!generation.prompt_logprob_count || !request.known_tokens.empty()) return;
  request.prompt_logprobs = std::make_shared<std::vector<SampledToken>>();
  for (const TokenId token : std::span(generation.prompt).subspan(1))
    request.prompt_logprobs->push_back({.token = token});
  if (generation.is_prompt_only) generation.prompt.pop_back();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Session>> Session::Start(
    Scheduler& scheduler, const Tokenizer& tokenizer, std::string request_id,
    SequenceRequest request) {
  OutputDecoder decoder(tokenizer, request.generation);
  for (const TokenId token : request.known_tokens) {
    if (decoder.DecodeToken(token).finish_reason != FinishReason::kNone) {
      return absl::InvalidArgumentError("known_tokens includes the last token");
    }
  }
  std::unique_ptr<Session> session(new Session(scheduler, std::move(request_id),
                                               request, std::move(decoder)));
  // A resume may start before them. Their logprobs are unknown.
  if (!request.generation.has_logprobs()) {
    session->first_position_ = 0;
    for (const TokenId token : request.known_tokens)
      session->tokens_.push_back({.token = token});
  }
  PrepareScoring(request);
  request.generation.sampling.filter =
      tokenizer.MakeFilter(request.generation.grammar);
  request.on_token = [self = session.get()](int /*position*/,
                                            const SampledToken& token) {
    return self->HandleToken(token);
  };
  request.on_admission = [self = session.get()](int cached_token_count) {
    self->receiver_.on_admission(cached_token_count);
  };
  request.on_pending_prefix = [self = session.get()](TimePoint required_time) {
    if (self->receiver_.on_pending_prefix)
      self->receiver_.on_pending_prefix(required_time);
  };
  request.on_failure = std::bind_front(&Session::HandleFailure, session.get());
  session->sequence_ = scheduler.StartSequence(std::move(request));
  return session;
}

Session::Session(Scheduler& scheduler, std::string request_id,
                 const SequenceRequest& request, OutputDecoder decoder)
    : scheduler_(scheduler),
      request_id_(std::move(request_id)),
      tenant_(request.tenant),
      generation_hash_(HashGenerationRequest(request.generation)),
      decoder_(std::move(decoder)),
      first_position_(decoder_.token_count()) {}

Session::~Session() { ReleaseSequence(); }

void Session::ReleaseSequence() {
  if (sequence_) scheduler_.ReleaseSequence(*std::exchange(sequence_, nullptr));
}

bool Session::HasSameOutput(const SequenceRequest& request) const {
  const int end_position =
      std::min<int>(request.known_tokens.size(), token_count());
  for (int position = first_position_; position < end_position; ++position) {
    if (request.known_tokens[position] !=
        tokens_[position - first_position_].token) {
      return false;
    }
  }
  return request.tenant == tenant_ &&
         HashGenerationRequest(request.generation) == generation_hash_;
}

bool Session::CanAttach(int position) const {
  const bool has_next_token = decoder_.finish_reason() == FinishReason::kNone;
  return position >= first_position_ &&
         position < decoder_.token_count() + (has_next_token ? 1 : 0);
}

void Session::Attach(int position, Receiver receiver) {
  receiver_ = std::move(receiver);
  if (!sequence_) return SendTokensAndPreempt(position);
  if (!sequence_->is_waiting())
    receiver_.on_admission(sequence_->cached_token_count);
  for (size_t index = position - first_position_; index < tokens_.size();
       ++index) {
    SendToken(index);
  }
  if (sequence_->is_stopped() &&
      decoder_.finish_reason() == FinishReason::kNone) {
    // A copy, because a failure destroys the session.
    scheduler_.ContinueSequence(std::shared_ptr(sequence_));
  }
}

// The gateway then replays the tokens as prefill. That replay generates the
// last token again, so that its pages can enter the prefix cache.
void Session::SendTokensAndPreempt(int position) {
  receiver_.on_admission(/*cached_token_count=*/-1);
  const bool has_last_token = decoder_.finish_reason() != FinishReason::kNone;
  const int end_position = decoder_.token_count() - (has_last_token ? 1 : 0);
  for (; position < end_position; ++position) {
    receiver_.on_token(position, tokens_[position - first_position_],
                       FinishReason::kNone);
  }
  HandleFailure(
      absl::ResourceExhaustedError("the detached session has no KV memory"));
}

bool Session::HandleToken(const SampledToken& token) {
  decoder_.DecodeToken(token.token);
  tokens_.push_back(token);
  if (decoder_.token_count() == 1)
    tokens_.back().prompt_logprobs = sequence_->request.prompt_logprobs;
  has_generated_token_ = true;
  if (decoder_.finish_reason() != FinishReason::kNone)
    sequence_->finish_time = Clock::now();
  if (!receiver_.on_token) return false;
  SendToken(tokens_.size() - 1);
  return decoder_.finish_reason() == FinishReason::kNone;
}

void Session::HandleFailure(const absl::Status& status) {
  if (const auto on_failure = std::move(receiver_.on_failure)) {
    on_failure(status);
  } else {
    sequence_.reset();  // Frees the KV memory of a detached session.
  }
}

void Session::SendToken(size_t index) const {
  receiver_.on_token(first_position_ + index, tokens_[index],
                     index + 1 == tokens_.size() ? decoder_.finish_reason()
                                                 : FinishReason::kNone);
}

}  // namespace moeserve
