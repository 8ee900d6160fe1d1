#include "storage/ledger/request_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>

#include "base/crypto.h"
#include "base/parameter_error.h"
#include "base/status_macros.h"
#include "model/generation_request.h"
#include "storage/ledger/payload_sharing.h"

namespace moeserve {
namespace {

using postgres::Bytes;
using postgres::Connection;
using postgres::Parameters;
using postgres::Result;
using postgres::RowReader;

constexpr int64_t kMaxTime = int64_t{1} << 62;
// These bound the time for which a statement delays other tenants' reads.
constexpr int64_t kMaxLookupBytes = 1 << 20;
constexpr size_t kMaxUsageBatchSize = 64;

// Maps client input that cannot be an id to valid text that matches nothing.
std::string SanitizeId(const std::string& id) {
  return IsValidRequestId(id) ? id : "";
}

std::string GetSanitizedId(const RequestReference& item) {
  return SanitizeId(item.id);
}

std::optional<Bytes> HashIdempotencyKey(const std::string& key) {
  if (key.empty()) return std::nullopt;
  return Bytes{ComputeSha256(key)};
}

Bytes EncodeTokens(std::span<const TokenId> tokens) {
  return {{reinterpret_cast<const char*>(tokens.data()),
           tokens.size() * sizeof(TokenId)}};
}

std::vector<TokenId> DecodeTokens(const std::string& bytes) {
  std::vector<TokenId> tokens(bytes.size() / sizeof(TokenId));
  std::copy_n(bytes.data(), tokens.size() * sizeof(TokenId),
              reinterpret_cast<char*>(tokens.data()));
  return tokens;
}

// Reads the columns of `request_result` after `item_number`.
Claim ReadClaim(RowReader& row) {
  const int owner_epoch = row.ReadInteger();
  RequestRecord record{
      .id = row.ReadString(),
      .tenant_id = row.ReadInteger(),
      .created_time = row.ReadInteger(),
      .body_hash = row.ReadString(),
      .seed = row.ReadInteger(),
      .model_fingerprint = static_cast<uint64_t>(row.ReadInteger()),
      .prompt_token_count = static_cast<int>(row.ReadInteger()),
      .cached_token_count = static_cast<int>(row.ReadInteger()),
      .status = ParseStatusName(row.ReadString()),
      .error = {.code = row.ReadString(), .message = row.ReadString()}};
  if (!row.IsNextNull()) {
    record.usage = {.requests = 1,
                    .prompt_tokens = record.prompt_token_count,
                    .cached_tokens = record.cached_token_count};
  }
  record.usage.completion_tokens = row.ReadInteger();
  record.usage.expert_calls = row.ReadInteger();
  record.has_content = row.ReadBool();
  record.is_cancel_requested = row.ReadBool();
  record.tokens = DecodeTokens(row.ReadString());
  record.payload = row.ReadString();
  std::optional<Ownership> ownership;
  if (owner_epoch > 0) ownership = {record.id, owner_epoch};
  return {std::move(ownership), std::move(record)};
}

// The columns of a batch function, and the reader of those after
// `request_result`.
struct Projection {
  const char* columns = "*";
  void (*read_extra_columns)(RowReader& row, Claim& claim) = nullptr;
};

// Of the functions whose rows can have an ownership.
constexpr Projection kClaimColumns = {
    "*, get_granted_tokens(id, owner_epoch)", [](RowReader& row, Claim& claim) {
      if (claim.ownership) claim.grant = {static_cast<int>(row.ReadInteger())};
    }};

constexpr Projection kLookupColumns = {
    R"(*, CASE WHEN status = 'running' AND payload IS NOT NULL THEN (
         SELECT get_renewal_age(id, lease_id) FROM streams
         WHERE id = find_requests.id) END)",
    [](RowReader& row, Claim& claim) {
      if (!row.IsNextNull())
        claim.record.renewal_age = FromSeconds(row.ReadDouble());
    }};

