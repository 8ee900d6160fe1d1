# Auditing the promises from outside

## Problem

Tests written by a component's author share that author's assumptions. The promises needed a check
that knows only the documentation, under load, with every role failing, at 100,000 requests or more.

## Choices

- **Record first, check later.** Clients log raw events and judge nothing. A history can be checked
  again after a rule changes, and falsified to test the checker.
- **Generate the reference instead of `--verify`.** Generation also gives the text, the logprobs,
  the finish reason and the call count, and costs about 3 ms for 32 tokens of `tiny`.
- **The request's index is its `seed`.** The ledger lists seeds, so even a request whose client got
  no response is matched with its row, and a row that no client explains is found.
- **Partitions by group id.** All nodes are on loopback, and outgoing ports are not known in advance.
  Each node runs under its own gid, and nftables copies it to a connection mark.
- **Damaged frames without a proxy.** A proxy affects only new connections. Loopback verifies no TCP
  checksum, so an nftables rule that overwrites one payload byte reaches established ones.
- **Half-close as a probe.** After `close()` a client cannot know what was written. After
  `shutdown(SHUT_WR)` it can keep counting, which makes the upper bound on the bill exact.

## What it found

No run had a wrong token, a gap, a duplicate, a lost request or an overbilled request.

| Finding | Frequency | Outcome |
|---|---|---|
| A stopped reader that reads just as its cancelled stream is reset gets tokens that are not billed | 2 in 1,000, without faults | Fixed |
| The same after a half-close | 2 in 14,000 requests of the whole mix | Fixed |
| A draining gateway without a ledger resets finished streams without an error event | Always | Fixed |
| A cancel during a ledger outage takes the live owner for dead, and bills the checkpoint | 4 in 9 primary failovers | Fixed in two steps; the first left 1 in 218,487, where the outage starts after the cancel |
| A replay waits for seconds after all orchestrators restart; a second fault takes it past 5 s | 4 in 218,487, up to 6.5 s | Reduced to 1 in 381,105, at 5.2 s |
| After damaged packets, a gateway's link to an orchestrator stays alive but passes no request | Once; stalls of 12 s | The gateway now closes such a link. The checker had missed the requests that got no status, and gained the rule `no_response` |
| A stopped reader whose window ends just after an event reads one token that is not billed | 2 in about 10,000 | Not seen again after the fix |

## Wrong guesses

- The first version of `pause_and_cancel` read only after the cancel call had returned, and showed
  nothing in 637 cancels. Reading at a random time after sending the cancel exposed the race.
- Three rules seemed stricter than the design, and were relaxed (see the review below): a connection with an
  `Idempotency-Key` may pause while another owns the request; the wait for a resume's replay is
  limited like a failover (5 s), not like a gap; a superseded owner cannot bill what it delivered.
- At a load average of 130 on 32 cores, gaps reached 14 s and 15 clients never finished, because
  every resume timed out and was admitted again. Time bounds mean nothing there, so CI checks none.
- The last run first reported 15 violations. Two were `underbilled`: a cancel on one gateway while the
  owner alone was cut off from PostgreSQL. The ledger's documentation bills the checkpoint there, so
  the rule was relaxed, and that history was checked again. The review below reverses that: the count
  is 15. The other 13 are missed time bounds, and remain open.

## Causes of the 13 missed time bounds

The evidence is the nodes' logs, the exchanges of five of the 13 requests, and the source. Failovers
are logged per request only at debug level, so no request was traced to its orchestrator, and no
miss was reproduced. No fix below is implemented: each changes the protocol or the scheduler, and
needs another long run.

### Seed 5: nine resumes without a status for 12 s

The first guess was a ledger connection that stayed stuck after the outage. It was wrong: the two
gateways that got the resumes had logged `recovered` for their connections by 01:30.72.

| Time | Event |
|---|---|
| 01:14.5 | PostgreSQL is partitioned. Requests 6357 and 5220, on gateway 1, are before positions 47 and 100 |
| 01:20.8 | Both clients have all their tokens (243 and 242). They later get `ledger_unavailable` |
| 01:30.0 | PostgreSQL returns, but gateway 1 is cut off until 01:39.5, so the old checkpoints remain |
| 01:31 | Both resume after their last token, on gateways 0 and 2 |
| 01:32.4, 01:37.4 | Damaged frames on orchestrator 0 end. Orchestrator 2 is lost with 839 sessions |
| 01:41.2 | PostgreSQL's packets are dropped for 2 s, which would block a takeover |
| 01:43 | Both clients time out |
| 01:47.3 | With the settlement committed, the same resume of 6357 takes 78 ms |

