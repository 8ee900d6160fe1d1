# Requests wait for a failover

## Problem

A gateway refused every request once a write had failed or its lease's renewal was 2 s late. A vacuum's burst of WAL so refused 1,265 requests. After a promotion
at 1.1 s, the first accept came at 6.0 s, because statements on the lost host waited for their deadline, and each search for the primary waited 2 s for that host.

## Design

- **A job waits.** Jobs were already idempotent, so a worker repeats one every 100 ms until its deadline, during the first 5 s of an outage. Afterwards it fails at once, as before.
  A statement that the server rejects is still tried only twice. A late renewal fails only `/health`.
- **One watcher for each gateway** polls the hosts while a connection fails, or stalls for 0.5 s. A search by each of five connections would open about 1,800 TLS
  connections a second on the standbys of 36 gateways, by estimate, just when one of them is promoted.
- **The highest timeline wins.** A detached primary still accepts connections and writes, so "writable" would let a gateway return to it.

`test_failover_client.py` kills, freezes and detaches a primary, and promotes its standby after a second. All three cases failed before; now none of 20 requests is refused.

## Cost

The requests of an outage's first 5 s get their 503 late, also on a gateway that alone is cut off. A failover that takes over 5 s refuses requests as before.

## Refusals beside a slow primary

[At full size](full-size.md#the-run-of-080), a failover of 4 s refused 44 requests. Eight gateways at 60 requests/s refused none when their primary was frozen for 3.8 to 6 s, so the outage alone is no cause.
That run's primary was also saturated. A trigger that delays each batch of checkpoints reproduces the refusals, even without a failover: every gateway relays its slow batch, and a peer's own calls
expire behind the five relayed ones that it may queue. A peer now gives its connection one relayed call at a time, and refuses the others once its own calls stall.

| Refused, one run each | Before | After |
|---|---|---|
| Batches of 0.4 s, and an outage of 3.8 s | 0 | Not run |
| Batches of 1 s, and that outage | 20 | 0 |
| Batches of 1 s, and one of three gateways frozen | 16 | 0 |
| Batches of 1.5 s, and that outage | Not run | 52 |

No connection failed in the last row. The lease's renewal shares that connection and probably became too old; I did not trace it. A separate connection for relayed calls would cost one more for each gateway, and was not built.

## Not changed

A cancel after an outage still waits for the lease of a dead gateway (O57). With one host in the URL and lost replies, a live owner can still take 5 s to reconnect, and superseding
it earlier has underbilled before ([ledger-protocol.md](ledger-protocol.md)).
