# Gaps over 500 ms

## Problem

In [the run of 0.8.0](full-size.md), 1.1% of the streams had a gap over 500 ms without any fault, and 5% moved. No core had been away for over 170 ms, and nothing recorded a cause.

## Recording the cause

Gateways and orchestrators now count and log each such gap by cause. A token costs a comparison; a decode layer records its times only if it took 20 ms or more.
The first version kept a reference into a gateway's link, and crashed an orchestrator whose detached session had a long gap. A ledger test found that, after the next full-size run had started with it.

## The cause

219 workers and 44 gateways, at 1,550 requests/s for a window of 100 s, were 99.5% good. 70% of the misses were long gaps.

| In the window | Gaps |
|---|---|
| Orchestrators: `network`; `pause`; `slow_pass`; `queue` | 1,192; 80; 66; 40 |
| Orchestrators: block loads, expert hosts, retries, tenant shares | 0 |
| Gateways: `orchestrator`; `link_silence`; `failover` | 1,256; 88; 0 |
| Moves: migrations; failovers | 5,426; 0 |

**The hypervisor takes 4 to 5 of one worker's 8 cores, for 2 to 20 s.** No single stall is long, but every round trip of that worker then takes 10 to 75 ms, in an independent UDP probe too.
Hedges protect the callers of its expert host, and nothing protected its own streams. I had suspected tenant slowing, retransmissions on the gateways' links and page faults; none appears.

Two defects made it worse:

- **A stream migrated only for its mean gap.** After 600 tokens at 85 ms it has 21 s of slack. One stayed for 15 s, with gaps of up to 1.9 s.
- **A migration fetched its pages from the starved machine.** That sent 15 to 70 MB/s, and 100 streams have about 360 MB, so emptying it took 6 to 10 s.

Another episode took 2.3 of a gateway host's 4 cores, and caused half of the misses at 1,690 requests/s. Only a client can leave a gateway.

## Urgent migration

After two consecutive gaps over 1.25 times the gap limit, with a sum over 400 ms, a stream replays elsewhere, and abandons any fetch. In the largest episodes, the first migration preceded the first long gap by 1 to 2 s, or not at all.
I did not build a trigger on one gap, or a timer: about 300 gaps a second exceeded 260 ms, and a pause of a gateway would replay all its streams. The thresholds are estimates from samples every 2 s, and were not tuned.

Simulated, on 30 workers. Three of them, 5 s apart, slow down in four steps to a third of their speed and 17.5 ms more for each round trip. Misses of 3,800 to 5,300 requests, for two seeds:

| Cluster; time between steps | Before: long gaps; all | Routed as a failover | As a new request | **As a redirected request** |
|---|---|---|---|---|
| Mean gaps of 86 ms, 170 requests/s; 0.5 s | 88, 106; 90, 106 | 3, 8; 4, 10 | | |
| 97 ms, 220 requests/s; 0.7 s | 43, 62; 53, 71 | 16, 10; 23, 37 | 12, 14; 39, 37 | 7, 8; 20, 37 |
| 105 ms, `--shared-vms` at 160 requests/s; 1 s | 92, 46; 116, 56 | 48, 32; 161, 123 | 26, 23; 184, 88 | 27, 22; 90, 109 |

Except in the first row, the changed builds also had the memory below. Replays for 5% of the streams cost about 5% of CPU time. **Near capacity on a slow network, long gaps only become late mean gaps**, and
one seed was worse. The episodes are my own model, and a real one can start without any warning.

## A memory of slow machines: not kept

Episodes return to the same machines. I ranked the run's workers by what was known 8 s before each episode, and counted the streams that the episodes hit:

| Predictor | Hit streams among the worst 10%; 20% of all streams |
|---|---|
| Mean steal time over 60 s | 23%; 56% |
| Mean time of a call over 10 s, as routing has it | 38%; 48% |
| Its peak, decaying over 60 s | 40%; 56% |

So I scaled an orchestrator's reported capacity by 0.3 to 1, by the excess of that peak. The simulation's episodes do not recur, so it could show only the cost: 2 to 4% of the goodput in an overload, which failed two tests.
The peak also predicts little better than what routing already uses. It would have to apply only while other workers have spare capacity.

[A later penalty](move-policy.md) does that.
