#ifndef MOESERVE_BENCH_RUN_TOTALS_H_
#define MOESERVE_BENCH_RUN_TOTALS_H_

#include <boost/describe/class.hpp>
#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>
#include <map>
#include <string>
#include <vector>

#include "bench/histogram.h"
#include "bench/service_level.h"

namespace moeserve::bench {

// Every member of these structs is a count, so that AddTotals() merges the
// shards of a run exactly.

// Of a set of requests.
struct RequestTotals {
  friend bool operator==(const RequestTotals&, const RequestTotals&) = default;

  int64_t GetCount(Verdict verdict) const;

  // Unfinished requests, which only a search probe has, are not misses.
  double GetGoodFraction() const;
  // Excludes the requests that got a 503.
  double GetAdmittedGoodFraction() const;

  int64_t request_count = 0;
  std::map<std::string, int64_t> verdict_counts;
  int64_t output_token_count = 0;
  int64_t good_token_count = 0;
  int64_t cut_off_count = 0;
  int64_t cut_off_token_count = 0;  // That good requests had yet to receive.
  int64_t offered_prompt_token_count = 0;
  int64_t admitted_count = 0;
  int64_t admitted_prompt_token_count = 0;
  int64_t reusable_token_count = 0;
  int64_t reused_token_count = 0;
  Usage usage;
  Histogram first_token;  // From the scheduled arrival.
  Histogram gap;
  Histogram mean_gap;
  Histogram refusal;  // Time to a 429 or 503.
};
BOOST_DESCRIBE_STRUCT(RequestTotals, (),
                      (request_count, verdict_counts, output_token_count,
                       good_token_count, cut_off_count, cut_off_token_count,
                       offered_prompt_token_count, admitted_count,
                       admitted_prompt_token_count, reusable_token_count,
                       reused_token_count, usage, first_token, gap, mean_gap,
                       refusal))

// Of one second of the run, measured or not.
struct SecondTotals {
  friend bool operator==(const SecondTotals&, const SecondTotals&) = default;

  int64_t arrival_count = 0;
  int64_t good_count = 0;                      // Of those arrivals.
  std::map<std::string, int64_t> miss_counts;  // Of those, by verdict.
  int64_t stream_count = 0;  // Accepted and open at the start of the second.
  int64_t token_count = 0;   // Received in the second.
  Histogram gap;             // Gaps that ended in the second.
};
BOOST_DESCRIBE_STRUCT(SecondTotals, (),
                      (arrival_count, good_count, miss_counts, stream_count,
                       token_count, gap))

struct TenantTotals {
  friend bool operator==(const TenantTotals&, const TenantTotals&) = default;

  RequestTotals measured;
  Usage billed;  // Of all requests, measured or not.
  // Requests whose connection broke before the server named them. They may be
  // in the ledger, but are not in `billed`.
  int64_t unaccounted_count = 0;
};
BOOST_DESCRIBE_STRUCT(TenantTotals, (), (measured, billed, unaccounted_count))

struct RunTotals {
  friend bool operator==(const RunTotals&, const RunTotals&) = default;

  // Sums the tenants in [first_tenant, end_tenant).
  RequestTotals SumTenants(size_t first_tenant = 0,
                           size_t end_tenant = SIZE_MAX) const;

  std::vector<TenantTotals> tenants;
  std::vector<SecondTotals> seconds;
  int64_t window_token_count = 0;       // Received in the window.
  int64_t window_good_token_count = 0;  // Of those, by good requests.
  int64_t received_token_count = 0;
  int64_t verified_token_count = 0;
  int64_t verified_request_count = 0;
  int64_t resume_count = 0;
  std::map<std::string, int64_t> violation_counts;  // By kind.
  std::map<std::string, int64_t> error_counts;  // By message, without numbers.
  Histogram send_lag;  // From the scheduled arrival to the connection attempt.
  // By name, of the measured streams that completed on their first connection.
  std::map<std::string, Histogram> phases;
};
BOOST_DESCRIBE_STRUCT(RunTotals, (),
                      (tenants, seconds, window_token_count,
                       window_good_token_count, received_token_count,
                       verified_token_count, verified_request_count,
                       resume_count, violation_counts, error_counts, send_lag,
                       phases))

RunTotals SummarizeRecords(const std::vector<RequestRecord>& records,
                           Window window, double mean_gap_limit_s);

// A gap over kMaxGapSeconds.
struct Stall {
  std::string request_id;
  std::string server_address;  // Of the request's last connection.
  double start_time = 0;       // Unix seconds.
  double gap_ms = 0;
  int64_t token_index = 0;  // Of the awaited token, which may not have arrived.
  int64_t prompt_tokens = 0;
  int64_t max_tokens = 0;
  int resume_count = 0;  // Of the whole request.
};
BOOST_DESCRIBE_STRUCT(Stall, (),
                      (request_id, server_address, start_time, gap_ms,
                       token_index, prompt_tokens, max_tokens, resume_count))

// `start_time` is that of the run, in Unix seconds.
std::vector<Stall> FindStalls(const RequestRecord& record, double start_time);

// Counts the verification and the violation of `record`, if any.
void AddCheckResults(const RequestRecord& record, RunTotals& totals);

// Adds `addition` to `total`, element by element and member by member.
template <typename Value>
void AddTotals(Value& total, const Value& addition) {
  if constexpr (std::is_integral_v<Value>) {
    total += addition;
  } else if constexpr (requires { typename Value::mapped_type; }) {
    for (const auto& [key, value] : addition) AddTotals(total[key], value);
  } else if constexpr (requires { total.resize(0); }) {
    total.resize(std::max(total.size(), addition.size()));
    for (size_t i = 0; i < addition.size(); ++i) {
      AddTotals(total[i], addition[i]);
    }
  } else {
    using Members =
        boost::describe::describe_members<Value, boost::describe::mod_public>;
    boost::mp11::mp_for_each<Members>([&](auto member) {
      AddTotals(total.*member.pointer, addition.*member.pointer);
    });
  }
}

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_RUN_TOTALS_H_