`RequestRunner::UpdatePreparation` regenerates up to the client's position before the takeover, so
that an invalid position ends no stream, and the status follows the takeover. That was at least 196
and 142 tokens. While prefill is queued, decoding is paced to 47.5 ms per token, which gives at least
9.3 and 6.7 s before any failover. `--recovery-timeout` does not apply, because tokens keep arriving.
A client's timeout discards the progress. That probably also explains the 15 clients that never
finished at a load average of 130.

Proposed fix: after 1 s of preparation, send status 200 and SSE comments, and report a later invalid
position as an error event. Also read the record again during the preparation, which would have ended
this wait at 01:39.6, and exempt these sessions from pacing.

### Seed 6: a stall of 5.24 s

The repeat got its three stored tokens at 02:47.81, and then waited for its replay. All orchestrators
had been killed with 1,860 sessions, and were back at 02:45.47. At 02:48.5, damaged frames closed the
links to orchestrator 2, which held 1,113 sessions. They went to the other two, with one thread each.
Orchestrator 2 reconnected within tens of milliseconds each time, took new sessions, and lost 722
more until 02:51.5.

A replay skips every admission check but KV memory, and its deadline is its arrival plus 1 s, so a
session that moves goes to the end of a queue that has no bound. The first guess, that this session
returned to the damaged link repeatedly, is unlikely: `HandleClose` withdraws the link before it
evicts the sessions.

Proposed fix: send the time since the last token in `StartSession`, and derive the deadline from it.
Avoid a link for a few seconds after it closed on an error. Also find why one of three orchestrators
held 1,010 of the 1,860 sessions; `SelectOrchestrator` ranks the prefill delay above the session count.

### Seed 3: three gaps of 0.7 to 1.5 s

The expert host is probably not the cause. All orchestrators suspected it by 03:02.61, after 0.2 s,
and the two examined gaps began at 03:02.93 and 03:03.68. Both requests are repeats after a full
restart. Their gaps follow 82 and 99 tokens, where the clients had read 94 and 110 before the kill.
At their 15 tokens/s, that difference is 0.7 to 0.8 s, the age of a checkpoint. So the gap is the
wait for the replay, within its 5 s.

`_check_gaps` gives that allowance to the first gap of 0.1 s or more, wherever it is. Both requests
qualified for it, so an earlier gap used it, within the 0.39 s that the stored tokens took. Whether
the 2 KB receive buffer caused that gap is unconfirmed. In three earlier histories, repeats had a gap
at least 30 positions before their previous end about as often with that buffer (37 of 208) as
without it (15 of 95).

Proposed fix, in the checker: allow 5 s for one gap at or before the highest position that earlier
connections could have received, and for none after it. The three stay counted until that history is
checked again.

## Review of the four relaxed rules

This review was made separately from the harness. The standard is the design's billing and
failure promises, not the product's own documentation.

| Relaxation | Verdict | Reason |
|---|---|---|
| A keyed connection may pause while another owns the request | The test was wrong, but its replacement is too weak | The design lets a repeat take over, and promises the previous connection no gap. The exemption, however, drops every gap of both connections, the owner's too, even if the other attempt was refused. It should cover only gaps that overlap another accepted attempt |
| A resume's replay may take 5 s | The test was wrong, but its replacement is imprecise | 500 ms is promised only for an expert host's fault, and a replay is the work of a failover. The allowance can go to the wrong gap (seed 3), and the wait before the first token is not measured, so a resume could be silent for 11 s and pass |
| A superseded owner cannot bill what it delivered | **The product falls short** | The design prescribes the epoch, but also promises read ≤ billed after a disconnect from a live gateway. That gateway knows the count, so the case is decidable |
| A cancel bills the checkpoint if the owner is frozen | The test was wrong | The design requires that a frozen gateway that wakes after a cancel changes nothing |
| The same, if the owner is only cut off from the ledger | **The product falls short** | The owner is alive and keeps delivering, so the loss is not limited to 1 s. Settlements must land when the ledger returns. The relaxation cited the ledger's documentation, which describes the implementation |

The checker reports both shortfalls again, as `underbilled (superseded)`, and exits with status 1.
The short CI schedules warn of that one rule instead of failing. The two time rules are unchanged.

The histories of the eight runs were not checked again. In three earlier histories, of earlier builds
and 259,262 requests, the restored rule fires once: a client read a whole response of 4 tokens, resumed
before the settlement, timed out, and was billed 0. In the same histories, 869 resumes waited over 5 s
for status 200, which no rule measures. That count includes waits for a faulty gateway.

Proposed fix for both: let a settlement with an old epoch raise the delivered position, and nothing
else. The position only grows, so that cannot bill twice. It would change the bill of a cancelled
request after the cancel call has reported it, which `outcome_changed` and the design's rule for
frozen gateways forbid today, so it needs a decision on which promise comes first.

