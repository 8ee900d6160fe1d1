#include "gateway/request/ownership_machine.h"

#include <numeric>

#include "gateway/request_errors.h"
#include "gmock/gmock.h"

namespace moeserve::ownership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using BodyStatus = OwnershipMachine::BodyStatus;
using Phase = OwnershipMachine::Phase;
using std::chrono_literals::operator""ms;

class OwnershipMachineTest : public testing::Test {
 protected:
  static constexpr int kMaxTokens = 100;

  static RequestContent MakeContent() {
    return {.header = {.id = "new"},
            .generation = {.prompt = {1, 5, 6}, .max_tokens = kMaxTokens},
            .options = {.stream = true}};
  }

  RequestRecord MakeRecord(RequestStatus status, int token_count) const {
    RequestRecord record{.id = "old",
                         .body_hash = "hash",
                         .model_fingerprint = config_.fingerprint,
                         .prompt_token_count = 3,
                         .status = status,
                         .usage = {.completion_tokens = token_count},
                         .has_content = true,
                         .tokens = std::vector<TokenId>(token_count),
                         .payload = SerializePayload(content_)};
    std::iota(record.tokens.begin(), record.tokens.end(), 10);
    return record;
  }

  void Handle(Event event) {
    actions_ = machine_.HandleEvent(std::move(event), now_);
  }

  // Returns the first such action of the last event, or null.
  template <typename Value>
  const Value* FindAction() const {
    for (const Action& action : actions_) {
      if (const auto* value = std::get_if<Value>(&action)) return value;
    }
    return nullptr;
  }

  template <typename Value>
  Value GetAction() const {
    const Value* value = FindAction<Value>();
    EXPECT_NE(value, nullptr) << "state=" << machine_.GetStateName();
    return value != nullptr ? *value : Value();
  }

  std::string GetErrorCode() const {
    return machine_.error() ? machine_.error()->code : "";
  }

  void StartAccept(const std::string& key = "") {
    Handle(PostReceived{content_, {key, "hash"}});
    if (!key.empty()) Handle(RecordReturned{absl::NotFoundError("")});
    Handle(OutputChanged{});
    Handle(ClaimPermitted{});
  }

  // Owns a new request, whose first `token_count` tokens are generated.
  void OwnNewRequest(int token_count, const std::string& key = "") {
    StartAccept(key);
    Handle(ClaimReturned{Claim{Ownership{"new", 1}}});
    Handle(OutputChanged{token_count});
  }

  void StartTakeover(int start_position, const RequestRecord& record) {
    Handle(ResumeReceived{"old", start_position});
    Handle(RecordReturned{record});
    Handle(OutputChanged{static_cast<int>(record.tokens.size())});
    Handle(ClaimPermitted{});
  }

  void OwnResume(int start_position, const RequestRecord& record) {
    StartTakeover(start_position, record);
    Handle(ClaimReturned{Claim{Ownership{"old", 2}, record}});
  }

  void OwnCappedRequest(int granted_count, int token_count,
                        const std::string& key = "") {
    StartAccept(key);
    Handle(ClaimReturned{
        Claim{.ownership = Ownership{"new", 1}, .grant = {granted_count}}});
    Handle(OutputChanged{token_count});
  }

  // Returns the sent, required and maximum tokens of the last event's renewal.
  std::vector<int> GetRenewal() const {
    const auto* renewal = FindAction<RenewGrant>();
    if (renewal == nullptr) return {};
    return {renewal->request.sent_token_count,
            renewal->request.required_token_count,
            renewal->request.max_token_count};
  }

  void BecomeFollower(int token_count) {
    OwnNewRequest(token_count, "key");
    Handle(NoticeReceived{OwnerNotice::kSuperseded});
  }

  const ModelConfig config_{.layer_count = 24,
                            .vocabulary_size = 8192,
                            .context_length = 4096,
                            .fingerprint = 42};
  RequestContent content_ = MakeContent();
  OwnershipMachine machine_{config_, Tenant{.name = "tenant"}};
  TimePoint now_;
  std::vector<Action> actions_;
};

