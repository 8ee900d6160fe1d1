# An import skipped the rows between two quotes

**Found by** the operator tester, a model.

**Symptom.** With `27" screens` and `32" screens` in an ignored column, the rows between them were not applied, and the exit code was 0.

**Cause.** Any quote opened a quoted section, as in Boost's `escaped_list_separator`.

**Fix.** Only a quote at the start of a cell does. Boost has no such mode, so one loop replaces the tokenizer and the splitting of records.

**Tests.** `QuoteInsideACellHidesNoRow`.
