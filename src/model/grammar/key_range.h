#ifndef MOESERVE_MODEL_GRAMMAR_KEY_RANGE_H_
#define MOESERVE_MODEL_GRAMMAR_KEY_RANGE_H_

#include <algorithm>
#include <span>
#include <string_view>

namespace moeserve {

// The keys of a sorted list that start with the same `prefix_size` bytes.
struct KeyRange {
  // Returns those that continue with `bytes`, in logarithmic time.
  KeyRange Narrow(std::string_view bytes) const {
    const auto get_next_bytes = [&](std::string_view key) {
      return key.substr(prefix_size, bytes.size());
    };
    return {{std::ranges::lower_bound(keys, bytes, {}, get_next_bytes),
             std::ranges::upper_bound(keys, bytes, {}, get_next_bytes)},
            prefix_size + bytes.size()};
  }

  bool IsPrefixAKey() const {
    return !keys.empty() && keys.front().size() == prefix_size;
  }

  std::span<const std::string_view> keys;
  size_t prefix_size = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_KEY_RANGE_H_
