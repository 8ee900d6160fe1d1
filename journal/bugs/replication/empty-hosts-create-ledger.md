# Two empty hosts created a new ledger

Found by the replication tester, a model. Two hosts returned with empty disks before the intact one. They served an empty
ledger, valid keys got 401, and the intact member exited with `system ID mismatch`.

## Cause and fix

The only record of the ledger was Patroni's key `initialize`, and two empty members are a quorum of a new etcd cluster. A
bootstrap does not pass the election rule. Patroni's configuration now has a `bootstrap` section only on the first member, and
only while all others answer that they are empty (`may_create_ledger`).

## Tests and cost

`test_two_empty_hosts_create_no_ledger`. The model now starts from empty disks too, trusts no key of etcd, and rejects creation by a quorum.
The first start needs all ledger hosts. If every disk is lost, etcd's included, nothing distinguishes that from a first start.
