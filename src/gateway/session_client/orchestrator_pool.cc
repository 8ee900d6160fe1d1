#include "gateway/session_client/orchestrator_pool.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/mapped_memory.h"
#include "gateway/session_client/gateway_group.h"

namespace moeserve {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(100);
constexpr Duration kProbeInterval = std::chrono::seconds(1);
// Spreads the replays of a drain over 3 s.
constexpr size_t kEvictionBatchCount = 30;
// When all expert hosts fail or return, orchestrators notice it at different
// times, up to a reconnection delay apart. No session should move then.
constexpr Duration kIsolationEvictionDelay = std::chrono::milliseconds(700);
// An orchestrator may close the connection of a gateway that pauses this long.
constexpr Duration kMinDisconnectingPause = std::chrono::seconds(1);

bool IsEligible(const OrchestratorLink& link,
                std::span<const std::string> excluded_addresses,
                TimePoint now) {
  return link.IsAvailable(now) &&
         std::ranges::count(excluded_addresses, link.address()) == 0;
}

bool IsHealthy(const OrchestratorLink& link, TimePoint now) {
  return link.IsAvailable(now) && !link.IsSuspected(now);
}

}  // namespace

OrchestratorPool::OrchestratorPool(
    boost::asio::io_context& event_loop, ConnectionOptions options,
    OrchestratorLink::FrameHandler on_other_frame)
    : event_loop_(event_loop),
      options_(std::move(options)),
      on_other_frame_(std::move(on_other_frame)),
      timer_(event_loop, kMaintenanceInterval, [this] { MaintainLinks(); }),
      probe_timer_(event_loop, kProbeInterval, [this] {
        ProbeSlowLinks();
        overload_detector_.ExpireRefusals();
      }) {
  pause_meter_.Restart(Clock::now());
}

bool OrchestratorPool::IsLastResort(const OrchestratorLink& link,
                                    TimePoint now) const {
  return link.IsSuspected(now) || IsLeaving(link);
}

bool OrchestratorPool::IsLeaving(const OrchestratorLink& link) const {
  return !draining_addresses_.empty() &&
         draining_addresses_.contains(link.address());
}

bool OrchestratorPool::IsForeign(const OrchestratorLink& link) const {
  return !foreign_addresses_.empty() &&
         foreign_addresses_.contains(link.address());
}

// Any other orchestrator would compute those tokens again.
bool OrchestratorPool::HasLongestPrefix(const OrchestratorLink& link,
                                        const RoutingRequest& request,
                                        TimePoint now) const {
  const int token_count = link.CountCachedTokens(request);
  return token_count > 0 && !HasLink([&](const OrchestratorLink& other) {
           return IsHealthy(other, now) &&
                  other.CountCachedTokens(request) >= token_count;
         });
}

bool OrchestratorPool::CanTakeMoreLoad(const OrchestratorLink& link,
                                       TimePoint now) const {
  return link.IsAvailable(now) && !IsLastResort(link, now) && !IsSlow(link) &&
         !link.pace().is_starved() &&
         HasSpareCapacity(link.load().is_full(), link.load().full_fraction());
}

void OrchestratorPool::RecordOfferedPrompt(size_t token_count) {
  ++offered_prompt_count_;
  offered_token_count_ += token_count;
}

void OrchestratorPool::FillReport(wire::GatewayReport& report) const {
  report.set_offered_prompts_total(offered_prompt_count_);
  report.set_offered_prompt_tokens_total(offered_token_count_);
  const TimePoint now = Clock::now();
  for (const auto& [address, entry] : entries_) {
    const OrchestratorLink& link = *entry.link;
    if (link.IsAvailable(now) ? IsSlow(link) : !link.is_draining())
      report.add_avoided_orchestrator_addresses(address);
  }
}