std::string FormatCall(std::string_view function, const Parameters& parameters,
                       std::string_view columns) {
  std::string statement =
      fmt::format("SELECT {} FROM {}($1", columns, function);
  for (size_t number = 2; number <= parameters.values().size(); ++number) {
    statement += fmt::format(", ${}", number);
  }
  return statement + ")";
}

BatchResult CallBatchFunction(Connection& connection, std::string_view function,
                              const Parameters& parameters, size_t item_count,
                              const Projection& projection = {}) {
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute(FormatCall(function, parameters, projection.columns),
                         parameters));
  std::vector<std::optional<Claim>> claims(item_count);
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    const int64_t item_number = row.ReadInteger();
    if (item_number < 1 || item_number > std::ssize(claims)) {
      return absl::InternalError(
          fmt::format("{} returned item_number {}; expected 1 to {}", function,
                      item_number, item_count));
    }
    Claim& claim = claims[item_number - 1].emplace(ReadClaim(row));
    if (projection.read_extra_columns != nullptr)
      projection.read_extra_columns(row, claim);
  }
  return claims;
}

// See grant_accepts().
std::optional<GrantDenial> FindGrantDenial(const RequestRecord& record) {
  if (!record.id.empty()) return std::nullopt;
  if (record.error.code == "cap_reached") return GrantDenial::kCapReached;
  if (record.error.code == "cap_reserved") return GrantDenial::kCapReserved;
  return std::nullopt;
}

// Sets `is_usage_final`. It stays false if the usage has changed since it was
// read.
absl::Status ReadUsageFinality(Connection& connection,
                               std::span<std::optional<Claim>> claims) {
  std::vector<RequestRecord*> records;
  for (std::optional<Claim>& claim : claims) {
    if (claim && claim->record.status != RequestStatus::kRunning)
      records.push_back(&claim->record);
  }
  if (records.empty()) return absl::OkStatus();
  constexpr const char* kStatement = R"(
    SELECT billed_tokens IS NOT NULL
       AND count_expert_calls(request, billed_tokens) = call_count
       AND is_usage_final(request.id, status)
    FROM unnest($1, $2) WITH ORDINALITY AS items (id, call_count, number),
         read_request(items.id) AS request
    ORDER BY number)";
  Parameters parameters;
  parameters.AddArray(records, &RequestRecord::id)
      .AddArray(records, [](const RequestRecord* record) {
        return record->usage.expert_calls;
      });
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(kStatement, parameters));
  for (int index = 0; index < result.GetRowCount(); ++index)
    records[index]->is_usage_final = result.GetRow(index).ReadBool();
  return absl::OkStatus();
}

int64_t CountCalls(const NewRequest& request, int token_count) {
  return request.rates.CountCalls(request.prompt_token_count,
                                  request.cached_token_count, token_count);
}

int64_t CountCallsPerToken(const NewRequest& request) {
  return CountCalls(request, 2) - CountCalls(request, 1);
}

// The columns of the table prompt_prefixes.
struct IndexedPrompt {
  std::optional<Bytes> page_hashes;  // Absent if it gets no row.
  Bytes stem;
  Bytes suffix;
};

IndexedPrompt IndexPrompt(const NewRequest& request) {
  const std::span<const TokenId> prompt = request.paid_prompt;
  if (prompt.empty() ||
      std::ssize(prompt) + request.max_tokens <= kPrefixPageTokenCount) {
    return {};
  }
  const auto head =
      prompt.first(prompt.size() - CountSuffixTokens(prompt.size()));
  return {Bytes{ComputePrefixHashes(request.model_fingerprint, head)},
          EncodeTokens(head.last(head.size() % kPrefixPageTokenCount)),
          EncodeTokens(prompt.subspan(head.size()))};
}

