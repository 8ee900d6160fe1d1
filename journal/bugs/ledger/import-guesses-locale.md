# `tenant import` read the quota 1.000 as 1

**Found by** the restore tester, a model, in 0.8.0.

**Symptom.** An exported weight of `0.5` made the import read `1.000` and `500.000` as 1 and 500. An edited `state` was ignored. The program's own list was refused with a weight of 1.125 or a tenant named `total`.

**Cause.** One cell decided the decimal separator of the whole file, and the column `state` was skipped.

**Fix.** Each column must be unambiguous by itself. The list writes `1.1250`, and `total` is a tenant if its row has a state. A state must be the tenant's before or after the import.

**Cost.** Some files now need `--decimal-separator`. A list with outdated states needs `--ignore-columns=state`, and so does the repeat of an import that has changed `suspended`.

**Tests.** `TenantCsvTest`, `test_an_edited_state_is_refused_and_an_edited_suspension_is_applied`, `test_an_exported_list_restores_every_setting`.

**Found in the fix** by a second tester, a model. An exported `0.5` still decided its own column, so a typed `1,125` became 1125; now no weight may have two readings.
An `active` tenant that had reached its cap since the export was refused; the two states now count as one. Tenants that a sort had moved above the header were
skipped as titles, as in 0.8.0; a row there with a name and a valid setting is now an error.