TEST_F(OwnershipMachineTest, DeliversNothingBeforeTheAcceptCommits) {
  StartAccept();
  ASSERT_TRUE(FindAction<AcceptRequest>());
  Handle(OutputChanged{5});
  EXPECT_EQ(machine_.GetDeliverableCount(), 0);

  Handle(ClaimReturned{Claim{Ownership{"new", 1}}});

  EXPECT_EQ(machine_.GetDeliverableCount(), 5);
}

TEST_F(OwnershipMachineTest, PublishesOnlyCommittedPositions) {
  OwnNewRequest(5);
  Handle(TokensDelivered{2});
  EXPECT_TRUE(GetAction<WriteCheckpoint>().should_report_commit);
  EXPECT_FALSE(FindAction<PublishPrefix>());

  Handle(PositionCommitted{2});

  EXPECT_EQ(GetAction<PublishPrefix>().billed_token_count, 2);
}

TEST_F(OwnershipMachineTest, DeliveryOfTheLastTokenOutranksAnError) {
  OwnNewRequest(5);
  Handle(OutputChanged{6, /*is_complete=*/true});

  Handle(ResponseEnded{6, MakeDisconnectError()});

  EXPECT_EQ(GetAction<WriteSettlement>().settlement.status,
            RequestStatus::kCompleted);
  EXPECT_FALSE(machine_.error());
}

TEST_F(OwnershipMachineTest, SettlesAnOwnershipThatArrivesAfterTheResponse) {
  StartAccept();
  Handle(ResponseEnded{0, MakeDisconnectError()});
  EXPECT_FALSE(FindAction<WithdrawAccept>());

  Handle(ClaimReturned{Claim{Ownership{"new", 1}}});

  EXPECT_EQ(GetAction<WriteSettlement>().token_count, 0);
  EXPECT_TRUE(machine_.IsIn<Settled>());
}

TEST_F(OwnershipMachineTest, WithdrawsTheAcceptOfARefusedRequest) {
  StartAccept();

  Handle(ResponseEnded{0, MakeLedgerUnavailableError()});

  EXPECT_TRUE(FindAction<WithdrawAccept>());
}

TEST_F(OwnershipMachineTest, AcceptThatMeetsItsKeyWaitsToTakeOver) {
  StartAccept("key");

  Handle(
      ClaimReturned{Claim{.record = MakeRecord(RequestStatus::kRunning, 2)}});

  EXPECT_TRUE(machine_.IsIn<Prepared>());
  EXPECT_EQ(machine_.content().header.id, "old");
  Handle(ClaimPermitted{});
  EXPECT_TRUE(FindAction<TakeOverRequest>());
}

TEST_F(OwnershipMachineTest, RepeatOfAnUndoneRequestUsesItsOwnContent) {
  content_.generation.sampling.seed = 1;
  const RequestRecord record = MakeRecord(RequestStatus::kRunning, 0);
  content_.generation.sampling.seed = 2;
  content_.generation.prompt.push_back(7);  // A referenced answer has grown.
  content_.should_retain_output = true;
  StartAccept("key");
  Handle(ClaimReturned{Claim{.record = record}});
  ASSERT_EQ(machine_.content().generation.sampling.seed, 1);
  Handle(ClaimPermitted{});

  Handle(ClaimReturned{absl::NotFoundError("")});

  EXPECT_TRUE(FindAction<StartGeneration>());
  EXPECT_EQ(machine_.content().header.id, "new");
  EXPECT_EQ(SerializePayload(machine_.content()), SerializePayload(content_));
  EXPECT_TRUE(machine_.content().should_retain_output);
}

TEST_F(OwnershipMachineTest, PostThatCanOnlyRepeatFailsIfTheRecordIsUndone) {
  Handle(PostReceived{.content = content_,
                      .idempotency_key = {"key", "hash"},
                      .new_request_error = ApiError{.code = "unresolved"}});
  Handle(RecordReturned{MakeRecord(RequestStatus::kRunning, 0)});
  Handle(ClaimPermitted{});

  Handle(ClaimReturned{absl::NotFoundError("")});

  EXPECT_FALSE(FindAction<StartGeneration>());
  EXPECT_EQ(GetErrorCode(), "unresolved");
  EXPECT_FALSE(machine_.is_recorded());
}

