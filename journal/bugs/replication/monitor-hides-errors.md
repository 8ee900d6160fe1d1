# Standbys that could not lead logged nothing, and looked healthy

Found by a tester, a model. With an unreadable `ledger-member.json` on both standbys, the primary's loss left no primary for over 60 s, and nothing had warned of that.

## Cause and fix

The monitor logged every task's error at the debug level, and the failed read also skipped its other duties. Each new error is now a warning, unless it only says that a server is unreachable or that a race was lost.
A member that cannot read that file or write to its disk logs so, fails `/health`, and tells the others by a marker session. Its other duties continue.

## Tests and cost

`check_unreadable_configuration` in `test_ledger_damaged_files.py`. The promotion hook needs the file, so such a member still cannot lead until the operator repairs it.
