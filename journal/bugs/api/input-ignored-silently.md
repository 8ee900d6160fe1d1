# Parameters and schema keywords were ignored without a sign

**Found by** a review of the known bugs, by a model.

**Symptom.** `service_tier`, stop conditions beside a schema, and a misspelled schema keyword got a plain 200.

**Cause.** None of them can have its effect, and nothing reported that.

**Fix.** The header `x-ignored-parameters` names them. The repeated keys of a map and the partial marker of a cancel, from the same report, have [their](property-order-drops-arguments.md) own [files](stop-string-matches-call-marker.md).

**Rejected.** A 400 would break programs that follow 0.8.0's docs, such as an agent that always sends `stop`, and JSON Schema requires that unknown keywords be ignored. Applying `stop` would return invalid JSON with `finish_reason: "stop"`.

**Cost.** A client sees it only if it reads the header.

**Test.** `test_header_names_what_is_ignored`.
