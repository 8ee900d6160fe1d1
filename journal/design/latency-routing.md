# Routing expert calls by latency

## Problem

On 16 VMs with both roles, 3 or 4 of the 14 workers had 0.2 to 0.7 core of steal time at any moment, and which ones
changed within tens of seconds. Calls to them took over 4.5 ms instead of 2.3. Every token visits every serving host,
so every pass took over 115 ms while the good hosts were 30% idle. Ejection acted only at four times the median
latency, and the controller tolerated a round trip of 4.5 ms.

## Design

Each orchestrator already has two warm copies of each layer. It keeps, for each host and priority, the mean ratio of
latency to that of calls of the same size. A replica keeps (tolerance × best ÷ own)^exponent of its weight, and the
rest goes to the layer's faster copies. This replaces ejection, with its probation and its doubling.

The deficit round robin stays, as the way to apply the weights. Random draws left the busiest of 30 hosts at 1.18
times the mean ([placement.md](placement.md)). The same entry shows that small latency differences between hosts on one
machine are noise, so those keep the tolerance of 1.5.

## Simulated results

14 workers with both roles, speeds of σ 0.15, prompts of 600 and outputs of 120 tokens, one seed, 12 s windows. Four
workers have 25% to 40% steal time, except in the healthy column. Cells hold the mean latency of decode and prefill
calls in ms. These runs had the controller's earlier network tolerance of 1.5 × the median plus 1 ms.

| Tolerance; exponent | Steal time, 75 requests/s | Healthy, 110 requests/s | Steal time, 140 requests/s: tokens/s per core |
|---|---|---|---|
| No shift | 4.09; 7.34 | 3.90; 6.55 | 149, with ejection |
| 1.3; 6 | 4.07; 7.20 | 3.91; 6.56 | 152 |
| 1.15; 6 | 4.07; 7.17 | 3.91; 6.51 | 150 |
| 1.15; 12 | 4.07; 7.11 | 3.91; 6.51 | 154 |
| 1.05; 6 | 4.05; 7.04 | 3.90; 6.43 | 160 |
| **1.05; 12** | 4.04; 7.03 | 3.90; 6.43 | 156 |
| 1; 24 | 4.00; 6.86 | 3.88; 6.30 | Not run |

Averaging over 5 s instead of 2 made no difference. I expected steep settings to make all orchestrators move together,
and none did harm. I kept a tolerance all the same, because a spare that takes calls adds a layer to its host's caches.

The gain is small because the simulation does not reproduce the fault well. Its controller had already halved the
calls of the hosts with steal time, and their latency was only 1.15 to 1.6 times that of the others. The gain on VMs
has not been measured.

## The controller

It now tolerates 1.25 × the median round trip plus 0.25 ms, and divides a host's speed by the square of the excess ratio,
down to a quarter. Those values follow from the 4.5 and 2.3 ms above and were not tuned. A host is not emptied
entirely: without calls nothing would show that it has recovered. For the same reason, a host that has become too idle
to measure drifts back to the median speed. Before, it would have kept its low speed for good.

Routing needs a second copy. On one lightly loaded machine, `slow-host` first failed with a p99 gap that rose by 61 ms:
no call stalled, so there were no spares, and the other hosts were too idle to measure, so the slow one was its own
median. Hosts are now measured from 2% busy, and one below half of the median speed brings spares. The same run then
rose by 0 ms.