## Second audit

It was made from the design and the documentation, without the source. The sections above describe
the first; its proposed fixes are now in the product and in the checker.

### Review of the checker

| Weakness | Now |
|---|---|
| Any other attempt with the same key, even a refused one, excused every gap of both connections | A gap is a pause only if another accepted connection received something within it, or lost its gateway. The wait after that is limited to 5 s |
| The replay allowance went to the first gap of 0.1 s | It goes to one gap over 0.5 s, at a position that a checkpoint can have reached by then. The first version counted tokens that the other connection received later; a falsified history showed that |
| No wait for a status or a first token was measured, and `no_response` had lost the requests that are not streamed | Rules `status` and `first token` |
| An orchestrator's fault allowed 5 s to every stream | Streams that start 2 s after its loss must be good. The others cannot be told apart from outside |
| `kill_all` of a role, or any ledger fault, excused every error event | Only the error that the fault explains. No fault lasts as long as the deadlines of 20 and 30 s |
| A drain, or any network fault near the end of a stream, excused any underbilling | Only a kill, or lost acknowledgements of the last tokens |
| The checkpoint's age was checked only after a kill, on the last connection | For every unbilled token |
| Any earlier request justified a cached prefix | Only one that received or was billed a token |
| P5, `max_streams`, overload and the release of KV memory were not checked under faults | Probes before and after the load, two rules and an overload schedule |
| One time rule had a falsified history | All have, in `test_time_checks.py` |

The rule `underbilled (superseded)` was right, except that it excused frozen gateways. It is now part of
`underbilled`, and fails CI.

**The new billing rule.** A write with an old epoch raises the delivered position and nothing else.
That departs from the design's "a frozen gateway that wakes changes nothing", but that sentence is a
means and P6 is the promise; a late write can neither bill twice nor undo an outcome. Its price is that
the usage of a cancelled request can grow after the cancel call has reported it. The checker allows
that only if one of the request's gateways was faulty or superseded, and only up to what was received.

**Other test changes.** Counting a Patroni member only on the latest timeline removes members from what
the deployment tests wait for, so it is stricter. The check that a request is `running` after its expert
host's fault is stricter too: without it, prewarming alone could satisfy the takeover assertion.

**Overload admission in tests.** The fixtures had turned it off. With the defaults, 181 cluster tests passed
on two shared cores. With limits of 1 and 2 ms, which imitate a far slower machine, one of 223
failed, a burst of 16 streams. It and the burst of `test_determinism.py` now turn admission off themselves.

### Capacity

Two nodes of each role with one thread each, no faults, 20 s at each rate, on a VM with 8 vCPUs that
also ran the clients: 350 and 500 requests/s had no 503, 650 had 8,425 and 800 had 20,839 (retries
included). So the runs on that VM offer 350.

### Runs

Every run with time bounds, in order. Seeds 11 to 15 had three client processes.

| Seed | Commit | Machine, rate | Faults | Requests | Violations |
|---|---|---|---|---|---|
| 11 | a954e42 | VM, 300 | 60 | 48,533 | 0 by the old rules; 805 `first token (expert-host)` by the first version of the new ones |
| 12 | f35e440 | VM, 350 | 50 | 42,585 | 1 `underbilled (superseded)`, before its fix: 85 of 231 tokens |
| 13 | 49e20b4 | VM, 350 | 60 | 57,793 | 0 |
| 14 | 30cc56a | VM, 350 | 88 | 82,056 | 8 `gap (expert-host)`, of 0.50 to 0.55 s |
| 15 | 30cc56a | VM, 350 | 88 | 91,349 | 678 `gap (expert-host)` of up to 0.73 s; 1 `end after cancel` of 1.06 s |
| 22 | f457e89 | VM, 350 | 205 | 172,975 | 6 `gap (expert-host)` of up to 1.46 s |
| 24 | 1fcaf62 | VM, 350 | 132 | 120,044 | 1 `gap (expert-host)` of 2.5 s |
| 22 | f7fedd3 | 32 vCPUs, 560 | 205 | 276,761 | 0 |

**Seed 11.** All expert hosts had been down for 14 s, and the refused clients returned at about 900
requests/s, above the capacity, when another host was killed. First tokens took up to 1.6 s. P4 lets
overload delay new requests, so the new rule was stricter than the design. It now allows 5 s while the
recorded POSTs exceed the rate divided by 0.7. Gaps get no such allowance.

**Seed 14.** The first suspect was the gateways, which released 2 s of accepted requests when PostgreSQL
woke. But all eight requests belong to the same one of three client processes, on two gateways, and their
equal gaps start at different times, as in one long iteration of that client's event loop. The rule is
unchanged and the eight count. Clients now collect garbage less often and report their own stalls,
which excuse nothing.

