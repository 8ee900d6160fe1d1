# Autoscaling workers

## Problem

Nothing added or removed machines, and the needed count followed busy time. It stayed at 2 with 92% of requests refused, and asked
for 52 of 243 orchestrators that were missing 71%. Busy time cannot exceed 1, and workers between VMs saturate with idle cores.

## The signal

Simulated workers with both roles and a gap limit of 120 ms. "Time" is the cost model's time for the served tokens at full-load batch
sizes, "decode" the output over the most that is feasible, and "full" the fraction of time in which an orchestrator reports that.

| Workers | Requests/s | Good | Time | Decode | Full |
|---|---|---|---|---|---|
| 4, fast network | 22; 28; 60 | 100%; 95%; 48% | 0.58; 0.82; 0.89 | 0.14; 0.36; 0.58 | 0; 0.39; 0.99 |
| 4 shared VMs | 12; 16; 50 | 100%; 96%; 31% | 0.35; 0.60; 0.71 | 0.14; 0.40; 0.70 | 0.01; 0.43; 0.99 |
| 12 shared VMs | 46; 56; 140 | 99.9%; 95%; 38% | 0.47; 0.63; 0.70 | 0.22; 0.49; 0.79 | 0.06; 0.42; 0.98 |
| 4 with one core | 2; 3.5; 12 | 100%; 98%; 29% | 0.32; 0.47; 0.85 | 0.05; 0.07; 0.26 | 0.05; 0.10; 0.41 |

No column suffices. Time is about linear, but its passing limit ranges from 0.45 to 0.7. The full fraction is zero until it is almost
too late. I expected the decode limit to bind between VMs, and it never did alone: at light load the model has not seen the queues.
So the prediction is 0.72 of the model's throughput, and the full fraction blends it into the measured throughput. In an overload the
model then drops out. The constants were fitted to this table, and gave 7 for 7 and 20 for 21 on real one-core workers.

## Stability

Ten constant loads near each of 8, 25 and 55 requests/s in the fluid model; runs with a change in 30 minutes, after 10 of settling:

| Policy | Runs with changes | Core-hours of a day, 13 workers |
|---|---|---|
| A deadband of 2.5 standard errors + 2% around each integer | 3, 3, not run | 56.8% |
| Follow for a settling time, then freeze until a change of 4 errors + 3% | 0, 2, 4 | 57.5% |
| **The same with 5 errors, and a surge threshold of 6 instead of 4** | 0, 0, 0 | 57.2% |

A deadband only moves the threshold, and some load always sits on it. Freezing centers the band on the load. The second row's failures
came from noise that the forecast amplified. The thresholds were tuned on these same seeds; the detailed simulation then also had no change.
On a machine whose speed changed with other work, the count followed the speed, with four changes in 9 minutes.

Expert hosts in use had the same symptom (4, 3, 2, 3, 4, 3) from busy time. They are now packed only if the token rate has fallen too.

## Steps

At first only the request rate had a short average, which scaled a load from 60 s averages. On 57 real workers near their limit, the
load read 42.7 a minute after a start from idle. The simulation showed a lag of that kind: 2.2 instead of about 4 below capacity, and 14.8 instead
of 11.3 in an overload. All averages now shorten in a surge, which gave 3.1 and 11.5; cutting their weight at its onset added a few percent.
The steady load on real VMs has not been read. If it is still 20% low, the cluster would shrink into saturation and grow again.

## Ramps

The forecast extrapolated only the part of a rise that exceeded the noise, between means of 15 and 60 s, so it trailed a ramp for a minute. It now takes the whole slope from
double exponential smoothing, once that exceeds 4.5 standard errors. Refused requests in a sevenfold ramp of two minutes, as means of ten seeds of the fluid model:

| First rate; start time | Before | After |
|---|---|---|
| 6 requests/s; 20 s | 1.6% | 0.9% |
| 60 requests/s; 20 s | 7.3% | 3.8% |
| 6 requests/s; 60 s | Not run | 12.5% |

The last row cannot reach 5% without more slack. Three workers are full after 35 s, and the rise takes about 25 s to exceed the noise, so new workers come 50 s late.
The office day took the same core-hours, 57% at 55 requests/s. A threshold of 3.7 errors doubled its starts, and took 60%.

## Other decisions

| Decision | Alternative, not built | Reason |
|---|---|---|
| The controller drains, and streams run to their end | SIGTERM from the stop command | That replays every stream within 3 s, and a command may cut the power |
| Nodes hold the drain state | A table in the ledger | Heartbeats reach all controllers, and scaling continues without PostgreSQL |
| Named machines and idempotent commands | A command that takes a count | The controller must choose the drained machine, and a new leader can repeat any call |

A wrong guess: I applied the 0.72 to the KV limit too, which by calculation would have given a memory-bound cluster 40% too many workers.

A flaw in the scenario: its first probe ran while only two of the static workers were up. On a quiet VM that probe failed, which capped the search at 49.7
requests/s for 12 workers, although four served 31. The "3× overload" was then 1.6×, and the count of 8 missed its "true" 13. The scenario now waits.

## What misses

One worker of slack and rounding cost 1.5 workers, 12% of a cluster of 12, and the delays about 5%. So 60% of the core-hours is marginal at
12 workers and out of reach at 5. Expert memory hardly follows the machines below 24 workers, since any load takes three copies.

## On quiet machines

The 14-worker day on a quiet VM was 99.7% good, against 92% on the busy machine, and took 68% of the core-hours, against 63%. It still changed size
three times under constant load. On 16 VMs, the load read 5.0 workers at 29 requests/s during a ramp, and 7.7 to 9.0 at a steady 42, where 14 workers pass at
about 56. So the estimate is 15 to 30% low between machines.
