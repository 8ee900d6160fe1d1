#include "bench/request_simulation/response_checker.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "absl/strings/match.h"
#include "bench/request_simulation/ledger_checker.h"
#include "bench/request_simulation/reference_model.h"

namespace moeserve::request_simulation {
namespace {

namespace json = boost::json;

// Without a fault, a connection claims its request within this time.
constexpr Duration kMaxClaimDelay = 1s;

std::string GetString(const json::object& object, const char* name) {
  const json::string* text = object.at(name).if_string();
  return text == nullptr ? "" : std::string(*text);
}

int CountLogprobs(const json::object& choice) {
  const json::value& logprobs = choice.at("logprobs");
  return logprobs.is_null() ? 0 : logprobs.at("tokens").as_array().size();
}

// Returns `text` as it appears inside a JSON string.
std::string EscapeText(std::string_view text) {
  const std::string quoted = json::serialize(json::string(text));
  return quoted.substr(1, quoted.size() - 2);
}

}  // namespace

void ResponseChecker::HandleHead(const HttpResponse& head, bool is_stream) {
  environment_.Require(attempt_.http_status == 0, "wrong_ending",
                       "{} gets a second status", attempt_.name);
  attempt_.http_status = head.status;
  is_stream_ = is_stream;
  for (const auto& [name, value] : head.headers) {
    if (name == "x-request-id") attempt_.request_id = value;
    has_retry_hint_ |= absl::EqualsIgnoreCase(name, "retry-after");
  }
  environment_.Trace("{} is sent status {}", attempt_.name, head.status);
  if (head.status != 200 || attempt_.kind == Attempt::Kind::kCancel) return;
  PromptHistory& prompt = attempt_.prompt();
  const in_memory::RequestRow* row =
      FindRow(store_, *attempt_.request, attempt_.prompt_index);
  environment_.Require(row != nullptr && row->request.id == attempt_.request_id,
                       "lost_request", "{} has status 200 without its row",
                       attempt_.name);
  prompt.accepted_id = attempt_.request_id;
  environment_.Require(!LacksAccessSince(attempt_.send_time), "revoked_key",
                       "{} was sent without access, and has status 200",
                       attempt_.name);
  environment_.Require(attempt_.send_time < prompt.cancel_confirmation_time ||
                           (attempt_.kind == Attempt::Kind::kPost &&
                            attempt_.request->plan.prompt_count > 1),
                       "resumed_after_cancel",
                       "{} was sent after a cancel, and has status 200",
                       attempt_.name);
}

bool ResponseChecker::LacksAccessSince(TimePoint start_time) const {
  return attempt_.key->revocation_time <= start_time ||
         std::ranges::any_of(GetTenant().suspensions,
                             [start_time](const Interval& suspension) {
                               return suspension.start_time <= start_time &&
                                      Clock::now() < suspension.end_time;
                             });
}

void ResponseChecker::HandleData(std::string_view data, uint64_t start_offset,
                                 bool is_last) {
  constexpr std::string_view kDataPrefix = "data: ";
  const size_t previous_token_count = attempt_.tokens.size();
  if (!is_stream_) CheckBody(data);
  for (uint64_t offset = start_offset; is_stream_ && !data.empty();) {
    const std::string_view event = data.substr(0, data.find("\n\n") + 2);
    data.remove_prefix(event.size());
    offset += event.size();
    if (event == "data: [DONE]\n\n") {
      RecordDone();
    } else if (event.starts_with(kDataPrefix)) {
      CheckEvent(json::parse(event.substr(kDataPrefix.size())).as_object(),
                 offset);
    }
  }
  environment_.Require(!is_last || !outcome_.empty(), "silent_ending",
                       "{} ends without an outcome", attempt_.name);
  if (attempt_.tokens.size() == previous_token_count) return;
  for (const WrittenToken& token :
       std::span(attempt_.tokens).subspan(previous_token_count)) {
    int& count =
        attempt_.request->prompts[token.prompt_index].written_token_count;
    count = std::max(count, token.position + 1);
  }
  environment_.Require(
      Clock::now() >= history_.first_fault_time ||
          !LacksAccessSince(Clock::now() - kMaxTenantChangeDelay),
      "revoked_key", "{} is still sent tokens without access", attempt_.name);
}

void ResponseChecker::CheckEvent(const json::object& event,
                                 uint64_t end_offset) {
  if (event.contains("error")) return CheckError(event.at("error").as_object());
  if (event.contains("usage") && event.at("usage").is_object())
    usage_ = event.at("usage").as_object();
  const json::array& choices = event.at("choices").as_array();
  if (choices.empty()) return;
  const json::object& choice = choices.front().as_object();
  const int position = GetNextPosition();
  if (!event.contains("position"))
    return CheckFinishReason(choice, attempt_.prompt_index, position);
  environment_.Require(outcome_.empty(), "token_after_end",
                       "{} continues after its end", attempt_.name);
  environment_.Require(event.at("position") == position, "wrong_position",
                       "{} is sent position {}; expected {}", attempt_.name,
                       event.at("position").as_int64(), position);
  const auto& expected = attempt_.prompt().expected.positions;
  environment_.Require(
      position < std::ssize(expected) &&
          choice.at("index") == expected[position].choice_index &&
          GetString(choice, "text") == expected[position].text &&
          CountLogprobs(choice) == expected[position].logprob_count,
      "wrong_token", "{} is sent a wrong token at position {}", attempt_.name,
      position);
  attempt_.tokens.push_back(
      {attempt_.prompt_index, position, end_offset, end_offset});
}

void ResponseChecker::CheckFinishReason(const json::object& choice,
                                        int prompt_index, int token_count) {
  const PromptHistory& prompt = attempt_.request->prompts[prompt_index];
  const std::string reason = GetString(choice, "finish_reason");
  const bool is_cancelled = reason == "cancelled";
  if (is_cancelled || outcome_.empty())
    outcome_ = is_cancelled ? "cancelled" : "completed";
  const ExpectedOutput::Choice& expected =
      prompt.expected
          .choices[ended_choice_count_ % prompt.expected.choices.size()];
  environment_.Require(
      choice.at("index") == ended_choice_count_++ && !attempt_.error &&
          (is_cancelled ? prompt.is_cancel_sent
                        : token_count >= expected.end_position &&
                              reason == expected.finish_reason),
      "wrong_ending", "{} ends {} with {} after {} of {} tokens", attempt_.name,
      prompt.name, reason, token_count, prompt.expected.tokens.size());
}

void ResponseChecker::RecordDone() {
  environment_.Trace("{} is sent [DONE] after position {}", attempt_.name,
                     GetNextPosition() - 1);
  const in_memory::RequestRow* row =
      FindRow(store_, *attempt_.request, attempt_.prompt_index);
  const RequestPlan& plan = attempt_.request->plan;
  environment_.Require(ended_choice_count_ == plan.choice_count, "wrong_ending",
                       "{} ends {} choices", attempt_.name,
                       ended_choice_count_);
  if (row == nullptr) return;
  billed_count_at_done_ = row->billed_token_count.value_or(0);
  if (usage_.empty()) return;
  usage_count_ = usage_.at("completion_tokens").as_int64();
  if (plan.max_tokens == 0) {  // Its usage has calls, but no tokens.
    environment_.Require(usage_count_ == 0, "wrong_bill",
                         "the usage of {} has completion_tokens",
                         attempt_.name);
    usage_count_ = usage_.at("expert_calls") == row->CountCalls(1)
                       ? *billed_count_at_done_
                       : 0;
  }
  environment_.Require(
      usage_.at("expert_calls") == row->CountCalls(*usage_count_), "wrong_bill",
      "the usage of {} has wrong expert_calls", attempt_.name);
}

// Another connection may have delivered more of a cancelled request. The resume
// of a request without `stream` has no usage.
void ResponseChecker::CheckBillAtDone(int billed_count) {
  const int usage_count = usage_count_.value_or(billed_count);
  environment_.Require(
      GetNextPosition() <= usage_count && usage_count <= billed_count,
      "wrong_bill",
      "{} has read {} tokens at [DONE]; its usage has {}, and the ledger {}",
      attempt_.name, GetNextPosition(), usage_count, billed_count);
}

void ResponseChecker::CheckBody(std::string_view body) {
  const json::value value = json::parse(body);
  const json::object& object = value.as_object();
  if (attempt_.http_status != 200)
    return CheckError(object.at("error").as_object());
  if (attempt_.kind == Attempt::Kind::kCancel) return CheckCancelRecord(object);
  const json::array& choices = object.at("choices").as_array();
  const RequestPlan& plan = attempt_.request->plan;
  environment_.Require(
      std::ssize(choices) == plan.choice_count * plan.prompt_count,
      "wrong_ending", "{} has {} choices", attempt_.name, choices.size());
  size_t text_offset = 0;
  for (int index = 0; index < std::ssize(choices) / plan.choice_count;
       ++index) {
    int position = 0;
    for (const json::value& choice : std::span(choices).subspan(
             index * plan.choice_count, plan.choice_count))
      CheckChoice(choice.as_object(), body, text_offset, position);
    const in_memory::RequestRow* row =
        FindRow(store_, *attempt_.request, index);
    environment_.Require(row != nullptr, "lost_request",
                         "{} has prompt {} without its row", attempt_.name,
                         index);
    if (row != nullptr) attempt_.body_call_count += row->CountCalls(position);
  }
  environment_.Require(
      value.at_pointer("/usage/completion_tokens") ==
              (plan.max_tokens > 0 ? attempt_.tokens.size() : 0) &&
          value.at_pointer("/usage/expert_calls") == attempt_.body_call_count,
      "wrong_bill", "the usage of {} differs from its {} tokens and {} calls",
      attempt_.name, attempt_.tokens.size(), attempt_.body_call_count);
}

void ResponseChecker::CheckChoice(const json::object& choice,
                                  std::string_view body, size_t& text_offset,
                                  int& position) {
  constexpr uint64_t kHeadSize = ClientConnection::kHeadSize;
  constexpr std::string_view kTextPrefix = R"("text":")";
  const RequestPlan& plan = attempt_.request->plan;
  const int prompt_index = ended_choice_count_ / plan.choice_count;
  const ExpectedOutput& expected =
      attempt_.request->prompts[prompt_index].expected;
  const int end_position =
      expected.choices[ended_choice_count_ % plan.choice_count].end_position;
  const bool is_cancelled = choice.at("finish_reason") == "cancelled";
  text_offset = body.find(kTextPrefix, text_offset) + kTextPrefix.size();
  int logprob_count = 0;
  for (; position < end_position; ++position) {
    const std::string text = EscapeText(expected.positions[position].text);
    if (!body.substr(text_offset).starts_with(text) ||
        (is_cancelled && text.empty())) {
      break;
    }
    text_offset += text.size();
    logprob_count += expected.positions[position].logprob_count;
    const bool needs_quote = text.empty() || plan.max_tokens == 0;
    attempt_.tokens.push_back(
        {prompt_index, position, kHeadSize + text_offset,
         kHeadSize + (needs_quote ? body.size() : text_offset)});
  }
  environment_.Require(
      body[text_offset] == '"' && CountLogprobs(choice) == logprob_count,
      "wrong_token", "{} has a wrong token at position {} of choice {}",
      attempt_.name, position, ended_choice_count_);
  CheckFinishReason(choice, prompt_index, position);
}

