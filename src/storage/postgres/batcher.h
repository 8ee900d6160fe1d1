#ifndef MOESERVE_STORAGE_POSTGRES_BATCHER_H_
#define MOESERVE_STORAGE_POSTGRES_BATCHER_H_

#include <deque>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "storage/postgres/commit_pacer.h"
#include "storage/postgres/worker.h"

namespace moeserve::postgres {

// Group commit: the items that arrive while one statement runs form the next
// one. If a statement fails, so do the items queued behind it. Use it only on
// the loop of `worker`, and destroy it together with `worker`.
template <typename Item, typename Output>
class Batcher {
 public:
  // Returns one output for each item. Runs as a Worker job.
  using Statement = std::function<absl::StatusOr<std::vector<Output>>(
      Connection&, std::span<const Item>)>;
  using Callback = std::function<void(absl::StatusOr<Output>)>;

  static constexpr size_t kMaxBatchSize = 512;
  static constexpr size_t kMaxQueuedItems = 16384;

  Batcher(Worker& worker, Statement statement)
      : worker_(worker),
        statement_(std::move(statement)),
        pacer_(worker.event_loop(), [this] { SubmitBatch(); }) {}

  // The least time from the start of one statement to that of the next.
  void set_interval(Duration interval) { pacer_.set_interval(interval); }
  void ShortenInterval() { pacer_.ShortenInterval(); }

  void Add(Item item, Callback callback) {
    if (queue_.size() >= kMaxQueuedItems && !has_group_item_) {
      worker_.Post(
          std::bind_front(std::move(callback),
                          absl::UnavailableError("the ledger queue is full")));
      return;
    }
    queue_.push_back({std::move(item), std::move(callback),
                      std::exchange(has_group_item_, is_group_open_)});
    if (!is_group_open_) SubmitBatch();
  }

  // The items that `add_items` adds go into one statement.
  void AddGroup(absl::FunctionRef<void()> add_items) {
    is_group_open_ = true;
    add_items();
    is_group_open_ = has_group_item_ = false;
    SubmitBatch();
  }

  // True if the next item continues a group.
  bool has_group_item() const { return has_group_item_; }

  bool IsIdle() const { return in_flight_.empty() && queue_.empty(); }

 private:
  struct Entry {
    Item item;
    Callback callback;
    bool continues_group = false;
  };

  void SubmitBatch() {
    if (!in_flight_.empty() || queue_.empty() || !pacer_.TryStartCommit())
      return;
    std::vector<Item> items;
    for (; !queue_.empty() &&
           (items.size() < kMaxBatchSize || queue_.front().continues_group);
         queue_.pop_front()) {
      items.push_back(std::move(queue_.front().item));
      in_flight_.push_back(std::move(queue_.front().callback));
    }
    worker_.Submit<std::vector<Output>>(
        [statement = statement_, items = std::move(items)](
            Connection& connection) { return statement(connection, items); },
        std::bind_front(&Batcher::FinishBatch, this));
  }

  void FinishBatch(absl::StatusOr<std::vector<Output>> outputs) {
    std::vector<Callback> callbacks = std::exchange(in_flight_, {});
    if (!outputs.ok()) {
      for (Entry& entry : std::exchange(queue_, {})) {
        callbacks.push_back(std::move(entry.callback));
      }
      for (const Callback& callback : callbacks) callback(outputs.status());
      return;
    }
    SubmitBatch();
    for (size_t index = 0; index < callbacks.size(); ++index) {
      callbacks[index](std::move((*outputs)[index]));
    }
  }

  Worker& worker_;
  Statement statement_;
  CommitPacer pacer_;
  std::deque<Entry> queue_;
  std::vector<Callback> in_flight_;
  bool is_group_open_ = false;
  bool has_group_item_ = false;  // Of the open group.
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_BATCHER_H_
