#include "ledger_member/rules/election_model_testing.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace moeserve::ledger_member {
namespace {

constexpr Lsn kModelSegmentBytes = 16;  // Only kSwitchRecord fills a segment.

// The first commit is larger than the start of a timeline and another commit
// together.
WalPosition GetPosition(const ModelWal& wal) {
  WalPosition position{.lsn = 1};
  for (const char record : wal) {
    if (absl::ascii_isalpha(record)) {
      position.switch_points.push_back(position.lsn);
    }
    position.lsn += record == kSwitchRecord
                        ? kModelSegmentBytes - position.lsn % kModelSegmentBytes
                    : record == '1' ? 3
                                    : 1;
  }
  return position;
}

bool HasDisk(const Node& node) { return node.state != State::kEmpty; }

bool HoldsCommits(const ModelWal& wal, const ModelWal& commits) {
  return commits.find_first_not_of(wal) == ModelWal::npos;
}

int CountCopies(const World& world) {
  return std::ranges::count_if(world.nodes, [&](const Node& node) {
    return HoldsCommits(node.wal, world.confirmed);
  });
}

void ConfirmRecords(World& world, const ModelWal& records) {
  for (const char record : records) {
    if (absl::ascii_isdigit(record) &&
        !HoldsCommits(world.confirmed, {record})) {
      world.confirmed += record;
    }
  }
  std::ranges::sort(world.confirmed);
}

// Keeps the confirmed commits that some disk still holds.
World DropErasedCommits(World world) {
  ModelWal records;
  for (const Node& node : world.nodes) records += node.wal;
  std::erase_if(world.confirmed,
                [&](char commit) { return !HoldsCommits(records, {commit}); });
  return world;
}

Report BuildReport(int index, const Node& node) {
  Report report{std::to_string(index), node.state};
  if (!HasDisk(node) || node.state == State::kStarting) return report;
  WalPosition position = GetPosition(node.wal);
  if (!node.fetched_switch_points.empty() && node.state == State::kStandby) {
    position.switch_points = node.fetched_switch_points;
  }
  report.position = std::move(position);
  if (node.upstream != kNoNode) {
    report.upstream_names = {std::to_string(node.upstream)};
  }
  report.is_new = node.is_new;
  return report;
}

using Disk = std::optional<ModelWal>;

Disk GetDisk(const Node& node) {
  return HasDisk(node) ? Disk(node.wal) : Disk();
}

World RestartNode(World world, int index, const Disk& disk) {
  Node& node = world.nodes[index];
  node.wal = disk.value_or("");
  node.is_new &= disk.has_value();
  // PostgreSQL cannot start with a history file from which its data has
  // diverged.
  node.state = !disk                                ? State::kEmpty
               : node.fetched_switch_points.empty() ? State::kRestarted
                                                    : State::kStarting;
  return world;
}

// A WAL receiver requests the start of its last segment, which must precede the
// fork.
bool CanConnectDiverged(const ModelWal& wal, const ModelWal& primary_wal) {
  const WalPosition position = GetPosition(wal);
  const WalPosition primary = GetPosition(primary_wal);
  const size_t count = position.switch_points.size();
  return position.lsn - position.lsn % kModelSegmentBytes <
         (count < primary.switch_points.size() ? primary.switch_points[count]
                                               : primary.lsn);
}

// Lists the steps that one member can take.
class StepLister {
 public:
  using Visitor = std::function<void(const std::string& description, World)>;

  StepLister(const Model& model, const World& world, int index, Visitor visit)
      : model_(model), world_(world), index_(index), visit_(std::move(visit)) {}

  void ListSteps() {
    const bool may_elect = world_.promotion_count < model_.max_promotion_count;
    if (may_elect) {  // Elections depend on restarts.
      ListRestarts();
    } else if (model_.may_admit && MayDamageDisk() &&
               !node_.replaced_wal.empty()) {  // It may have diverged.
      visit_("restarts old", DamageDisk(node_.replaced_wal));
    }
    if (node_.state == State::kPrimary) return ListPrimarySteps();
    for (int peer = 0; peer < kNodeCount; ++peer) {
      if (peer != index_ &&
          (world_.nodes[peer].state != State::kPrimary ||
           peer == world_.latest_primary || model_.has_takeovers)) {
        AddStep(absl::StrCat("follows ", peer),
                [&](World&, Node& node) { node.upstream = peer; });
      }
    }
    if (node_.upstream != kNoNode) ListReplicationSteps();
    if (may_elect) ListPromotions();
  }

 private:
  template <typename Change>
  void AddStep(const std::string& description, const Change& change) {
    World next = world_;
    change(next, next.nodes[index_]);
    visit_(description, std::move(next));
  }

  bool MayDamageDisk() const {
    return model_.has_disk_faults &&
           (world_.damaged == kNoNode || world_.damaged == index_);
  }

