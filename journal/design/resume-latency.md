# The time from a failure to the next token

The limit is 5 s. It was missed in three ways ([fault-harness.md](fault-harness.md),
[between-machines.md](between-machines.md)): resumes got no status for 12 s after a ledger outage, resumed
streams stalled for 12.4 s after a gateway's machine was lost at 11,000 streams, and a replay waited
5.2 s in a queue without a bound.

## A lost gateway

Losing a gateway discarded the KV caches of all its streams, although their orchestrators were healthy.
Every resume then replayed about 1,200 tokens, all at once, and decoded from the checkpoint to the
client's position. A client that timed out discarded that work too.

| Option | Verdict |
|---|---|
| Send status 200 and SSE comments early | Rejected. The token comes no sooner, a position past the end is no longer a 400, and SGLang's benchmark client fails on comments |
| Let the sessions of a lost gateway run on | Rejected. When only a link has failed, its sessions also restart elsewhere, and the expert hosts would get both loads |
| Pause them after their next token, and keep their KV memory | Chosen. A resume costs no prefill, and the session already has the tokens after the checkpoint |
| Store the orchestrator's address in the ledger | Rejected. Every failover would need a write, also during an outage |
| Orchestrators announce their detached sessions to all gateways | Chosen. One message per gateway. If it has not arrived, the resume replays as before |

Sessions are kept for 10 s, and only while under 88% of the KV memory is reserved.

These are tuning measurements: `tiny`, `peak` prompts with 400 output tokens at 18 requests/s, three
orchestrators of one thread, and one of two gateways killed. The old and the new program ran at the same
time on 7 cores each, which other builds and tests also used. The cluster refused requests in five of
the six runs, so the times are rough; the call counts do not depend on that.

| Seed | Resumes, old; new | Executed over billed calls, old; new | Longest gap, old; new |
|---|---|---|---|
| 1 | 92; 82 | 1.095; 1.002 | 3.3 s; 0.9 s |
| 2 | 60; 78 | 1.074; 1.006 | 0.14 s; 0.21 s |
| 3 | 107; 98 | 1.049; 1.002 | 8.4 s; 1.5 s |

The gaps cover only requests that arrived in the measured window, and in seed 2 most of those were refused.

### Two further seconds at full size

[The run of 0.8.0](full-size.md#the-run-of-080) had stalls of 5.0 s with a read timeout of 3 s. The client's timeout for a connection is 2 s, but a resume skips the lost address.
No lease is awaited either. With one of three gateways frozen on one machine, the longest stall of 29 streams was 3.13 s, and 3.10 to 3.18 s with checkpoints that took 1 s. So I did not reproduce it. The code has two causes that fit:

- That run's gateways answered 2.5% of all requests with 503 because of the ledger, and a resume then waits for `Retry-After`. See [the failover client](failover-client.md#refusals-beside-a-slow-primary).
- Most resumes reach another group, whose link to the session's orchestrator is idle, and may be silent for over 1 s. The first command ended the idle state, which made such a link unavailable until its answer. A second
  resume of the same batch then missed its detached session, and replayed the prompt and up to 20 paced tokens. The link now keeps its longer limit until the next message. That has a unit test, and was not measured.

## An old checkpoint

Without a detached session, the tokens after the checkpoint must be decoded one by one. Four changes
shorten that. Each has a test, and none was measured by itself.

- A gateway that alone is cut off now checkpoints through a peer
  ([ledger-protocol.md](ledger-protocol.md)), so old checkpoints are rarer.
- The resume reads the record again every second. In the audit's case, that would have ended the wait
  when the old owner's settlement arrived.
- Those tokens are not paced. One unpaced sequence makes its whole decode cohort due, which takes time
  from prefill just when replays need it. So the last 20 tokens stay paced, and a resume from a normal
  checkpoint changes nothing.
- A client that gives up has still resumed past the tokens decoded so far, so they are recorded, and its
  retry starts there. Recording them continuously would bill a resume that ends in a 400.

No bound is possible if the ledger was down for the whole response, and both the gateway and the
orchestrator are lost. The resume then takes one decode pass per token, but it always advances.

## The replay queue

A replay used to join the queue of whichever orchestrator was chosen first, and stay there. After a
restart of all, the first to reconnect got the waiting replays. Now a replay is refused by a queue of
over 1 s and waits at the gateway, so it goes to the first orchestrator with room. The retry interval is
0.2 s, so no queue runs empty meanwhile. After a stall of 3 s it joins any queue. Deadlines count from
the last token, so a session that moves twice does not start again at the end. A link that has failed
in the last 3 s is chosen last, because one that damages frames reconnects within 20 ms.

Killing one of three orchestrators in the setup above showed no clear gain: the longest gaps were 0.12,
16.1 and 5.7 s before, and 8.6, 14.5 and 2.5 s after. Those runs were above the surviving capacity,
where no order of the queue helps. The fault harness, at 70% of it, is the test of this change.

One run of the harness, on cores shared with compilers, produced almost no first token for 30 s. I first
suspected the new queue. But the orchestrators were busy for only 2 to 3 s of 50, and the same faults
without the compilers gave no violation. The likely cause is that prefill yielded its core every 50 us,
and each yield cost a whole time slice.
