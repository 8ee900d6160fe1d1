# A broken setup counted as an expected failure

**Found by** the test reviewer, a model, by reading. No run showed it.

**Cause.** `mark_known_issue` accepted any `AssertionError`, and the harness raises that for a cluster that does not start, a timeout or a wrong status.

**Fix.** It accepts only the error of `check_known_issue()`, which encloses the test's check of the bug.

**Limits.** Where a loaded machine can turn the bug's delay into an error, that error still counts. So the check of the slow resume includes the
resume itself. The tests of slow cancels and of the memory budget assert their responses after the check, and so only once it passes.

**Test.** `test_only_a_failed_check_is_an_expected_failure`.
