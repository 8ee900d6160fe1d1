#ifndef MOESERVE_BASE_PRIORITY_H_
#define MOESERVE_BASE_PRIORITY_H_

#include <array>
#include <cstdint>

namespace moeserve {

// Decoding is urgent. Prefill runs in the background, in the time that is left.
enum class Priority : uint8_t { kUrgent, kBackground };

inline constexpr std::array kPriorities = {Priority::kUrgent,
                                           Priority::kBackground};

template <typename Value>
struct ByPriority {
  Value& operator[](Priority priority) {
    return priority == Priority::kUrgent ? urgent : background;
  }
  const Value& operator[](Priority priority) const {
    return priority == Priority::kUrgent ? urgent : background;
  }

  Value urgent;
  Value background;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_PRIORITY_H_
