#ifndef MOESERVE_LEDGER_MEMBER_PROMOTION_H_
#define MOESERVE_LEDGER_MEMBER_PROMOTION_H_

#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Applies the election rule as Patroni's pre_promote hook, and returns whether
// this member may lead. Patroni renews the leader key while this waits.
absl::StatusOr<bool> CheckPromotion(const MemberConfig& config);

// Tells the next CheckPromotion() that the last promotion has not failed.
void ForgetPromotionAttempt(const MemberConfig& config);

// Lets the reachable member with the newest WAL lead. The consent ends with
// this process, and with the next promotion.
absl::Status AcceptDataLoss(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_PROMOTION_H_
