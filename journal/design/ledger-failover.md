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

## One election rule

The sections above describe 0.4.0 and earlier. An audit then killed the primary and its synchronous standby
together, and gave the standby an old disk. The standby was promoted, helped by the 30 s wait that I had added
for the mirror case, and both intact copies were rewound. My reproduction: 11 requests before, 0 after.
Both losses had one cause: etcd says who *was* up to date, and nobody asked the disks.

### Derivation

A confirmed commit is on two members. Count the members that could have held a commit which the candidate
lacks: those that are silent, still follow someone else or have other WAL, plus one if any of the rest may
have lost data. Below two, the candidate is safe. "May have lost data" must not be stored on a disk that can be
rolled back, so its negation is a database session, which a monitor names once the standby has caught up.

| Option | Result |
|---|---|
| Keep `synchronous_mode` and add a hook | Not built. Patroni 3.0.2 clears the synchronous standby before the hook, and lets only two members race |
| A newer Patroni with quorum commit | Not built. Debian 12 lacks it, and I expect it to trust etcd in the same way |
| `failsafe_mode` for etcd outages | Not built. Only the members in its etcd key may race, so a stale key blocks the safe candidate |
| Compare the last commit record, found with `pg_waldump` | Not built. Its segment may be recycled. And the records that crash recovery appends would stay: a standby streams from the start of a segment, so following such a candidate could overwrite the only copy |
| Make crash recovery append nothing | Chosen. A wrapper skips Patroni's `postgres --single`, so the server recovers as a standby. Every WAL is then a prefix of its timeline, and Patroni's own choice by LSN is right within one timeline |
| Refuse at once when evidence is missing | Not built. Patroni then excludes the member for a whole `ttl`. The hook waits instead, and fails only in favor of newer WAL |
| Three copies with five members | Not built. Two elections could then miss each other's timeline, and PostgreSQL offers no way to choose a timeline's number |

Across timelines, Patroni's choice by LSN would deadlock: a former primary with an unreplicated tail is ahead of
everyone, and is refused. Its monitor sets `nofailover` while a later timeline exists and no primary does.

The price is availability after two failures. With one member away, a restarted primary waits for it, although
the remaining standby probably has everything: with `ANY 1`, nothing proves that the absent member acknowledged no commit alone.

### What the model found

I had argued that two promotions cannot produce the same timeline number, because the former primary has always
restarted and so forces unanimity. The model's liveness checks refuted that: if the former primary itself is
promoted again and dies before anyone learns of it, both standbys still count as caught up, and elect one of
themselves. The rule now resets their marks before such a promotion.

| Commits | Promotions | States up to symmetry | Time | Lost commits |
|---|---|---|---|---|
| 2 | 2 | 117,100 | 19 s | None; this one is in the tests |
| 3 | 2 | 629,275 | 122 s | None |
| 2 | 3 | 642,339 | 149 s | None |

It finds a loss for the rule of 0.4.0, and for this rule without any one of restarts, upstreams and timelines.
It assumes that nobody starts to follow a deposed primary. Patroni lets a running primary take a free leader key
without the hook, so the monitor stops a primary whose Patroni has not run for a lease.

### What the real processes found

- The hook decided to promote and then aborted with "double free or corruption", which Patroni took as a refusal.
  The likely cause is OpenSSL's exit handler under the polling threads; the hook now ends with `os._exit`.
- An etcd member with an old disk panics for ever ("tocommit is out of range"), and an empty one exits ("has
  already been bootstrapped"), while the ledger looked healthy. It is now removed and added again at its start.
- I expected the intact member to lead after it returns, but another one did in one run. That is allowed: a waiting
  candidate may still follow it and receive its WAL. The tests check the data instead.

### Times

Patroni's later releases require a `ttl` of 20. Four runs on hosts made of namespaces, in seconds since the primary's host was destroyed:

| Promotion | First completed request |
|---|---|
| 22.8, 22.7, 22.0, 22.6 | 23.5, 24.0, 22.4, 23.4 |

The lease takes 20 s, Patroni waits 2 s for the lost member's status, and the hook takes 0.4 to 0.8 s. The hook creates the
replication slots, so the other standby already streams when the promotion happens.

## An old disk damages the etcd of another member

A fault run cut off etcd's leader A. C won term 3 with B, and both were killed. C returned with a disk that was
2 s old, had no record of its vote, and elected A in the same term. The intact B then held committed entries that
conflicted with A's log. It logged "publish error: request timed out" for as long as we watched and never exited,
so counting its starts detected nothing. I had assumed that an old disk damages only its own member, and always by a crash.

Writing the test showed a third symptom. If B has committed past A's uncommitted entries, the terms at B's last
index match, Raft sees no conflict, and B passes quorum reads with values that the others lack.

| Option | Result |
|---|---|
| Rejoin after 4 starts in 30 s | Replaced. It detects one symptom of three |
| Rejoin after every restart, so that no vote is forgotten | Not built. A change of membership needs a quorum, which two restarts remove |
| Rejoin after failed quorum reads | Not sufficient for the third symptom |
| Compare a quorum read of all keys with the peers' reads before and after it | Chosen. A parent process does so, because it outlives etcd's exits and needs no state on the disk |

The limit counts probes, not seconds, so a machine that was frozen does not discard a healthy member when it resumes.

## Members that return after an accepted loss

The operator had to empty a missing member before its return. Otherwise its timeline could have the number of the new
one and a higher LSN, so that the others yield to it, and a rewind or clone destroyed the only copy of the lost commits.

| Option | Result |
|---|---|
| Compare the timelines' switch points | Not built. They show that two histories differ, but not which one the operator chose |
| A key in etcd for each missing member, which it deletes on its return | Not built. It describes the member, not the disk: the old disk may return after an empty one |
| A random epoch ID in etcd, and a file with that ID in each participating data directory | Chosen. Clones inherit the file. It is checked at the start, before a promotion, rewind or clone, and once a second |

Patroni has no hook before a rewind, and a frozen member returns without a start, so `pg_rewind` has a wrapper too.
