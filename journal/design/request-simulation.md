# Simulating the request path

## Problem

The simulation of 0.7.0 ran routing and scheduling, but no runner, responder, quota or ledger. Most entries of this journal are bugs in
those four, and the fixes of the monthly cap's estimate bred five more. The runner's tests needed PostgreSQL and real time: the 103 tests of
`gateway_test` took 165 s on busy cores, and each tried one interleaving.

## Options

| Where to replace the ledger | What is real | Verdict |
|---|---|---|
| Nowhere: PostgreSQL | Everything | Not repeatable, and a lease takes real seconds. That is the fault harness |
| Below the client, at the statements | Also `RequestOwner`, the undoer and the relay | Not built. It needs interfaces for `postgres::Worker`, `Spool` and each statement, in classes that were being rewritten at the same time. It is the next step if bugs turn up in the client |
| At `RequestLog` | The gateway from the router on | Built. The model repeats the SQL and the client in 1,900 lines, so it can drift from them |

Against drift, one suite of contract tests runs on both, and random sequences of 120 calls must give equal results and records on both.
Neither crosses a month's end, because PostgreSQL's clock cannot be set from a test.

The event queue, processes and network are those of the cluster simulation. A killed gateway is a process that is paused for good, whose objects are
destroyed. Production code needed four changes and has no switch: `Timer` for five Asio timers, `GetUnixTime()` for a request's creation
time, no CPU time in simulated time, and responders ordered by arrival instead of by address. Request ids stay random. With one orchestrator they decide
nothing, and the trace names requests by number, so `GenerateRandomBytes()` needs no hook.

## The first version found too little

It passed 10,000 seeds as soon as its own mistakes were corrected, which proved little. So fixes were removed one at a time, by temporary patches. With uniform
scenarios, the removed fix of `max_streams` failed 1 seed in 1,000, or none. Three things hid it:

- Few seeds had a small `max_streams`, concurrent resumes and no fault at once. Half of the seeds now stress one promise: streams, caps or access.
- Sessions could overlap for 1 s, and many streams are shorter. Only a session with a full KV page outlives its slot that long, so the others get 0.3 s.
- The bound on a bill allowed the largest body of the scenario, sent or not. It now allows the largest that was sent or granted.

| Removed fix | Patch, in `src/gateway/` | Rule | Failed seeds of 1,000, uniform | Of 1,000, final | First seeds |
|---|---|---|---|---|---|
| **O8**: deliver only what is granted | `request/ownership_claims.cc`: both `Owning` states start with `kUnlimitedGrant`, so only the tenant's state stops them | `cap_exceeded` | 13 | 79 | 21, 30, 33 |
| **O23**: take over before the replay | `PrepareTakeover()` emits `StartReplay`, and `Prepared` counts as `kPreparing` until the start position | `max_streams` | 0 | 6 | 50, 52, 116 |
| **O23**: a superseded connection frees its slot | `request/ownership_delivery.cc`: only a cancel's notice emits `ReleaseQuota` | `max_streams` | 1 | 12 | 52, 110, 116 |
| A takeover checks the key | `request_runner.cc` passes no key id | `revoked_key` | 1 | 2 | 48, 468 |
| A refusal withdraws its accept | No `WithdrawAccept` | `refused_but_recorded` | 5 | 5 | 409, 534, 579 |
| A superseded owner bills its deliveries | It settles with 0 tokens | `underbilled` | Not run | 25 | 13, 80, 85 |
| A resume's position needs a grant | `CountResumedTokens()` ignores it | `cap_exceeded`, `leak`, `no_outcome` | 2 | 3 | 399, 636, 672 |
| A follower writes only recorded positions | It has no limit | `cap_exceeded` | 0 | 2 | 39, 248 |
| A changed cap renews the grants | `is_grant_stale_` stays false | `cap_exceeded` | 0 | 0; 19 of 10,000 | 1494, 1509 |
| A claim that returns after its response is settled | No `WriteSettlement` | `leak` | 0 | 0 of 10,000 | |

