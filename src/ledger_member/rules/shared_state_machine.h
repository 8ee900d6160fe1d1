#ifndef MOESERVE_LEDGER_MEMBER_RULES_SHARED_STATE_MACHINE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_SHARED_STATE_MACHINE_H_

#include <mutex>
#include <utility>

#include "ledger_member/rules/state_machine.h"

namespace moeserve::ledger_member {

// Lets the monitor's threads call one state machine.
class SharedStateMachine {
 public:
  explicit SharedStateMachine(std::string name) : machine_(std::move(name)) {}

  // Holds the lock until the end of the caller's full expression, which must
  // therefore perform no I/O.
  auto operator->() {
    struct Access {
      MemberStateMachine* operator->() const { return machine; }

      std::unique_lock<std::mutex> lock;
      MemberStateMachine* machine;
    };
    return Access{std::unique_lock(mutex_), &machine_};
  }

 private:
  std::mutex mutex_;
  MemberStateMachine machine_;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_SHARED_STATE_MACHINE_H_
