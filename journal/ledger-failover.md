# Failover of the ledger

`up --ledger-replicas 3` runs Patroni 3.0.2 and etcd 3.4 with strict synchronous replication. Times
are single tuning measurements from a shared VM at a load average of about 47.

## A primary with an old disk was promoted

The test replaces the primary's data directory with a base backup that is a few seconds old, and
lets it restart. The member still held the leader key, so Patroni promoted it. It forked a timeline
behind both standbys, and the requests accepted since the backup were gone.

| Option | Result |
|---|---|
| `primary_start_timeout: 0` | Wrong guess: it was set in the failing run. The log shows the pause of a demotion, but no standby took over. From Patroni's source, the likely cause is that the key is deleted by a revision that the restarted member has just changed |
| A `pre_promote` script that compares WAL positions | Not built. Patroni clears the synchronous standby in etcd before it runs the script, so after a refusal nobody is eligible |
| Delay the restart until the key expires | Not built. Safe, but every crash then costs the whole `ttl` |
| Delete the member's own key before Patroni starts | Chosen. The lock on its directory proves that the old processes are dead. The test passes, and the standby leads at once |

### It could still win the election

The test later hung once, with the old disk as the primary. 33 repetitions on busy cores passed, but on idle
cores the old disk was promoted in 3 of 17. Patroni runs crash recovery before the election, and that ends
in a new WAL segment: the old disk reported 0/70000A0, and the standbys 0/6006C20. So the election was a race between
a restart of 1.3 s and the standby's loop of 1 s, and the WAL position protected nothing.

The start script now also waits while etcd names this member as the leader of a synchronous standby. A new test
freezes the standby's Patroni for 7 s, with which the old disk won at the first attempt. The wait ends after 30 s, because otherwise
an intact primary could not return after the loss of its standby.

## The etcd3 client overwrites the leader key

A partition test in network namespaces ([deployment.md](deployment.md)) lost a commit: the former
primary read its own stale etcd member, and Patroni's `etcd3` client renews the leader key with an
unconditional put. The version 2 client compares the previous value, so `up` uses it too.

## Failover times

The time until a request succeeds; the second run had a load average near 130.

| Fault | `etcd3` | `etcd` |
|---|---|---|
| The primary loses its disk and restarts | 2.8 s | 3.8 s |
| The primary is gone for good | 19.2 s | 19.5 s |
| The primary and its Patroni freeze | 22.1 s | 24.8 s |
| The synchronous standby is gone | 0.5 s | 0.4 s |
| The synchronous standby freezes | 6.1 s | 6.0 s |

A frozen server cost more than a dead one because libpq waited 2 s for it on every connection attempt.

## A lost machine took 30 s

On VMs, requests were good again 32 s after the primary's machine was destroyed. One machine had not
shown that, because a dead process refuses connections and a lost machine is silent. Hosts made of
network namespaces reproduced it. Three runs of each row, in seconds since the loss; the first three
rows ran at the same time, at a load average of about 40:

| Change, each on top of the last | New leader | First accepted request | The next lookup of a request |
|---|---|---|---|
| `ttl` 15, `retry_timeout` 7 | 17.6, 16.8, 17.8 | 29.8, 29.5, 29.9 | 503 after 5 s |
| Connect to all hosts at once; keepalives close a silent connection after 6 s | 17.0, 18.1, 17.1 | 22.2, 19.5, 17.5 | 200 within 50 ms |
| `ttl` 12, `retry_timeout` 5 | 14.3, 14.3, 15.0 | 19.5, 20.1, 20.2 | The same |
| `wal_retrieve_retry_interval` 500 ms | 13.9, 14.5, 14.4 | 16.4, 16.8, 16.6 | 200 within 60 ms |

I expected Patroni's lease to be the main cost, but the clients added 12 s. A gateway has six
connections. Each idle one learned of the loss only when its next statement timed out after 5 s, and
each new one waited 2 s for the lost host.

The shorter lease gained nothing by itself. The remaining standby reached the new primary before Patroni
had created its replication slot, and retried after 5 s; until then no commit could finish.

Patroni requires `loop_wait + 2 × retry_timeout ≤ ttl`. A shorter `retry_timeout` would demote a healthy
primary while etcd elects a leader, so I stopped at 5 s. The attempts use threads, not libpq's
asynchronous API, which ignores `connect_timeout` and would hang on the first address of a name that has several.

## Running PostgreSQL under a private directory

PostgreSQL refuses to run as root, and its user cannot traverse `/root`. Changing the parents' modes
is not ours to do, `CAP_DAC_OVERRIDE` gives the server root's file access, and containers often
forbid namespaces. The server instead inherits a descriptor of its directory and uses
`/proc/self/fd/3/data`. The same descriptor carries a `flock`, so taking that lock proves that no old
server process is alive, and a stale `postmaster.pid` can be deleted.

`PR_SET_PDEATHSIG` reaches only a direct child. PostgreSQL's children call `setsid`, and a stopped
one never notices its parent's death. A subreaper process between `up` and the server kills them.

On 64 VMs at 260 requests/s, the first request was good 14 s after the primary's machine was destroyed, but only a few percent
were until 20 s, and 99% after 24 s. I did not find out why some gateways took 6 s longer than others.
