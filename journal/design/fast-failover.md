# Replacing a lost primary within its lease

## Problem

After the loss of the primary's host, requests were refused for 24 to 32 s: 20 s for the lease, 2 s in which Patroni waits for
the lost member's API, 1 s for the hook, and the gateways' search. Later releases of Patroni require a `ttl` of 20.

## The proposal, and Patroni 3.0.2

The proposal was that the standbys delete the leader key once both have lost the primary. The election rule already demands that
they have left it, so it can confirm nothing.

| Assumption | Source | Result |
|---|---|---|
| A primary whose key is gone steps down | `_do_update_leader` creates a missing key again, and `is_healthiest_node` is true for a running primary | False. It keeps leading, without the hook |
| The election is fast once the key is gone | `_is_healthiest_node` asks the members of the last cluster that had a leader, with a timeout of 2 s | False, even if the member's key is deleted too |
| Patroni watches the key | `watch` needs a timeout of 1 s, and `loop_wait: 1` leaves less | False. It polls; `PATCH /config` wakes it |
| Patroni reaches etcd | Its list of hosts is shuffled, with 2.3 s for each. The primary's host leads etcd, and a write that was forwarded to it is never answered | False for up to 4.5 s |
| A standby whose name is in the key runs the hook | `process_healthy_cluster`, `enforce_primary_role` | True |
| No standby follows a deposed primary | The model assumed this, because a primary stops after one lease without etcd | False after an early end of the lease |

The last one loses commits. A primary is frozen for 8 s, a successor is promoted, and the successor's unit restarts, which releases
the key. The first primary thaws and takes it, and a standby that has not seen the new timeline acknowledges its commits. With
that assumption removed, the model finds such a loss (`TakeoverLosesCommitOnlyWithoutFence`).

## Design

1. **Detection.** A standby has lost the primary after 1 s without WAL, an answer to SQL or a TCP handshake with the monitor's port.
   If the handshake succeeds, the timeout is 8 s. A kernel answers under any load, so an overload causes no failover, with its clone of
   the former primary. The longer timeout also covers a crashed PostgreSQL whose Patroni renews the lease, which cost up to 42 s.
2. **Takeover.** If all standbys have lost it and the election rule would promote the newest, that one records the deposition in
   etcd, and *replaces* the key's value on the condition of its index. Patroni then skips the race and runs the hook.
3. **Fence.** A primary counts its standbys only for 0.6 s after etcd showed no deposition, or a standby still followed it. A
   successor waits 0.7 s after it has full support. The fence revokes the admissions, and stops the server only once it reads the
   record. Like the stop after a whole lease, it assumes that the monitor runs whenever Patroni does.
4. **Patroni's etcd client** tries the local member, the same under another name, and then the others, with 1.75 s for each.

A primary of 0.7.0 has no fence, so the standbys depose only one whose monitor shows a marker. A standby of 0.7.0 never reports the
loss. A mixed ledger therefore waits for the lease.

Rejected:

- **Stopping the primary when its evidence expires.** With one member away, a stall of 1 s would end the ledger until that returns.
- **Evidence from etcd alone.** Each election in etcd would stall commits.
- **Moving etcd's leader off the primary's host.** It saves about 1 s, but packet loss on a standby's host would demote the primary again.
- **Promoting without Patroni** (1.2 s in a prototype). Two programs would control one server.

`fast_failover_test.cc` explores all orders of the takeover and of the primary's requests against the real `Fence`, in steps of
0.1 s. It finds no order in which a deposed primary counts a standby, and finds one if the successor waits only 0.5 s.

## Measurements

A generated deployment in four network namespaces on four shared cores, with TLS and a backup repository, and 10 requests/s. The
primary's link is cut. Seconds until the first request that began after the cut is accepted:

| | Runs | Refused |
|---|---|---|
| First version, on cores that eleven other test clusters used | 15.3, 13.5 | 96, 95 |
| The same, beside four clusters at a lower priority | 4.9, 4.6, 5.5 | 0, 0, 47 |
| With the changes below, and no other cluster | 3.7, 3.8, 3.6, 3.9, 3.9 | 0 |
| The same, beside two clusters at equal priority, with gateways that hold requests | 5.5, 4.0, 3.9, 3.4 | 0 |

The takeover comes after about 2 s, most of which etcd needs for its own election. In the second row, commits resumed 0.1 to 0.5 s after
the admission, because a WAL sender releases them only upon the standby's next message. The monitor now writes a record to prompt
that, and the hook and the admission poll more often. The load differs between the rows, so the gain of these changes alone is not known.

## Three seconds

On VMs the failover took 5.5 s, so 4 s in namespaces left no margin. The logs of two runs gave this sequence:

| Until | Waiting for | Change |
|---|---|---|
| 1.8 s | etcd's election, since the primary's host led it | An election timeout of 0.5 s instead of 1 s |
| 2.5 to 2.7 s | A write of Patroni that etcd had forwarded to its lost leader, and its timeout of 1.75 s | The same, since such a write can only begin before the election |
| 3.6 s | The hook's start, the support of the other standby, and then 0.7 s for the fence | The fence expires during the previous row |
| 4.0 to 4.3 s | The promotion, a switch of the WAL segment and the admission | None |

**The fence.** It needs 0.7 s in which no standby gives the primary evidence. Support for a successor is one way to withhold that, but only Patroni can
arrange it. So the monitor that took the key also opens a marked session on each standby, which the primary's probe honors. If all sessions still answer 0.7 s later,
it records that in etcd, and the hook skips its own wait. The model's phase now stands for either way, and may end early. It finds a violation if the loss of a marker is ignored.
With the shorter wait, a standby's retry for its missing slot (0.5 s) would delay the admission, so the takeover creates the slots.

**A frozen server** shared the timeout of 8 s with one that restarts. But a restarting server refuses connections at once, and a frozen one answers nothing. The latter
is now lost after 2 s, if it has sent no WAL either. The first casualty was a test that froze the primary to copy its disk, on a busy machine; it now freezes the standbys too.

Seconds until the first request that began after the fault has completed, at 10 requests/s on three busy cores. The old runs preceded the new ones:

| Fault | Before | After |
|---|---|---|
| The link is cut | 4.3, 4.0 | 2.9, 3.4, 2.9, 3.0 |
| PostgreSQL is frozen | 10.7 | 4.3 |
| All processes are frozen | 9.9 | 3.9 |

Rejected: **taking the key only after the fence has expired**, which needs no second record. Patroni renews the key during a crash recovery, so its index
would change in the wait, and a condition on the value alone could depose a primary that was elected again. **Seven etcd entries for Patroni** would cut its timeout
to 1 s, but every write would then fail on a disk that needs longer.
