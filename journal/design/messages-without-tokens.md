# Messages without tokens

## Problem

On the last large run, the network thread of the gateway hosts saturated. Every gateway has a link to every orchestrator, and each link carried
3.3 messages a second in each direction, each with its TCP acknowledgement. With 32 gateways and 230 orchestrators, seven links in eight belong to another group and have no session.

## Counts

A temporary counter in the simulation's connection classified the messages of 230 machines and 32 gateways. The loaded run had 400 requests/s with 50 output tokens,
in seconds 6 to 10 of a cold start; one at 1,400 requests/s did not finish in 27 minutes, and the old version was counted only when idle. Messages a second, in the whole cluster:

| | Idle, before | Idle, after | Loaded, after |
|---|---|---|---|
| Keepalives from gateways to orchestrators | 21,000 | 6,600 | 6,300 |
| Keepalives and reports from orchestrators to gateways | 21,000 | 6,600 | 6,100 |
| Session commands, and their answers without tokens | 0 | 0 | 1,800 |
| Heartbeats to one controller, and its messages | 3,100 | 3,100 | 3,200 |
| Keepalives between orchestrators and expert hosts | 11,800 | 11,800 | 3,800 |
| Messages with tokens | 0 | 0 | 9,900 |

The simulation has no quotas, spool or clients. By their intervals, each of 32 gateways sends 205 keepalives and 62 quota messages a second to its peers, or 8,500 in all.
The spool is replicated only while commits stall. At the peak, 280,000 tokens a second go to clients, so these messages fell from about 18% of the gateways' to about 8%.

With 42 real orchestrators and 8 gateways on one machine, half of the 336 links fell from 3.3 to 0.7 segments a second in each direction, and none reconnected. In a simulation
of 48 machines in two groups, with `multi-turn` and a lost worker, all 502 requests were good and all reusable tokens were cached.

While the placement converged, the controller sent 10 MB/s of tables.

## Options

| Option | Verdict |
|---|---|
| No link to other groups | Not built. Next turns, replays and overflow need their reports, and a connection takes several round trips |
| Slow keepalives on all links | A lost gateway's sessions would detach after 7.5 s instead of 1.5 s |
| **The gateway declares an unused link to another group idle** | Built. Its next command restores the timeouts, so a link with a session is as before |
| Slow keepalives between gateways | Not built. A dead gateway's stream slots are freed when its connection closes |

A gateway may choose a dead orchestrator of another group for 5 s instead of 1 s; the unacknowledged session moves after 0.3 s. A spool replica on such a link is handed
off after 7.5 s. The cost still grows with the product of gateways and orchestrators, by a fifth as much.

A field of its own for the capability added three bytes to every report, and a simulated test without groups then failed. `serves_kv_pages` identifies the same release.

## Routing

In a profile of a gateway host with 14 orchestrators, the search for a prompt's cached pages was the largest function of ours. It runs for every orchestrator, and each
of its six or so probes misses the CPU cache. It now tests the first page first, which most orchestrators lack. That gain was not measured. An index of all
orchestrators' pages would remove the growth, for several times the memory.
