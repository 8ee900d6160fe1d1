#ifndef MOESERVE_BASE_ROUND_ROBIN_QUEUE_H_
#define MOESERVE_BASE_ROUND_ROBIN_QUEUE_H_

#include <list>
#include <utility>

#include "absl/container/flat_hash_map.h"

namespace moeserve {

// Returns the values of each key in order, and serves the keys round-robin.
template <typename Key, typename Value>
class RoundRobinQueue {
 public:
  bool empty() const { return queues_.empty(); }
  size_t key_count() const { return queues_.size(); }

  size_t CountValues(const Key& key) const {
    const auto entry = queue_by_key_.find(key);
    return entry == queue_by_key_.end() ? 0 : entry->second->values.size();
  }

  void PushBack(const Key& key, Value value) {
    GetQueue(key)->values.push_back(std::move(value));
  }

  // Undoes PopFront().
  void PushFront(const Key& key, Value value) {
    queues_.splice(queues_.begin(), queues_, GetQueue(key));
    queues_.front().values.push_front(std::move(value));
  }

  // These three require a value.
  const Key& next_key() const { return queues_.front().key; }
  void SkipKey() { queues_.splice(queues_.end(), queues_, queues_.begin()); }
  Value PopFront() {
    Queue& queue = queues_.front();
    Value value = std::move(queue.values.front());
    queue.values.pop_front();
    if (queue.values.empty()) {
      queue_by_key_.erase(queue.key);
      queues_.pop_front();
    } else {
      SkipKey();
    }
    return value;
  }

 private:
  struct Queue {
    Key key;
    std::list<Value> values;  // Not empty.
  };
  using Iterator = typename std::list<Queue>::iterator;

  Iterator GetQueue(const Key& key) {
    const auto [entry, is_new] = queue_by_key_.try_emplace(key);
    if (is_new) entry->second = queues_.insert(queues_.end(), Queue{key});
    return entry->second;
  }

  std::list<Queue> queues_;  // The first has the next turn.
  absl::flat_hash_map<Key, Iterator> queue_by_key_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_ROUND_ROBIN_QUEUE_H_
