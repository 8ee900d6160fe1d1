# An interrupted base backup blocked the later ones

**Found by** an operator tester, a model.

**Symptom.** A standby's host was lost during its base backup. After 300 s, every attempt on another host still failed on `moeserve-backup.lock`.

**Cause.** pgBackRest's server holds that lock on each other host for as long as the backup's connection is open. The kernel's first keepalive
probe comes after two hours.

**Fix.** The generated configuration sets the keepalive to 30 s and six probes, 10 s apart. The tester's script then had a backup 70 s after the loss.

**Cost.** A partition of over 90 s ends a backup, which the schedule repeats.

**Still open.** A repository that hangs during its own base backup delays those of the others, because pgBackRest has one backup lock for all of them.
Their WAL continues. I did not try to kill such a backup: a process can be unkillable in a hung file system, and a repository that is only slow
under the backup's load would never get one.

**Tests.** `test_the_backup_server_probes_an_idle_peer_within_a_minute`, and the expected failure `test_a_backup_that_hangs_delays_no_other_repository`.
