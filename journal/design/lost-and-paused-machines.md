# Lost and paused machines

[The rehearsal](rehearsal.md) missed all three targets for a lost machine, and had stalls of 0.6 to 1.1 s without a known cause. Real processes ran on 8 quiet cores of a busy machine, once each.

## A next turn that overtakes its report

Page reports beyond 50 messages a second waited for up to 0.35 s, if the stream had 16 tokens. That assumed that the prompt's full pages identify the stream, and that 16 tokens take that long.
Neither holds: after a shared system prompt, a short turn has no full page of its own. With 6 gateways, 3 orchestrators and `tiny`, 96 conversations with immediate next turns paid again for 155 of 9,792 reusable tokens.

| Option | Verdict |
|---|---|
| Report every last token at once | One message per request and gateway, which the limit was added to avoid |
| A directory of conversations | A round trip for each request, and state to recover |
| Report the prompt's partial page | Repeats of a prompt match it too, and it cannot tell two outputs of one prompt apart |
| **A marker**: the hash of the prompt and 8 output tokens | Chosen. Only a next turn matches it, and the orchestrator that has it then serves or sends all pages |

The last report now waits only for gateways that were sent the marker, so the rule depends on no token rate. The gateway needed no change: it already looks for partial pages of every length.

In two groups, with 8 gateways and 44 orchestrators, 48 clients ran 1,000 conversations of four turns, each turn at once and through another gateway. Of the 213,000 reusable tokens after the system prompt,
99.88% and 98.65% were cached before, and all of them in the one run between those. The same check with a threshold is not in the test suite: on busy cores, a silent orchestrator also loses a turn.

In the simulation, which has no pending pages, `multi-turn` on 44 workers in two groups had 100% cached at 260 requests/s, where all were good, and 99.8% at 290, where a fifth was refused.

Not covered: a client that abandons a stream within 0.35 s of its first token, and at once continues it through another gateway.

## A paused worker

A gateway closed a silent orchestrator's sessions after 0.5 to 0.6 s. A replay takes another 0.6 s or more, so the reaction doubled the stall of a short pause. The session now stays open until its replay has a token.

```sh
build/simulation_benchmark --layout both-roles --machines 17 --gateways 2 --gap-limit 0.12 --shared-vms --rate 62 \
  --output-mean 80 --output-sigma 0.2 --warm-up 3 --duration 11 --pause 3:9:SECONDS
```

| Pause | Misses | Median; longest stall, before | After |
|---|---|---|---|
| 0.3 s | 0 | | |
| 0.45 s | 30, with no replay | | |
| 0.7 s | 30 | 1.21; 1.47 s | 0.81; 0.82 s |
| 1 s | 30 | 1.17; 1.47 s | 1.09; 1.11 s |
| A loss | 30 | 1.23; 1.51 s | 1.21; 1.65 s |

The same 30 misses in each row show that hedges protect the callers of the paused host. Five pauses of 0.8 s within 10 s, on 30 workers at 180 requests/s, gave stalls of up to 2.0 s before and 1.0 s after.
Their replays still made 8 first tokens late (7 before), beside 174 long gaps; pauses of 0.45 s made none late. So **a pause of over 0.4 s costs its worker's streams, and no reaction can be early enough to save them**.

An earlier replay would shorten the stall of a loss by as much, but every shorter pause would then waste a worker's whole context of prefill. The threshold stayed.

## A lost worker

| Setup | Longest stall | Misses |
|---|---|---|
| 230 simulated workers, 16 gateways, 1,400 requests/s with 100 output tokens, before this change | 1.44 s | 60 of 10,993, all long gaps; a worker has about 74 streams |
| 6 one-core workers in namespaces, 2 ms apart, 4 requests/s with prompts of 250 tokens; one drops all packets | 0.90 s | 4 of 47, all long gaps |
| The same, paused for 0.7 s | 0.74 s | |

On 20 simulated workers at 110 requests/s, two were cut off, halved in speed or moved 10 ms away. All 658 requests that arrived 5 to 11 s later were good in each case; the cut stalled streams for up to 1.6 s.
Near and above capacity, the three `CellsTest.KnownIssue` cases still fail.

## A lost primary

- **The wait** is doubled to 10 s while any host of the ledger answers. A longer default would have delayed the 503 of a gateway that is cut off, and of a single PostgreSQL, where waiting gains nothing. It stays below the lease of 12 s.
- **No burst.** I expected all waiting requests to reach the orchestrators at once. That held only for those with an `Idempotency-Key`, which `bench --resume` sets: their lookup precedes the generation.
  While commits stall, they now skip it, since the accept detects a repeat too. If an orchestrator refuses one, the lookup follows, so an overload still refuses no repeat. Arrays keep their lookups.
- **The load generator** repeated a POST after its read timeout of 3 s, which would double the prefill of a failover. It now waits 11 s for that status.
- **Buffered tokens** are written 4 at a time, not 16. Moving them to the backlog queue was wrong: a test shows that they must not wait behind rereads.

One gateway had 1,500 streams with gaps of 0.15 s, and 90 keyed requests a second arrived while PostgreSQL was frozen for 4.6 s. Afterwards the last request had its first token in 0.20 s (0.69 s before),
and the longest gap of a running stream was 0.21 s (0.32 s). That cluster had capacity for the burst, so it shows no refusals either way.

## A lost gateway

Of two gateways, one with 1,000 streams was frozen. After 3 s, all were resumed on the other within 54 ms, without TLS. The first token took 0.24 s in the median, and **0.52 s** at most; that gateway's own 500 streams had gaps of up to 0.17 s.

A session that a gateway closed in a ledger outage, by a drain, a disconnect or a pause, took its uncommitted tokens with it. The orchestrator now keeps them as for a lost gateway, without their pages.
If it is lost too, they are still decoded again.

## The long fault run on a busy machine

It ran with its seed and rules, at the lowest priority beside a load average of over 100, and without the kept tokens. That starved it: 29,792 requests were accepted instead of 566,013, client processes stalled for up to 28 s,
and the time rules failed 430,000 times. **It does not replace a run on an idle machine.** No token, order or status was wrong, no request was lost, and nothing was overbilled, in 205 faults and 625,121 tokens.

- Four requests were billed one token too few. In the three that I examined, the client recorded that token 4 to 5 s after a gateway's SIGKILL, so probably no process saw its acknowledgement.
- Two streams ended without a terminal event, 2 s after the exit of a gateway whose drain had taken 33 s. I did not confirm that starvation explains them.
- 2,138 requests never completed before their clients' deadlines.