**Seed 15.** Both episodes follow a 15 s outage of the whole cluster, during which 5,000 clients reconnected
every 0.2 s, and then returned at once. Of the 679, 670 belong to one client process, whose p90 gap in the
worst second was 0.53 s while another's was 0.21 s, against the same gateways. The other nine are in a
second with the same signs of a saturated client, but that is not proven. A backoff in the
clients would soften the workload, so later runs have more client processes instead.

**Seed 22.** With five client processes, none stalled for more than 0.19 s. All six gaps are the replay of a
resume, one position after the allowance: the checkpoint held one token more than the client had read
before it timed out behind a partition. Of 43 such clients that never returned, 11 were billed one token
more than they read, and a paused one eight. That looked like overbilling, and got a rule.

| Guess | Test | Result |
|---|---|---|
| A reset credits tokens that are being retransmitted | Drop both directions, close, heal; 13 timings. Also a harness run with one long partition (seed 16, no time bounds) | Never billed |
| The late FIN acknowledges some data, which clears the retransmission state | Drop the acknowledgements first; 18 timings | Never overbilled; one or two tokens too few if the reset precedes the FIN |
| Nothing is in flight. After the partition, a new token is written to the closed socket before its lost FIN is sent again | Freeze the orchestrator first | One token too many, in 12 of 12 |

The gateway cannot tell that reset from a close with unread data, and the design promises only
read ≤ billed ≤ written after a disconnect. So the new rule was wrong and is removed, and the replay
allowance now covers unread tokens after a timeout, as it did after a close.
The eight tokens were not reproduced. A product change that credited a reset only after a
recent acknowledgement (cab4316) removed the excess, but underbilled a slow response, and was reverted.

**Seed 24.** A repeat took a request over, and the first connection paused 68 ms later, when its gateway
polled. The repeat's replay took over 2 s, so the first connection took the request back. That is a
pause, within 5 s, but the new owner had received nothing during it. The rule now also accepts a takeover
within 0.25 s before the gap, and limits the gap to 5 s.

Both changes to the gap rule were reviewed by someone who did not write them, and found as strict as the
design. Checked again with them, the histories of seeds 22 and 24 have no violation.

**The final run** repeats seed 22, with twelve client processes, none of which stalled. Its capacity runs,
of 12 s each, had no 503 at 500, 650 and 800 requests/s; no higher rate was tried, so 560 may be well
below 70%. Each of the three reported one `release of idle memory`, with `--idle-timeout 1`: the
harness first looks about 2.4 s after the load, once it has read the ledger, so that rule needs a longer timeout.

Two attempts to run on the 32-core machine never became healthy, because the harness removed `--cores`
and left the new `--event-loop-core`. It now starts `up` without pinning.

### `standard` and the loss of an orchestrator

The harness's prompts are short, so its replays are cheap. Four runs of `peak` (commit f457e89; capacity
searched on 30cc56a) are in the guarantees. Their misses were 10, 10, 14 and 15 long gaps, 4, 0, 4 and 7 late
first tokens, and 2, 3, 0 and 5 refusals. In the last, the orchestrator held 22 sessions, so the long gaps
fit its own streams, but the refusals show that new requests do notice. Another load ran on the VM during
the last 30 s of that run, after its measured arrivals.

The allowance for a first token under overload (49e20b4) was reviewed separately afterwards, and stands: P4 lets
overload delay or refuse a new request, the wait stays within 5 s, and no gap is exempt.

## Third audit

It too was made from the design and the documentation, without the source.

| Not covered | Now |
|---|---|
| The default mode of `up`, with pinned threads and polling event loops | `--server-cores` |
| Large batches, long prompts, nested prefixes and eviction | `--preset` and `--prompts long` |
| Usage includes every stream that sent `[DONE]`; it was read only at the end | `stale_usage`, from four queries a second |
| A cancelled request cannot be resumed; `Last-Event-ID`; another tenant's resume and cancel | Clients try them; `resumed_after_cancel` |
| A node that never rejoined was left out of every sum | `lost_node` |
| `--kv-memory`; no key or prompt in a log | `kv_memory_exceeded`, `logged_secret` |
| Two requests could justify each other's cached prefix, with three tokens of tolerance | The exact tokens are compared, and the source must have paid for the last cached position |
| Thirteen rules had no falsified history | They have one |

### Wrong guesses

- `kv_bytes` plus `prefix_cache_bytes` reached 158% of the budget. They overlap, because a session reserves
  its shared pages too. The rule now reads the metric of resident bytes. That exceeded a budget of 7 MiB by
  1 MiB, so the rule allows the rounding to a huge page. A side effect of the reservation: of 30 requests with
  one cached prefix of 3,000 tokens, 128 MiB admitted 13, while the whole process had 45 MB of anonymous memory.