TEST_F(OwnershipMachineTest, KeyedPostGeneratesWhileTheLedgerIsStalled) {
  Handle(PostReceived{.content = content_,
                      .idempotency_key = {"key", "hash"},
                      .is_ledger_stalled = true});

  EXPECT_NE(FindAction<StartGeneration>(), nullptr);
  EXPECT_EQ(FindAction<LookUpRequest>(), nullptr);
}

TEST_F(OwnershipMachineTest, RefusedPostWithoutALookupMayStillBeARepeat) {
  Handle(PostReceived{.content = content_,
                      .idempotency_key = {"key", "hash"},
                      .is_ledger_stalled = true});

  Handle(GenerationFailed{{.http_status = 503, .code = "overloaded"}});

  EXPECT_NE(FindAction<LookUpRequest>(), nullptr);
  EXPECT_EQ(GetErrorCode(), "");
  Handle(RecordReturned{absl::NotFoundError("")});
  EXPECT_EQ(GetErrorCode(), "overloaded");
}

TEST_F(OwnershipMachineTest, ResumeReplaysOnlyAfterItsTakeover) {
  const RequestRecord record = MakeRecord(RequestStatus::kRunning, 2);
  Handle(ResumeReceived{"old", 5});
  Handle(RecordReturned{record});
  EXPECT_FALSE(FindAction<StartReplay>());
  Handle(OutputChanged{2});
  Handle(ClaimPermitted{});
  EXPECT_FALSE(FindAction<StartReplay>());

  Handle(ClaimReturned{Claim{Ownership{"old", 2}, record}});

  EXPECT_TRUE(FindAction<StartReplay>());
  Handle(OutputChanged{4});
  EXPECT_EQ(machine_.GetPhase(), Phase::kPreparing);
  EXPECT_FALSE(FindAction<WriteCheckpoint>());
  Handle(OutputChanged{5});
  EXPECT_EQ(machine_.GetPhase(), Phase::kReady);
  EXPECT_EQ(GetAction<WriteCheckpoint>().token_count, 5);
}

TEST_F(OwnershipMachineTest, PositionPastTheEndBillsNothing) {
  RequestRecord record = MakeRecord(RequestStatus::kFailed, 2);
  record.error = {"gateway_lost", "message"};
  OwnResume(9, record);

  Handle(OutputChanged{8, /*is_complete=*/true});
  ASSERT_EQ(machine_.error().value_or(ApiError()).http_status, 400);
  Handle(ResponseEnded{0, machine_.error()});

  EXPECT_EQ(GetAction<WriteSettlement>().token_count, 0);
  EXPECT_EQ(GetAction<WriteSettlement>().settlement.error.code, "gateway_lost");
}

TEST_F(OwnershipMachineTest, CancelDuringTheReplayIsAnError) {
  OwnResume(9, MakeRecord(RequestStatus::kRunning, 2));

  Handle(NoticeReceived{OwnerNotice::kCancelRequested});
  Handle(ResponseEnded{0, machine_.error()});
  EXPECT_EQ(GetAction<WriteSettlement>().token_count, 0);
  Handle(SettlementReturned{Outcome{RequestStatus::kCancelled}});

  EXPECT_EQ(GetErrorCode(), kRequestCancelled);
}

TEST_F(OwnershipMachineTest, FollowerDeliversOnlyRecordedTokens) {
  BecomeFollower(5);
  EXPECT_TRUE(FindAction<ReleaseQuota>());
  EXPECT_EQ(GetAction<ReadRecord>().time, now_ + 200ms);

  Handle(RecordReturned{MakeRecord(RequestStatus::kRunning, 3)});
  EXPECT_EQ(machine_.GetDeliverableCount(), 3);
  Handle(RecordReturned{MakeRecord(RequestStatus::kRunning, 8)});
  EXPECT_EQ(GetAction<LoadTokens>().tokens.size(), 8);
  Handle(OutputChanged{8});

  EXPECT_EQ(machine_.GetDeliverableCount(), 8);
}

