# The loss of both copies of a commit went unnoticed

Admitted by the documentation of 0.6.0. If the third member lagged, and the two that held a commit returned with old disks, all three
supported a candidate, which led without that commit. A standby that was resumed from a memory snapshot still counted as caught up, so
the loss of the primary had the same effect.

## What cannot be fixed

- **Keeping the commit.** Commits must continue while one standby is down, so a commit may have only two copies. If both are erased, no
  rule restores it. A third copy would stop the ledger at every fault of a standby.
- **Detecting every such loss.** Let A and B confirm a commit while C is cut off, and roll A and B back, etcd included. The three
  machines then equal those of a run without that commit, in which the ledger must recover. No rule can distinguish the runs.
- **`accept-data-loss`** loses commits by definition.

## What was shrunk

Each second, the primary writes to etcd the position that an admitted standby has replayed. A candidate that lacks it waits for
`accept-data-loss`. The position can only prevent a promotion, so a stale or lost value is harmless, and each epoch has its own key. A loss
now stays unnoticed only if it is newer than the last position that etcd retains.

I first meant to use the flushed position. It can lie inside a record, which recovery drops, so an intact member would be refused. Patroni's
own `status` key has the primary's unconfirmed position, with the same defect.

The model now also lets any number of disks fail at once, and shows that the rule loses only commits that no disk holds any more. With two
promotions it found one exception: all three disks are emptied, a new ledger is created, and a disk of the first returns. Patroni refuses
that disk by its system identifier, which the model lacks.

## Tests and cost

`test_two_old_disks_lead_only_if_the_loss_is_accepted` and `test_simultaneous_disk_faults_lose_only_commits_that_no_disk_holds`. No test
resumes a memory snapshot. `test_two_old_disks_are_noticed_before_the_position_reaches_etcd` shows what remains, as an expected failure.
A busy ledger makes one more write to etcd per second.