void OrchestratorPool::SetMembers(const wire::ClusterTable& table,
                                  const std::string& gateway_address) {
  foreign_addresses_ = ListForeignOrchestrators(table, gateway_address);
  draining_addresses_.clear();
  for (auto& [address, entry] : entries_) entry.is_member = false;
  for (const wire::Member& member : table.members()) {
    if (member.role() != wire::ROLE_ORCHESTRATOR) continue;
    AddMember(member.address());
    if (member.state() == wire::MEMBER_STATE_DRAINING) {
      draining_addresses_.insert(member.address());
    }
  }
}

void OrchestratorPool::AddMember(const std::string& address) {
  const absl::StatusOr<Endpoint> endpoint = Endpoint::Parse(address);
  if (!endpoint.ok()) return;
  Entry& entry = entries_[address];
  entry.is_member = true;
  if (entry.link) return;
  entry.link = std::make_shared<OrchestratorLink>(event_loop_, *endpoint,
                                                  options_, on_other_frame_);
}

OrchestratorLink* OrchestratorPool::SelectLink(
    const RoutingRequest& request,
    std::span<const std::string> excluded_addresses) const {
  const TimePoint now = Clock::now();
  const auto should_avoid = [&](const OrchestratorLink& link) {
    return IsLastResort(link, now) &&
           (request.is_recovery || !link.HasRecovered() || IsLeaving(link) ||
            !HasLongestPrefix(link, request, now));
  };
  for (const bool is_last_resort : {false, true}) {
    OrchestratorLink* selected =
        SelectLinkIf(request, [&](const OrchestratorLink& link) {
          return IsEligible(link, excluded_addresses, now) &&
                 should_avoid(link) == is_last_resort;
        });
    if (selected != nullptr) return selected;
  }
  return nullptr;
}

OrchestratorLink* OrchestratorPool::SelectFasterLink(
    const RoutingRequest& request, const MovePlan& plan,
    const OrchestratorLink& source) const {
  return SelectLinkIf(
      request, [&, now = Clock::now()](const OrchestratorLink& link) {
        return IsMoveWorthwhile(plan, {source.load(), source.pace()},
                                {link.load(), link.pace()}) &&
               CanTakeMoreLoad(link, now);
      });
}

// Among equals, requests spread over those that are neither starved nor about
// to exit.
const OrchestratorLink* OrchestratorPool::FindPrefixSource(
    const RoutingRequest& request, const OrchestratorLink& target) const {
  const TimePoint now = Clock::now();
  const int target_count = target.CountCachedTokens(request);
  std::vector<const OrchestratorLink*> sources;
  std::pair<int, bool> max_rank;
  for (const auto& [address, entry] : entries_) {
    const OrchestratorLink& link = *entry.link;
    const std::pair rank(link.CountCachedTokens(request),
                         !link.is_draining() && !link.pace().is_starved());
    if (rank.first <= target_count || rank < max_rank ||
        !link.CanSendPages(now))
      continue;
    if (std::exchange(max_rank, rank) < rank) sources.clear();
    sources.push_back(&link);
  }
  return sources.empty() ? nullptr : sources[request.id_hash % sources.size()];
}

OrchestratorLink* OrchestratorPool::SelectLinkIf(
    const RoutingRequest& request, LinkPredicate predicate) const {
  std::vector<OrchestratorCandidate> candidates;
  std::vector<OrchestratorLink*> links;
  std::vector<OrchestratorLink*> foreign_links;
  int cached_token_count = 0;
  bool has_spare_capacity = false;
  const TimePoint now = Clock::now();
  for (const auto& [address, entry] : entries_) {
    OrchestratorLink& link = *entry.link;
    if (!predicate(link)) continue;
    // A replay needs the shortest queue, in any group.
    if (IsForeign(link) && !request.is_replay()) {
      foreign_links.push_back(&link);
      continue;
    }
    links.push_back(&link);
    cached_token_count = std::max(
        cached_token_count, candidates.emplace_back(link.MakeCandidate(request))
                                .cached_token_count);
    has_spare_capacity |= CanTakeMoreLoad(link, now);
  }
  const bool has_own_link = !links.empty();
  for (OrchestratorLink* link : foreign_links) {
    if (!has_own_link || (!has_spare_capacity && CanTakeMoreLoad(*link, now)) ||
        IsWorthLeavingGroup(request.token_count, cached_token_count,
                            link->CountCachedTokens(request))) {
      links.push_back(link);
      candidates.push_back(link->MakeCandidate(request));
    }
  }
  return links.empty() ? nullptr
                       : links[SelectOrchestrator(candidates, request)];
}

