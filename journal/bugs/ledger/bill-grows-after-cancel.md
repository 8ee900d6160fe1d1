# A cancel reported a bill that then grew, or the status `running`

**Found by** the fault harness, and reproduced by the delivery tester, a model. The documents accepted both.

| Symptom | Cause | Fix |
|---|---|---|
| After a resume, a cancel reported fewer tokens than were finally billed, without any fault | It waited for the current owner only. A superseded one was still collecting its client's acknowledgements | `superseded_owners` lists them until they settle, and a cancel waits up to 3 s for the live ones |
| A cancel answered 200 with `running`, while a resume got 409 | It waited for 5 s, but an owner that died in an outage keeps its lease for 12 s | It waits for the lease plus those 5 s. After that it answers a retryable 503, `cancel_pending` |

The longer wait alone failed. The cancel's polls and maintenance start on the same tick, so the expiry skipped the locked row every time.
A poll that changes nothing now takes no lock (`RepeatedCancelDoesNotDelayTheExpiry`).

"Live" first meant a lease that was renewed within 3 s. The core tester, a model, showed that no lease is that fresh after a stall of the ledger,
so a cancel reported 0 tokens and the bill became 500. It is now 5 s, counted from the end of an outage.

Answering within the documented 5 s after an outage would mean superseding an owner that may only be reconnecting. That once reported 80 of 242 tokens
([ledger-protocol.md](../../design/ledger-protocol.md)). We keep the right bill, and list the wait as a known issue
(`test_cancel_answers_within_5_seconds_after_an_outage`).

**What is unavoidable.** Only the owner has its client's acknowledgements, and nobody can tell a frozen or cut-off owner from a dead one.
A cancel can wait without bound, discard the evidence that arrives later, or let it raise the bill. The first is a hang, and the second
bills less than was delivered. So the bill still grows in that case, and when a superseded connection acknowledges after the 3 s. It never
exceeds what the client received.

**Tests.** `SupersededOwnerTest` and `OwnershipRaceTest.CancelStopsWaitingForASupersededOwner`;
`test_cancel_waits_for_the_lease_of_a_gateway_that_died_in_an_outage`. What remains has the expected failures
`test_cancel_reports_the_final_bill_while_the_owner_is_frozen` and `test_cancel_ends_the_request_of_a_frozen_owner_within_1_second`.

**Cost.** One row for each takeover. A cancel takes 3 s while a lost connection of its request lingers, and up to 17 s after an outage.