// Returns the bounds, with 0 <= start <= end.
std::pair<int64_t, int64_t> ClampPeriod(const Period& period) {
  const int64_t start_time =
      std::clamp<int64_t>(period.start_time.value_or(0), 0, kMaxTime);
  return {start_time,
          std::clamp(period.end_time.value_or(kMaxTime), start_time, kMaxTime)};
}

// An open start is past retention only if the tenant has usage from then.
absl::StatusOr<std::optional<int64_t>> FindDeletionTime(
    Connection& connection, const RequestListQuery& query) {
  constexpr const char* kStatement = R"(
    SELECT retained_since FROM archive_state
    WHERE $2 < retained_since AND ($2 > 0 OR $3 <= retained_since OR EXISTS (
      SELECT FROM usage_rollups WHERE tenant_id = $1 AND span_seconds = 900
        AND start_time < retained_since)))";
  const auto [start_time, end_time] = ClampPeriod(query.period);
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute(
          kStatement,
          Parameters().Add(query.tenant_id).Add(start_time).Add(end_time)));
  if (result.GetRowCount() == 0) return std::nullopt;
  return result.GetRow(0).ReadInteger();
}

absl::StatusOr<PeriodUsage> ReadUsageRow(RowReader row, const Period& period) {
  const auto [start_time, end_time] = ClampPeriod(period);
  const PeriodUsage usage{{.requests = row.ReadInteger(),
                           .prompt_tokens = row.ReadInteger(),
                           .cached_tokens = row.ReadInteger(),
                           .completion_tokens = row.ReadInteger(),
                           .expert_calls = row.ReadInteger()},
                          /*adjustment_expert_calls=*/row.ReadInteger(),
                          /*is_final=*/row.ReadBool()};
  if (!usage.is_final) return usage;
  for (const auto& [name, bound] :
       {std::pair("start_time", start_time), std::pair("end_time", end_time)}) {
    if (!row.ReadBool()) continue;
    return MakeParameterError(
        name, fmt::format("{} of a final period must be a multiple of 900 (a "
                          "quarter of an hour) "
                          "once its usage by second is past retention; got {}",
                          name, bound));
  }
  return usage;
}

template <typename Range>
BatchResult RecordProgressRange(Connection& connection, const Range& items,
                                std::optional<LeaseId> lease_id) {
  using Item = const wire::RequestProgress&;
  Parameters parameters;
  parameters.AddArray(items, &wire::RequestProgress::request_id)
      .AddArray(items, &wire::RequestProgress::epoch)
      .AddArray(items, &wire::RequestProgress::start_position)
      .AddArray(
          items,
          [](Item item) {
            return EncodeTokens({item.tokens().data(),
                                 static_cast<size_t>(item.tokens_size())});
          })
      .AddArray(items,
                [](Item item) -> std::optional<std::string_view> {
                  if (!item.has_status()) return std::nullopt;
                  return item.status();
                })
      .AddArray(items, [](Item item) { return Bytes{item.error_code()}; })
      .AddArray(items, [](Item item) { return Bytes{item.error_message()}; });
  if (lease_id) parameters.Add(*lease_id);
  return CallBatchFunction(connection, "record_progress", parameters,
                           items.size() + (lease_id ? 1 : 0));
}

}  // namespace

std::string GetClaimWorkerName(LeaseId lease_id) {
  return fmt::format("claims-{:016x}", static_cast<uint64_t>(lease_id));
}