TEST_F(OwnershipMachineTest, FollowerNeverClaimsFromAStalledOwner) {
  BecomeFollower(5);
  for (int read_count = 0; read_count < 1000; ++read_count) {
    now_ += 200ms;

    Handle(RecordReturned{MakeRecord(RequestStatus::kRunning, 3)});

    ASSERT_THAT(actions_,
                ElementsAre(testing::VariantWith<ReadRecord>(testing::_)));
  }
}

TEST_F(OwnershipMachineTest, FollowerOfAFailedOwnerMayRepeatItsPost) {
  BecomeFollower(5);

  Handle(RecordReturned{MakeRecord(RequestStatus::kFailed, 3)});

  const ApiError error = machine_.error().value_or(ApiError());
  EXPECT_TRUE(error.retryable);
  EXPECT_FALSE(error.may_continue_elsewhere);
  Handle(ResponseEnded{4, error});
  EXPECT_EQ(GetAction<WriteSettlement>().token_count, 4);
  EXPECT_EQ(GetAction<WriteSettlement>().ownership.epoch, 1);
}

TEST_F(OwnershipMachineTest, FollowerGeneratesLogprobsOnlyAfterTheOwner) {
  content_.generation.sampling.top_logprob_count = 1;
  BecomeFollower(5);

  Handle(RecordReturned{MakeRecord(RequestStatus::kRunning, 8)});
  EXPECT_FALSE(FindAction<LoadTokens>() || FindAction<StartReplay>());
  Handle(RecordReturned{MakeRecord(RequestStatus::kCompleted, 9)});
  EXPECT_TRUE(FindAction<StartReplay>());
  Handle(OutputChanged{9, /*is_complete=*/true});
  EXPECT_TRUE(FindAction<ReleaseQuota>());
}

TEST_F(OwnershipMachineTest, SupersededBodyWaitsForTheRecordOfItsTokens) {
  content_.options.stream = false;
  BecomeFollower(5);
  Handle(OutputChanged{5, /*is_complete=*/true});
  EXPECT_FALSE(machine_.CanDeliver());

  Handle(RecordReturned{MakeRecord(RequestStatus::kCompleted, 5)});

  EXPECT_TRUE(machine_.CanDeliver());
}

TEST_F(OwnershipMachineTest, SupersededCompletionReadsItsUsage) {
  OwnNewRequest(5);
  Handle(OutputChanged{5, /*is_complete=*/true});
  Handle(ResponseEnded{5});

  Handle(SettlementReturned{absl::AbortedError("")});
  EXPECT_EQ(GetAction<ReadRecord>().time, now_);
  Handle(RecordReturned{MakeRecord(RequestStatus::kCompleted, 5)});

  EXPECT_TRUE(machine_.IsIn<Settled>());
  EXPECT_FALSE(machine_.error());
  EXPECT_EQ(machine_.usage().completion_tokens, 5);
}

TEST_F(OwnershipMachineTest, DeniedAcceptIsARefusal) {
  StartAccept();

  Handle(ClaimReturned{Claim{.grant = {0, GrantDenial::kCapReached}}});

  EXPECT_EQ(GetErrorCode(), kInsufficientQuota);
  EXPECT_FALSE(machine_.is_recorded());
}

TEST_F(OwnershipMachineTest, StreamRenewsItsGrantBeforeItsNextToken) {
  OwnCappedRequest(/*granted_count=*/3, /*token_count=*/3);
  Handle(TokensWritten{2});
  EXPECT_THAT(GetRenewal(), IsEmpty());

  Handle(TokensWritten{3});

  EXPECT_THAT(GetRenewal(), ElementsAre(3, 4, kMaxTokens));
  Handle(OutputChanged{9});
  EXPECT_THAT(GetRenewal(), IsEmpty());
  EXPECT_EQ(machine_.GetDeliverableCount(), 3);
  Handle(GrantReturned{Grant{7}});
  EXPECT_EQ(machine_.GetDeliverableCount(), 7);
}

