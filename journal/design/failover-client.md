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

## Not changed

A cancel after an outage still waits for the lease of a dead gateway (O57). With one host in the URL and lost replies, a live owner can still take 5 s to reconnect, and superseding
it earlier has underbilled before ([ledger-protocol.md](ledger-protocol.md)).
