# A restore revived a key although etcd showed unarchived commits

**Found by** an operator tester, a model.

**Symptom.** Archiving failed, and a key was then rotated. A restore exited with 0, and the revoked key worked.

**Cause.** The only evidence of unarchived WAL was the local `data.before-restore`. A replaced host has none, and the manual's `mv` hid it inside that
of an earlier restore.

**Fix.** A restore needs `--unverified-keys` if etcd's confirmed position is a whole segment past the archive. The manual uses `mv -T`. The segment that was
still open is exempt: it is at most a minute old, which the last step covers. Without etcd and the old data, no evidence exists.

The first version compared positions of different timelines. Its tester, a model, showed that a restore which went back by 15 segments hid the next 15 unarchived
ones. The archive now ends at the first switch point that it lacks.

**Tests.** `test_etcd_reveals_a_complete_segment_that_was_never_archived` and `test_an_abandoned_timeline_hides_no_unarchived_segment`.
