#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_LOAD_TESTING_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_LOAD_TESTING_H_

#include <array>
#include <deque>
#include <random>

#include "base/temporary_directory_testing.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

// Open-loop arrivals, on four gateways, of streams that checkpoint and settle.
class LedgerLoad {
 public:
  static constexpr int kTenantCount = 400;
  static constexpr int kTokenCount = 200;
  static constexpr Duration kStreamDuration = std::chrono::milliseconds(7500);

  // Latencies count from the scheduled time, and are in order of completion.
  struct Results {
    std::vector<double> accept_latencies_ms;
    std::vector<double> settle_latencies_ms;
    int error_count = 0;
  };

  LedgerLoad(LedgerOptions options, double request_rate);

  void RunFor(Duration duration);
  // Stops the arrivals, and runs until every request has ended.
  void Drain();

  const Results& results() const { return results_; }
  size_t GetStreamCount() const {
    return checkpoints_.size() + settlements_.size();
  }

 private:
  static constexpr Duration kCheckpointInterval =
      std::chrono::milliseconds(800);

  struct Stream {
    Ledger* ledger;
    Ownership ownership;
    TimePoint start_time;
    TimePoint due_time;
  };

  void SendDueOperations();
  void Accept(Ledger& ledger, TimePoint arrival_time);
  void RecordLatency(bool is_ok, TimePoint start_time,
                     std::vector<double>& latencies);

  double request_rate_;
  const std::vector<TokenId> tokens_ = std::vector<TokenId>(kTokenCount, 1000);
  boost::asio::io_context event_loop_;
  prometheus::Registry metrics_;
  TemporaryDirectory spool_directory_;
  std::array<std::unique_ptr<Ledger>, 4> ledgers_;
  TimePoint start_time_;
  std::mt19937 random_;
  std::deque<Stream> checkpoints_;
  std::deque<Stream> settlements_;
  int64_t request_count_ = 0;
  Results results_;
};

// Returns 0 if `values` is empty.
double ComputeLatencyQuantile(std::span<const double> values, double fraction);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_LOAD_TESTING_H_
