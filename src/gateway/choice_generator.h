#ifndef MOESERVE_GATEWAY_CHOICE_GENERATOR_H_
#define MOESERVE_GATEWAY_CHOICE_GENERATOR_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "gateway/api/choice_decoder.h"
#include "gateway/request_content.h"
#include "gateway/request_context.h"

namespace moeserve {

// Produces the positions of a request in their ChoiceOrder, from a Generation
// for each choice, which form a ChoiceGroup. Destroying it stops the work.
class ChoiceGenerator {
 public:
  // As Generation::Observer. Only the first choice reports its admissions.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void HandleAdmission(int cached_token_count) = 0;
    virtual void HandleReplayAdmission(int cached_token_count) = 0;
    // One token was generated, which has made `tokens` the next positions. They
    // may be none. The observer may move from them.
    virtual void HandleTokens(std::span<SampledToken> tokens, bool is_last) = 0;
    virtual void HandleGenerationFailure(const absl::Status& error) = 0;
    virtual void HandleFailover() = 0;
  };

  // `task` describes the whole request. The references and `task.request` must
  // outlive the generator.
  ChoiceGenerator(RequestContext& context, const ResponseOptions& options,
                  Generation::Task task, Observer& observer);
  ChoiceGenerator(const ChoiceGenerator&) = delete;
  ChoiceGenerator& operator=(const ChoiceGenerator&) = delete;
  ~ChoiceGenerator();

  // As in Generation.
  void PublishPrefix(int billed_position_count);
  void Stop();
  void KeepTokens();
  const wire::OrchestratorLoad* GetOrchestratorLoad() const;

 private:
  struct Choice;

  void StartChoice(Choice& choice);
  void HandleToken(Choice& choice, SampledToken token, bool is_last);
  void ReleaseTokens();
  void ScheduleStepWithoutModel();

  RequestContext& context_;
  Generation::Task task_;  // Without its known tokens.
  Observer& observer_;
  ChoiceOrder order_;
  ChoiceGroup group_;
  std::vector<Choice> choices_;
  std::vector<uint8_t> choice_indices_;   // By position.
  const Choice* first_choice_ = nullptr;  // That this generator has started.
  std::shared_ptr<Timer> timer_;          // Shared as in Generation.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_CHOICE_GENERATOR_H_
