#include "gateway/referenced_answers.h"

#include <utility>

#include "gateway/http_responses.h"
#include "gateway/request_content.h"
#include "gateway/request_errors.h"
#include "model/text/output_decoder.h"

namespace moeserve {
namespace {

constexpr size_t kMaxReferencedAnswerCount = 64;  // In one body.
constexpr int kMaxPendingAnswerLookups = 2048;

bool HasTokens(const RequestContext& context, const RequestRecord& record) {
  return record.has_content &&
         record.model_fingerprint == context.config.fingerprint;
}

// Returns the text of the recorded tokens. Once those have expired, an
// interrupted answer is empty, so that its conversation can continue.
std::optional<std::string> DecodeAnswer(const RequestContext& context,
                                        const RequestRecord& record) {
  if (!HasTokens(context, record)) return "";
  const auto content = RestoreContent(record, context.config);
  if (!content.ok()) return std::nullopt;
  OutputDecoder decoder(context.tokenizer, content->generation);
  std::string text;
  for (const TokenId token : record.tokens) {
    text += decoder.DecodeToken(token).text;
  }
  return text;
}

}  // namespace

std::optional<std::string> ReferencedAnswers::FindAnswer(
    std::string_view request_id, bool follows_trailer) {
  if (!IsValidRequestId(request_id)) return std::nullopt;
  if (is_loaded_) {
    // A client that drops trailers would silently lose every answer. One that
    // keeps them was stopped while it displayed this answer.
    if (!follows_trailer && expired_ids_.contains(request_id))
      return std::nullopt;
    const auto entry = texts_.find(request_id);
    if (entry == texts_.end()) return std::nullopt;
    return entry->second;
  }
  id_list_.append(request_id).push_back(' ');
  if (unloaded_ids_.size() < kMaxReferencedAnswerCount) {
    unloaded_ids_.emplace(request_id);
  }
  return "";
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
  context_.ledger.FindRequest(
      {.tenant_id = tenant.id,
       .id = ids.extract(ids.begin()).value(),
       .include_payload = true},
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

void AnswerLoader::SubmitDecoding(const Tenant& tenant, RequestRecord record,
                                  ReferencedAnswers& answers,
                                  const Callback& on_done) {
  if (record.status == RequestStatus::kCompleted &&
      !HasTokens(context_, record)) {
    answers.expired_ids_.insert(record.id);
  }
  const size_t record_size =
      record.payload.size() + record.tokens.size() * sizeof(TokenId);
  worker_.Submit({.tenant = tenant,
                  .body_size = record_size,
                  .precedes_first_token = true,
                  .work =
                      [this, &answers, record = std::move(record)] {
                        if (auto text = DecodeAnswer(context_, record)) {
                          answers.texts_.emplace(record.id, *std::move(text));
                        }
                      },
                  .on_done =
                      [this, tenant, &answers, on_done] {
                        LoadAnswers(tenant, answers, on_done);
                        return false;
                      },
                  .on_refusal = on_done});
}

}  // namespace moeserve
