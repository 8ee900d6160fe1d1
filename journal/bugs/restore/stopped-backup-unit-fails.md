# Stopping the backup unit left it failed

**Found by** a model that ran the generated units under systemd in containers. After `systemctl stop`,
`moeserve-backup` had the result `exit-code`, which makes the host's state `degraded`.

**Cause.** SIGTERM raises `KeyboardInterrupt`, which `main.py` counts as a failure. That is right for a restore, but it is the only
normal end of the backup loop. No test looked at that unit's exit status.

**Fix.** The backup loop ends with status 0 on SIGTERM, as the supervisor of etcd does.

**Test.** `test_stopped_units_exit_with_success`.
