# An import misread the output of `tenant list`

**Found by** the operator tester, a model.

**Symptom.** A tenant without limits got the default limits in a new ledger, and kept a later cap in its own.

**Cause.** The export wrote "no limit" as an empty cell, which the import reads as "unchanged".

**Fix.** The export writes `none`. A column `state` without `suspended`, which was silently ignored, is an error.

**Tests.** `test_an_exported_list_restores_every_setting`, `ErrorsNameTheRowAndTheCause`.
