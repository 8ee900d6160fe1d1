#ifndef MOESERVE_ORCHESTRATOR_SESSION_H_
#define MOESERVE_ORCHESTRATOR_SESSION_H_

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "model/text/output_decoder.h"
#include "orchestrator/scheduling/scheduler.h"

namespace moeserve {

// The sequence of one request and its stop conditions. It can be detached from
// one gateway and attached to another. Destroying it stops the sequence. Use it
// only on the event loop.
class Session {
 public:
  // `on_failure` may destroy the session.
  struct Receiver {
    std::function<void(int cached_token_count)> on_admission;
    std::function<void(int position, const SampledToken&, FinishReason)>
        on_token;
    std::function<void(const absl::Status&)> on_failure;
    // As in SequenceRequest.
    std::function<void(TimePoint required_time)> on_pending_prefix;
  };

  // Sets the handlers of `request` and queues it. Attach the session before the
  // event loop continues. The references must outlive it.
  static absl::StatusOr<std::unique_ptr<Session>> Start(
      Scheduler& scheduler, const Tokenizer& tokenizer, std::string request_id,
      SequenceRequest request);
  ~Session();

  // Returns true if `request` has the session's tenant and generation, and its
  // known tokens agree with the session's. A request id does not imply that.
  bool HasSameOutput(const SequenceRequest& request) const;

  // Returns true if `position` is that of a token that the session has
  // generated, or of its next one.
  bool CanAttach(int position) const;

  // Passes the admission and the tokens from `position` on, those that exist
  // before it returns. Without a sequence, a preemption follows.
  // Requires CanAttach(position).
  void Attach(int position, Receiver receiver);

  // The sequence pauses after its next token, and keeps its KV memory.
  void Detach() { receiver_ = {}; }

  // Frees the KV memory of a detached session, and keeps its tokens.
  void ReleaseSequence();

  bool has_generated_token() const { return has_generated_token_; }
  int token_count() const { return decoder_.token_count(); }
  const std::string& request_id() const { return request_id_; }
  bool has_sequence() const { return sequence_ != nullptr; }
  Sequence& sequence() const { return *sequence_; }

 private:
  Session(Scheduler& scheduler, std::string request_id,
          const SequenceRequest& request, OutputDecoder decoder);

  bool HandleToken(const SampledToken& token);
  void HandleFailure(const absl::Status& status);
  void SendToken(size_t index) const;
  void SendTokensAndPreempt(int position);

  Scheduler& scheduler_;
  const std::string request_id_;
  const TenantId tenant_;
  const uint64_t generation_hash_;
  OutputDecoder decoder_;
  int first_position_;
  bool has_generated_token_ = false;
  std::vector<SampledToken> tokens_;  // From `first_position_` on.
  Receiver receiver_;
  std::shared_ptr<Sequence> sequence_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SESSION_H_