TEST_F(OwnershipMachineTest, StreamEndsAtAReachedCap) {
  OwnCappedRequest(/*granted_count=*/3, /*token_count=*/5);
  Handle(TokensWritten{3});

  Handle(GrantReturned{Grant{3, GrantDenial::kCapReached}});

  EXPECT_EQ(GetErrorCode(), kInsufficientQuota);
}

TEST_F(OwnershipMachineTest, StreamWaitsForAReservedCapUntilItsTimeout) {
  OwnCappedRequest(/*granted_count=*/3, /*token_count=*/5);
  Handle(TokensWritten{3});
  const TimePoint start_time = now_;

  for (int count = 0; count < 1000; ++count) {
    Handle(GrantReturned{Grant{3, GrantDenial::kCapReserved}});
    if (machine_.error()) break;
    now_ = GetAction<StartGrantDelay>().time;
    Handle(GrantDelayElapsed{});
    ASSERT_THAT(GetRenewal(), ElementsAre(3, 4, kMaxTokens));
  }

  EXPECT_EQ(now_ - start_time, std::chrono::seconds(60));
  EXPECT_EQ(GetErrorCode(), "rate_limit_exceeded");
}

TEST_F(OwnershipMachineTest, FollowerReleasesItsUnsentGrantOnce) {
  OwnCappedRequest(/*granted_count=*/4, /*token_count=*/5, "key");
  Handle(TokensWritten{2});

  Handle(NoticeReceived{OwnerNotice::kSuperseded});

  EXPECT_THAT(GetRenewal(), ElementsAre(2, 2, 2));
  Handle(GrantReturned{absl::UnavailableError("")});
  EXPECT_TRUE(FindAction<StartGrantDelay>());
  Handle(GrantDelayElapsed{});
  EXPECT_THAT(GetRenewal(), ElementsAre(2, 2, 2));
  Handle(GrantReturned{absl::AbortedError("")});
  EXPECT_THAT(actions_, IsEmpty());
  EXPECT_FALSE(machine_.error());
}

TEST_F(OwnershipMachineTest, NewCapSuspendsTheGrantUntilItIsRenewed) {
  OwnNewRequest(5);
  Handle(TokensWritten{2});

  Handle(TenantUpdated{1000});

  EXPECT_THAT(GetRenewal(), ElementsAre(2, 3, kMaxTokens));
  Handle(GrantReturned{absl::UnavailableError("")});
  EXPECT_EQ(machine_.GetDeliverableCount(), 2);
  EXPECT_TRUE(FindAction<StartGrantDelay>());
}

TEST_F(OwnershipMachineTest, OnlyALowerOrReachedCapRenewsAGrant) {
  OwnNewRequest(5);
  Handle(TenantUpdated{1000});
  Handle(GrantReturned{Grant{9}});

  for (const auto& [update, is_renewed] :
       {std::pair{TenantUpdated{2000}, false},
        {{1999}, true},
        {{1999, /*is_cap_reached=*/true}, true},
        {{1999, /*is_cap_reached=*/false}, false}}) {
    Handle(update);
    ASSERT_EQ(FindAction<RenewGrant>() != nullptr, is_renewed);
    if (is_renewed) Handle(GrantReturned{Grant{9}});
  }
}

TEST_F(OwnershipMachineTest, OnlyARenewalAfterADenialIsARepeat) {
  OwnCappedRequest(/*granted_count=*/3, /*token_count=*/5);
  Handle(TokensWritten{3});
  EXPECT_FALSE(GetAction<RenewGrant>().request.is_repeat);

  Handle(GrantReturned{Grant{3, GrantDenial::kCapReserved}});
  Handle(GrantDelayElapsed{});
  EXPECT_TRUE(GetAction<RenewGrant>().request.is_repeat);

  Handle(GrantReturned{absl::UnavailableError("")});
  Handle(GrantDelayElapsed{});
  EXPECT_FALSE(GetAction<RenewGrant>().request.is_repeat);
}

