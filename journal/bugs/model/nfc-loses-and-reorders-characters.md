# NFC deleted a Hangul vowel, reordered recent marks, and took quadratic time

**Found by** the dependencies tester, a model.

**Symptom.** U+AC00 U+11A7 lost its second character, and 216 of 1,844 sequences of marks differed from `tokenizers`. 120 KiB of marks in the wrong order blocked a parser thread for 22 s.

**Cause.** utf8proc 2.8 absorbs U+11A7 into a syllable, has the tables of Unicode 15 where `tokenizers` has those of 9, and orders marks by swapping neighbors.

**Fix.** `NormalizeToNfc` decomposes, orders each run of marks by a stable sort, and lets utf8proc compose. It treats U+11A7 and the 110 later characters that take part in normalization as boundaries.
We found those by comparing both libraries on every character.

**Rejected.** ICU can filter by Unicode version, but adds 30 MB to the tarball.

**Tests.** `NfcNormalizerTest`, and `test_nfc_is_equal_for_every_character` against `tokenizers`.
