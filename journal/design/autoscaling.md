# Autoscaling: spares, packing and the default block size

Cluster figures come from one machine shared with other work (load average 20 to 125 on 32 cores), and are for tuning only.

## Problem

Over an office day the experts should take at most 60% of an always-resident deployment that survives a host failure. That is two copies, so the mean must be 1.2 copies. Any real daytime load touches every expert, so a spare through all office hours misses the target whatever happens at night: 1.79 copies in the simulation with 4 hosts.

## Spares

| Option | Result |
|---|---|
| A spare whenever under load | 1.79 copies (4 hosts), 1.91 (16), simulated. Kept as `--spares=under-load` |
| Spares of hot blocks only | Not built. A batch needs nearly all experts, and even one token finds all four in the hot set only 0.6^4 = 13% of the time, so every hedge or failover would still wait for a load |
| Spares only if a reload is too slow or calls stall | 1.00 copies (4 hosts), 1.33 (16), simulated. The default |

With 16 hosts the simulation misses the target without any spare, because balancing 24 layers over 16 hosts replicates half of them.

What a missing spare costs, as the longest gap of 12 streams on `standard` when a host freezes (one run each):

| Hosts | No spare | Spare |
|---|---|---|
| 2 | 383 ms | 45 ms |
| 4 | 305 ms | 41 ms |

Of that, 200 ms is the dispatcher's timeout. That leaves 300 ms of the 500 ms gap limit for the reload, which is the default of `--max-reload-time`.

Three wrong guesses:

- I first counted calls that were due a hedge. The hedge delay adapts, so a healthy cluster always has some (0.1-0.3%). The signal is now calls that stall for 50 ms.
- The mean load rate was a poor estimate of a reload: 1,100-1,400 MB/s without spares, and 600 MB/s once they had been prewarmed, so spares would have justified themselves. The estimate is now each host's fastest burst.
- Packing defeated the policy. In a replayed day, the night packed four hosts onto two, that doubled the reload time, and the morning added spares (2.0 copies from hour 7). The autoscaler now uses more hosts first.

A second replay with that fix stayed at 1.0 copies through hour 8 (mean 0.78 so far). Other work then overloaded the machine, calls really stalled, and spares appeared as designed. With `--spares=never` the mean over the same 12 hours was 0.8. I stopped both runs, so no whole day has been measured here.

## Packing

Busy time overstates load at small batches: at batch 1 an expert waits for DRAM for 22 rows' worth of time. Up to one host per layer that does not matter, since more hosts cost no memory and cut latency, so busy time decides. Beyond that each host adds a copy and shrinks batches, which raises busy time again, so only the time at batch 24 counts toward the hosts that are needed. That alone could leave provisioned hosts unused while the others were saturated and slow, so hosts are also taken into use above 70% busy.

An idle cluster is spread, not packed: moves are free while nothing is resident, and the next load is unknown. The scale-down delay of 75 s exceeds the idle timeout, so that bursts about 60 s apart do not change the replica counts.

## Default block size

Resident copies during a quiet night (two tenants on their own topics, a request every 10 s), after 50-90 s:

| Block size | Copies |
|---|---|
| 1 | 0.47-0.54 |
| 2 | 0.71-0.91 |
| 4 | 0.95-0.98 |

My first default of 4 saved nothing, so it is now 1. Even that does not reliably stay under half a copy: the five night hours of the two replays, with other seeds, averaged 0.61 and 0.58. What remains is the model's locality and the idle timeout, not placement. At block size 2 a slow cold start prefetched 0.8 copies, which stayed for an idle timeout.

## Reproducing oscillation

The undefended case of `replica-stability` set `--scale-down-delay=0.1` and hardly moved anything. That is shorter than the controller's round of 250 ms, so every round looked like the first after silence, and the cluster stayed spread. With on/off traffic at 0.4 of the time scale, moves per block in the second half were 0.42 with that delay, 5.5 with 1 s, and 0 with the scaled default.

## The idle controller

With 33 nodes, an idle controller used 3.35% of a core on a loaded machine. A profile showed no hot function: it woke 206 times a second, at about 160 µs each, for every heartbeat and every connection's liveness timer. Those timers now expire on multiples of their interval on the system clock. That gave 29 wake-ups and 0.89%, and an idle orchestrator fell from 1.26% to 0.57%. A third of the rest is sending keepalives.
