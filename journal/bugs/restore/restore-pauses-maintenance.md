# A restore stopped final periods and deletion for 15 minutes

**Found by** the operator tester, a model, in 0.8.0.

**Symptom.** After the restore of a dump that was over 5 minutes old, nothing expired.

**Cause.** The union kept the dump's `maintenance_clock`, whose age looked like a step of the clock.

**Fix.** The ledger's rows about the clock stay.

**Tests.** `test_the_age_of_a_backup_is_no_step_of_the_clock`.
