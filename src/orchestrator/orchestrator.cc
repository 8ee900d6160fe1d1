#include "orchestrator/orchestrator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/heap.h"
#include "base/status_macros.h"
#include "model/kernels/instruction_set.h"
#include "model/text/tokenizer.h"
#include "protocol/cluster/cell.h"

namespace moeserve {
namespace {

constexpr auto kLoadReportInterval = std::chrono::milliseconds(100);
constexpr auto kProgressReportInterval = std::chrono::milliseconds(500);
// Sessions that remain after this time fail over as if the process had crashed.
constexpr auto kDrainTimeout = std::chrono::seconds(20);

// Without a responsive expert host for this long, gateways are told to go
// elsewhere. Without a connected one, sessions are refused too.
constexpr auto kIsolationTimeout = std::chrono::milliseconds(500);

// The profile averages as many requests as there are streams, and at least
// these.
constexpr int kMinProfileRequestCount = 16;
// Free KV memory above this is not reported: it takes 64 replays of a context.
constexpr int kAmplePositionCount = 1 << 18;
// Keeps a few merged reports below kMaxFramePayloadSize.
constexpr size_t kMaxReportedPageCount = size_t{1} << 19;

wire::RoutingReport MakeRoutingReport(std::span<const uint32_t> page_changes) {
  page_changes =
      page_changes.last(std::min(page_changes.size(), kMaxReportedPageCount));
  wire::RoutingReport report;
  report.mutable_page_changes()->Add(page_changes.begin(), page_changes.end());
  return report;
}

bool HasExpertHost(const wire::ClusterTable& table,
                   const std::string& machine) {
  return std::ranges::any_of(table.members(), [&](const wire::Member& member) {
    return member.role() == wire::ROLE_EXPERT_HOST &&
           member.machine() == machine;
  });
}

wire::CapacityReport MakeCapacityReport(const SchedulerCapacity& capacity,
                                        double full_fraction) {
  wire::CapacityReport report;
  report.set_max_output_tokens_per_second(
      capacity.max_output_tokens_per_second);
  report.set_seconds_per_output_token(capacity.seconds_per_output_token);
  report.set_seconds_per_prompt_token(capacity.seconds_per_prompt_token);
  report.set_full_fraction(full_fraction);
  return report;
}

}  // namespace

Orchestrator::Orchestrator(NodeRuntime& runtime,
                           const OrchestratorOptions& options,
                           const Decoder& decoder, const Tokenizer& tokenizer,
                           std::unique_ptr<KvPagePool> page_pool,
                           Executor& executor)
    : runtime_(runtime),
      thread_count_(options.scheduler.threads.GetWorkerCount()),
      gap_limit_(options.scheduler.gap_limit),
      first_token_limit_(options.scheduler.first_token_limit),
      expert_deadline_(options.expert_client.deadline),
      kv_cache_(std::move(page_pool),
                options.prefix_cache_fraction * options.kv_memory_bytes),
      expert_client_(runtime, decoder.config(), options.expert_client),
      scheduler_(runtime.event_loop(), decoder, kv_cache_, expert_client_,
                 executor, options.scheduler,
                 // After its timeout, a first token can still be on time.
                 std::make_unique<KvPeerClient>(
                     runtime.event_loop(), runtime.connection_options(),
                     std::min(first_token_limit_ / 2, KvFetcher::kTimeout))),
      pair_({runtime, decoder, kv_cache_, scheduler_.memory(), executor,
             scheduler_.cost_model()},
            options.pair_mode, gap_limit_),
      link_dependencies_{
          runtime.event_loop(),
          decoder.config(),
          tokenizer,
          scheduler_,
          detached_sessions_,
          [this] { return GetLoad(); },
          std::bind_front(&Orchestrator::UpdateExpertProfile, this),
          std::bind_front(&Orchestrator::ReportPageChanges, this),
          std::bind_front(&Orchestrator::ReportDetachedSessions, this),
          std::bind_front(&OrchestratorMetrics::RecordLongGap, &metrics_)},
      call_forwarder_(
          runtime.event_loop(), [this] { return ListGateways(); },
          [this] { return agent_->ListConnections(); }),
      spool_replicas_(runtime.event_loop(), [this] { return ListGateways(); }),
      load_timer_(runtime.event_loop(), kLoadReportInterval, [this] {
        pair_.RunMaintenance();
        ReportLoad();
      }) {
  scheduler_.SetDecodeOffload(pair_);
}

absl::Status Orchestrator::Start() {
  ConnectionHandlers handlers{
      .on_open = [this](Connection& connection) { AddLink(connection); },
      .on_frame = std::bind_front(&Orchestrator::HandleGatewayFrame, this),
      .on_close =
          [this](Connection& connection, const absl::Status& /*reason*/) {
            RemoveLink(connection);
          }};
  ASSIGN_OR_RETURN(
      server_, RpcServer::Listen(
                   runtime_.event_loop(), runtime_.options().listen,
                   runtime_.GetExpertConnectionOptions(), std::move(handlers)));
  const std::string address = runtime_.GetAdvertisedAddress(server_->GetPort());
  agent_.emplace(
      runtime_,
      ClusterAgent::Identity{wire::ROLE_ORCHESTRATOR, address, thread_count_},
      ClusterAgent::Handlers{
          .fill_heartbeat =
              [this](wire::Heartbeat& heartbeat) {
                FillReport(*heartbeat.mutable_orchestrator());
              },
          .on_table =
              [this, address](const auto& table) {
                expert_client_.UpdateTable(SelectCell(*table, address));
                pair_.UpdateTable(*table, address);
              },
          .on_stop_admission =
              std::bind_front(&Orchestrator::StopAdmission, this),
          .on_other_frame = std::bind_front(
              &CallForwarder::HandleControllerFrame, &call_forwarder_)});
  spdlog::info("listening on {} with {} threads using {}", address,
               thread_count_, GetInstructionSet());
  return absl::OkStatus();
}

void Orchestrator::StartDrain() {
  drain_deadline_ = Clock::now() + kDrainTimeout;
  agent_->StartDrain(kDrainTimeout, [] {});
  ReportLoad();
}

int Orchestrator::CountSessions() const {
  int session_count = 0;
  for (const auto& link : links_) session_count += link->GetSessionCount();
  return session_count;
}

void Orchestrator::StopAdmission(const wire::StopAdmission& message) {
  if (!message.is_forced() && CountSessions() > 0) return;
  if (std::exchange(is_admitting_, false)) ReportLoad();
}

void Orchestrator::AddLink(Connection& connection) {
  auto link = std::make_shared<GatewayLink>(link_dependencies_,
                                            connection.shared_from_this());
  wire::RoutingReport report =
      MakeRoutingReport(kv_cache_.prefix_cache().ListPageHashes());
  report.set_expert_profile(EncodeSignature(expert_profile_));
  link->QueueReport(report);
  link->SetDraining(GetLoad().is_draining());
  link->SendReportIfDue(Clock::now());
  link->SendDetachedRequestIds(detached_sessions_.ListRequestIds());
  links_.push_back(link);
  links_by_connection_.emplace(&connection, std::move(link));
}

void Orchestrator::RemoveLink(Connection& connection) {
  const auto entry = links_by_connection_.extract(&connection);
  if (!entry) return;  // It is another orchestrator's.
  spool_replicas_.RemoveConnection(connection);
  std::erase(links_, entry.mapped());
  ReportDetachedSessions(entry.mapped()->DetachSessions());
}

void Orchestrator::ReportDetachedSessions(
    const std::vector<std::string>& request_ids) {
  for (const auto& link : links_) link->SendDetachedRequestIds(request_ids);
}

absl::Status Orchestrator::HandleGatewayFrame(Connection& connection,
                                              const Frame& frame) {
  if (frame.type == MessageType::kKvRequest) {
    RemoveLink(connection);  // The peer is no gateway.
    return scheduler_.kv_exchange().HandleRequest(connection, frame);
  }
  if (frame.type == MessageType::kPairRequest) {
    RemoveLink(connection);
    return pair_.HandleRequest(connection, frame);
  }
  const auto link = links_by_connection_.find(&connection);
  if (link == links_by_connection_.end()) return absl::OkStatus();
  RETURN_IF_ERROR(call_forwarder_.HandleGatewayFrame(connection, frame));
  RETURN_IF_ERROR(spool_replicas_.HandleFrame(connection, frame));
  return link->second->HandleFrame(frame);
}

// The hash includes the gateway's ephemeral port, so orchestrators try gateways
// in different orders, and a retry through another one reaches another gateway.
RelayTargets Orchestrator::ListGateways() const {
  RelayTargets gateways;
  for (const auto& [connection, link] : links_by_connection_) {
    const size_t hash = std::hash<std::string>()(connection->peer_address());
    gateways[std::to_string(hash)] = connection;
  }
  return gateways;
}

wire::OrchestratorLoad Orchestrator::GetLoad() const {
  const SchedulerStatistics statistics = scheduler_.GetStatistics();
  wire::OrchestratorLoad load;
  load.set_thread_count(thread_count_);
  load.set_serves_kv_pages(true);  // Gateways of 0.8.0 require it.
  load.set_session_count(statistics.running_sequence_count);
  load.set_prefill_delay_seconds(ToSeconds(statistics.prefill_delay));
  load.set_prefill_seconds_per_token(statistics.prefill_seconds_per_token);
  load.set_session_capacity(statistics.stream_capacity);
  load.set_is_full(statistics.is_full);
  if (statistics.free_position_count < kAmplePositionCount)
    load.set_free_position_count(statistics.free_position_count);
  load.set_full_fraction(std::round(100 * full_fraction_) / 100);
  load.set_first_token_limit_seconds(ToSeconds(first_token_limit_));
  load.set_gap_limit_seconds(ToSeconds(gap_limit_));
  load.set_min_gap_fraction(statistics.min_pass_seconds /
                            ToSeconds(gap_limit_));
  load.set_gap_fraction(statistics.current_pass_seconds /
                        ToSeconds(gap_limit_));
  load.set_is_draining(drain_deadline_.has_value() || !is_admitting_ ||
                       Clock::now() - last_connected_time_ > kIsolationTimeout);
  if (isolation_time_ >= kIsolationTimeout) {
    load.set_is_isolated(true);
    load.set_expert_deadline_seconds(ToSeconds(expert_deadline_));
  }
  return load;
}

void Orchestrator::UpdateExpertProfile(const ExpertSignature& counts) {
  const int request_count =
      std::max(kMinProfileRequestCount,
               scheduler_.GetStatistics().running_sequence_count);
  BlendSignature(NormalizeSignature(counts), 1.0F / request_count,
                 expert_profile_);
  has_profile_changed_ = true;
}

// The other gateways are told first, since the client may use any of them next.
void Orchestrator::ReportPageChanges(const GatewayLink* token_link,
                                     TimePoint required_time) {
  const wire::RoutingReport report =
      MakeRoutingReport(kv_cache_.prefix_cache().TakePageChanges());
  const TimePoint now = Clock::now();
  const bool has_changes = !report.page_changes().empty();
  if (has_changes && report_budget_.TrySpend(links_.size() - 1, now))
    required_time = now;
  for (const auto& link : links_) {
    if (has_changes) link->QueueReport(report);
    if (link.get() != token_link) link->FlushReports(required_time);
  }
}

void Orchestrator::ReportProgress() {
  const TimePoint now = Clock::now();
  if (now < progress_report_time_ + kProgressReportInterval) return;
  progress_report_time_ = now;
  const TimePoint min_arrival_time = scheduler_.TakeMinAdvancedArrivalTime();
  for (const auto& link : links_) link->ReportProgress(min_arrival_time, now);
}

void Orchestrator::ReportLoad() {
  ReportProgress();
  detached_sessions_.RemoveExpired(Clock::now());
  spool_replicas_.HandOffOrphans();
  if (agent_ && !agent_->is_cordoned()) is_admitting_ = true;
  if (expert_client_.HasConnectedHost()) last_connected_time_ = Clock::now();
  isolation_time_ = expert_client_.HasResponsiveHost()
                        ? Duration::zero()
                        : isolation_time_ + kLoadReportInterval;
  const wire::OrchestratorLoad load = GetLoad();
  full_fraction_ = std::lerp(full_fraction_, load.is_full() ? 1 : 0,
                             ToSeconds(kLoadReportInterval));
  const std::string serialized_load = load.SerializeAsString();
  wire::RoutingReport report =
      MakeRoutingReport(kv_cache_.prefix_cache().TakePageChanges());
  if (std::exchange(has_profile_changed_, false)) {
    report.set_expert_profile(EncodeSignature(expert_profile_));
  }
  const bool has_changed =
      std::exchange(last_load_, serialized_load) != serialized_load ||
      report.ByteSizeLong() > 0;
  for (const auto& link : links_) {
    link->SetDraining(load.is_draining());
    if (has_changed) link->QueueReport(report);
    link->SendReportIfDue(Clock::now());
  }
  KvExchange& exchange = scheduler_.kv_exchange();
  if (!drain_deadline_ && is_admitting_) return exchange.CancelHandoff();
  if (agent_->table()) {
    exchange.ContinueHandoff(*agent_->table(),
                             runtime_.GetAdvertisedAddress(server_->GetPort()),
                             /*has_sessions=*/CountSessions() > 0);
  }
  if (drain_deadline_ && ((CountSessions() == 0 && !exchange.IsHandingOff()) ||
                          Clock::now() > *drain_deadline_)) {
    runtime_.Stop();
  }
}

void Orchestrator::FillReport(wire::OrchestratorReport& report) {
  const SchedulerStatistics statistics = scheduler_.GetStatistics();
  const KvPagePool& pool = kv_cache_.pool();
  const size_t budget_bytes = pool.page_capacity() * pool.page_size();
  report.set_generated_tokens_total(statistics.generated_token_count);
  report.set_prefilled_tokens_total(statistics.prefilled_token_count);
  report.set_cached_tokens_total(statistics.cached_token_count);
  report.set_admitted_sessions_total(statistics.admitted_request_count);
  report.set_refused_sessions_total(statistics.refused_request_count);
  report.set_first_token_limit_seconds(ToSeconds(first_token_limit_));
  report.set_gap_limit_seconds(ToSeconds(gap_limit_));
  report.set_busy_seconds_total(ToSeconds(statistics.busy_time) /
                                thread_count_);
  report.set_session_count(statistics.running_sequence_count);
  report.set_kv_bytes(kv_cache_.GetReservedFraction() * budget_bytes);
  // The controller stops the machine once this is false.
  report.set_is_admitting(
      (is_admitting_ || scheduler_.kv_exchange().IsHandingOff()) &&
      agent_->is_cordoned());
  report.set_kv_budget_bytes(budget_bytes);
  report.set_prefix_cache_bytes(kv_cache_.CountCachedPages() *
                                pool.page_size());
  const bool shares_machine =
      agent_->table() &&
      HasExpertHost(*agent_->table(), runtime_.options().machine);
  *report.mutable_capacity() = MakeCapacityReport(
      scheduler_.GetCapacity(shares_machine), full_fraction_);
  expert_client_.FillReport(report);
  metrics_.Update(report, statistics, pool.GetResidentBytes());
  metrics_.SetSpoolRecordCount(spool_replicas_.record_count());
}

absl::Status RunOrchestrator(const OrchestratorOptions& options) {
  RetainFreedHeapMemory();
  const std::filesystem::path& model_directory = options.node.model_directory;
  ASSIGN_OR_RETURN(const auto decoder, Decoder::Load(model_directory));
  ASSIGN_OR_RETURN(const Tokenizer tokenizer, Tokenizer::Load(model_directory));
  tokenizer.GetTokenIndex();  // Otherwise a request would wait for it.
  const ModelConfig& config = decoder->config();

  const KvPageShape page_shape = decoder->GetKvPageShape();
  const int min_page_count =
      DivideRoundingUp(config.context_length, kKvPagePositionCount);
  // The further page pays for the OS pages that a partial group uses in part.
  const size_t min_byte_count = (min_page_count + 1) * page_shape.GetByteSize();
  if (options.kv_memory_bytes < min_byte_count) {
    return absl::InvalidArgumentError(
        fmt::format("--kv-memory must be at least {} bytes, for one context "
                    "and one more page; got {}",
                    min_byte_count, options.kv_memory_bytes));
  }
  ASSIGN_OR_RETURN(
      auto page_pool,
      KvPagePool::Create(page_shape, options.kv_memory_bytes, min_page_count));

  ASSIGN_OR_RETURN(const auto runtime,
                   NodeRuntime::Create(options.node, config.fingerprint));
  TaskPool pool(options.scheduler.threads, "attention");
  Orchestrator orchestrator(*runtime, options, *decoder, tokenizer,
                            std::move(page_pool), pool);
  RETURN_IF_ERROR(orchestrator.Start());
  runtime->Run([&] { orchestrator.StartDrain(); }, pool);
  return absl::OkStatus();
}

}  // namespace moeserve
