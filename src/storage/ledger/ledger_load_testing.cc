#include "storage/ledger/ledger_load_testing.h"

#include <algorithm>
#include <cmath>
#include <ctime>

#include "base/crypto.h"
#include "net/rpc/periodic_timer.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

constexpr int kMeanOutputTokenCount = 200;
constexpr int kLoadMaxTokens = 1000;
constexpr int kMeanPromptTokenCount = 1000;
constexpr int kMaxPromptTokenCount = 8000;
constexpr Duration kFirstTokenDelay = std::chrono::milliseconds(500);
// A gateway reports every delivery, but its client writes only these.
constexpr Duration kLoadCheckpointInterval = std::chrono::milliseconds(800);
constexpr Duration kLoadRenewalRetryDelay = std::chrono::milliseconds(200);

// Each tenant's key has the id of Accept().
constexpr const char* kCreateLoadTenants = R"(
  WITH created AS (
    INSERT INTO tenants OVERRIDING SYSTEM VALUE
      SELECT id, 'tenant-' || id, -1, -1, 1, false
      FROM generate_series(1, $1) AS id
    ON CONFLICT DO NOTHING RETURNING id)
  INSERT INTO api_keys
    SELECT '\x0123456789ab'::bytea || int8send(id), id FROM created)";

// Log-normal, as in the scenario `peak`. `mean_count` is that before clipping.
int DrawTokenCount(int mean_count, int max_count, std::mt19937_64& random) {
  constexpr double kSigma = 0.8;
  std::lognormal_distribution<double> distribution(
      std::log(mean_count) - kSigma * kSigma / 2, kSigma);
  return static_cast<int>(
      std::clamp<double>(distribution(random), 8, max_count));
}

}  // namespace

void LedgerLoad::Results::Add(const Results& other) {
  std::ranges::copy(other.accept_latencies_ms,
                    std::back_inserter(accept_latencies_ms));
  std::ranges::copy(other.settle_latencies_ms,
                    std::back_inserter(settle_latencies_ms));
  error_count += other.error_count;
  denied_count += other.denied_count;
  renewal_count += other.renewal_count;
  settled_token_count += other.settled_token_count;
}

LedgerLoad::LedgerLoad(Options options)
    : options_(std::move(options)),
      random_(options_.seed),
      tokens_(1 << 18),
      payload_bytes_(1 << 22, '\0') {
  for (TokenId& token : tokens_) token = random_() % 16384;
  // Token ids as varints of two bytes.
  for (size_t index = 0; index < payload_bytes_.size(); ++index)
    payload_bytes_[index] = random_() % 128 + (index % 2 == 0 ? 128 : 0);
  options_.ledger.spool_directory = spool_directory_.path();
  OpenLedger(options_.ledger.url)
      .value()
      .Execute(kCreateLoadTenants,
               postgres::Parameters().Add(int64_t{kTenantCount}))
      .value();
  for (int index = 0; index < options_.gateway_count; ++index) {
    ledgers_.push_back(Ledger::Create(event_loop_, options_.ledger, metrics_,
                                      {[](const Ownership&, OwnerNotice) {}})
                           .value());
    // Staggers the gateways' timers.
    event_loop_.run_for(std::chrono::milliseconds(3));
  }
}

void LedgerLoad::RunFor(Duration duration) {
  const PeriodicTimer timer(event_loop_, std::chrono::milliseconds(1),
                            [this] { SendDueOperations(); });
  event_loop_.run_for(duration);
}

void LedgerLoad::Drain() {
  start_time_.reset();
  while (open_request_count_ > 0) RunFor(std::chrono::milliseconds(100));
}

void LedgerLoad::SendDueOperations() {
  const TimePoint now = Clock::now();
  const double rate = options_.request_rate;
  for (; start_time_ && request_count_ < ToSeconds(now - *start_time_) * rate;
       ++request_count_) {
    StartRequest(*ledgers_[random_() % ledgers_.size()],
                 *start_time_ + FromSeconds(request_count_ / rate));
  }
  while (!streams_.empty() && streams_.begin()->first <= now)
    ContinueStream(std::move(streams_.extract(streams_.begin()).mapped()));
}

// Continues the tenant's last conversation if that fits the drawn length, which
// is so for about 40%. Other prompts share 40% of their tokens, as in `peak`.
// The prefix cache has each conversation, and a random part of a shared prefix.
PrefixQuery LedgerLoad::DrawPrompt(TenantId tenant_id) {
  const size_t token_count =
      DrawTokenCount(kMeanPromptTokenCount, kMaxPromptTokenCount, random_);
  std::vector<TokenId> prompt = std::exchange(histories_[tenant_id], {});
  int hit_token_count = static_cast<int>(prompt.size()) - 1;
  if (prompt.empty() || prompt.size() >= token_count) {
    prompt.assign(token_count * 2 / 5, static_cast<TokenId>(tenant_id));
    hit_token_count = static_cast<int>(
        std::min<size_t>(prompt.size(), random_() % (2 * prompt.size())));
  }
  const auto first = tokens_.begin() +
                     static_cast<ptrdiff_t>(random_() % (tokens_.size() / 2));
  std::copy_n(first, token_count - prompt.size(), std::back_inserter(prompt));
  return {tenant_id, /*model_fingerprint=*/0, std::move(prompt),
          hit_token_count};
}

