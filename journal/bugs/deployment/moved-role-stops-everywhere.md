# The playbook stopped a moved role on all hosts at once

**Found by** the restore tester, a model.

**How it showed.** Gateway hosts and workers exchanged their roles in one run, and every request failed for over 4 s.

**Cause.** The step that starts new units runs on all hosts at once, and installing a host's archive first stopped its obsolete units.

**Fix.** Installing keeps them. Only the step for removals stops them, in batches and in a healthy cluster.
A tester of this fix, a model, then showed that two roles with the same metrics port could never be exchanged. An obsolete unit that has a new one's port therefore still stops first.

**Cost.** Until then, such a host runs both its old and its new roles, and needs the memory for both.

**Test.** `tests/deployment/test_playbook_roles.py`.
