#ifndef MOESERVE_GATEWAY_REFERENCED_ANSWERS_H_
#define MOESERVE_GATEWAY_REFERENCED_ANSWERS_H_

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "gateway/body_worker.h"
#include "gateway/commit_wait.h"
#include "gateway/request_context.h"
#include "gateway/tenant_shares.h"
#include "model/text/chat_template.h"

namespace moeserve {

// The earlier answers that one body of /v1/responses refers to without their
// content: tool calls, and the text of interrupted streams. A first parse
// collects the ids, an AnswerLoader reads the ledger, and a second parse gets
// the texts. See journal/bugs/api/interrupted-stream-breaks-chat.md.
class ReferencedAnswers {
 public:
  // An AnswerFinder. Until the answers are loaded, each is an empty
  // placeholder.
  std::optional<ChatMessage> FindAnswer(std::string_view request_id,
                                        std::optional<int> call_index);

  bool needs_load() const { return !unloaded_ids_.empty(); }
  bool is_loaded() const { return is_loaded_; }
  // The ids that the first parse has asked for, in order.
  const std::string& id_list() const { return id_list_; }

 private:
  friend class AnswerLoader;

  std::string id_list_;
  std::set<std::string> unloaded_ids_;
  std::map<std::string, ChatMessage, std::less<>> messages_;
  TimePoint arrival_time_ = Clock::now();
  bool is_loaded_ = false;
};

// Reads ReferencedAnswers from the ledger, with one lookup at a time for each.
// Decoding one is a BodyJob that no quota pays for.
class AnswerLoader {
 public:
  using Callback =
      std::function<void(const std::optional<HttpResponse>& refusal)>;

  AnswerLoader(RequestContext& context, BodyWorker& worker)
      : context_(context), worker_(worker) {}

  // `on_done` must own `answers`. It may run before this returns.
  void LoadAnswers(const Tenant& tenant, ReferencedAnswers& answers,
                   Callback on_done);

 private:
  // Runs `on_record` once the record has all tokens that were delivered before
  // the start of `wait`, or with an error if their gateway is too late.
  void FindCurrentRecord(const RequestQuery& query, CommitWait wait,
                         LedgerCallback<RequestRecord> on_record);
  void SubmitDecoding(const Tenant& tenant, RequestRecord record,
                      ReferencedAnswers& answers, const Callback& on_done);

  RequestContext& context_;
  BodyWorker& worker_;
  TenantShares shares_{/*free_multiple=*/1};  // Half, alone.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REFERENCED_ANSWERS_H_
