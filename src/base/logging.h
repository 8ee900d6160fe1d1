#ifndef MOESERVE_BASE_LOGGING_H_
#define MOESERVE_BASE_LOGGING_H_

#include <string>

namespace moeserve {

// Sends spdlog's default logger to stderr as logfmt lines:
//
//   time=... level=info role=gateway message="accepted request_id=cmpl-1"
//
// The message is escaped, so its text cannot forge a field or a line. The
// SPDLOG_LEVEL environment variable sets the level.
void InitializeLogging(const std::string& role);

}  // namespace moeserve

#endif  // MOESERVE_BASE_LOGGING_H_
