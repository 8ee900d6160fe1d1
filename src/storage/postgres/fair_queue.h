#ifndef MOESERVE_STORAGE_POSTGRES_FAIR_QUEUE_H_
#define MOESERVE_STORAGE_POSTGRES_FAIR_QUEUE_H_

#include <cstdint>
#include <list>
#include <utility>

#include "absl/container/flat_hash_map.h"

namespace moeserve::postgres {

// Returns the values of each key in order, and serves the keys round-robin.
template <typename Value>
class FairQueue {
 public:
  bool empty() const { return queues_.empty(); }
  size_t key_count() const { return queues_.size(); }

  size_t CountValues(int64_t key) const {
    const auto entry = queue_by_key_.find(key);
    return entry == queue_by_key_.end() ? 0 : entry->second->values.size();
  }

  void PushBack(int64_t key, Value value) {
    GetQueue(key)->values.push_back(std::move(value));
  }

  // Undoes PopFront().
  void PushFront(int64_t key, Value value) {
    queues_.splice(queues_.begin(), queues_, GetQueue(key));
    queues_.front().values.push_front(std::move(value));
  }

  // Requires a value.
  Value PopFront() {
    Queue& queue = queues_.front();
    Value value = std::move(queue.values.front());
    queue.values.pop_front();
    if (queue.values.empty()) {
      queue_by_key_.erase(queue.key);
      queues_.pop_front();
    } else {
      queues_.splice(queues_.end(), queues_, queues_.begin());
    }
    return value;
  }

 private:
  struct Queue {
    int64_t key = 0;
    std::list<Value> values;  // Not empty.
  };
  using Iterator = typename std::list<Queue>::iterator;

  Iterator GetQueue(int64_t key) {
    const auto [entry, is_new] = queue_by_key_.try_emplace(key);
    if (is_new) entry->second = queues_.insert(queues_.end(), Queue{key});
    return entry->second;
  }

  std::list<Queue> queues_;  // The first has the next turn.
  absl::flat_hash_map<int64_t, Iterator> queue_by_key_;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_FAIR_QUEUE_H_