bool ResponseChecker::IsSendingArrayBody() const {
  return attempt_.request->plan.prompt_count > 1 &&
         std::ranges::any_of(history_.attempts, [this](const Attempt& other) {
           return other.request == attempt_.request &&
                  other.kind == Attempt::Kind::kPost &&
                  other.http_status == 200 && !other.is_fully_read &&
                  other.connection->has_exchange();
         });
}

void ResponseChecker::CheckCancelRecord(const json::object& record) {
  outcome_ = GetString(record, "status");
  // A fault or the body of an array keeps a live owner from settling in time,
  // and the record is provisional. An owner that is silent for 3 s is
  // superseded, which a reply shows within 1 s.
  const in_memory::RequestRow* row =
      FindRow(store_, *attempt_.request, attempt_.prompt_index);
  const bool has_silent_owner =
      row != nullptr && row->lease_id &&
      store_.leases().IsExpired(*row->lease_id, std::chrono::seconds(4));
  if (outcome_ == "running" && record.at("usage_is_final") == false &&
      !has_silent_owner &&
      Clock::now() >= attempt_.send_time + std::chrono::milliseconds(4800) &&
      (Clock::now() >= history_.first_fault_time || IsSendingArrayBody())) {
    return environment_.Count("cancel: request is still running");
  }
  environment_.Require(outcome_ == "cancelled" || outcome_ == "completed",
                       "wrong_status", "{} reports the status {}",
                       attempt_.name, outcome_);
  if (record.at("usage_is_final").as_bool()) {
    attempt_.prompt().final_call_count =
        record.at("usage").at("expert_calls").as_int64();
  } else {
    environment_.Count("cancel: usage is not final");
  }
  TimePoint& time = attempt_.prompt().cancel_confirmation_time;
  if (outcome_ == "cancelled") time = std::min(time, Clock::now());
}