- Another tenant's resume got 429 instead of 404 when that tenant was over its quota. The client now uses one without a quota.
- The capacity was expected below 1,600 requests/s, so the search bisected 400 to 1,600. Every rate passed: 1,000,
  1,300, 1,450, and 1,650 during the long run's idle wait. The longest first token grew from 0.45 s at 1,300 to 0.72 s.
  The long run had started at 70% of 1,450, so its rate is again 70% of a lower bound. Start the next search at 2,000.

### Findings

| Finding | Outcome |
|---|---|
| A gateway that alone is cut off from the ledger kept accepting a revoked key, and finished its stream | Tenant changes are relayed (caa04f4) |
| After all expert hosts restarted, the controller planned for the first one alone, and again only after 8.4 s | It plans again (ccd4867) |
| With a dead owner after an outage, a cancel call answers 200 with `running` after 5 s, while a resume already gets 409 | Open |

### Runs

| Seed | Setup | Faults | Requests | Violations |
|---|---|---|---|---|
| 31, 32, 34 | `standard`, pinned, long prompts, six shared cores; 34 with split layers, blocks of 4 and memory budgets | 44 each | 2,317 | 0 |
| 33 | `tiny`, six shared cores. Time rules, run only to time the checker, fired 629 times there | 44 | About 17,000 | 0 |
| 41 | 956ba00, 1,015 requests/s, time rules | 205 | 509,576 | 3 |
| 42 | 956ba00, `standard`, pinned on 16 cores | 44 | 3,027 | 0 |
| 43 | 956ba00, seven VMs | 9 | 25,200 | 0 |

**Two late first tokens**, of 1.5 and 2.8 s, belong to the tenant with `max_streams` 2, which sends 3% of the
requests. They were sent 0.7 s after PostgreSQL returned, and 0.4 s before the first overloaded second. No other
tenant's request broke the rule, so the expert host that was cut off is an unlikely cause. The documented delay of a
tenant with over ten 429s per admission fits, but that ratio was not counted. The rule is unchanged, and both count.

**One `outcome after disconnect`**, of 1.1 s, was an error of the rule. The request's gateway had been killed, so its limit
was 30 s, but the rule took a resume that got 409 for the last connection. It now ignores such attempts, which
can only start the clock earlier. That request passes; the whole history was not checked again.

## Fourth audit

Of commit 984b763, again without the source. No rule, limit or random draw was changed for it.

### Probes

None found a bug. They ran on 2dc6566, whose program is the same.

| Not covered by a rule | Result |
|---|---|
| A tenant with nine 429s per admitted request, with long prompts, cancels and a killed orchestrator | 1,597 streams of it and another tenant matched the reference, and the billed tokens equal those read. That ratio is just under the ten that defer prompts, so deferral may not have been exercised |
| An array of prompts: over `max_streams`, disconnected and repeated, or with one prompt cancelled | A 400; billed once; billed as delivered |
| A resume after `--send-timeout` | 351 tokens read and billed, and the rest matched |
| A resume or repeat after the model changed; usage after `--retention` | 409; unchanged. The resume and the usage now have tests |
| `--keep-alive-timeout`, `--min-drain-time` | As documented |

### Review of test changes

| Change | Verdict |
|---|---|
| d1cfd28, waits instead of single samples | At least as strict. The wait for all nodes and the fresh heartbeat are stricter |
| 8e7dbb9, descriptors and threads counted after 2 s without calls | Right for threads, of which there were 27 or 30 after a cycle. Weaker for descriptors, which were 13 in all 20 cycles; 984b763 restores that check. Threads that accumulate but all stop when idle would still pass |
| `test_http_limits.py`, each of 300 idle connections sends CRLF | As strict: with a deferred accept, silent connections would take no descriptor during the test. Connections that stay silent for over 1 s at the limit are no longer covered there |

### Runs

Every attempt, in order.

| Seed | Setup | Requests/s | Mean steal time | Violations |
|---|---|---|---|---|
| 40 | Capacity, `tiny` | 1,600 | 0.8% | 336 first tokens of up to 1.45 s; 41 refusals |
| 40 | The same | 1,200 | 1.5% | 0 |
| 40 | The same | 1,400 | 1.1% | 0 |
| 40 | The same | 1,500 | 11% | 3,575 refusals. With retries there were 38,638, and 11,321 of 18,000 requests were accepted |
| 41 | 205 faults, time rules | 980 | 1.4% | 0 |
| 42 | `standard`, 44 faults, 192 MiB of KV memory | 25 | 3.2% | 0 |
| 40 | Capacity, `standard` on 8 cores | 15 | 0.4% | 17 refusals |
| 40 | The same | 10 | 0.2% | 0, but one 503 and a first token of 3.2 s had the allowance for overload |
| 44 | `standard`, 44 faults, time rules | 7 | 0.2% | 0 |

