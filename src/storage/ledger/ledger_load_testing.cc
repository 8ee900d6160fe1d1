#include "storage/ledger/ledger_load_testing.h"

#include <algorithm>
#include <ctime>

#include "base/crypto.h"
#include "net/rpc/periodic_timer.h"
#include "storage/ledger/schema.h"

namespace moeserve {

LedgerLoad::LedgerLoad(LedgerOptions options, double request_rate)
    : request_rate_(request_rate) {
  options.spool_directory = spool_directory_.path();
  // Each tenant's key has the id of Accept().
  constexpr const char* kCreateTenants = R"(
    WITH created AS (
      INSERT INTO tenants OVERRIDING SYSTEM VALUE
        SELECT id, 'tenant-' || id, -1, -1, 1, false
        FROM generate_series(1, $1) AS id
      ON CONFLICT DO NOTHING RETURNING id)
    INSERT INTO api_keys
      SELECT '\x0123456789ab'::bytea || int8send(id), id FROM created)";
  OpenLedger(options.url)
      .value()
      .Execute(kCreateTenants,
               postgres::Parameters().Add(int64_t{kTenantCount}))
      .value();
  for (auto& ledger : ledgers_) {
    ledger = Ledger::Create(event_loop_, options, metrics_,
                            {[](const Ownership&, OwnerNotice) {}})
                 .value();
  }
  start_time_ = Clock::now();
}

void LedgerLoad::RunFor(Duration duration) {
  const PeriodicTimer timer(event_loop_, std::chrono::milliseconds(1),
                            [this] { SendDueOperations(); });
  event_loop_.run_for(duration);
}

void LedgerLoad::Drain() {
  request_rate_ = 0;
  while (std::ssize(results_.settle_latencies_ms) + results_.error_count <
         request_count_)
    RunFor(std::chrono::milliseconds(100));
}

void LedgerLoad::SendDueOperations() {
  const TimePoint now = Clock::now();
  for (; request_count_ < ToSeconds(now - start_time_) * request_rate_;
       ++request_count_) {
    Accept(*ledgers_[request_count_ % ledgers_.size()],
           start_time_ + FromSeconds(request_count_ / request_rate_));
  }
  for (; !checkpoints_.empty() && checkpoints_[0].due_time <= now;
       checkpoints_.pop_front()) {
    Stream stream = checkpoints_[0];
    const auto age = stream.due_time - stream.start_time;
    stream.ledger->Checkpoint(
        stream.ownership,
        std::span(tokens_).first(kTokenCount * age / kStreamDuration));
    const bool is_last = age + kCheckpointInterval >= kStreamDuration;
    stream.due_time += is_last ? kStreamDuration - age : kCheckpointInterval;
    (is_last ? settlements_ : checkpoints_).push_back(std::move(stream));
  }
  for (; !settlements_.empty() && settlements_[0].due_time <= now;
       settlements_.pop_front()) {
    settlements_[0].ledger->Settle(
        settlements_[0].ownership, tokens_, {},
        [this, now](const auto& record) {
          RecordLatency(record.ok(), now, results_.settle_latencies_ms);
        });
  }
}

void LedgerLoad::Accept(Ledger& ledger, TimePoint arrival_time) {
  // Log-uniform, which is close to Zipf(1).
  const double tenant =
      std::pow(kTenantCount, std::generate_canonical<double, 32>(random_));
  ledger.Accept(
      {.id = GenerateRequestId("cmpl-"),
       .tenant_id = static_cast<TenantId>(tenant),
       .created_time = std::time(nullptr),
       .body_hash = std::string(32, 'h'),
       .layer_count = 24,
       .prompt_token_count = 1000,
       .payload = GenerateRandomBytes(2000),
       .key_id = "0123456789ab"},
      [this, &ledger, arrival_time](const absl::StatusOr<Claim>& claim) {
        RecordLatency(claim.ok(), arrival_time, results_.accept_latencies_ms);
        if (!claim.ok()) return;
        checkpoints_.push_back({&ledger, *claim->ownership, Clock::now(),
                                Clock::now() + kCheckpointInterval});
      });
}

void LedgerLoad::RecordLatency(bool is_ok, TimePoint start_time,
                               std::vector<double>& latencies) {
  results_.error_count += is_ok ? 0 : 1;
  if (is_ok) latencies.push_back(ToMilliseconds(Clock::now() - start_time));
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
