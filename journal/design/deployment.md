# Deploying from an inventory

The generated configuration was started on six hosts made of namespaces, on a shared 32-core VM at a
load average of 50 to 120. That found four defects which `moeserve up` on loopback does not show.
The endpoint was then HAProxy; [client-endpoint.md](client-endpoint.md) says why it was removed.

## A primary that was cut off came back as the primary

The first configuration copied that of `up --ledger-replicas`: Patroni 3.0.2 with its `etcd3` client,
and one etcd member on each ledger host. I took the primary's link down, committed a row on the new
primary 22 s later, and brought the link up. Within 2 s the old primary was promoted again, on WAL
that ended before the row. The new primary was demoted, and neither standby could follow.

The logs and Patroni's source give the sequence:

1. The old primary demoted itself correctly when it lost the quorum.
2. Its Patroni then read the leader key from its own isolated etcd member, which still named it.
3. It renewed the key, and was retrying that when the link returned. With a new lease, `_update_leader` in
   `dcs/etcd3.py` is a plain put, without a comparison, so it overwrote the new leader's name.
4. A member that holds the key is promoted without an election.

Killing or freezing a process does not trigger it, because it takes a stale etcd member that answers.

| Option | Verdict |
|---|---|
| The `etcd` (v2) client, which renews with `prevValue` | Chosen. The same sequence kept the row, and the old primary returned as a standby; in another run its log showed the failed comparison. Debian's etcd 3.4 has the API behind `enable-v2` |
| A `pre_promote` script that checks the synchronous state | Not built: in the log, Patroni had rewritten that state before it promoted |
| A newer Patroni | Not in Debian 12 |

The v2 client still takes a key that is absent. A stale member could therefore return as the primary
if it reconnects exactly while a second failover has no leader. That needs two faults, and was not tested.

## A standby hung in pg_rewind

The new primary's host was destroyed while the old primary was rewinding from it. `pg_rewind` stayed in
TCP retransmission, which Linux continues for about 15 minutes, so the third member was promoted
without a standby and confirmed no commit. Patroni passes no timeout to it, and libpq has no
environment variable for keepalives, so the start script selects a connection service file that sets
them. The same tests then passed, but the window is under a second, and I do not know that they hit it again.

## A rewound standby never followed the next primary

The same two faults later stopped all commits for the 300 s of a test's timeout. The rewound member
logged only "waiting for WAL", with no attempt to connect. Patroni's source explains it: a standby that
is started while there is no leader gets no `primary_conninfo`, and until it accepts connections
Patroni compares only the recovery parameters that it wrote. The standby cannot accept connections
without WAL from a primary.

`recovery_min_apply_delay: 0ms` avoids that. Patroni cannot parse the unit of its own cached value, so
it rewrites the recovery parameters in every loop until it can read them from the server. A new test
starts a copy without WAL while no member leads. It timed out without the setting, and passes with it.
Not tested: a rewound member that needs WAL which the new primary never received.

## A rolling restart gave one 502

A gateway exited as soon as its last stream had ended, which under short requests was before
HAProxy's health check had failed. A connection that it had accepted but not yet read was closed
without a response.

| Option | Verdict |
|---|---|
| `retry-on empty-response` in HAProxy | Rejected: a gateway that crashes after the commit looks the same, so a request could run twice |
| Close the listener, then answer the accepted connections | Rejected: the kernel resets connections that are still in the accept queue |
| Answer 503 for a minimum time (`--min-drain-time`) | Chosen, with 2 s against a health check that fails within 1 s. It is 20 ms by default, because without a load balancer it only delays the exit |

HAProxy retries a 503, which is safe because nothing was accepted. The cost is that under overload a
refused request is offered up to three times.

## What the proxy costs

One stream of 300 tokens, alternately direct and through HAProxy, had median gaps of 6.7, 4.1, 4.9 and
4.5 ms, so the proxy's delay is below the noise. A client that stopped reading was billed for 111 KiB of events
(about 455 tokens) beyond its own receive queue, in both of two streams; directly, for none.

## The units under a live systemd

The tests run the units' commands without systemd, because booting it needs a writable cgroup hierarchy.
I ran `tests/deployment/test_deployment.py` once with systemd 252 as process 1 of each host, on a copy-on-write root
in its own cgroup namespace, with `systemctl start`, `stop` and `reload` in place of the harness's commands.
All eight tests passed with no change to the units, so `ProtectSystem=strict` and the stop signals suit
every role. So did an extra one: a killed expert host restarted, and `disable --now` and `enable --now` of
the target stopped and started all units. Booting a machine with the target enabled was not tested.