// See build_refusal().
absl::Status CheckClaimRefusal(const Claim& claim) {
  if (claim.ownership || claim.grant.denial || !claim.record.id.empty())
    return absl::OkStatus();
  if (claim.record.error.code == "tenant_suspended")
    return absl::PermissionDeniedError("the tenant is suspended");
  if (claim.record.error.code == "payload_limit") {
    return absl::ResourceExhaustedError(
        "the tenant's stored prompts and parameters have reached "
        "--max-tenant-payload-size; each request's are deleted at the end of "
        "its "
        "resume window");
  }
  if (claim.record.error.code == "total_payload_limit") {
    return absl::ResourceExhaustedError(
        "the tenant's stored prompts and parameters have reached its share of "
        "--max-total-payload-size; each request's are deleted at the end of "
        "its resume window");
  }
  if (claim.record.error.code == "request_limit") {
    return absl::ResourceExhaustedError(
        "the tenant has reached --max-tenant-daily-requests for this UTC day");
  }
  return absl::UnauthenticatedError("the API key is invalid or revoked");
}

BatchResult AcceptRequests(LeaseId lease_id, Connection& connection,
                           std::span<const AcceptItem> items) {
  using Request = const NewRequest&;
  const std::vector<SplitPayload> payloads = SplitPayloads(items);
  std::vector<IndexedPrompt> prompts(items.size());
  std::ranges::transform(items, prompts.begin(), IndexPrompt);
  const StorageLimits& limits = items.front().limits;
  Parameters parameters;
  parameters.Add(lease_id)
      .AddArray(items, &NewRequest::id)
      .AddArray(items, &AcceptItem::claim_id)
      .AddArray(items, &NewRequest::tenant_id)
      .AddArray(items, &NewRequest::created_time)
      .AddArray(items, &NewRequest::seed)
      .AddArray(items,
                [](Request request) {
                  return static_cast<int64_t>(request.model_fingerprint);
                })
      .AddArray(items, &NewRequest::prompt_token_count)
      .AddArray(items, &NewRequest::cached_token_count)
      .AddArray(items,
                [](Request request) {
                  return CountCalls(request, 1) - CountCallsPerToken(request);
                })
      .AddArray(items, CountCallsPerToken)
      .AddArray(items,
                [](Request request) {
                  return HashIdempotencyKey(request.idempotency_key);
                })
      .AddArray(items, [](Request request) { return Bytes{request.body_hash}; })
      .AddArray(payloads, &SplitPayload::prefix)
      .AddArray(items, &NewRequest::key_id)
      .AddArray(items, &NewRequest::max_tokens)
      .AddArray(items, &NewRequest::should_retain_output)
      .AddArray(std::span(&limits, 1), &StorageLimits::max_tenant_payload_bytes)
      .AddArray(payloads, &SplitPayload::shared_id)
      .AddArray(payloads, &SplitPayload::suffix)
      .AddArray(prompts, &IndexedPrompt::page_hashes)
      .AddArray(prompts, &IndexedPrompt::stem)
      .AddArray(prompts, &IndexedPrompt::suffix)
      .AddArray(items, &NewRequest::choice_count)
      .AddArray(items, &AcceptItem::continues_group)
      .Add(limits.max_total_payload_bytes)
      .Add(limits.max_tenant_daily_requests);
  ASSIGN_OR_RETURN(auto claims,
                   CallBatchFunction(connection, "accept_requests", parameters,
                                     items.size(), kClaimColumns));
  for (size_t index = 0; index < items.size(); ++index) {
    std::optional<Claim>& claim = claims[index];
    if (!claim || claim->ownership) {
      claim = Claim{.ownership = Ownership{items[index].id, 1},
                    .grant = claim ? claim->grant : Grant()};
    } else if (const auto denial = FindGrantDenial(claim->record)) {
      claim = Claim{.grant = {0, denial}};
    }
  }
  return claims;
}

BatchResult TakeOverRequests(LeaseId lease_id, Connection& connection,
                             std::span<const RequestReference> items) {
  Parameters parameters;
  parameters.Add(lease_id)
      .AddArray(items, GetSanitizedId)
      .AddArray(items, &RequestReference::claim_id)
      .AddArray(items, &RequestReference::tenant_id)
      .AddArray(items, &RequestReference::key_id);
  return CallBatchFunction(connection, "take_over_requests", parameters,
                           items.size(), kClaimColumns);
}

