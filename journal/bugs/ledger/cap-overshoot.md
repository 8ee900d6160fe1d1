# A monthly cap was overshot by seconds of output, and without bound in an outage

**Found by** the audits of 0.6.0, by models. The documents accepted it.

**Symptom.** 32 streams against a cap of 20,000 calls were billed 1.1 million. While the ledger was down, running streams had no cap.

**Cause.** Only the ledger compared a bill with its cap: after a checkpoint, a run of maintenance and a poll.

**What is unavoidable.** Two gateways that cannot communicate each have a stream of the tenant, and R calls remain. Neither can tell
whether the other's client still reads. If each stops before R, a tenant below its cap is refused; otherwise the bill reaches 2R.
An exact cap therefore needs a commit before each token, or reservations that refuse a tenant below its cap. Clamping the bill would
break the billing formula. The delivery that crosses the cap is kept for the same reason: without it, the cap is never reached.

**Fix.** `MonthlySpending` adds a gateway's own deliveries to the usage that it has read, and ends the tenant's requests when that reaches
the cap. The count must never exceed the bill, because the error is not retryable. So a read is combined by maximum, not by sum, and a
superseded owner withdraws its count: its successor may deliver the same positions again.

**What remains.** A gateway learns of the others' deliveries only through the ledger, within 4 s. In an outage, each can deliver what
remained at its last read. Two designs were worked out, and neither was built, because both can refuse a tenant below its cap:

| Design | Why it overcounts |
|---|---|
| Gossip the deliveries | A dead gateway withdraws nothing, and the resume delivers its last second again. A report that arrives after a usage read counts twice. A partition still multiplies the rest |
| Give each gateway 1/G of the rest in an outage | A tenant whose streams are all on one gateway stops at 1/G |

**Tests.** `MonthlySpendingTest`, and `test_monthly_cap_ends_streams_during_an_outage`, whose case with two gateways is an expected failure.
`test_monthly_cap_ends_the_streams_of_all_gateways_within_4_seconds` measures the documented bound.

**Cost.** One usage query every 5 s for each active tenant with a cap, on each gateway.

**A count that forgot.** After 5 s without a delivery, a read replaced the count, although the usage omits running requests. With stalled readers, one
gateway billed 1.9 times the cap (the core tester, a model). The count now stays while a request that added to it runs.
Test: `RemembersAStreamThatStalls`.

**Bodies in transfer.** Since a body's text is checkpointed, its own checkpoint could reach the cap and reset it (the gateway tester, a model). The first
repair exempted every body in transfer, so a tenant could leave any number unread and read them long after the 4 s. The clients
tester, a model, was billed 6 times its cap that way. Only the body that
crosses the cap, and one whose tokens are all delivered, now continue. Test: `OnlyTheBodyThatCrossesTheCapContinues`.

**The tenant's state.** A gateway then refused a tenant up to 4 s before its admin API said `cap_reached`, and a test was changed to wait for that.
The admin API now reports the state that its gateway enforces, and the test is as before.

**With several gateways, that repair reset the crossing body too** (the gateway tester, a model): the ledger saw the crossing first, so no body had
it. The next repair gave the exemption to the first body that asked. The same tester showed that a stalled body took it from the crossing one, and that a lowered
cap granted it. One rule now replaces both repairs: the last body that added calls below the cap continues, if it did so within 8 s, and neither another delivery of its gateway
nor a change of the cap has reached the cap since. Tests: `MonthlySpendingTest`, `test_body_that_crosses_the_cap_of_several_gateways_is_delivered`.

The rule is exact with one gateway. With several, each can spare one body, which passes the documented bound
(the expected failure `test_body_that_has_not_crossed_the_cap_of_several_gateways_is_reset`), and of two bodies that are
read at once on one gateway it can spare the wrong one. The ledger compares sums once a second, and so cannot name the crossing request. Rejected on paper:

| Rule | Why |
|---|---|
| Reset every body | It bills text that nobody can parse |
| Spare bodies only while their clients read | It resets the crossing body of a client that pauses, which 0.6.0 delivers, and slow readers still pass the bound |