- **The two late first tokens did not recur.** That does not prove that the 2% share of prefill (2bed3c4) fixed them.
  They were 2 in 509,576, the rate was 3% lower, and since 9565bfe seed 41 draws other requests under the same faults.
  `docs/limits.md` still allows such a tenant 4 s more than the rule does.
- **1,600 requests/s failed without steal time, where 1,650 had passed on 956ba00.** The commits were not timed
  alternately, so either the host or the program may be slower.
- **Seed 42 accepted 2,062 requests, against 2,617 on 956ba00**, with 4,301 refusals for overload against 1,628.
  Candidates are the new pauses of prefill, the other requests, 38 seconds with over 5% steal time, and a second,
  parallel check of the long history that ran on the checker's 12 vCPUs. They were not separated.
- **The allowance for overload is too wide at low rates.** At 7 requests/s its threshold is 10 in a second, which
  Poisson arrivals alone exceed in a tenth of all seconds. It covered 61% of seed 44, although the longest first token
  that had it took 1.3 s. Gaps never get it. A stricter rule would count over a longer window.

## Fifth audit

A review of 0.4.0 found wrong bills and lost commits that 492,004 checked requests had not shown. The harness had
hidden them in five ways.

| What hid them | Now |
|---|---|
| A closed connection could be billed its whole response. The rule that said otherwise had failed (seed 22 above), and 1fcaf62 removed it. That was the wrong response: the product overbilled | At most what the client's TCP stack received |
| A kill within 15 s after any ledger fault excused any bill, and so did a lost acknowledgement of the last token | Only the tokens of the last 1.3 s before a kill, or those that arrived during the loss |
| A prefix was paid for if its source had "received or been billed" a token | Billed |
| Only loopback and one PostgreSQL, so neither the endpoint nor the election was under load | `--deployment` |
| The controller always kept spares and used every host | Default flags |

### Measuring what the client's stack received

| Option | Verdict |
|---|---|
| Allow a fixed number of unread tokens | Not built. The error of 0.4.0 on a stream is one token |
| Read until `EAGAIN`, then close | Not built. Data can arrive in between, and a close after reading sends no reset, so the faulty path would not run |
| Capture packets | Not built. It needs TLS keys and reassembly, for the same number |
| Stop the stack from accepting data, peek, then close | Chosen. A drop-all socket filter precedes a reset. `shutdown(SHUT_RDWR)` precedes a FIN, because a filter would outlive the socket and suppress its later resets |

The same filter is the vanishing client. `TCP_REPAIR` closes a socket silently, like a reboot. That client
found most of the overbilling of 0.4.0: 113 of 116 cases, against 3 for `vanish` and none for a plain `reset`,
which on loopback arrives before the next token is written.

### Runs of 0.4.0

| Schedule | Faults | Requests | Violations |
|---|---|---|---|
| Gateways and ledger | 20 | 7,651 | 116 `overbilled` |
| Gateway kills and ledger freezes, long prompts | 16 | 1,378 | 6 `foreign_prefix` |
| Kills and drains that overlap ledger faults by chance | 40 | 25,420 | 63 `underbilled` |
| `kill_without_ledger` and `drain_without_ledger` | 2 | 2,905 | 10 `underbilled` |

The first two had no `underbilled`, because an exit must come over 1.3 s into an outage. So those two faults now create the
overlap. `tests/faults/violations-0.4.0.json` keeps five of the cases.

### Findings in the repaired product

| Finding | Outcome |
|---|---|
| A commit's reply is lost, the client gets 503, and the gateway is stopped before it can undo the commit. The refused request stays in the usage, with no calls. 1 in 15,802 requests | The undo is spooled (5b199b2). The rule no longer excuses a SIGKILL either |
| An etcd member with an empty disk never rejoins. A second empty disk, 30 s later, lost the quorum | It joins as a new member (acb665f) |
| An etcd member with a 2 s old disk voted twice in one term. An intact member was left with committed entries that the new leader lacked, and served nothing again, without crashing | Any member that fails quorum reads rejoins (7372232) |

None lost a commit of PostgreSQL.

### Errors of the harness

- After the fix for resets, 12 requests of `reboot` still seemed overbilled. In repair mode a peek fails unless a queue is selected,
  and the error looked like an empty queue. `test_fault_client.py` now checks the measurement, and the first run of 0.4.0 was repeated.
- Recovery of the ledger first meant one primary and two standbys. That hid both etcd findings until a second fault. It now needs three healthy etcd members.
- With default flags, the controller left the third expert host unused, so it never read its corrupt weights (`unreported_damage`).
  The rule is unchanged. There are now two expert hosts by default, so that each fault affects one in use.
