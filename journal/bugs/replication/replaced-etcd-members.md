# The etcd of two replaced hosts never joined

Found by the replication tester, a model, in two forms. With five hosts, two replacements waited for each other, and one more loss stopped
the ledger. With three, the survivor never regained a quorum, so `accept-data-loss` could not promote it.

## Cause

etcd refuses an addition while any member is down, and a joining member must list exactly the registered ones, whereas ours listed the
inventory. Without a quorum, nobody can be added at all.

## Fix

A member lists the registered members, and `strict-reconfig-check` is off. A member without data that finds its cluster without a quorum
says so on its peer port, over TLS. Once so many say it that the rest can form no quorum, the first survivor restarts with
`--force-new-cluster`, which keeps the keys, and the others join it.

| Option | Result |
|---|---|
| `accept-data-loss` rebuilds etcd whenever it has no quorum | Not built. On the minority side of a partition it would create a second cluster |
| Stop the survivor while the empty members create a cluster | Not built. It loses the settings, the epoch and the confirmed position |

## Tests and cost

`test_the_last_of_three_hosts_rebuilds_etcd_and_leads_once_the_loss_is_accepted` and
`test_two_of_five_hosts_are_replaced_one_after_the_other`. etcd no longer checks an operator's own `member add` and `member remove`.
