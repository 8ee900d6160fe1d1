# Packet loss on a standby's host demoted the primary

Found by the replication tester, a model. A standby's host led etcd and lost 45% of its packets. In 2 of 15 trials the primary could not
renew its lease, and the election then needed a report from the faulty host.

## Cause and fix

Every renewal passes through etcd's leader, which keeps its role as long as some heartbeats arrive. The primary's monitor now moves that
leadership to its own host, so a standby's host is only ever a follower, which a quorum does not need. It waits for 5 s of good reads after an outage, since a
transfer may delay a request. A host that turns lossy before the transfer can still cause the demotion.

Patroni's `failsafe_mode` does not help: it needs an answer from every member, the lossy one included.

My first version started that wait after any single failed read. The tester's script, which forces the leadership to the standby 2 s before
each fault, then still caused a demotion in trial 38. One failed read is now tolerated.

The unchanged script then had no demotion in 40 trials, but one gap of 11 s in commits. A copy that samples `pg_stat_replication` caught three gaps of
3 to 5 s in 62 trials. Each time, the other standby was still about 200 kB behind from the previous trial's packet loss, and its TCP connection was
recovering slowly. So both standbys were impaired, although both were shown as `standby`.

## Tests and cost

`test_the_leadership_of_etcd_returns_to_the_host_of_the_primary`. The loss of the primary's host now always includes an election in etcd, which
ends long before the lease.

`test_packet_loss_on_a_standby_that_still_leads_etcd_does_not_demote_the_primary` is an expected failure for the time before the transfer.
Random loss was no reliable trigger. Dropping only packets that are larger than a heartbeat is one.

Not built: restarting an etcd leader whose quorum reads fail. Detection and the election would have to fit into Patroni's 7 s, so the limit would be about 2 s,
which a slow disk or a busy host reaches too. The lossy member could also be elected again.
