# One owner for each request, as a state machine

## Problem

Several connections competed for one request. In 0.7.0:

| Id | Bug | Cause |
|---|---|---|
| O23 | A tenant ran two or three times `max_streams` | A resume replayed before it took over, beside the connection that it replaced |
| O51 | A lost connection with an `Idempotency-Key` kept its slot for 60 s | It waited to take its request back |
| O52, O53 | Such a connection ended a resume that was delivering, or only slow | It guessed from the recorded position that the owner had stalled |
| O76 | A request stayed `failed` although its client had the whole response | Only the current epoch could complete it |

Each earlier fix added a condition to the rule for taking a request back. `RequestRunner` had six phases, five booleans and four optionals,
`kClaiming` meant three states, and no test of it ran without PostgreSQL.

## Design

The newest claim wins for good. `OwnershipMachine` has eleven states, takes an event and the time, and returns actions. `RequestRunner` executes them.
A connection obtains at most one ownership, and generates nothing for a recorded request before it. The machine checks in every build that only
granted or recorded positions are written and billed. A broken invariant is logged, and ends that request with a retryable error.

What does a superseded connection with a key do?

| Option | Verdict |
|---|---|
| End it, like one without a key | Rejected. Two clients that retry supersede each other for as long as the output takes longer than their retry delay |
| Let it generate and deliver under its old epoch | Rejected. It needs a slot and a grant, which is O23 again |
| Follow the recorded tokens | Chosen. They are already billed, so it needs no slot, grant or claim |
| Follow, but end after some seconds without progress | Rejected. A body, or a resume from an earlier position, records no progress, so the client's retry would be O52 again. The owner's own timeouts bound the wait |

The plan left five cases open:

- **Followers without a slot are unbounded.** Each repeat of one key frees the previous slot, and each follower reads the ledger five times a second. So a
  gateway keeps `max_streams` of them for a tenant, and at least 16. Further ones end.
- **Logprobs are not recorded.** Generating them beside the owner is O23. A follower waits for the completion, takes a slot only if one is free, and returns
  it whenever its client stops reading. Keeping the slot like a reread would be O51.
- **Two repeats could each own a part of an array**, and then wait for each other, because a body is recorded only once it is sent. An accept that met its
  key used to take over by itself. Now all takeovers of a response share a transaction, after its accepts. A resume of one prompt, or a partly restored
  array, can still divide it; that connection ends with a retryable error.
- **A position past the end** is often known only after the replay, which now follows the takeover. The position is recorded only once it is known to exist, and the
  request gets its previous error back. The earlier connection is lost; it can resume.
- **O76.** I expected following to fix it, but it made it worse: a connection that is superseded just after its last byte could no longer claim the
  request to complete it. So in the ledger, the delivery of the last token completes a request under any epoch.

A stream renews its grant when it has written its last granted token, so the commit overlaps the generation of the next token. Renewing earlier
would stop it sooner, because a renewal first releases the unused part.

## Cost

- A follower lags by a checkpoint, about 1 s. If the owner's client is lost, the follower waits for the send timeout, and must then retry. In 0.7.0 it continued after 2 s.
- The two connections still overlap from the resume's admission until the notice, about 0.2 s. So a resume whose request has a slot is still admitted up to twice the limit.
- The code grew. The change of ownership added 1,371 lines of source and deleted 659; grants added 663 and deleted 353, mostly by dividing one file. About 320 of the
  new lines only declare events, actions and states. Deleted: `ClaimIfEndedOrStalled`, `ShouldClaimAgain`, `kOwnerStallTimeout`, the check of the client's
  acknowledgements, the gateway's use of `RaisePosition`, and the quota's count of slots for each request.

## Tests

`OwnershipMachineTest` needs no database. These failed on 0.7.0: `test_resume_and_its_earlier_connection_stay_within_max_streams` (O23),
`test_lost_connection_with_a_key_frees_its_slot_when_its_request_completes` (O51), `KeyedConnectionLeavesADeliveringResume` (O52),
`test_keyed_body_leaves_a_stalled_resume` (O53) and `test_superseded_body_that_is_read_to_its_end_completes_its_request` (O76).

## Cost on `peak`

The median CPU time of gateways and ledger changed by +4%, with overlapping ranges; [design/costs-on-peak.md](costs-on-peak.md) has the runs.