  World DamageDisk(const Disk& disk) const {
    World next = RestartNode(world_, index_, disk);
    next.damaged = index_;
    return next;
  }

  void ListRestarts() {
    visit_("restarts intact", RestartNode(world_, index_, GetDisk(node_)));
    if (!HasDisk(node_)) return;
    // Repeated steps give older disks.
    for (const Disk& disk :
         {Disk(), Disk(node_.wal.substr(0, node_.wal.size() - 1)),
          Disk(node_.replaced_wal)}) {
      const char* description = disk ? "restarts old" : "restarts empty";
      if (model_.has_simultaneous_disk_faults) {
        visit_(description,
               DropErasedCommits(RestartNode(world_, index_, disk)));
      } else if (MayDamageDisk()) {
        visit_(description, DamageDisk(disk));
      } else if (!disk && model_.has_replaced_hosts &&
                 !world_.confirmed.empty() &&
                 CountCopies(DamageDisk(disk)) > 0) {
        visit_("is replaced", DamageDisk(disk));
      }
    }
  }

  void ListPrimarySteps() {
    if (world_.commit_count < model_.max_commit_count) {
      AddStep("commits", [&](World& world, Node& node) {
        node.wal += static_cast<char>('0' + ++world.commit_count);
        if (index_ == world.latest_primary &&
            GetPosition(node.wal).lsn <= world.excess_lsn) {
          ConfirmRecords(world, node.wal);
        }
      });
    }
    const WalPosition position = GetPosition(node_.wal);
    if (model_.may_admit &&
        position.lsn < GetAdmissionLsn(position, kModelSegmentBytes)) {
      AddStep("switches the segment",
              [](World&, Node& node) { node.wal += kSwitchRecord; });
    }
  }

  void ListAcknowledgements(const Node& source) {
    if (model_.only_acknowledging_index != kNoNode &&
        model_.only_acknowledging_index != index_) {
      return;
    }
    const bool is_latest = node_.upstream == world_.latest_primary;
    if (model_.may_admit && is_latest && !node_.is_admitted) {
      if (model_.may_admit(BuildReport(index_, node_), GetPosition(source.wal),
                           kModelSegmentBytes)) {
        AddStep("is admitted", [](World& world, Node& node) {
          node.is_admitted = true;
          world.nodes[node.upstream].is_new = false;
        });
      }
      return;
    }
    const Lsn lsn = GetPosition(node_.wal).lsn;
    AddStep("acknowledges", [&](World& world, Node&) {
      if (is_latest && lsn > GetPosition(source.wal).lsn) {
        world.excess_lsn = std::max(world.excess_lsn, lsn);
      }
      ModelWal records = source.wal;
      while (GetPosition(records).lsn > lsn) records.pop_back();
      // A commit of an earlier timeline is confirmed with the first one of this
      // timeline.
      if (!records.empty() && absl::ascii_isdigit(records.back()) &&
          std::ranges::none_of(source.wal.substr(records.size()),
                               absl::ascii_isalpha)) {
        ConfirmRecords(world, records);
      }
    });
  }

  void ListReplicationSteps() {
    const Node& source = world_.nodes[node_.upstream];
    if (!HasDisk(source)) return;
    const bool is_prefix = HasDisk(node_) && source.wal.starts_with(node_.wal);
    if (is_prefix) {
      AddStep("receives a record", [&](World&, Node& node) {
        node.wal = source.wal.substr(0, node.wal.size() + 1);
      });
    }
    if (source.state != State::kPrimary) return;
    if (model_.has_takeovers && model_.has_fence &&
        node_.upstream != world_.latest_primary) {
      if (!HasDisk(node_) ||
          HasDiverged(GetPosition(node_.wal), GetPosition(source.wal))) {
        ListRepairs(source);
      }
      return;
    }
    if (is_prefix || (model_.has_diverged_acknowledgements && HasDisk(node_) &&
                      CanConnectDiverged(node_.wal, source.wal))) {
      ListAcknowledgements(source);
    }
    if (!is_prefix) ListRepairs(source);
    if (HasDisk(node_) && node_.wal == source.wal) {
      AddStep("catches up", [&](World& world, Node& node) {
        node.state = State::kStandby;
        if (world.damaged == index_) world.damaged = kNoNode;
      });
    }
  }

  void ListRepairs(const Node& source) {
    AddStep("is cloned", [&](World&, Node& node) {
      node.replaced_wal = std::exchange(node.wal, source.wal);
      node.state = State::kRestarted;
      node.is_new = false;
      node.fetched_switch_points.clear();
    });
    if (node_.wal.empty()) return;
    if (model_.deletes_after_failed_rewind) {
      visit_("fails to rewind", RestartNode(world_, index_, Disk()));
    }
    if (model_.keeps_unreached_timelines) {
      AddStep("fetches the history", [&](World&, Node& node) {
        node.fetched_switch_points = GetPosition(source.wal).switch_points;
      });
    }
  }

