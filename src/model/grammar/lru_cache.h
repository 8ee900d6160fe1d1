#ifndef MOESERVE_MODEL_GRAMMAR_LRU_CACHE_H_
#define MOESERVE_MODEL_GRAMMAR_LRU_CACHE_H_

#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>

namespace moeserve {

// Keeps the most recently used values, up to a total size. Thread-safe.
template <typename Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  // Returns null if `key` is absent.
  std::shared_ptr<const Value> FindValue(std::string_view key) {
    const std::lock_guard lock(mutex_);
    const auto position = positions_.find(key);
    if (position == positions_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, position->second);
    return position->second->value;
  }

  void AddValue(std::string key, std::shared_ptr<const Value> value,
                size_t value_size) {
    const std::lock_guard lock(mutex_);
    if (positions_.contains(key)) return;
    const size_t size = key.size() + value_size;
    entries_.push_front({std::move(key), std::move(value), size});
    positions_.emplace(entries_.front().key, entries_.begin());
    for (size_ += size; size_ > capacity_; entries_.pop_back()) {
      size_ -= entries_.back().size;
      positions_.erase(entries_.back().key);
    }
  }

 private:
  struct Entry {
    std::string key;
    std::shared_ptr<const Value> value;
    size_t size;
  };

  const size_t capacity_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The most recently used first.
  std::unordered_map<std::string_view, typename std::list<Entry>::iterator>
      positions_;
  size_t size_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_LRU_CACHE_H_
