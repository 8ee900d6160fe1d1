# Every restore discarded later changes of settings

**Found by** an earlier review, by a model. It was a known bug of 0.8.0. The operator tester, a model, found the case of retention.

**Symptom.** Even over an intact ledger, quotas and weights returned to the backup's values, and raised caps and ended suspensions were undone. After an older and a newer dump, the older retention applied, and deleted records.

**Cause.** Nothing recorded which copy's value was newer.

**Fix.** `tenants.setting_versions` and `retention_settings.set_at` hold the time at which each value was last set, and the later one stays. Setting a value again counts, so a repeated suspension outlasts an end of it that was lost. A trigger versions the changes of 0.8.0's gateways. Caps and suspensions from before the migration have no version, so the stricter one stays.

**Cost.** A restore no longer undoes a mistaken update or import. Two branches are ordered by their clocks.

**Tests.** `test_a_restore_undoes_no_change_of_a_setting`, `test_a_repeated_suspension_outlasts_a_lost_end_of_it`, `test_settings_without_versions_keep_the_restrictions_and_the_later_quotas`, `test_the_retention_that_was_set_last_stays`. The tests that identified a target by its weight now use a comment on the database.
