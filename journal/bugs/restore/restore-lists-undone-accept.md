# A restore brought back an accept that was undone

**Found by** an earlier review, by a model. It was a known bug of 0.8.0.

**Symptom.** A request that was refused was listed as `failed`, and counted in the usage. Separately, a record that damage had deleted came back with fewer tokens than the usage has.

**Cause.** An undo deleted the request without a trace, so the union took it for a lost one.

**Fix.** An undo leaves a row in `undone_accepts` for the retention period, and the union repeats the undo.

**Cost.** One insert for each undo.

**Still open.** The deleted record. Its bill is right in the usage, but the usage of a second does not show which of its requests has continued. A second copy of each count would cost a write for every request, and damage could delete it too. `test_a_deleted_record_returns_with_its_whole_bill` is its expected failure.

**Tests.** `test_an_undone_accept_stays_undone`.