void LedgerLoad::StartRequest(Ledger& ledger, TimePoint arrival_time) {
  // Log-uniform, which is close to Zipf(1).
  const auto tenant_id = static_cast<TenantId>(
      std::pow(kTenantCount, std::generate_canonical<double, 32>(random_)));
  if (ledger.tenants()->tenants()[tenant_id - 1].is_cap_reached) {
    ++results_.denied_count;
    return;
  }
  const auto query = std::make_shared<const PrefixQuery>(DrawPrompt(tenant_id));
  ++open_request_count_;
  ledger.MatchPrompt(*query, [=, this, &ledger](const auto& matches) {
    results_.error_count += matches.ok() ? 0 : 1;
    Accept(ledger, arrival_time, query);
  });
}

void LedgerLoad::Accept(Ledger& ledger, TimePoint arrival_time,
                        const std::shared_ptr<const PrefixQuery>& query) {
  const int prompt_token_count = static_cast<int>(query->prompt.size());
  const size_t payload_offset = random_() % (payload_bytes_.size() / 4) * 2;
  ledger.Accept(
      {.id = GenerateRequestId("cmpl-"),
       .tenant_id = query->tenant_id,
       .created_time = std::time(nullptr),
       .body_hash = GenerateRandomBytes(32),
       .rates = {92, 96},
       .prompt_token_count = prompt_token_count,
       .payload =
           payload_bytes_.substr(payload_offset, 2 * prompt_token_count + 30),
       .key_id = "0123456789ab",
       .max_tokens = kLoadMaxTokens,
       .paid_prompt = query->prompt},
      [this, &ledger, arrival_time, query](const absl::StatusOr<Claim>& claim) {
        if (!claim.ok() || !claim->ownership) {
          ++(claim.ok() ? results_.denied_count : results_.error_count);
          --open_request_count_;
          return;
        }
        const TimePoint now = Clock::now();
        results_.accept_latencies_ms.push_back(
            ToMilliseconds(now - arrival_time));
        const size_t token_count =
            DrawTokenCount(kMeanOutputTokenCount, kLoadMaxTokens, random_);
        const size_t token_offset = random_() % (tokens_.size() / 2);
        const Stream stream{
            .ledger = &ledger,
            .ownership = *claim->ownership,
            .tokens = std::span(tokens_).subspan(token_offset, token_count),
            .granted_count = claim->grant.token_count,
            .query = query};
        if (stream.granted_count == 0) return RenewGrant(stream);
        streams_.emplace(now + kFirstTokenDelay, stream);
      });
}

void LedgerLoad::ContinueStream(Stream stream) {
  stream.delivered_count = std::min(stream.next_count, stream.granted_count);
  if (stream.delivered_count == std::ssize(stream.tokens))
    return Settle(stream, {});
  stream.ledger->Checkpoint(stream.ownership,
                            stream.tokens.first(stream.delivered_count));
  if (stream.delivered_count == stream.granted_count) return RenewGrant(stream);
  ScheduleDelivery(std::move(stream));
}

void LedgerLoad::ScheduleDelivery(Stream stream) {
  const Duration token_interval =
      (options_.stream_duration - kFirstTokenDelay) / kMeanOutputTokenCount;
  const int step_count =
      static_cast<int>(kLoadCheckpointInterval / token_interval) + 1;
  stream.next_count =
      std::min({stream.delivered_count + step_count, stream.granted_count,
                static_cast<int>(stream.tokens.size())});
  const Duration delay =
      token_interval * (stream.next_count - stream.delivered_count);
  streams_.emplace(Clock::now() + delay, std::move(stream));
}

void LedgerLoad::RenewGrant(const Stream& stream) {
  ++results_.renewal_count;
  const int sent_count = stream.delivered_count;
  stream.ledger->RenewGrant(
      stream.ownership,
      {sent_count, sent_count + 1, kLoadMaxTokens, stream.query->tenant_id,
       stream.is_denied},
      [this, renewed = stream](const absl::StatusOr<Grant>& grant) mutable {
        if (grant.ok() && grant->denial == GrantDenial::kCapReached)
          return Settle(renewed, {.status = RequestStatus::kFailed});
        renewed.is_denied = grant.ok() && grant->denial;
        if (grant.ok() && !grant->denial) {
          renewed.granted_count = grant->token_count;
          return ScheduleDelivery(renewed);
        }
        streams_.emplace(Clock::now() + kLoadRenewalRetryDelay, renewed);
      });
}

void LedgerLoad::Settle(const Stream& stream, const Settlement& settlement) {
  results_.settled_token_count += stream.delivered_count;
  std::vector<TokenId>& history = histories_[stream.query->tenant_id];
  history = stream.query->prompt;
  std::ranges::copy(stream.tokens.first(stream.delivered_count),
                    std::back_inserter(history));
  stream.ledger->Settle(stream.ownership,
                        stream.tokens.first(stream.delivered_count), settlement,
                        [this, start_time = Clock::now()](const auto& outcome) {
                          --open_request_count_;
                          results_.error_count += outcome.ok() ? 0 : 1;
                          results_.settle_latencies_ms.push_back(
                              ToMilliseconds(Clock::now() - start_time));
                        });
}

double ComputeLatencyQuantile(std::span<const double> values, double fraction) {
  if (values.empty()) return 0;
  std::vector<double> copy(values.begin(), values.end());
  const auto quantile =
      copy.begin() + static_cast<int64_t>(fraction * (copy.size() - 1));
  std::ranges::nth_element(copy, quantile);
  return *quantile;
}

}  // namespace moeserve
