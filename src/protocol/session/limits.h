#ifndef MOESERVE_PROTOCOL_SESSION_LIMITS_H_
#define MOESERVE_PROTOCOL_SESSION_LIMITS_H_

#include <chrono>

#include "base/clock.h"

namespace moeserve {

// How long an orchestrator keeps a session whose gateway's connection is lost.
// It covers a client's read timeout and its resume on another gateway.
inline constexpr Duration kDetachedSessionLifetime = std::chrono::seconds(10);

// How long it keeps the tokens of such a session, without their KV memory. No
// resume is possible during a ledger outage, and no checkpoint either.
inline constexpr Duration kDetachedTokenLifetime = std::chrono::minutes(5);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_SESSION_LIMITS_H_