void ResponseChecker::CheckError(const json::object& error) {
  const ResponseError& result = attempt_.error.emplace(
      ResponseError{GetString(error, "code"), error.at("retryable").as_bool()});
  if (result.code.empty()) attempt_.error->code = GetString(error, "type");
  outcome_ = result.code;
  environment_.Trace("{} is sent the error {}: {}", attempt_.name, result.code,
                     result.is_retryable ? "retryable" : "final");
  const int status = attempt_.http_status;
  environment_.Require(
      status != 500 &&
          (result.is_retryable ? IsRetryableErrorJustified(result.code)
                               : IsFinalErrorJustified(result.code)),
      "unexpected_error", "{} gets {} {}: {}", attempt_.name, status,
      result.code, GetString(error, "message"));
  // The request of a superseded connection continues on another one.
  environment_.Require(!result.is_retryable || is_stream_ || has_retry_hint_ ||
                           result.code == "request_superseded",
                       "no_retry_hint", "{} gets {} without Retry-After",
                       attempt_.name, status);
}

bool ResponseChecker::IsRetryableErrorJustified(const std::string& code) const {
  const Tenant& tenant =
      store_.tenants().GetTenant(attempt_.request->plan.tenant_id);
  if (code == "rate_limit_exceeded") {
    return tenant.max_streams != kUnlimited ||
           tenant.expert_calls_per_second != kUnlimited ||
           GetTenant().min_cap != ConvertCapToBound(kUnlimited);
  }
  if (code == "client_disconnected")
    return attempt_.connection->is_server_closed();
  if (Clock::now() >= history_.first_fault_time) return true;
  if (code == "overloaded" || code == "generation_failed")
    return history_.has_session_faults;
  // The newest claim wins, so an older connection supersedes none.
  return code == "request_superseded" &&
         std::ranges::any_of(history_.attempts, [this](const Attempt& other) {
           return &other != &attempt_ && other.request == attempt_.request &&
                  other.send_time > attempt_.send_time - kMaxClaimDelay;
         });
}

