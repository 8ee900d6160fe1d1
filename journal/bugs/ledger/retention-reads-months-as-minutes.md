# `--retention 18m` meant 18 minutes

**Found by** the restore tester, a model, in 0.8.0.

**Symptom.** Meant as months, it would delete nearly all records.

**Cause.** `m` is a unit of every duration.

**Fix.** `--retention` and `--dispute-period` refuse `m`, and take `min`.

**Tests.** `test_harmful_durations_are_refused`.
