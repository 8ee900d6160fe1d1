# A worker command outlived its timeout

Found by the control-plane tester, a model. A stop command under `timeout` survived being killed, and later stopped a serving worker.

## Cause and fix

Only the shell's process group was killed. Commands now run under the reaper of `ChildProcess`, which kills every descendant, also when
the controller dies. A command may exit before it has taken effect, so the reaper leaves the descendants of a successful one alone.
The controller no longer waits for a killed command, which could block its event loop.

## Test and cost

`test_timeout_kills_other_process_groups_and_success_kills_nothing`. Each running command has one more process.
