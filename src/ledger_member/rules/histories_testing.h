#ifndef MOESERVE_LEDGER_MEMBER_RULES_HISTORIES_TESTING_H_
#define MOESERVE_LEDGER_MEMBER_RULES_HISTORIES_TESTING_H_

#include <string>

#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {

inline std::string FormatTestSegment(uint32_t timeline, uint64_t number) {
  return History(timeline).FormatSegment(number);
}

// Timeline 2 was abandoned.
inline History MakeFailoverHistory() {
  return History(3, "1\t0/5000100\tno recovery target specified\n");
}

// A restore from MakeFailoverHistory() that has stopped at `lsn`.
inline History MakeRestoreHistory(const std::string& lsn = "1/2000000") {
  return History(4, MakeFailoverHistory().content() + "\n3\t" + lsn +
                        "\tbefore 2027-01-31 09:00:00+00\n");
}

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_HISTORIES_TESTING_H_
