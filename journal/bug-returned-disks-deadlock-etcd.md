# etcd never had a quorum after two original disks returned

**Found by** an operator tester, a model.

**Symptom.** Two hosts started with empty disks, and the survivor rebuilt etcd. Once both original disks were attached again, the ledger stayed down.

**Cause.** The rebuild had removed their identities, so both exited at each start. A member with data was replaced only while its peers had a quorum.

**Fix.** A member deletes its etcd data when etcd logs its removal and exits. It then announces the loss like an empty one, and the survivor rebuilds again.

**Test.** `test_two_original_disks_return_after_etcd_was_rebuilt`.

**Cost.** etcd's log passes through its supervisor.