The seeds are those of commit 38460e4; other code draws other numbers. Seed 21 bills 6,972 calls against a cap of 4,457. O8 is the overshoot of a cap by gateways that deliver first and
learn of the cap later. O23 is a resume that generates beside its earlier connection, beyond `max_streams`.

The last patch is in effect not found: one seed of 2,000 failed on an earlier commit, and none since. It needs a response that has ended while its runner still exists.
The unlimited follower first looked harmless, because its old epoch bills what it writes. The tighter bound showed that it passes the cap.

## Bugs found

Each of the first four has a regression test. Only the fourth needs a fault.

| Bug | Failed seeds | Fix |
|---|---|---|
| A request of the previous month waited for its own calls. They were reserved in the current month but would be billed in the past one, so its renewal got the retryable denial for 60 s, and each resume gained a few tokens | 3 of 20,000 | Such a denial closes the past month |
| A resume was admitted beyond `max_streams`, because its takeover would free a slot. But the request was completed, so it superseded nobody, and regenerated its logprobs beside the other connection | 4 of 30,000 | A reread generates only in a free slot |
| An unacknowledged response takes its slot again after 0.6 s, even if others have filled the limit. Its resume replaced that slot, and generated beyond `max_streams` | 1 of 100,000 | Such a slot can be replaced only while the tenant is within its limit. Never allowing it would block the resume of a lost connection until the send timeout |
| A listed accept was cancelled while its undo was pending. A repeat of the array reported the prompt as cancelled, and the undo then deleted it | 1 of 100,000 | The undo ends a cancelled request instead of deleting it |
| A first cap was set while streams ran. One request got a slice before another gateway had reported its deliveries, and used it 1.5 s later, although the manual said that a cap applies within 1 s | 1 of 200,000 | None in the code: the manual and the rule now allow that slice, which ends when the tenant's state follows, within 4 s. Denying grants until every owner has reported would stall all streams of the tenant, for a whole lease if a gateway is dead |

While the estimate of caps still ran beside the grants, 1% of the seeds got the final `insufficient_quota` before the ledger had recorded the cap's calls.

## Wrong guesses in the checker

- A gateway writes `[DONE]` and errors to connections that are already closed. The bill at `[DONE]` is checked only if the client reads it.
- The first sanitizer run found that the simulation itself destroyed the gateways' hosts before the orchestrator's connections to them.
- A resume of a request without `stream` has no `usage`.
- A body's grant outlives a lost gateway, and resumes of its prompts then use it as streams. The excess is that one body, although it was never sent.
- A gateway that is killed between the commit of an accept and its reply has no spool record, so the grant stays until it expires.

## Result

Seeds 1 to 100,000 pass on commit cdf0e1a, in 255 s on four busy cores with `-Og`: 5.7 ms of CPU time for each. They have 89 kinds of events and outcomes:

| Event | Count |
|---|---|
| Accepts; of them undone | 430,480; 4,370 |
| Keyed repeats, resumes, cancels | 471,315, 646,992, 58,077 |
| Takeovers of a running and of a failed request | 266,387, 122,595 |
| Requests that were completed, were cancelled, or failed at the cap | 365,349, 26,224, 42,928 |
| Month ends; changes of a cap | 30,050; 13,229 |
| Key rotations, suspensions | 29,638, 15,601 |
| Each of the eight kinds of faults | 19,007 to 19,328 |
| Deliveries that only a spool reported | 2,590 |

The sample of 1,000 seeds takes 6 s. Under AddressSanitizer and UBSan, 300 took 17 s, so those builds run 200.

The simulation adds 3,100 lines, the model 1,900 and their tests 650, and deletes none. None of them is linked into `moeserve`. The four changes for simulated time add 36 lines
to production code and delete 23.