  bool MayLead(unsigned silent_mask) const {
    Reports reports = BuildReports(world_, silent_mask);
    for (Report& report : reports) {
      if (model_.reports_unreadable_disk_as_empty &&
          report.state == State::kUnreachable) {
        report.state = State::kEmpty;
      }
    }
    if (HasDisk(node_)) return model_.may_promote(reports[index_], reports);
    // By symmetry, any member may be the first.
    std::rotate(reports.begin(), reports.begin() + index_, reports.end());
    return model_.may_create_ledger(reports[0].name, reports);
  }

  void ListPromotions() {
    for (unsigned mask = 0; mask < 1U << kNodeCount; ++mask) {
      if ((mask >> index_ & 1) != 0 || !MayLead(mask)) continue;
      return AddStep(
          HasDisk(node_) ? absl::StrCat("is promoted with silent_mask ", mask)
                         : "creates a ledger",
          [&](World& world, Node& node) {
            for (Node& other : world.nodes) other.is_admitted = false;
            world.latest_primary = index_;
            world.excess_lsn = 0;
            if (HasDisk(node)) {
              node.wal += static_cast<char>('a' + world.promotion_count++);
            } else {
              node.is_new = true;
            }
            node.state = State::kPrimary;
            node.upstream = kNoNode;
          });
    }
  }

  const Model& model_;
  const World& world_;
  const int index_;
  const Node& node_ = world_.nodes[index_];
  const Visitor visit_;
};

// Returns the same text for all renumberings of the members.
std::string FormatCanonicalKey(const World& world) {
  std::array<int, kNodeCount> order = {0, 1, 2};
  std::string least_key;
  do {
    if (order[0] != world.latest_primary) continue;
    const auto renumber = [&](int index) {
      return static_cast<char>(std::ranges::find(order, index) - order.begin());
    };
    std::string key = {renumber(world.damaged),
                       static_cast<char>(world.excess_lsn),
                       static_cast<char>(world.commit_count),
                       static_cast<char>(world.promotion_count)};
    key += world.confirmed;
    for (const int index : order) {
      const Node& node = world.nodes[index];
      key +=
          {'|', static_cast<char>(node.state), renumber(node.upstream),
           static_cast<char>(node.is_admitted), static_cast<char>(node.is_new)};
      absl::StrAppend(&key, node.wal, "|", node.replaced_wal, "|");
      key.append(node.fetched_switch_points.begin(),
                 node.fetched_switch_points.end());
    }
    if (least_key.empty() || key < least_key) least_key = std::move(key);
  } while (std::ranges::next_permutation(order).found);
  return least_key;
}

bool HasLostCommit(const Model& model, const World& world) {
  const Node& primary = world.nodes[world.latest_primary];
  return (primary.state == State::kPrimary &&
          !HoldsCommits(primary.wal, world.confirmed)) ||
         CountCopies(world) <
             (world.damaged == kNoNode ? model.min_copy_count : 1);
}

}  // namespace

int World::CountNodes(State state) const {
  return std::ranges::count(nodes, state, &Node::state);
}

Reports BuildReports(const World& world, unsigned silent_mask) {
  Reports reports;
  for (int index = 0; index < kNodeCount; ++index) {
    reports.push_back((silent_mask >> index & 1) != 0
                          ? Report{std::to_string(index), State::kUnreachable}
                          : BuildReport(index, world.nodes[index]));
  }
  return reports;
}

Reports BuildReportsAfterRestart(World world) {
  for (int index = 0; index < kNodeCount; ++index) {
    world = RestartNode(world, index, GetDisk(world.nodes[index]));
  }
  return BuildReports(world);
}

bool MayPromote(const Report& candidate, const Reports& reports) {
  return DecidePromotion(candidate, reports).action == Action::kPromote;
}

Exploration Explore(const Model& model) {
  Exploration result{{model.initial_world}};
  // The predecessor of each world, and the step from there.
  std::vector<std::pair<size_t, std::string>> origins(1);
  absl::flat_hash_set<std::string> keys = {
      FormatCanonicalKey(result.worlds[0])};
  for (size_t current = 0; current < result.worlds.size(); ++current) {
    const World world = result.worlds[current];
    if (HasLostCommit(model, world)) {
      std::vector<std::string> steps;
      for (size_t index = current; index > 0; index = origins[index].first) {
        steps.insert(steps.begin(), origins[index].second);
      }
      result.loss_trace = absl::StrJoin(steps, ", ");
      break;
    }
    for (int index = 0; index < kNodeCount; ++index) {
      StepLister(model, world, index, [&](const std::string& step, World next) {
        if (next == world || !keys.insert(FormatCanonicalKey(next)).second)
          return;
        result.worlds.push_back(std::move(next));
        origins.emplace_back(current, absl::StrCat(index, " ", step));
      }).ListSteps();
    }
  }
  return result;
}

}  // namespace moeserve::ledger_member
