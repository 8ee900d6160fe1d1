# The run on 247 machines

## Sizing

Four-core workers passed at 3.5 to 4 requests/s, so 1,400 would need over 350 of them. Eight-core workers passed at 6.3, on 16 and on 64 machines.
That predicted 232 workers for 1,460 requests/s, with 12 gateway hosts of three processes, three ledger hosts and nine load hosts.
The rehearsal had the same load per worker and per gateway. It did not have the same number of links: 9 × 58, against 36 × 232.

## Three loads

All ran on the same VMs within ten minutes, with commit e9d4c08.

| | Requests/s | Result |
|---|---|---|
| 1, from a cold start | 1,460 | 31,900 streams after 65 s, but 41% of all requests had missed, and over half of the latest. I stopped it, so it has no report or checks |
| 2 | 1,100, then 1,250, then 1,460 | 97.9% good at 1,100, and about 80% at 1,460 before the failures. No violation in 73 million tokens and 20,963 resumes |
| 3, with each gateway on a third of the orchestrators | 1,460 | 97.7% good; 99.3 to 99.7% in the first 40 s of the window |

In the first load, the tunnel's thread used 0.84 to 0.97 cores on gateway hosts, against 0.71 in the rehearsal. In the second, one such host received 9,400 messages
a second from orchestrators for 17,000 tokens, and acknowledged each. An orchestrator with five streams still sent 220 a second, since reports go to every gateway.
With groups that thread used 0.77 cores, and gaps over 500 ms fell from about 1,200 per 5 s to one in a minute.

The mean round trip was about 3.5, 3.1 and 2.9 ms in the three loads, and I cannot say how much of that was the groups. Late mean gaps
dominated only the first. The routing simulation had predicted the problem, with 64% good at 240 workers; I discounted that run because it predated cells.

The prototype chose groups by port number. The released rule divides members by hash ranges, and has only unit tests. Groups cost
cache hits for conversations, whose turns reach any gateway. Forwarding a tenant's requests to one group would restore those; it is not built.

## Not explained

- In the third load, with two ledger members left, commits waited for replication for about 7 s, and gateways answered 503. No checkpoint was running.
  First tokens were late again a minute later, and in similar bursts in the second load. PostgreSQL used 3.6 of 8 cores.
- 0.3 to 0.7% of requests miss their mean gap at any size. I suspect short streams, whose first gap includes the wait for a cohort.
- The controller asked for 136 to 177 workers during the third load. Whether that many would pass is not known.

The five-minute window and the surge were not run at this size.

## Power loss on 16 machines

After the autoscaled ramp of cbfc4e8, at 42 requests/s: the host of the primary, a gateway and the leading controller lost power and its unsynced writes.
Then another ledger host and a worker were cut off for 25 s. Then all three ledger hosts and both gateways lost power together. Every request was good again 46 s after that.
The load generator found no violation in 3.5 million tokens and 11,599 resumes; it compared 1,500 streams with the reference.

## The run of 0.8.0

Questions that no smaller cluster answers, since links, cells and the ledger's load only reach their full size here:

1. Are 30,000 streams and 1,400 requests/s 99% good for five minutes, from an idle start? [The rehearsal](second-rehearsal.md) passed 6.4 requests/s for each worker, so it takes 222 of them.
2. What do the losses of a worker, a gateway host, the ledger's primary and a tenth of the workers cost at that load?
