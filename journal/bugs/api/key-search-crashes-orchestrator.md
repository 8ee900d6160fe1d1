# A search of an object's keys crashed or stalled an orchestrator

**Found by** the grammar tester, a model, before the grammar's version 1 was released.

**Symptom.** With an imported model, a schema with a key pattern and a matching key of 50,000 bytes crashed the orchestrator, and again at each replay.
400 matching keys in 250 branches of `anyOf` kept the attention thread busy for over a minute.

**Cause.** An unlisted key must have a completion that is neither a listed nor a used key. The matcher searched all of those for each byte of each
candidate token in each branch, with a recursion for each character, and no budget counted that.

**Fix.** The compiler subtracts the listed keys from the key's automaton, within the compilation budget. The matcher searches only the keys of the output,
iteratively and in sorted ranges, and checks a candidate token once and not once for each branch.

**Cost.** Listed keys that match the pattern of unlisted ones must fit the limits of one pattern, or the schema gets a 400. Release 0.8.0 refused all such schemas.
The search of used keys [was bounded later](masks-grow-with-keys.md).

**Tests.** `LimitsTheDeclaredKeysThatAKeyPatternAllows`, `ExcludesDeclaredKeysFromAKeyPattern`, `SearchesALongUsedKeyWithoutRecursion`.
