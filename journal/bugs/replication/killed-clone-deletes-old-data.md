# A signal during a clone deleted the member's old data

Found by the member tester, a model. After SIGTERM to all processes of the unit, 0 of 1,412 files remained.

## Cause and fix

Patroni deletes the data directory whenever the clone command fails. A shell around the hook hid its failures, but died of the signal too.

A `trap` would leave SIGKILL and a failed fork. Moving the data aside would leave the moments before and after the move, and report the member as empty meanwhile. Patroni has no setting for this, so
a launcher replaces its `remove_data_directory` with a function that does nothing. The shell is gone, and the hook reports its failures. Only the hook now deletes old data, once the new copy is complete.

## Tests and cost

`check_killed_clone` in `test_ledger_damaged_files.py`. The launcher depends on the name of one of Patroni's methods, and fails at the start if that is missing.