bool OrchestratorPool::HasLink(LinkPredicate predicate) const {
  return std::ranges::any_of(
      entries_, [&](const auto& item) { return predicate(*item.second.link); });
}

bool OrchestratorPool::HasAvailableLink(
    std::span<const std::string> excluded_addresses) const {
  return HasLink([&, now = Clock::now()](const OrchestratorLink& link) {
    return IsEligible(link, excluded_addresses, now);
  });
}

std::map<std::string, Connection*> OrchestratorPool::ListConnections() const {
  std::map<std::string, Connection*> connections;
  for (const auto& [address, entry] : entries_) {
    if (Connection* connection = entry.link->GetConnection())
      connections[address] = connection;
  }
  return connections;
}

std::map<std::string, Connection*> OrchestratorPool::ListGroupConnections()
    const {
  std::map<std::string, Connection*> connections = ListConnections();
  std::erase_if(connections, [this](const auto& entry) {
    return foreign_addresses_.contains(entry.first);
  });
  return connections.empty() ? ListConnections() : connections;
}

const char* OrchestratorPool::DescribeOutage() const {
  return HasLink(&OrchestratorLink::is_isolated)
             ? kNoExpertHostMessage
             : "no orchestrator is available";
}

bool OrchestratorPool::HasCapacity(
    std::span<const std::string> excluded_addresses) const {
  return HasLink([&, now = Clock::now()](const OrchestratorLink& link) {
    return IsEligible(link, excluded_addresses, now) &&
           CanTakeMoreLoad(link, now);
  });
}

bool OrchestratorPool::HasFreeMemory(
    int position_count, std::span<const std::string> excluded_addresses) const {
  return HasLink([&, now = Clock::now()](const OrchestratorLink& link) {
    return IsEligible(link, excluded_addresses, now) &&
           !IsLastResort(link, now) && !link.LacksMemory(position_count);
  });
}

OrchestratorLink* OrchestratorPool::FindDetachedSession(
    const std::string& request_id, int position) const {
  OrchestratorLink* best_link = nullptr;
  int max_token_count = -1;
  for (const auto& [address, entry] : entries_) {
    const std::optional<int> token_count =
        entry.link->FindDetachedSession(request_id, position);
    if (token_count && *token_count > max_token_count &&
        entry.link->IsAvailable(Clock::now())) {
      best_link = entry.link.get();
      max_token_count = *token_count;
    }
  }
  return best_link;
}

OrchestratorLink* OrchestratorPool::TakeDetachedSession(
    const std::string& request_id, int position) {
  OrchestratorLink* link = FindDetachedSession(request_id, position);
  if (link != nullptr) link->RemoveDetachedSession(request_id);
  return link;
}

bool OrchestratorPool::HasOtherLinkWorked(
    const OrchestratorLink& silent_link) const {
  return HasLink([&, now = Clock::now()](const OrchestratorLink& other) {
    return IsHealthy(other, now) && other.HasWorkedDuringSilenceOf(silent_link);
  });
}

// A crash closes the connection without a silence.
bool OrchestratorPool::IsGatewayAtFault(const OrchestratorLink& link) const {
  const TimePoint now = Clock::now();
  return pause_meter_.GetSilence(now - 2 * kMinDisconnectingPause, now) >=
             kMinDisconnectingPause ||
         (link.IsSilent() && !HasOtherLinkWorked(link));
}

// Without new requests there are no probes, so that experts can scale to zero.
void OrchestratorPool::ProbeSlowLinks() {
  const TimePoint now = Clock::now();
  if (std::exchange(probed_prompt_count_, offered_prompt_count_) ==
      offered_prompt_count_) {
    return;
  }
  for (auto& [address, entry] : entries_) {
    OrchestratorLink& link = *entry.link;
    if ((IsSlow(link) || link.pace().is_starved()) && IsHealthy(link, now) &&
        !IsForeign(link) && !IsLeaving(link) && link.session_count() == 0 &&
        link.load().session_count() == 0) {
      entry.probe.emplace(link);
    }
  }
}

