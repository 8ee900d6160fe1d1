// Random sequences of calls have the same results on PostgreSQL and in memory.

#include <fmt/format.h>

#include <random>
#include <vector>

#include "storage/ledger/in_memory/contract_fixture_testing.h"

namespace moeserve::in_memory {
namespace {

class DifferentialTest : public ContractFixture,
                         public testing::WithParamInterface<int> {
 protected:
  // Returns the result of each call, and the records after it.
  std::vector<std::string> RunSequence(Backend backend) {
    constexpr int kCallCount = 120;
    UseBackend(backend);
    gateway_ = &AddGateway();
    random_.seed(GetParam());
    ids_.clear();
    owners_.clear();
    // The slices of grants may differ, so no renewal asks for one. An accept's
    // is one token at this cap.
    if (GetParam() % 2 == 1)
      UpdateTenant(*gateway_, {.monthly_expert_calls = 6000});
    RunUntil([&] { return gateway_->ledger->IsAvailable(); });
    std::vector<std::string> results;
    for (int index = 0; index < kCallCount; ++index) {
      results.push_back(MakeRandomCall());
      RunUntil([&] { return !gateway_->ledger->HasPendingWrites(); });
      for (const std::string& id : GetRecentIds())
        results.back() += "; " + FormatRecord(Find(*gateway_, id).value());
    }
    return results;
  }

 private:
  struct Owner {
    Ownership ownership;
    int granted_count = 0;
    bool has_checkpoint = false;  // A second one would wait for its interval.
  };

  static std::string FormatRecord(const RequestRecord& record) {
    return fmt::format("{} {} cancel={} tokens={} billed={} final={}",
                       GetStatusName(record.status), record.error.code,
                       record.is_cancel_requested, record.tokens.size(),
                       record.usage.expert_calls, record.is_usage_final);
  }

  static std::string FormatGrant(const Grant& grant) {
    return grant.denial
               ? fmt::format("denial={}", static_cast<int>(*grant.denial))
               : fmt::format("grant={}", grant.token_count);
  }

  int DrawIndex(size_t count) { return static_cast<int>(random_() % count); }

  std::span<const std::string> GetRecentIds() const {
    return std::span(ids_).last(std::min<size_t>(ids_.size(), 3));
  }

  std::string MakeRandomCall() {
    const int choice = DrawIndex(10);
    if (choice == 0 || ids_.empty()) return AcceptRequest();
    const std::string& id = GetRecentIds()[DrawIndex(GetRecentIds().size())];
    if (choice == 1 && DrawIndex(3) == 0) return CancelRequest(id);
    if (choice <= 3 || owners_.empty())
      return "takeover " + AddClaim(TakeOver(*gateway_, id));
    const auto owner = owners_.begin() + DrawIndex(owners_.size());
    const int token_count =
        DrawIndex(1 + std::min(owner->granted_count, kMaxTokens));
    if (choice <= 5) return RenewOwner(*owner, token_count);
    if (choice <= 7 && token_count > 0 &&
        !std::exchange(owner->has_checkpoint, true)) {
      gateway_->ledger->Checkpoint(owner->ownership, MakeTokens(token_count));
      return "checkpoint";
    }
    const Ownership ownership = owner->ownership;
    owners_.erase(owner);
    const auto outcome = Settle(
        *gateway_, ownership, token_count,
        DrawIndex(5) == 0 ? RequestStatus::kCompleted : RequestStatus::kFailed);
    return "settlement " + absl::StatusCodeToString(outcome.status().code());
  }

  std::string AcceptRequest() {
    const std::string key =
        DrawIndex(2) == 0 ? "" : std::to_string(DrawIndex(3));
    const Claim claim =
        Call<Claim>(*gateway_, &Ledger::Accept, MakeKeyedRequest(key)).value();
    if (claim.ownership) ids_.push_back(claim.ownership->request_id);
    return "accept " + AddClaim(claim);
  }

  std::string AddClaim(const Claim& claim) {
    if (!claim.ownership)
      return claim.grant.denial ? FormatGrant(claim.grant) : "none";
    owners_.push_back({*claim.ownership, claim.grant.token_count});
    return fmt::format("epoch={} {}", claim.ownership->epoch,
                       FormatGrant(claim.grant));
  }

  // The result of the cancel depends on later calls.
  std::string CancelRequest(const std::string& id) {
    gateway_->ledger->Cancel(tenant_id_, id, [](const auto& /*record*/) {});
    RunUntil([&] {
      const RequestRecord record = Find(*gateway_, id).value();
      return record.is_cancel_requested ||
             record.status == RequestStatus::kCancelled ||
             record.status == RequestStatus::kCompleted;
    });
    return "cancel";
  }

  std::string RenewOwner(Owner& owner, int sent_count) {
    const int required_count = sent_count + 1 + DrawIndex(4);
    const auto grant = RenewGrant(*gateway_, owner.ownership,
                                  {sent_count, required_count, required_count});
    owner.granted_count = grant.ok() ? grant->token_count : sent_count;
    return "renewal " + (grant.ok() ? FormatGrant(*grant) : "aborted");
  }

  Gateway* gateway_ = nullptr;
  std::mt19937 random_;
  std::vector<std::string> ids_;
  std::vector<Owner> owners_;
};

TEST_P(DifferentialTest, BackendsAgree) {
  const std::vector<std::string> expected = RunSequence(Backend::kPostgres);

  const std::vector<std::string> actual = RunSequence(Backend::kInMemory);

  for (size_t index = 0; index < expected.size(); ++index)
    ASSERT_EQ(actual[index], expected[index]) << "call " << index;
}

INSTANTIATE_TEST_SUITE_P(Seeds, DifferentialTest, testing::Range(0, 4));

}  // namespace
}  // namespace moeserve::in_memory
