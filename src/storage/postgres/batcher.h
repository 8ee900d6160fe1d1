#ifndef MOESERVE_STORAGE_POSTGRES_BATCHER_H_
#define MOESERVE_STORAGE_POSTGRES_BATCHER_H_

#include <algorithm>
#include <functional>
#include <iterator>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/round_robin_queue.h"
#include "storage/postgres/commit_pacer.h"
#include "storage/postgres/worker.h"

namespace moeserve::postgres {

// Group commit: the items that arrive while one statement runs form the next
// one. If a statement fails, so do the items queued behind it. An item's
// timeout starts when it is added. Use it only on the loop of `worker`, and
// destroy it together with `worker`.
template <typename Item, typename Output>
class Batcher {
 public:
  // Returns one output for each item, or for a prefix that is not empty and
  // splits no group; the other items are queued again. Runs as a Worker job.
  using Statement = std::function<absl::StatusOr<std::vector<Output>>(
      Connection&, std::span<const Item>)>;
  using Callback = std::function<void(absl::StatusOr<Output>)>;

  static constexpr size_t kMaxBatchSize = 512;
  // In a full queue, a key can still add its share of one statement.
  static constexpr size_t kMaxQueuedItems = 16384;

  Batcher(Worker& worker, Statement statement)
      : worker_(worker),
        statement_(std::move(statement)),
        pacer_(worker.event_loop(), [this] { SubmitBatch(); }) {}

  // The least time from the start of one statement to that of the next.
  void set_interval(Duration interval) { pacer_.set_interval(interval); }
  void ShortenInterval() { pacer_.ShortenInterval(); }

  // Items with different `fairness_key`s enter the statements round-robin.
  void Add(Item item, Callback callback, int64_t fairness_key = 0) {
    if (!has_group_item()) {
      if (queued_item_count_ >= kMaxQueuedItems &&
          queue_.CountValues(fairness_key) * queue_.key_count() >=
              kMaxBatchSize) {
        return PostError(std::move(callback), "the ledger queue is full");
      }
      new_group_ = {.fairness_key = fairness_key, .add_time = Clock::now()};
    }
    new_group_.items.push_back(std::move(item));
    new_group_.callbacks.push_back(std::move(callback));
    if (!is_group_open_) QueueNewGroup();
  }

  // The items that `add_items` adds go into one statement.
  void AddGroup(absl::FunctionRef<void()> add_items) {
    is_group_open_ = true;
    add_items();
    is_group_open_ = false;
    if (has_group_item()) QueueNewGroup();
  }

  // Returns true if the next item continues a group.
  bool has_group_item() const { return !new_group_.items.empty(); }

  bool IsIdle() const { return in_flight_.empty() && queue_.empty(); }

 private:
  struct Group {
    int64_t fairness_key = 0;
    TimePoint add_time;
    std::vector<Item> items;  // Empty while in flight.
    std::vector<Callback> callbacks;
  };

  void PostError(Callback callback, const char* message) {
    worker_.Post(
        std::bind_front(std::move(callback), absl::UnavailableError(message)));
  }

  void QueueNewGroup() {
    queued_item_count_ += new_group_.items.size();
    const int64_t fairness_key = new_group_.fairness_key;
    queue_.PushBack(fairness_key, std::exchange(new_group_, {}));
    SubmitBatch();
  }

  Group PopGroup() {
    Group group = queue_.PopFront();
    queued_item_count_ -= group.items.size();
    return group;
  }

  void SubmitBatch() {
    if (!in_flight_.empty() || queue_.empty() || !pacer_.TryStartCommit())
      return;
    const TimePoint now = Clock::now();
    const Duration timeout = worker_.GetTimeout();
    const auto items = std::make_shared<std::vector<Item>>();
    Duration queue_duration{};
    while (!queue_.empty() && items->size() < kMaxBatchSize) {
      Group group = PopGroup();
      if (now - group.add_time >= timeout) {
        for (Callback& callback : group.callbacks)
          PostError(std::move(callback),
                    "the call expired in the ledger queue");
        continue;
      }
      queue_duration = std::max(queue_duration, now - group.add_time);
      std::ranges::move(group.items, std::back_inserter(*items));
      group.items.clear();
      in_flight_.push_back(std::move(group));
    }
    if (in_flight_.empty()) return;
    // In an overload the oldest item has no time left, and each statement would
    // fail with it. So a statement gets at least a fifth of the timeout.
    worker_.Submit<std::vector<Output>>(
        [statement = statement_, items](Connection& connection) {
          return statement(connection, *items);
        },
        [this, items](absl::StatusOr<std::vector<Output>> outputs) {
          outputs.ok() ? FinishBatch(*items, *std::move(outputs))
                       : FailAllItems(outputs.status());
        },
        /*fairness_key=*/0, std::min(queue_duration, timeout * 4 / 5));
  }

  void FailAllItems(const absl::Status& status) {
    std::vector<Group> groups = std::exchange(in_flight_, {});
    while (!queue_.empty()) groups.push_back(PopGroup());
    for (const Group& group : groups) {
      for (const Callback& callback : group.callbacks) callback(status);
    }
  }

  void FinishBatch(std::vector<Item>& items, std::vector<Output> outputs) {
    std::vector<Group> groups = std::exchange(in_flight_, {});
    if (items.size() > outputs.size()) pacer_.SkipInterval();
    for (; items.size() > outputs.size(); groups.pop_back()) {
      Group& group = groups.back();
      const auto first_item = items.end() - group.callbacks.size();
      std::move(first_item, items.end(), std::back_inserter(group.items));
      items.erase(first_item, items.end());
      queued_item_count_ += group.items.size();
      const int64_t fairness_key = group.fairness_key;
      queue_.PushFront(fairness_key, std::move(group));
    }
    SubmitBatch();
    auto output = outputs.begin();
    for (const Group& group : groups) {
      for (const Callback& callback : group.callbacks)
        callback(std::move(*output++));
    }
  }

  Worker& worker_;
  Statement statement_;
  CommitPacer pacer_;
  RoundRobinQueue<int64_t, Group> queue_;
  size_t queued_item_count_ = 0;
  std::vector<Group> in_flight_;
  Group new_group_;  // Has items only while `is_group_open_`.
  bool is_group_open_ = false;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_BATCHER_H_