- `leaked_stream` fired for one session's KV memory, 8 s after its gateway's connection had broken. An orchestrator keeps such a
  session for a documented 10 s. The rule is unchanged, and the load now continues for 10 s after the last fault instead of 3 s.
- The load had a fixed duration, and drains of 41 s pushed later faults beyond it. It now lasts until the last fault has ended.
- The first full audit ended with two invalid TLS records, at a load average near 80. A timeout that cancels asyncio's
  `sock_recv()` can discard data that it has read; a test now reproduces that. An invalid record is now the violation `tls_error`.

### Runs through the generated endpoint

Every run since the new election rule, in order. None checked time rules.

| Ledger at | Faults | Requests | Result |
|---|---|---|---|
| e9b8776 | 15 of the ledger, in three runs | 11,168 | 0 violations, before recovery included etcd |
| e9b8776 | 2 empty disks | | The ledger stayed down |
| e9b8776 | 220, and 14 of the ledger | | Both stopped: etcd did not recover from an old disk |
| acb665f | 16 old or empty disks | | Stopped at the first: the double vote |
| acb665f | 220 | | No history: the client's TLS error |
| b61bd59 | 12 old or empty disks | | 0 |
| b61bd59 | 220 | 56,930 | 1 `crash` |
| b61bd59 | 220, seed 2 | | Stopped early for the next commit, and not checked |
| a175bb0 | 14 `old_disk_in_quorum` | 10,912 | 0, with four rejoins of etcd members |
| a175bb0 | 220 | 67,655 | 0 |

The `crash` was an expert host that died of SIGHUP while frozen, in the second in which the shell that had started the
harness in the background exited. A stopped `sleep` died in the same way, so the signal came from outside the cluster.

## Sixth audit

0.6.0 added promises that the harness did not exercise. Each became an option, so that existing seeds draw the same requests and faults.

| Promise | Choice | Alternative |
|---|---|---|
| `/v1/responses` | The history keeps its events, and the checker converts them to chat chunks | A second set of rules would duplicate every one |
| Autoscaling | The harness is the provider, so the fault log stays known | `faults.record` against `up --autoscale` passed too, but allowed 6,786 unbilled tokens instead of 249 |
| Migration | Repeated stops of 60 ms, below the 0.2 s at which a gateway suspects an orchestrator. Eight such faults caused 22 failovers | A `freeze` causes a replay without a second session |

### Findings

Scripted scenarios under load covered caps, deletion, archiving, two clusters, restores across releases, and the loss of 42 of 44 expert hosts.

| Finding | Outcome |
|---|---|
| A stream's `insufficient_quota` was not retryable, but the same error in its record was | Fixed (16b5a79) |
| A cap took effect after 7.3 s instead of 4 s, during an import of 100,000 tenants | An import is limited to 10,000 (16b5a79). The delay is then at most 2.3 s |
| A changed test left `needed_orchestrator_count` without any | Tested (7da6bd8) |
| A resume has no priority over its tenant's new requests at `max_streams`, so five were refused for 240 s | Open. The rule is unchanged |

### Wrong guesses

- `long` accepted 227,574 requests, and 372,574 with 0.5.0, which looked like a regression. Side by side for 10 s without faults, 0.5.0 and 2291cca
  accepted 9,054 and 9,045 at 980 requests/s, and passed every time rule. Overloaded, they accepted 10,963 and 10,910, then 12,353 and 12,422.
  They were not compared under faults.
- The first autoscaling run had one `crash`. It was again the SIGHUP that a frozen process gets when the starting shell exits.

### Earlier results

These runs were not repeated for 0.6.0.

#### The long run and `standard`

Each command ran once, at commit 2ec08ac, on an AMD EPYC VM with 32 vCPUs. Builds and the test suite ran beside them,
so the cores were not idle, as the time rules require. **`long` failed**, and has not been repeated on an idle machine.
The causes of its `unexpected_status` and `underbilled` violations are fixed, and covered by `test_http_limits.py` and `client_socket_test.cc`.

```sh
run_faults() { PYTHONPATH=tests nice -n -10 unshare --net python3 -m faults.run --fault-interval 2 "$@"; }
STANDARD="--preset standard --prompts long --server-cores 0-15 --nodes 2 --client-processes 2 --idle-timeout 10"

run_faults --output-directory long --seed 41 --fault-count 205 --rate 980 --client-processes 16 \
  --expert-hosts 3 --time-bounds
run_faults --output-directory timed --seed 44 $STANDARD --rate 7 --time-bounds
run_faults --output-directory full --seed 42 $STANDARD --rate 25 \
  --orchestrator-flag=--kv-memory=192MiB --orchestrator-flag=--prefix-cache-fraction=0.75
```

