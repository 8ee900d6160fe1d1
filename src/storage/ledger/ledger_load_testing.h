#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_LOAD_TESTING_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_LOAD_TESTING_H_

#include <map>
#include <memory>
#include <random>
#include <vector>

#include "base/temporary_directory_testing.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

// Open-loop arrivals of streams that checkpoint, renew their grants and settle
// as a gateway's do, through one production client for each gateway.
class LedgerLoad {
 public:
  static constexpr int kTenantCount = 400;

  struct Options {
    LedgerOptions ledger;
    double request_rate = 0;
    Duration stream_duration = std::chrono::milliseconds(7500);  // The mean.
    int gateway_count = 4;
    uint64_t seed = 0;
  };

  // Latencies count from the scheduled time.
  struct Results {
    void Add(const Results& other);

    std::vector<double> accept_latencies_ms;
    std::vector<double> settle_latencies_ms;
    int64_t error_count = 0;
    int64_t denied_count = 0;  // Accepts that a monthly cap has refused.
    int64_t renewal_count = 0;
    int64_t settled_token_count = 0;
  };

  explicit LedgerLoad(Options options);

  void StartArrivals() { start_time_ = Clock::now(); }
  void RunFor(Duration duration);
  // Stops the arrivals, and runs until every request has ended.
  void Drain();

  // Returns the results since the last call.
  Results TakeResults() { return std::exchange(results_, {}); }
  int64_t GetOpenRequestCount() const { return open_request_count_; }

 private:
  struct Stream {
    Ledger* ledger = nullptr;
    Ownership ownership;
    std::span<const TokenId> tokens;  // The whole output.
    int delivered_count = 0;
    int granted_count = 0;
    int next_count = 1;  // Delivered at the next step.
    bool is_denied = false;
    std::shared_ptr<const PrefixQuery> query;
  };

  void SendDueOperations();
  PrefixQuery DrawPrompt(TenantId tenant_id);
  void StartRequest(Ledger& ledger, TimePoint arrival_time);
  void Accept(Ledger& ledger, TimePoint arrival_time,
              const std::shared_ptr<const PrefixQuery>& query);
  void ContinueStream(Stream stream);
  void ScheduleDelivery(Stream stream);
  void RenewGrant(const Stream& stream);
  void Settle(const Stream& stream, const Settlement& settlement);

  Options options_;
  std::mt19937_64 random_;
  std::vector<TokenId> tokens_;
  std::string payload_bytes_;
  // The prompt and output of each tenant's last request, until its next turn.
  std::map<TenantId, std::vector<TokenId>> histories_;
  boost::asio::io_context event_loop_;
  prometheus::Registry metrics_;
  TemporaryDirectory spool_directory_;
  std::vector<std::unique_ptr<Ledger>> ledgers_;
  std::optional<TimePoint> start_time_;
  std::multimap<TimePoint, Stream> streams_;  // By the time of the next step.
  int64_t request_count_ = 0;
  int64_t open_request_count_ = 0;
  Results results_;
};

// Returns 0 if `values` is empty.
double ComputeLatencyQuantile(std::span<const double> values, double fraction);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_LOAD_TESTING_H_
