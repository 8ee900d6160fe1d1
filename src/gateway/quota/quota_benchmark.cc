// The messages and CPU time that quotas cost for each request, with all
// gateways on one event loop and real sockets.

#include <benchmark/benchmark.h>

#include <cmath>
#include <ctime>
#include <deque>
#include <map>
#include <random>

#include "gateway/quota/quota_gossip.h"
#include "gateway/quota/quota_reservation.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr int kTenantCount = 400;
constexpr double kRequestRatePerGateway = 20;
constexpr int64_t kRequestCallCount = 111'000;
constexpr Duration kStreamDuration = 2s;
constexpr Duration kMeasuredDuration = 5s;

// The default quotas, once for each 5 requests/s of the tenant.
QuotaLimits GetLimits(int64_t tenant_id, double request_rate) {
  const double tenant_rate =
      request_rate * std::log1p(1.0 / tenant_id) / std::log(kTenantCount);
  const int factor = std::ceil(tenant_rate / 5);
  return {.max_streams = 256 * factor, .expert_calls_per_second = 2e6 * factor};
}

class QuotaCluster {
 public:
  explicit QuotaCluster(int gateway_count)
      : request_rate_(gateway_count * kRequestRatePerGateway) {
    wire::ClusterTable table;
    for (int index = 0; index < gateway_count; ++index) {
      Gateway& gateway = gateways_.emplace_back();
      for (int64_t id = 1; id < kTenantCount; ++id)
        gateway.tracker.SetLimits(id, GetLimits(id, request_rate_),
                                  Clock::now());
      gateway.mesh =
          PeerMesh::Listen(event_loop_, {"127.0.0.1", 0}, {}).value();
      gateway.address =
          Endpoint{"127.0.0.1", gateway.mesh->GetPort()}.ToString();
      table.add_members()->set_peer_address(gateway.address);
      gateway.mesh->AddHandlers({.on_frame = [this](auto&, const auto&) {
        ++message_count_;
        return absl::OkStatus();
      }});
      gateway.gossip.emplace(*gateway.mesh, gateway.tracker, gateway.address,
                             /*sync_timeout=*/1s);
      event_loop_.run_for(500ms / gateway_count);  // Staggers the timers.
    }
    for (Gateway& gateway : gateways_)
      gateway.mesh->SetMembers(table, gateway.address);
    event_loop_.run_for(2s);
  }

  void Measure(benchmark::State& state) {
    const double idle_seconds = MeasureCpuSeconds();
    const PeriodicTimer timer(event_loop_, 2ms, [this] { Step(); });
    arrival_time_ = Clock::now();
    event_loop_.run_for(kStreamDuration);
    message_count_ = request_count_ = waiting_count_ = 0;
    const double busy_seconds = MeasureCpuSeconds();
    state.counters["messages"] = 1.0 * message_count_ / request_count_;
    state.counters["sync_fraction"] = 1.0 * waiting_count_ / request_count_;
    state.counters["cpu_us"] =
        1e6 * (busy_seconds - idle_seconds) / request_count_;
    state.counters["idle_cpu_us"] = 1e6 * idle_seconds / request_count_;
  }

 private:
  struct Gateway {
    QuotaTracker tracker{2s};
    std::unique_ptr<PeerMesh> mesh;
    std::string address;
    std::optional<QuotaGossip> gossip;
  };

  double MeasureCpuSeconds() {
    const std::clock_t start_time = std::clock();
    event_loop_.run_for(kMeasuredDuration);
    return 1.0 * (std::clock() - start_time) / CLOCKS_PER_SEC;
  }

  void Step() {
    const TimePoint now = Clock::now();
    for (; arrival_time_ <= now; ++request_count_) {
      arrival_time_ +=
          FromSeconds(std::exponential_distribution(request_rate_)(random_));
      const double tenant_id =
          std::pow(kTenantCount, std::generate_canonical<double, 32>(random_));
      OfferRequest(gateways_[random_() % gateways_.size()].tracker,
                   static_cast<int64_t>(tenant_id));
    }
    streams_.erase(streams_.begin(), streams_.upper_bound(now));
  }

  void OfferRequest(QuotaTracker& tracker, int64_t tenant_id) {
    const QuotaState state = tracker.GetState(tenant_id, 1, Clock::now());
    if (state.needs_sync) {
      ++waiting_count_;
      return tracker.WaitForSync(
          [=, this, &tracker] { OfferRequest(tracker, tenant_id); });
    }
    if (state.excess != QuotaState::Excess::kNone) return;
    auto reservation = std::make_unique<QuotaReservation>(tracker, tenant_id);
    reservation->SetUnusedCalls(kRequestCallCount);
    reservation->UseCalls(kRequestCallCount * 9 / 10);
    streams_.emplace(Clock::now() + kStreamDuration, std::move(reservation));
  }

  const double request_rate_;
  boost::asio::io_context event_loop_;
  std::deque<Gateway> gateways_;
  std::multimap<TimePoint, std::unique_ptr<QuotaReservation>> streams_;
  std::mt19937 random_;
  TimePoint arrival_time_;
  int64_t message_count_ = 0;
  int64_t request_count_ = 0;
  int64_t waiting_count_ = 0;
};

void BenchmarkQuotas(benchmark::State& state) {
  QuotaCluster cluster(static_cast<int>(state.range(0)));
  while (state.KeepRunning()) cluster.Measure(state);
}

BENCHMARK(BenchmarkQuotas)
    ->ArgName("gateways")
    ->Arg(4)
    ->Arg(12)
    ->Arg(36)
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace moeserve
