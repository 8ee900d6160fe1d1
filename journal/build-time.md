# Time of `make test`

## Problem

`make test` analyses or compiles the tree five times: release, ASan/UBSan, TSan, fuzzers and
clang-tidy. It must finish on two cores. All times below come from a heavily shared 32-core machine
and are for tuning only.

## What was tried

| Change | Before | After |
|---|---|---|
| No instrumentation of `kernels` in the fuzzer build | clang had not finished one kernel file after 10 minutes; two others took 117 s and 157 s | Not noticeable |
| ASan without UBSan or use-after-scope on `kernels` | Not measured with g++ | `attention.cc` is still the slowest file, 329 s of wall time |
| One translation unit per module for sanitizers, fuzzers and clang-tidy | ASan: 17 s of wall time per file over the first 67 of 410 build steps | ASan: 26 CPU-minutes in all. TSan: 8. clang-tidy: 22 |
| `-Og` or `-O0` for ASan (rejected) | `quota` at `-O1`: 11.3 s | 8.6 s and 10.6 s; too little gain for slower tests |
| No UBSan pointer checks (rejected) | The same 11.3 s | 7.6 s, but the alignment check matters for the wire records |

The cost of unity builds is that two files of a module cannot reuse a file-local name. The first
attempt had 10 such names, and two more appeared within minutes. One of them was a real defect: two
different definitions of `ForEachExpert` in one namespace. clang-tidy also loses the two
`misc-unused-*-decls` checks, which look only at the main file. The release build stays per file, so
that edits rebuild quickly and a missing include is still an error.

## Result

From a fresh clone, with a load average of 45 to 130 from other work:

| Phase | Wall time |
|---|---|
| Lint and the four builds, overlapped (105 CPU-minutes) | 9 min 52 s |
| Unit tests | 37 s |
| Packages and cluster tests | 3 min 15 s |
| Sanitizer tests | 2 min 59 s |
| Fuzzers | 39 s |

The total of 17 minutes misses the goal of 12. Neither an idle machine nor a whole run on two cores
has been timed. The next saving would be a unity build or precompiled headers for the release tree.
