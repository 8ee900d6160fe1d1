# The time of a mask grew with the keys written

**Found by** the grammar tester, a model, as [what remained of an earlier fix](key-search-crashes-orchestrator.md).

**Cause.** For each byte of each candidate token in each branch, the matcher scanned and sorted all used keys of the object. It then listed every used key's tokens, for each branch.

**Fix.** Used keys are sorted once for each key written, and a prefix is a range of them. Candidates come from one walk of the vocabulary against that range, which branches with equal keys share.
A candidate is accepted at its first accepting branch. The search for a free key tries the least used prefix first.

| Four masks of a key, `ComputeMasksOfPatternKey` | 40 keys | 400 keys | 2,000 keys |
|---|---|---|---|
| One branch, before | 0.27 ms | 1.6 ms | 13 ms |
| One branch | 0.29 ms | 0.47 ms | 0.84 ms |
| 250 branches, before | 11 ms | 140 ms | Not measured |
| 250 branches | 9.7 ms | 13 ms | 13 ms |

**Rejected.** A persistent trie: about 80 bytes for each byte of a key in each branch.

**What remains.** Each key copies its branch's sorted list, at 16 bytes a key. Proving that a finite pattern has no free key below a prefix still visits the keys below it. The masks are unchanged.

**Tests.** `GrammarMatcherTest.FindsTheLastOfManyKeysOfAPattern` checks the masks beside 4,095 keys; only the benchmark shows the time.