bool ResponseChecker::IsFinalErrorJustified(const std::string& code) const {
  const RequestHistory& request = *attempt_.request;
  // A new key is unknown until the gateway has read it.
  if (code == "invalid_api_key") return GetTenant().keys.size() > 1;
  if (code == "tenant_suspended") return !GetTenant().suspensions.empty();
  if (code == "request_cancelled")
    return std::ranges::any_of(request.prompts, &PromptHistory::is_cancel_sent);
  if (code == "insufficient_quota") {
    int64_t call_count = 0;
    for (const in_memory::RequestRow& row : store_.requests()) {
      if (row.request.tenant_id == request.plan.tenant_id)
        call_count += row.CountCalls(row.CountRecordedTokens());
    }
    return call_count >= GetTenant().min_cap;
  }
  if (code == "invalid_value")
    return attempt_.start_position >
           std::ssize(attempt_.prompt().expected.tokens);
  // A listing can show an accept that is then undone.
  return attempt_.http_status == 404 && request.has_used_listing &&
         attempt_.kind != Attempt::Kind::kPost;
}

void ResponseChecker::HandleReceipt(uint64_t offset) {
  for (; received_count_ < attempt_.tokens.size(); ++received_count_) {
    const WrittenToken& token = attempt_.tokens[received_count_];
    if (token.min_offset > offset) return;
    PromptHistory& prompt = attempt_.request->prompts[token.prompt_index];
    prompt.received_token_count =
        std::max(prompt.received_token_count, token.position + 1);
    if (is_stream_)
      environment_.Trace("{} receives position {}", attempt_.name,
                         token.position);
  }
}

void ResponseChecker::CountResumedFeatures() {
  const RequestPlan& plan = attempt_.request->plan;
  if (plan.has_schema) environment_.Count("resume: schema");
  if (plan.choice_count > 1) environment_.Count("resume: choices");
  if (plan.max_tokens == 0) environment_.Count("resume: no output");
  if (plan.has_echo && plan.has_logprobs)
    environment_.Count("resume: prompt logprobs");
}

void ResponseChecker::HandleEnd(const char* cause) {
  attempt_.has_ended = true;
  attempt_.is_fully_read = cause == nullptr;
  environment_.Trace("{} ends with {} tokens: {}", attempt_.name,
                     received_count_, cause == nullptr ? outcome_ : cause);
  if (cause == nullptr) {
    if (billed_count_at_done_) CheckBillAtDone(*billed_count_at_done_);
    const char* form = is_stream_ ? "stream" : "body";
    if (attempt_.kind == Attempt::Kind::kCancel) form = "cancel";
    environment_.Count(
        fmt::format("{}: {} {}", form, attempt_.http_status, outcome_));
    if (outcome_ == "completed" && attempt_.kind == Attempt::Kind::kResume)
      CountResumedFeatures();
  } else {
    environment_.Count(fmt::format("connection: {}", cause));
    if (!is_stream_ && received_count_ > 0)
      environment_.Count("connection: partial body");
  }
  const ClientConnection& connection = *attempt_.connection;
  environment_.Require(
      !connection.was_abandoned() ||
          attempt_.gateway->HasExitedAt(connection.release_time()),
      "silent_ending", "{} is dropped without an outcome", attempt_.name);
  on_end_();
}

}  // namespace moeserve::request_simulation