BatchResult ReleaseClaims(Connection& connection,
                          std::span<const RequestReference> items) {
  Parameters parameters;
  parameters.AddArray(items, GetSanitizedId)
      .AddArray(items, &RequestReference::claim_id);
  RETURN_IF_ERROR(
      connection.Execute("SELECT release_claims($1, $2)", parameters).status());
  return std::vector<std::optional<Claim>>(items.size());
}

absl::StatusOr<bool> ReleaseOrphanedClaims(
    LeaseId lease_id, Connection& connection,
    std::span<const RequestReference> items) {
  // The gateway's server process may still be about to commit the claims. If it
  // outlasts the 2 s, PostgreSQL's warning fails the statement.
  constexpr const char* kStatement = R"(
    SELECT EXISTS (SELECT FROM leases WHERE id = $1),
           count(pg_terminate_backend(pid, 2000))
    FROM pg_stat_activity WHERE strpos(application_name, $2) > 0
      AND datname = current_database())";
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute(kStatement, Parameters().Add(lease_id).Add(
                                         GetClaimWorkerName(lease_id))));
  RETURN_IF_ERROR(ReleaseClaims(connection, items).status());
  return result.GetRow(0).ReadBool();
}

BatchResult RecordProgress(Connection& connection,
                           std::span<const wire::RequestProgress> items) {
  return RecordProgressRange(connection, items, std::nullopt);
}

BatchResult RecordProgress(Connection& connection,
                           const wire::OwnerCall& call) {
  return RecordProgressRange(connection, call.progress(), call.lease_id());
}

BatchResult ReplayDeliveries(Connection& connection,
                             std::span<const SpoolRecord> items) {
  using Item = const SpoolRecord&;
  Parameters parameters;
  parameters.AddArray(items, &SpoolRecord::request_id)
      .AddArray(items, &SpoolRecord::lease_id)
      .AddArray(items, &SpoolRecord::epoch)
      .AddArray(items, &SpoolRecord::token_count)
      .AddArray(items, [](Item item) { return GetStatusName(item.status); })
      .AddArray(items, [](Item item) { return Bytes{item.error_code}; })
      .AddArray(items, [](Item item) {
        return static_cast<int64_t>(item.token_hash);
      });
  return CallBatchFunction(connection, "replay_deliveries", parameters,
                           items.size());
}

BatchResult CancelRequests(Connection& connection,
                           std::span<const CancelItem> items) {
  Parameters parameters;
  parameters.AddArray(items, GetSanitizedId)
      .AddArray(items, &CancelItem::tenant_id)
      .AddArray(items, &CancelItem::can_supersede);
  ASSIGN_OR_RETURN(auto claims, CallBatchFunction(connection, "cancel_requests",
                                                  parameters, items.size()));
  RETURN_IF_ERROR(ReadUsageFinality(connection, claims));
  return claims;
}

BatchResult FindRequests(Connection& connection,
                         std::span<const LookupItem> items) {
  using Query = const RequestQuery&;
  Parameters parameters;
  parameters.AddArray(items, &RequestQuery::tenant_id)
      .AddArray(items, [](Query query) { return SanitizeId(query.id); })
      .AddArray(items,
                [](Query query) {
                  return HashIdempotencyKey(
                      query.id.empty() ? query.idempotency_key : "");
                })
      .AddArray(items, &RequestQuery::include_payload)
      .AddArray(items, &RequestQuery::include_tokens)
      .AddArray(items, &LookupItem::continues_group)
      .Add(kMaxLookupBytes);
  ASSIGN_OR_RETURN(auto claims,
                   CallBatchFunction(connection, "find_requests", parameters,
                                     items.size(), kLookupColumns));
  const auto is_refusal = [](const std::optional<Claim>& claim) {
    return claim && claim->record.id.empty();
  };
  claims.erase(std::ranges::find_if(claims, is_refusal), claims.end());
  RETURN_IF_ERROR(ReadUsageFinality(connection, claims));
  return claims;
}

