#include "orchestrator/admission/fair_queue.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

class FairQueueTest : public testing::Test {
 protected:
  // Serves both tenants' backlogs, and returns the seconds that `second_` got.
  double ServeRequests(double total_seconds) {
    double second_seconds = 0;
    while (total_seconds > 0) {
      const bool is_second = queue_.GetStartTag(*second_, false) <
                             queue_.GetStartTag(*first_, false);
      const double seconds = is_second ? 0.01 : 0.2;
      queue_.RecordAdmission(is_second ? *second_ : *first_, false, seconds);
      second_seconds += is_second ? seconds : 0;
      total_seconds -= seconds;
    }
    return second_seconds;
  }

  FairQueue queue_;
  std::shared_ptr<TenantAccount> first_ = queue_.GetAccount(1, /*weight=*/1);
  std::shared_ptr<TenantAccount> second_ = queue_.GetAccount(2, /*weight=*/3);
};

TEST_F(FairQueueTest, SharesByWeightWhateverTheRequestSize) {
  EXPECT_NEAR(ServeRequests(100), 75, 1);
}

TEST_F(FairQueueTest, UseOfIdleCapacityIsNotHeldAgainstATenant) {
  for (int index = 0; index < 1000; ++index)
    queue_.RecordAdmission(*first_, false, 0.2);

  EXPECT_NEAR(ServeRequests(10), 7.5, 0.5);
}

TEST_F(FairQueueTest, KeepsDebtOfTenantBetweenItsRequests) {
  queue_.RecordService(*first_, 2);
  first_.reset();

  queue_.RemoveIdleAccounts();

  first_ = queue_.GetAccount(1, /*weight=*/1);
  EXPECT_NEAR(ServeRequests(3), 3, 0.02);
}

}  // namespace
}  // namespace moeserve
