# A `Split` pattern was read by PCRE2, but is written for Oniguruma

**Found by** the dependencies tester, a model.

**Symptom.** Class intersections, `{1,3}+`, `$`, `^` and `\h` gave other token ids than `tokenizers`. We also found that an empty match did not split.

**Cause.** Two engines with different dialects, and a translation of only `\s`.

**Fix.** Patterns run on Oniguruma, the engine of `tokenizers`. PCRE2 and the translation are deleted.

**Rejected.** Refusing the constructs that differ needs a parser of patterns, and leaves stored models wrong.

**Side effect.** Debian's library also exports `regcomp`, with other flags, and so replaced glibc's; a test of the load generator noticed. glibc now precedes it in the link order.

**Cost.** Oniguruma has no JIT. A gateway's CPU time for `/tokenize` with Granite, alternated twice on a busy machine: 62 and 71 ms against 53 and 55 ms for 200 kB of text,
and 1.7 and 2.3 ms against 1.2 and 1.9 ms for 4 kB. The seeded models use no pattern.

**Tests.** `TextSplitterTest`, and `test_token_ids_are_equal[dialect]` against `tokenizers`.