absl::StatusOr<std::vector<std::vector<PrefixMatch>>> MatchPrompts(
    Connection& connection, std::span<const PrefixQuery> queries,
    Duration time_limit) {
  // Each of a burst of equal prompts would read all the others, while other
  // tenants' queries wait in the same batch.
  std::map<std::reference_wrapper<const PrefixQuery>, size_t,
           std::less<const PrefixQuery>>
      indices;
  std::vector<PrefixQuery> items;
  for (const PrefixQuery& query : queries) {
    if (indices.try_emplace(query, items.size()).second) items.push_back(query);
  }
  using Query = const PrefixQuery&;
  constexpr const char* kStatement = R"(
    SELECT number, is_late, result.*
    FROM (SELECT *, number > 1 AND clock_timestamp() - statement_timestamp()
                      >= $5 * interval '1 s' AS is_late
          FROM unnest($1, $2, $3, $4) WITH ORDINALITY
            AS items (tenant_id, hashes, prompt, known_count, number)) AS items
      LEFT JOIN LATERAL (
        SELECT * FROM match_prompt(number, tenant_id, hashes, prompt, known_count)
        WHERE NOT is_late OFFSET 0) AS result ON true)";
  Parameters parameters;
  parameters.AddArray(items, &PrefixQuery::tenant_id)
      .AddArray(items,
                [](Query query) {
                  return Bytes{ComputePrefixHashes(query.model_fingerprint,
                                                   query.prompt)};
                })
      .AddArray(items, [](Query query) { return EncodeTokens(query.prompt); })
      .AddArray(items, &PrefixQuery::known_token_count)
      .Add(ToSeconds(time_limit));
  ASSIGN_OR_RETURN(const Result result,
                   connection.ExecuteLocalRead(kStatement, parameters));
  std::vector<std::vector<PrefixMatch>> matches(items.size());
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    const int64_t item_index = row.ReadInteger() - 1;
    if (row.ReadBool()) {
      matches.resize(item_index);
      break;
    }
    if (row.ReadInteger() == 0) continue;  // The item has no match.
    PrefixMatch& match = matches.at(item_index).emplace_back();
    match.prompt_token_count = static_cast<int>(row.ReadInteger());
    match.matched_token_count = static_cast<int>(row.ReadInteger());
    match.recorded_token_count = static_cast<int>(row.ReadInteger());
    const bool has_owner = !row.IsNextNull();
    const Duration renewal_age = FromSeconds(row.ReadDouble());
    if (has_owner) match.renewal_age = renewal_age;
    match.tokens = DecodeTokens(row.ReadString());
    match.payload = row.ReadString();
    // The ledger has only the hash of an output that a spool has reported.
    const int spooled_count = static_cast<int>(row.ReadInteger());
    const std::span<const TokenId> prompt = items[item_index].prompt;
    if (spooled_count > 0 &&
        ExtendTokenHash(
            0, prompt.subspan(match.prompt_token_count, spooled_count)) ==
            static_cast<uint64_t>(row.ReadInteger())) {
      match.matched_token_count = match.prompt_token_count + spooled_count;
    }
  }
  std::vector<std::vector<PrefixMatch>> query_matches;
  query_matches.reserve(queries.size());
  for (const PrefixQuery& query : queries) {
    const size_t item_index = indices.at(query);
    if (item_index >= matches.size()) break;
    query_matches.push_back(matches[item_index]);
  }
  return query_matches;
}