| | `long` | `timed` | `full` |
|---|---|---|---|
| Model; gateways, orchestrators and expert hosts | `tiny`; three each | `standard`; two each, pinned | The same |
| Duration of the load | 11 minutes | 3 minutes | 2.5 minutes |
| Faults | 205 | 47, one of each type | The same |
| Highest use of KV memory | 2% | 1% | 100% |
| Requests sent; accepted | 634,828; 372,574 | 1,206; 1,048 | 3,467; 2,710 |
| Tokens compared with the reference | 8,001,172 | 18,772 | 49,639 |
| Violations of rules that measure no time | **3,158** | **0** | **0** |
| Violations of time rules | **122** | **0** | Not checked: they allow no refusal for KV memory |
| Overloaded seconds | 522 of 664 | 81 of 181 | |
| Load average | 23 to 75, with no idle core for 3 minutes | 13 to 38 | 40 to 62 |

| Rule that `long` violated | Count | What happened |
|---|---|---|
| `unexpected_status` | 3,157 | Lookups and cancel calls got the 429 of the [limit on queries in progress](../../docs/limits.md#http-limits), which the rule does not allow |
| `underbilled`, `checkpoint age` | 1 each | A client stopped reading and cancelled, and the gateway reset its connection. It received 23 tokens and was billed 17, with no fault of that gateway or the ledger |
| `refused_without_overload` | 38 | A 503 outside the overloaded seconds |
| Other time rules | 83 | The bold times below |

| Longest time | Limit | `long` | `timed` |
|---|---|---|---|
| Gap during a fault of an expert host, a controller, PostgreSQL or another gateway | 0.5 s | **2.3 s** | 0.45 s |
| Gap; first token during a fault of an orchestrator | 5 s | 3.8 s; 4.6 s | 1.0 s; 1.7 s |
| First token with the allowance for overload | 5 s | 4.4 s | 1.8 s |
| Any other first token of a new request | 1 s, or more for a long prompt | **4.5 s** | 0.37 s |
| First token of a resume; its replay; the end of a pause | 5 s | 4.8 s; 2.1 s; 2.7 s | 0.46 s; 0.43 s; 0.18 s |
| Status; the same if the ledger was unreachable | 5 s; 11 s | **11.8 s; 11.7 s** | 1.6 s; 5.1 s |
| Without an event or keep-alive comment | 2.5 s | **2.52 s** | 2.0 s |
| Until a lost gateway's requests are `failed` | 30 s | 15 s | 7.1 s |
| Until a standby controller leads | 5 s | 1.2 s | Not measured |
| From a cancel call to the end of the stream | 1 s | **2.2 s** | 0.10 s |
| Until a disconnect or cancel has freed the KV memory, on an idle cluster | 1 s, reported within 0.25 s | 0.23 s | 0.26 s |
| From the end of the last response until no weights or prefixes are resident | `--idle-timeout` plus 1 s | 59.8 s of 61 s | 10.2 s of 11 s |

The rates of `long` and `timed` are 70% of the highest that passed every rule with one node fewer of each role and
no faults, at commit 984b763 (`--seed 40 --time-bounds --faults`):

| For | Further flags | Passed, requests/s | Failed |
|---|---|---|---|
| `long` | `--nodes 2 --duration 12 --idle-timeout 8` | 1,200; 1,400 | 1,500, with 11% steal time; 1,600 |
| `timed` | `--nodes 1 --server-cores 0-7 --duration 25` | 10 | 15 |

#### Losing an orchestrator of `standard`

`moeserve up --tenants 400 --orchestrators 3 --expert-hosts 2 --no-restart` on a VM with 8 vCPUs passed
`moeserve bench --search` at 13.8 requests/s of `peak` with one orchestrator dead. At 70% of that
(`--rate 9.6 --warm-up 15 --duration 25`), one of the three gets a signal. Each cell has two runs.

| Signal | Longest gap (limit 5 s) | Longest first token | Good requests |
|---|---|---|---|
| SIGKILL | 1.1 s; 1.4 s | 2.3 s; 1.4 s | 92.7%; 94.8% |
| SIGSTOP | 2.3 s; 3.7 s | 2.7 s; 3.5 s | 92.3%; 90.5% |

## The first long run

At f8ca0cd, beside other work, the cores were fully busy for 255 of 641 s. No token or bill was wrong, but 5 requests never completed, 744 were refused
without overload, 34 had no response, and 5,737 broke other time rules. On an idle machine, all but one of the 458 violations of 0.6.0 came from
[one stalled orchestrator](../bugs/serving/slow-expert-connection.md).
