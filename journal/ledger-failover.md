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

A frozen server costs more than a dead one because libpq waits 2 s for it on every connection attempt.

## Running PostgreSQL under a private directory

PostgreSQL refuses to run as root, and its user cannot traverse `/root`. Changing the parents' modes
is not ours to do, `CAP_DAC_OVERRIDE` gives the server root's file access, and containers often
forbid namespaces. The server instead inherits a descriptor of its directory and uses
`/proc/self/fd/3/data`. The same descriptor carries a `flock`, so taking that lock proves that no old
server process is alive, and a stale `postmaster.pid` can be deleted.

`PR_SET_PDEATHSIG` reaches only a direct child. PostgreSQL's children call `setsid`, and a stopped
one never notices its parent's death. A subreaper process between `up` and the server kills them.
