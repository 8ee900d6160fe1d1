# A member without `pg_control` or `PG_VERSION` stayed empty

Found by the member tester, a model. After 182 s it had started no clone, and logged nothing.

## Cause and fix

Patroni reports such a member as `uninitialized`, but clones only into a directory without files. The monitor left every empty member to Patroni. It now applies the stall timeout of 40 s to an empty member that has files.

Patroni gives the same role to a member that cannot read its directory, which may hold commits. The election rule then took it for the one lost disk, and trusted all other disks;
`RejectsCountingUnreadableDiskAsEmpty` shows a loss from that in the model. Such a member now exits with the reason, and does not start again until it can read.

My first version checked only while the member was `empty`. A server that keeps running is `starting` instead, which failed the test in 2 of 5 runs.

## Tests and cost

`test_ledger_damaged_files.py`, `EmptyMemberIsClonedOnlyIfItHasFiles` and the fault `unreadable_disk`. An unreadable member counts as away, so an election after another member's restart waits for it.
One that becomes unreadable while it runs is still reported as empty until its monitor's next poll and Patroni's exit, which take about a second.
