# A diverged standby confirmed commits that it never received

Found by the replication tester, a model. A primary crashed with 12 MB of unreplicated WAL and returned. When its
successor was later cut off from both standbys, 57 to 82 requests got 200 and were lost in the failover.

## Cause

A WAL receiver starts with its replay position as its flush position, and a reply has no timeline. The returning member
connected before its rewind and reported the end of its diverged WAL. `SyncRepReleaseWaiters` never lowers the confirmed
position, so the primary confirmed alone until its WAL had passed that LSN. The election model only let a member
acknowledge a prefix of the primary's WAL, so it assumed the defect away.

## Fix

`synchronous_standby_names` names no standby at a promotion. The primary's monitor adds a member once that member replays
the primary's own timeline, has the current epoch's file, and is past the segment in which the timeline began
(`admission.py`, `may_admit`). The epoch covers a superseded member that returns without a restart.

The segment matters because an admitted member may return with an old, diverged disk. It can stream only if its last segment
starts before the fork, so its false position lies within the fork's segment. The monitor closes that segment with
`pg_switch_wal()`, and all commits in it are on a standby before any acknowledgement counts.

| Option | Result |
|---|---|
| Check on the standby before it starts | Not built. Its upstream can be promoted again between the check and the connection |
| A name for each verified connection | Not built. Patroni fixes `application_name` |
| Only switch the segment | Not built. PostgreSQL accepts commits before any hook can do so |
| Admit without switching the segment | The model loses a commit with one old disk |

## Tests and cost

`test_diverged_wal_confirms_no_commit`. The model now has bare positions, diverged senders and PostgreSQL's retained
position; it rejects the rule of 0.6.0 after 7 steps.

Commits resume about 0.2 s later after a promotion (one measurement), and each promotion ends one 16 MB segment early.
A primary of 0.6.0 still counts every member, so the fix holds once the primary is upgraded.