absl::StatusOr<RequestPage> ReadRequestPage(Connection& connection,
                                            const RequestListQuery& query) {
  if (query.limit < 1 || query.limit > RequestListQuery::kMaxLimit) {
    return absl::InvalidArgumentError(
        fmt::format("limit must be in [1, {}]; got {}",
                    RequestListQuery::kMaxLimit, query.limit));
  }
  if (!query.key_id.empty()) RETURN_IF_ERROR(ValidateKeyId(query.key_id));
  const auto [start_time, end_time] = ClampPeriod(query.period);
  std::pair<int64_t, std::string> upper_bound(end_time, "");
  if (!query.after_id.empty()) {
    const LookupItem cursor_query{{.tenant_id = query.tenant_id,
                                   .id = query.after_id,
                                   .include_tokens = false}};
    ASSIGN_OR_RETURN(const auto cursor,
                     FindRequests(connection, {&cursor_query, 1}));
    if (!cursor[0].has_value()) {
      return MakeParameterError(
          "after", "after must be the id of one of the tenant's requests");
    }
    upper_bound =
        std::min(upper_bound, {cursor[0]->record.created_time, query.after_id});
  }
  constexpr const char* kStatement = R"(
    SELECT result.*, key_id, is_usage_final(request.id, request.status)
    FROM list_newest_requests($1, nullif(lower($2), ''), $3, $4, $5, $6)
           AS request,
         build_request_result(0, request, NULL, NULL, NULL, NULL) AS result
    ORDER BY request.created_time DESC, get_id_suffix(request.id) DESC)";
  Parameters parameters;
  parameters.Add(query.tenant_id)
      .Add(query.key_id)
      .Add(start_time)
      .Add(upper_bound.first)
      .Add(upper_bound.second)
      .Add(query.limit + 1);
  ASSIGN_OR_RETURN(const Result result,
                   connection.ExecuteLocalRead(kStatement, parameters));
  RequestPage page{.has_more = result.GetRowCount() > query.limit};
  for (int index = 0; index < std::min(result.GetRowCount(), query.limit);
       ++index) {
    RowReader row = result.GetRow(index);
    row.ReadInteger();  // item_number
    page.requests.push_back(ReadClaim(row).record);
    page.requests.back().key_id = row.ReadString();
    page.requests.back().is_usage_final = row.ReadBool();
  }
  // Its commit also shows that the page is replicated.
  ASSIGN_OR_RETURN(page.deleted_before, FindDeletionTime(connection, query));
  return page;
}

absl::StatusOr<std::vector<absl::StatusOr<PeriodUsage>>> ReadUsageBatch(
    Connection& connection, std::span<const UsageQuery> queries) {
  queries = queries.first(std::min(queries.size(), kMaxUsageBatchSize));
  constexpr const char* kStatement = R"(
    SELECT usage.*, get_adjustment_calls(tenant, period_start, period_end),
           period_end <= (SELECT final_time FROM usage_detail),
           is_bound_inexact(tenant, period_start), is_bound_inexact(tenant, period_end)
    FROM unnest($1, $2, $3) WITH ORDINALITY
           AS items (tenant, period_start, period_end, number),
         get_usage(tenant, period_start, period_end) AS usage
    ORDER BY number)";
  using Query = const UsageQuery&;
  Parameters parameters;
  parameters.AddArray(queries, &UsageQuery::tenant_id)
      .AddArray(queries,
                [](Query query) { return ClampPeriod(query.period).first; })
      .AddArray(queries,
                [](Query query) { return ClampPeriod(query.period).second; });
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(kStatement, parameters));
  std::vector<absl::StatusOr<PeriodUsage>> usages;
  usages.reserve(queries.size());
  for (int index = 0; index < result.GetRowCount(); ++index)
    usages.push_back(ReadUsageRow(result.GetRow(index), queries[index].period));
  return usages;
}

absl::StatusOr<PeriodUsage> ReadUsage(Connection& connection,
                                      TenantId tenant_id,
                                      const Period& period) {
  const UsageQuery query{tenant_id, period};
  ASSIGN_OR_RETURN(auto usages, ReadUsageBatch(connection, {&query, 1}));
  return usages.at(0);
}

}  // namespace moeserve
