#include "gateway/generation_endpoints.h"

#include <fmt/format.h>

#include <cstring>
#include <utility>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "gateway/http_responses.h"
#include "gateway/quota_responses.h"
#include "gateway/request_errors.h"
#include "gateway/response_cost.h"

namespace moeserve {
namespace {

constexpr size_t kMaxIdempotencyKeySize = 255;
constexpr int kSeedBitCount = 53;  // Exact in a JSON number.
constexpr Duration kStorageTimePerByte = std::chrono::nanoseconds(50);

// Each prompt of an array serializes its own copy of `logit_bias`, `stop` and
// the grammar.
Duration EstimateStorageTime(const ParsedRequest& parsed) {
  constexpr int64_t kBytesPerBias = 10;
  const GenerationRequest& generation = parsed.generations.front();
  int64_t byte_count =
      kBytesPerBias * std::ssize(generation.sampling.adjustments.biases);
  for (const std::string& stop_string : generation.stop_strings)
    byte_count += std::ssize(stop_string);
  if (generation.grammar) byte_count += std::ssize(generation.grammar->bytes());
  byte_count += std::ssize(parsed.echoed_fields);
  return std::ssize(parsed.generations) * byte_count * kStorageTimePerByte;
}

// A request without a pass of the model takes next to nothing of a quota, but
// the ledger stores it.
Duration EstimateModelFreeTime(const ParsedRequest& parsed,
                               const Tenant& tenant) {
  constexpr Duration kTimePerPrompt = std::chrono::microseconds(100);
  constexpr Duration kTimePerChoice = std::chrono::microseconds(10);
  Duration time{};
  for (const GenerationRequest& generation : parsed.generations) {
    if (generation.needs_model()) continue;
    time += kTimePerPrompt + generation.choice_count * kTimePerChoice +
            EstimateCachedTokenTime(tenant, generation.prompt.size());
  }
  return time;
}

// Returns a generous time for parsing the prompts that the model reads. Any
// other content of a body, such as padding, is not paid for.
Duration GetPaidParsingTime(const ParsedRequest& parsed) {
  constexpr Duration kTimePerPrompt = std::chrono::milliseconds(1);
  constexpr Duration kTimePerToken = std::chrono::microseconds(20);
  Duration time{};
  for (const GenerationRequest& generation : parsed.generations) {
    if (generation.needs_model())
      time += kTimePerPrompt + std::ssize(generation.prompt) * kTimePerToken;
  }
  return time;
}

// Covers the meaning of a body, so that a repeat may be serialized differently.
// Requires that no seed has been drawn.
std::string HashRequest(const ParsedRequest& parsed) {
  std::string content = parsed.has_seed ? "seeded" : "";
  for (const GenerationRequest& generation : parsed.generations) {
    content +=
        SerializePayload({.generation = generation, .options = parsed.options});
  }
  return ComputeSha256(content);
}

// Each prompt of an array has its own record, and concurrent repeats may each
// create a part of them. So all repeats must select the same seed.
uint64_t SelectSeed(const ParsedRequest& parsed, TenantId tenant_id,
                    const std::string& key, const std::string& body_hash,
                    const RequestContext& context) {
  if (parsed.has_seed) return parsed.generations.front().sampling.seed;
  uint64_t bits = context.draw_seed();
  if (!key.empty() && parsed.generations.size() > 1) {
    const std::string hash =
        ComputeSha256(fmt::format("{}\n{}\n{}", tenant_id, key, body_hash));
    std::memcpy(&bits, hash.data(), sizeof(bits));
  }
  return bits >> (64 - kSeedBitCount);
}

const char* GetRequestIdPrefix(const ResponseOptions& options) {
  if (options.is_responses_api) return "resp-";
  return options.is_chat ? "chatcmpl-" : "cmpl-";
}

PromptGroup MakePromptGroup(const ParsedRequest& parsed) {
  if (parsed.generations.size() == 1) return {};
  PromptGroup group{.id = GenerateRandomUint64() | 1,
                    .generated_token_count = std::make_shared<size_t>()};
  for (const GenerationRequest& generation : parsed.generations) {
    group.token_count += generation.prompt.size();
  }
  return group;
}

Duration EstimateUnpaidFormattingTime(const ParsedRequest& parsed) {
  ResponseCost cost;
  for (const GenerationRequest& generation : parsed.generations)
    cost.AddPrompt(generation, parsed.options);
  return cost.EstimateUnpaidTime();
}

}  // namespace

struct GenerationEndpoints::PendingRequest {
  HttpCall call;
  TimePoint arrival_time;
  RequestKind kind;
  absl::StatusOr<ParsedRequest> parsed;
  ReferencedAnswers answers;
  // Both only with a key, and of the request without the answers' texts.
  std::string body_hash;
  std::optional<ParsedRequest> unresolved;
  std::optional<ApiError> resolution_error;  // Only a repeat can succeed.
  GrammarLookup grammar_lookup;
  AdmissionRequest admission;  // Of one stream until the body is parsed.
};

GenerationEndpoints::GenerationEndpoints(RequestContext& context,
                                         BodyWorker& worker,
                                         ResponderSet& responders,
                                         AvailabilityCheck check_availability)
    : context_(context),
      worker_(worker),
      responders_(responders),
      check_availability_(std::move(check_availability)) {
  context_.quotas.set_slot_releaser(
      std::bind_front(&ResponderSet::ReleaseDeliveredSlots, &responders_));
}

void GenerationEndpoints::AddRoutes(Router& router) {
  router.set_denial_handler(
      [&metrics = context_.metrics](const Tenant& tenant) {
        metrics.RecordDenial(metrics.GetTenantReport(tenant));
      });
  constexpr auto kAccess = Router::Access::kTenant;
  router.AddRoute("POST", "/v1/completions", kAccess,
                  std::bind_front(&GenerationEndpoints::HandleGeneration, this,
                                  RequestKind::kCompletions));
  router.AddRoute("POST", "/v1/chat/completions", kAccess,
                  std::bind_front(&GenerationEndpoints::HandleGeneration, this,
                                  RequestKind::kChat));
  router.AddRoute("POST", "/v1/responses", kAccess,
                  std::bind_front(&GenerationEndpoints::HandleGeneration, this,
                                  RequestKind::kResponses));
  router.AddRoute("GET", "/v1/requests/*/stream", kAccess,
                  std::bind_front(&GenerationEndpoints::HandleResume, this));
}

absl::Status GenerationEndpoints::HandleGeneration(RequestKind kind,
                                                   HttpCall& call) {
  const size_t key_size = call.request.GetHeader("idempotency-key").size();
  if (key_size > kMaxIdempotencyKeySize) {
    return MakeParameterError(
        "Idempotency-Key",
        fmt::format("Idempotency-Key must be at most {} bytes; got {}",
                    kMaxIdempotencyKeySize, key_size));
  }
  const auto pending = std::make_shared<PendingRequest>(
      PendingRequest{std::move(call), Clock::now(), kind, ParsedRequest()});
  const TenantId tenant_id = pending->call.tenant.id;
  pending->admission.tenant_id = tenant_id;
  pending->admission.idempotency_key =
      pending->call.request.GetHeader("idempotency-key");
  if (key_size > 0) {
    // Only a refused repeat has reserved several slots for its key.
    AdmissionRequest& request = pending->admission;
    request.stream_count =
        context_.quotas.GetResumeStreamCount(tenant_id, request.GetKeyHash());
    request.is_repeat = request.stream_count > 1;
  }
  const auto check_and_parse = [this, pending] {
    if (CheckLimits(pending->call, pending->admission,
                    CheckQuota(context_, pending->admission)))
      ParseRequest(pending);
  };
  if (context_.quotas.MayPeersFreeSlots(tenant_id, 1, pending->arrival_time)) {
    context_.quotas.WaitForPeerSlots(tenant_id, check_and_parse);
  } else {
    check_and_parse();
  }
  return absl::OkStatus();
}

void GenerationEndpoints::ParseRequest(
    const std::shared_ptr<PendingRequest>& pending) {
  GrammarLookup& lookup = pending->grammar_lookup;
  lookup.tenant_id = pending->call.tenant.id;
  lookup.may_compile = lookup.has_missed;
  const auto parse_body = [this, pending] {
    pending->parsed = ParseGenerationRequest(
        pending->call.request.body, pending->kind, context_.config,
        context_.tokenizer,
        std::bind_front(&ReferencedAnswers::FindAnswer, &pending->answers),
        std::bind_front(&GrammarCache::GetGrammar, &grammars_,
                        std::ref(pending->grammar_lookup)));
    // A referenced answer can grow or expire before a repeat, so only the first
    // parse, which has no answers, is hashed.
    const ReferencedAnswers& answers = pending->answers;
    if (pending->admission.idempotency_key.empty() || answers.is_loaded())
      return;
    if (pending->parsed.ok())
      pending->body_hash = HashRequest(*pending->parsed);
    if (!answers.needs_load()) return;
    pending->body_hash =
        ComputeSha256(answers.id_list() + (pending->parsed.ok()
                                               ? pending->body_hash
                                               : pending->call.request.body));
  };
  worker_.Submit({.tenant = pending->call.tenant,
                  .body_size = pending->call.request.body.size(),
                  .precedes_first_token = true,
                  .is_slow = lookup.may_compile,
                  .work = parse_body,
                  .on_done =
                      [this, pending] {
                        const Duration paid_time =
                            pending->parsed.ok()
                                ? GetPaidParsingTime(*pending->parsed)
                                : Duration::zero();
                        return HandleParsedRequest(pending) ? paid_time
                                                            : Duration::zero();
                      },
                  .on_refusal =
                      [this, pending](const HttpResponse& response) {
                        Refuse(*pending, response);
                      }});
}

bool GenerationEndpoints::HandleParsedRequest(
    const std::shared_ptr<PendingRequest>& pending) {
  const HttpCall& call = pending->call;
  if (pending->grammar_lookup.has_missed &&
      !pending->grammar_lookup.may_compile) {
    pending->answers = {};
    ParseRequest(pending);
    return false;
  }
  if (pending->answers.needs_load()) {
    if (pending->parsed.ok() && !pending->admission.idempotency_key.empty()) {
      pending->unresolved = *std::move(pending->parsed);
    }
    answer_loader_.LoadAnswers(
        call.tenant, pending->answers,
        [this, pending](const std::optional<HttpResponse>& refusal) {
          if (refusal) return Refuse(*pending, *refusal);
          ParseRequest(pending);
        });
    return false;
  }
  // A repeat needs no answers, because its record has the prompt.
  if (!pending->parsed.ok() && pending->unresolved) {
    pending->resolution_error = ToApiError(pending->parsed.status());
    pending->parsed = *std::move(pending->unresolved);
  }
  if (!pending->parsed.ok()) {
    Refuse(*pending, MakeErrorResponse(ToApiError(pending->parsed.status())));
    return false;
  }
  const std::vector<GenerationRequest>& generations =
      pending->parsed->generations;
  const int choice_count = generations.front().choice_count;
  const int stream_count = choice_count * generations.size();
  pending->admission.stream_count = stream_count;
  if (call.tenant.max_streams > 0 && stream_count > call.tenant.max_streams) {
    pending->resolution_error = ToApiError(MakeParameterError(
        choice_count > 1 ? "n" : "prompt",
        fmt::format("{} must be at most max_streams = {}; got {}",
                    choice_count > 1 ? "n times the number of prompts"
                                     : "the number of prompts",
                    call.tenant.max_streams, stream_count)));
    AdmitPossibleRepeat(pending, pending->resolution_error);
    return false;
  }
  // New requests would take each slot before a repeat finds all that it needs.
  const AdmissionRequest& request = pending->admission;
  if (stream_count > 1 && !request.idempotency_key.empty() &&
      !request.is_repeat &&
      !context_.quotas.IsFlooding(request.tenant_id, Clock::now()) &&
      CheckQuota(context_, request).excess == QuotaState::Excess::kStreams) {
    AdmitPossibleRepeat(pending, /*new_request_error=*/std::nullopt);
    return false;
  }
  return AdmitRequest(pending) && !pending->resolution_error;
}

void GenerationEndpoints::AdmitPossibleRepeat(
    const std::shared_ptr<PendingRequest>& pending,
    std::optional<ApiError> new_request_error) {
  const auto admit_repeat = [this, pending,
                             error = std::move(new_request_error)](
                                const absl::StatusOr<RequestRecord>& record) {
    // A running request has its slots already.
    pending->admission.is_repeat =
        record.ok() && record->status != RequestStatus::kRunning;
    if (record.ok() || !error) return void(AdmitRequest(pending));
    Refuse(*pending,
           MakeErrorResponse(absl::IsNotFound(record.status())
                                 ? *error
                                 : ConvertLedgerError(record.status())));
  };
  const AdmissionRequest& request = pending->admission;
  if (request.idempotency_key.empty())
    return admit_repeat(absl::NotFoundError(""));
  context_.ledger.FindRequest({.tenant_id = request.tenant_id,
                               .idempotency_key = request.idempotency_key,
                               .include_tokens = false},
                              admit_repeat);
}

bool GenerationEndpoints::AdmitRequest(
    const std::shared_ptr<PendingRequest>& pending) {
  const auto admit = [this, pending] {
    return Admit(pending->call, pending->admission,
                 [this, pending] { StartGeneration(*pending); });
  };
  const AdmissionRequest& request = pending->admission;
  if (!context_.quotas.MayPeersFreeSlots(request.tenant_id,
                                         request.stream_count, Clock::now())) {
    return admit();
  }
  context_.quotas.WaitForPeerSlots(request.tenant_id, admit);
  return true;
}

void GenerationEndpoints::StartGeneration(PendingRequest& pending) {
  HttpCall& call = pending.call;
  ParsedRequest& parsed = *pending.parsed;
  const int prompt_count = parsed.generations.size();
  worker_.ChargeCpuTime(call.tenant,
                        EstimateStorageTime(parsed) +
                            EstimateModelFreeTime(parsed, call.tenant) +
                            pending.grammar_lookup.compilation_time);
  const std::string& key = pending.admission.idempotency_key;
  const std::string& body_hash = pending.body_hash;
  const uint64_t seed =
      SelectSeed(parsed, call.tenant.id, key, body_hash, context_);
  const int64_t created_time = GetUnixTime();
  const auto runners = AddResponder(call, prompt_count, parsed.options.stream,
                                    parsed.ignored_parameters,
                                    EstimateUnpaidFormattingTime(parsed));
  const PromptGroup group = MakePromptGroup(parsed);
  // The quota refunds cached tokens, but the ledger still stores them.
  const auto charge_cached_tokens = [this,
                                     tenant = call.tenant](int token_count) {
    worker_.ChargeCpuTime(tenant, EstimateCachedTokenTime(tenant, token_count));
  };
  const auto start_runner = [&](int index) {
    runners[index]->set_on_accept(charge_cached_tokens);
    runners[index]->source().set_group(group);
    runners[index]->set_new_request_error(pending.resolution_error);
    RequestContent content{
        .header = {GenerateRequestId(GetRequestIdPrefix(parsed.options)),
                   created_time, context_.config.name, parsed.echoed_fields,
                   context_.config.fingerprint},
        .generation = std::move(parsed.generations[index]),
        .options = parsed.options,
        .should_retain_output = parsed.should_retain_output};
    content.generation.sampling.seed = seed;
    // No header value contains a line break, so derived keys collide with none.
    runners[index]->StartNew(
        std::move(content),
        {key.empty() || index == 0 ? key : fmt::format("{}\n{}", key, index),
         body_hash, parsed.has_seed},
        pending.arrival_time);
  };
  context_.ledger.GroupCalls([&] {
    for (int index = 0; index < prompt_count; ++index) start_runner(index);
  });
}

absl::Status GenerationEndpoints::HandleResume(HttpCall& call) {
  // EventSource reconnects to the same URL, so its header is the newer value.
  const std::string event_id(call.request.GetHeader("last-event-id"));
  ASSIGN_OR_RETURN(
      const std::optional<int64_t> last_position,
      ParseIntegerParameter(
          event_id.empty() ? "starting_after" : "Last-Event-ID",
          event_id.empty() ? call.target.GetParameter("starting_after")
                           : event_id,
          -1, int64_t{kMaxChoiceCount} * context_.config.context_length));
  const auto pending = std::make_shared<HttpCall>(std::move(call));
  // Only the lookup, or an earlier refusal, tells the number of choices.
  AdmissionRequest request{.tenant_id = pending->tenant.id,
                           .resume_id = pending->path_arguments[0]};
  request.stream_count = context_.quotas.GetResumeStreamCount(
      request.tenant_id, HashRequestId(request.resume_id));
  const auto admit = [this, pending, request, last_position] {
    Admit(*pending, request, [this, pending, request, last_position] {
      const auto runner = AddResponder(*pending, 1, /*is_stream=*/true).front();
      runner->source().AcquireSlots(request.stream_count);
      runner->StartResume(request.resume_id, last_position.value_or(-1) + 1);
    });
    return Duration::zero();
  };
  if (worker_.IsOverCpuLimit(request.tenant_id)) {
    // It waits, or is refused, like a body.
    worker_.Submit({.tenant = pending->tenant,
                    .work = [] {},
                    .on_done = admit,
                    .on_refusal =
                        [this, pending, request](const HttpResponse& response) {
                          Refuse(*pending, request, response);
                        }});
  } else {
    admit();
  }
  return absl::OkStatus();
}

bool GenerationEndpoints::Admit(const HttpCall& call,
                                const AdmissionRequest& request,
                                std::function<void()> on_admission) {
  return DecideAdmission(
      context_, request,
      [this, &call, request,
       on_admission = std::move(on_admission)](const QuotaState& state) {
        if (!call.exchange->IsConnected() || !CheckLimits(call, request, state))
          return false;
        on_admission();
        return true;
      });
}

bool GenerationEndpoints::CheckLimits(const HttpCall& call,
                                      const AdmissionRequest& request,
                                      const QuotaState& state) {
  // The tenants may have changed while the request waited.
  std::optional<ApiError> error =
      FindGenerationAccessError(*context_.ledger.tenants(), call.key_hash);
  if (!error && state.excess != QuotaState::Excess::kNone) {
    context_.quotas.RecordRefusal(call.tenant.id, Clock::now());
    Refuse(call, request,
           MakeQuotaRefusal(
               call.tenant, state,
               GetBillingRates(context_.config).calls_per_output_token));
    return false;
  }
  if (!error) error = check_availability_(call.tenant.id);
  if (error) Refuse(call, request, MakeErrorResponse(*error));
  return !error;
}

void GenerationEndpoints::Refuse(const HttpCall& call,
                                 const AdmissionRequest& request,
                                 const HttpResponse& response) {
  context_.metrics.RecordRefusal(context_.metrics.GetTenantReport(call.tenant),
                                 response.status);
  PrepareRetry(context_, request, response);
  call.exchange->SendResponse(response);
}

void GenerationEndpoints::Refuse(const PendingRequest& pending,
                                 const HttpResponse& response) {
  Refuse(pending.call, pending.admission, response);
}

std::vector<std::shared_ptr<RequestRunner>> GenerationEndpoints::AddResponder(
    HttpCall& call, int runner_count, bool is_stream,
    const std::string& ignored_parameters, Duration reserved_cpu_time) {
  std::vector<std::shared_ptr<RequestRunner>> runners(runner_count);
  for (auto& runner : runners) {
    runner = std::make_shared<RequestRunner>(context_, call.tenant);
    runner->set_key_id(ConvertKeyHashToId(call.key_hash));
  }
  GatewayMetrics& metrics = context_.metrics;
  HttpHeaders headers = MakeQuotaHeaders(
      call.tenant, context_.quotas.GetState(call.tenant.id, 0, Clock::now()),
      GetBillingRates(context_.config).calls_per_output_token);
  if (!ignored_parameters.empty())
    headers.emplace_back("x-ignored-parameters", ignored_parameters);
  Responder& responder = responders_.AddResponder(
      call.tenant.id,
      {.exchange = std::move(call.exchange),
       .runners = runners,
       .key_hash = std::move(call.key_hash),
       .headers = std::move(headers),
       .on_refusal =
           std::bind_front(&GatewayMetrics::RecordRefusal, &metrics,
                           std::ref(metrics.GetTenantReport(call.tenant))),
       .charge_cpu_time =
           std::bind_front(&BodyWorker::ChargeCpuTime, &worker_, call.tenant)},
      is_stream);
  responder.ReserveCpuTime(reserved_cpu_time);
  return runners;
}

}  // namespace moeserve
