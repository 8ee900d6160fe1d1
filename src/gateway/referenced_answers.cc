#include "gateway/referenced_answers.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <limits>
#include <memory>
#include <utility>

#include "base/timer.h"
#include "gateway/api/decoded_choice.h"
#include "gateway/http_responses.h"
#include "gateway/request_content.h"
#include "gateway/request_errors.h"
#include "model/text/output_decoder.h"

namespace moeserve {
namespace {

constexpr size_t kMaxReferencedAnswerCount = 64;  // In one body.
constexpr int kMaxPendingAnswerLookups = 2048;
// From a delivery until its write is due.
constexpr Duration kMaxCheckpointDelay = std::chrono::seconds(1);
constexpr Duration kRunningAnswerPollInterval = std::chrono::milliseconds(100);

// Returns the output that the client got, or nothing if the record lacks a
// part.
std::optional<ChatMessage> DecodeAnswer(const RequestContext& context,
                                        const RequestRecord& record) {
  if (record.model_fingerprint != context.config.fingerprint ||
      std::ssize(record.tokens) < record.usage.completion_tokens ||
      (record.status == RequestStatus::kRunning && !record.has_content) ||
      !AreTokensValid(record.tokens, context.config)) {
    return std::nullopt;
  }
  // Retained output has no stop strings, so only its end matters.
  GenerationRequest request{
      .max_tokens = record.status == RequestStatus::kCompleted
                        ? static_cast<int>(record.tokens.size())
                        : std::numeric_limits<int>::max(),
      .ignore_eos = true};
  if (record.has_content) {
    auto content = RestoreContent(record, context.config);
    if (!content.ok()) return std::nullopt;
    request = std::move(content->generation);
  }
  OutputDecoder decoder(context.tokenizer, request);
  ChatMessage answer{kAssistantToken};
  for (const TokenId token : record.tokens) {
    const DecodedToken decoded = decoder.DecodeToken(token);
    answer.content += decoded.text;
    for (const ToolCallDelta& delta : decoded.tool_call_deltas)
      ApplyToolCallDelta(delta, answer.tool_calls);
  }
  // Only a cancel sends the withheld text.
  if (record.status == RequestStatus::kCancelled)
    answer.content += decoder.withheld_text();
  // The client may have more of the last call than a checkpoint has.
  if (record.status != RequestStatus::kCompleted &&
      !answer.tool_calls.empty()) {
    boost::system::error_code error;
    boost::json::parse(answer.tool_calls.back().arguments, error);
    if (error) answer.tool_calls.pop_back();
  }
  for (int index = 0; ToolCall & call : answer.tool_calls) {
    call.id = MakeToolCallId(record.id, index++, call.spelling);
    if (call.arguments.empty()) call.arguments = "{}";
  }
  return answer;
}

}  // namespace

std::optional<ChatMessage> ReferencedAnswers::FindAnswer(
    std::string_view request_id, std::optional<int> call_index) {
  if (!IsValidRequestId(request_id)) return std::nullopt;
  if (is_loaded_) {
    const auto entry = messages_.find(request_id);
    if (entry == messages_.end()) return std::nullopt;
    const ChatMessage& answer = entry->second;
    if (!call_index) return ChatMessage{kAssistantToken, answer.content};
    if (*call_index >= std::ssize(answer.tool_calls)) return std::nullopt;
    return ChatMessage{.role = kAssistantToken,
                       .tool_calls = {answer.tool_calls[*call_index]}};
  }
  id_list_ += request_id;
  id_list_ += call_index ? fmt::format("_{} ", *call_index) : " ";
  if (unloaded_ids_.size() < kMaxReferencedAnswerCount) {
    unloaded_ids_.emplace(request_id);
  }
  return ChatMessage{kAssistantToken};
}

void AnswerLoader::LoadAnswers(const Tenant& tenant, ReferencedAnswers& answers,
                               Callback on_done) {
  if (!answers.needs_load()) {
    answers.is_loaded_ = true;
    return on_done(std::nullopt);
  }
  if (!shares_.CanAcquire(tenant.id, kMaxPendingAnswerLookups)) {
    return on_done(MakeErrorResponse(MakeUnavailableError(
        "overloaded",
        "the tenant has its share of the lookups of referenced items")));
  }
  shares_.Acquire(tenant.id, 1);
  auto& ids = answers.unloaded_ids_;
  FindCurrentRecord(
      {.tenant_id = tenant.id,
       .id = ids.extract(ids.begin()).value(),
       .include_payload = true},
      CommitWait(answers.arrival_time_),
      [this, tenant, &answers,
       on_done = std::move(on_done)](absl::StatusOr<RequestRecord> record) {
        shares_.Release(tenant.id, 1);
        if (record.ok()) {
          SubmitDecoding(tenant, *std::move(record), answers, on_done);
        } else if (absl::IsNotFound(record.status())) {
          LoadAnswers(tenant, answers, on_done);
        } else {
          on_done(MakeErrorResponse(ConvertLedgerError(record.status())));
        }
      });
}

void AnswerLoader::FindCurrentRecord(const RequestQuery& query, CommitWait wait,
                                     LedgerCallback<RequestRecord> on_record) {
  context_.ledger.FindRequest(
      query, [=, this, on_record = std::move(on_record)](
                 absl::StatusOr<RequestRecord> record) mutable {
        if (!record.ok() || record->status != RequestStatus::kRunning)
          return on_record(std::move(record));
        const CommitWait::State state = wait.RecordRenewalAge(
            Clock::now(), record->renewal_age.value_or(Duration::zero()),
            kMaxCheckpointDelay);
        if (state == CommitWait::State::kCommitted)
          return on_record(std::move(record));
        if (state == CommitWait::State::kTimedOut) {
          return on_record(absl::UnavailableError(
              "the gateway of the referenced answer has not committed it"));
        }
        const auto timer = std::make_shared<Timer>(context_.event_loop,
                                                   kRunningAnswerPollInterval);
        timer->async_wait(
            [this, timer, query, wait, on_record](auto /*error*/) {
              FindCurrentRecord(query, wait, on_record);
            });
      });
}

void AnswerLoader::SubmitDecoding(const Tenant& tenant, RequestRecord record,
                                  ReferencedAnswers& answers,
                                  const Callback& on_done) {
  const size_t record_size =
      record.payload.size() + record.tokens.size() * sizeof(TokenId);
  worker_.Submit({.tenant = tenant,
                  .body_size = record_size,
                  .precedes_first_token = true,
                  .work =
                      [this, &answers, record = std::move(record)] {
                        if (auto answer = DecodeAnswer(context_, record)) {
                          answers.messages_.emplace(record.id,
                                                    *std::move(answer));
                        }
                      },
                  .on_done =
                      [this, tenant, &answers, on_done] {
                        LoadAnswers(tenant, answers, on_done);
                        return Duration::zero();
                      },
                  .on_refusal = on_done});
}

}  // namespace moeserve
