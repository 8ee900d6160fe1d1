# etcd never had a quorum after two original disks returned (open)

**Found by** an operator tester, a model.

**Symptom.** Two hosts started with empty disks, and the survivor rebuilt etcd. Once both original disks were attached again, the ledger stayed down.

**Cause.** The rebuild had removed their identities, so both exited at each start. A member with data was replaced only while its peers had a quorum.

**A reverted attempt.** A member deletes its etcd data when etcd logs its removal and exits. It then announces the loss like an empty one, and the survivor rebuilds again.

Its tester, a model, let the two run on without the survivor, after an accepted loss. When the survivor returned, it made their working quorum delete its data,
and restored its old epoch. The current databases then counted as superseded, which is worse than an outage with intact data. A fix needs an order of epochs.

**Test.** `test_two_original_disks_return_after_etcd_was_rebuilt` is expected to fail.