void OrchestratorPool::MaintainLinks() {
  pause_meter_.RecordEvent(Clock::now());
  std::erase_if(entries_, [](const auto& item) {
    const Entry& entry = item.second;
    return entry.link->session_count() == 0 && !entry.is_member &&
           !entry.link->is_connected();
  });
  for (auto& [address, entry] : entries_) {
    entry.link->ExpireDetachedSessions(Clock::now());
    entry.link->ReleaseUnusedGrammars();
    entry.link->CheckResponsiveness(kMaintenanceInterval);
    entry.link->UpdateIdleState(IsForeign(*entry.link), kMaintenanceInterval);
  }
  UpdatePaces();
  const bool has_healthy_link =
      HasLink([now = Clock::now()](const OrchestratorLink& link) {
        return IsHealthy(link, now);
      });
  UpdateExpertOutage();
  for (auto& [address, entry] : entries_) MoveSessions(entry, has_healthy_link);
}

void OrchestratorPool::UpdatePaces() {
  const TimePoint now = Clock::now();
  std::vector<double> min_gap_fractions;
  std::vector<double> gap_fractions;
  for (const auto& [address, entry] : entries_) {
    if (!entry.link->IsAvailable(now)) continue;
    const wire::OrchestratorLoad& load = entry.link->load();
    min_gap_fractions.push_back(load.min_gap_fraction());
    gap_fractions.push_back(std::max<double>(entry.link->pace().gap_fraction(),
                                             load.min_gap_fraction()));
  }
  max_gap_fraction_ = ComputeMaxGapFraction(std::move(min_gap_fractions));
  if (gap_fractions.empty()) return;
  const auto median = gap_fractions.begin() + (gap_fractions.size() - 1) / 2;
  std::ranges::nth_element(gap_fractions, median);
  for (auto& [address, entry] : entries_)
    entry.link->pace().RecordLoad(entry.link->load(), *median,
                                  kMaintenanceInterval);
}

void OrchestratorPool::UpdateExpertOutage() {
  const TimePoint now = Clock::now();
  float deadline_seconds = 0;
  for (const auto& [address, entry] : entries_) {
    const OrchestratorLink& link = *entry.link;
    if (link.IsAvailable(now) && !link.is_isolated()) {
      if (std::exchange(expert_outage_deadline_, std::nullopt))
        expert_outage_end_time_ = now;
      return;
    }
    deadline_seconds =
        std::max(deadline_seconds, link.load().expert_deadline_seconds());
  }
  if (deadline_seconds > 0 && !expert_outage_deadline_)
    expert_outage_deadline_ = now + FromSeconds(deadline_seconds);
}

TimePoint OrchestratorPool::GetMinRecoveryDeadline(Duration timeout) const {
  return expert_outage_deadline_.value_or(expert_outage_end_time_ + timeout);
}

void OrchestratorPool::MoveSessions(Entry& entry, bool has_healthy_link) {
  OrchestratorLink& link = *entry.link;
  if (has_healthy_link && link.IsSilent())
    link.HandleSilence(/*is_peer_at_fault=*/HasOtherLinkWorked(link));
  link.ReportStarvation();
  entry.isolation_time = link.is_isolated() && has_healthy_link
                             ? entry.isolation_time + kMaintenanceInterval
                             : Duration::zero();
  if (entry.isolation_time >= kIsolationEvictionDelay)
    link.EvictSessions(link.session_count());
  if (!link.is_draining() || link.is_isolated()) {
    entry.eviction_batch_size = 0;
  } else if (HasAvailableLink()) {
    entry.eviction_batch_size =
        std::max(entry.eviction_batch_size,
                 DivideRoundingUp(link.session_count(), kEvictionBatchCount));
    link.EvictSessions(entry.eviction_batch_size);
  }
}

}  // namespace moeserve