TEST_F(OwnershipMachineTest, CapThatIsSetDuringTheClaimRenewsItsGrant) {
  StartAccept();
  Handle(OutputChanged{5});
  Handle(TenantUpdated{1000});

  Handle(ClaimReturned{Claim{Ownership{"new", 1}}});

  EXPECT_THAT(GetRenewal(), ElementsAre(0, 1, kMaxTokens));
  EXPECT_EQ(machine_.GetDeliverableCount(), 0);
}

TEST_F(OwnershipMachineTest, BodyNeedsItsWholeGrantBeforeItsFirstByte) {
  content_.options.stream = false;
  OwnCappedRequest(/*granted_count=*/3, /*token_count=*/5);
  EXPECT_EQ(machine_.GetBodyStatus(), BodyStatus::kPending);
  Handle(OutputChanged{6, /*is_complete=*/true});
  EXPECT_EQ(machine_.GetBodyStatus(), BodyStatus::kNeedsGrant);

  Handle(GrantPermitted{});

  EXPECT_THAT(GetRenewal(), ElementsAre(0, 6, 6));
  EXPECT_FALSE(machine_.CanDeliver());
  Handle(GrantReturned{Grant{6}});
  EXPECT_EQ(machine_.GetBodyStatus(), BodyStatus::kDeliverable);
  Handle(TokensWritten{6});
  Handle(TenantUpdated{1, /*is_cap_reached=*/true});
  EXPECT_THAT(actions_, IsEmpty());
}

TEST_F(OwnershipMachineTest, CancelledBodyEndsAtItsGrant) {
  content_.options.stream = false;
  OwnCappedRequest(/*granted_count=*/3, /*token_count=*/5);

  Handle(NoticeReceived{OwnerNotice::kCancelRequested});

  EXPECT_TRUE(machine_.CanDeliver());
  EXPECT_EQ(machine_.GetDeliverableCount(), 3);
}

TEST_F(OwnershipMachineTest, ClaimedPositionIsBilledOnlyWithinTheGrant) {
  const RequestRecord record = MakeRecord(RequestStatus::kFailed, 2);
  StartTakeover(9, record);
  Handle(ClaimReturned{
      Claim{.ownership = Ownership{"old", 2}, .record = record, .grant = {0}}});
  EXPECT_THAT(GetRenewal(), ElementsAre(2, 3, kMaxTokens));
  Handle(GrantReturned{Grant{5}});

  Handle(OutputChanged{9});

  EXPECT_EQ(GetAction<WriteCheckpoint>().token_count, 5);
  EXPECT_THAT(GetRenewal(), ElementsAre(5, 6, kMaxTokens));
  Handle(GrantReturned{Grant{5, GrantDenial::kCapReached}});
  EXPECT_EQ(machine_.GetPhase(), Phase::kPreparing);
  EXPECT_EQ(GetErrorCode(), kInsufficientQuota);
}

TEST_F(OwnershipMachineTest, DeliveryOfAMissingTokenBreaksAnInvariant) {
  OwnNewRequest(5);

  Handle(TokensDelivered{6});

  EXPECT_THAT(GetAction<ReportBrokenInvariant>().description,
              testing::HasSubstr("state=Owning"));
  EXPECT_FALSE(FindAction<WriteCheckpoint>());
  EXPECT_TRUE(machine_.error().value_or(ApiError()).retryable);
  Handle(ResponseEnded{6, machine_.error()});
  EXPECT_EQ(GetAction<WriteSettlement>().token_count, 5);
}

TEST_F(OwnershipMachineTest, SecondClaimBreaksAnInvariant) {
  BecomeFollower(5);

  Handle(ClaimPermitted{});

  EXPECT_THAT(
      actions_,
      ElementsAre(testing::VariantWith<ReportBrokenInvariant>(testing::_)));
  EXPECT_EQ(GetErrorCode(), "internal_error");
}

}  // namespace
}  // namespace moeserve::ownership
