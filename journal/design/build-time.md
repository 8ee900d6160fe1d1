# Time of `make test`

## Problem

`make test` analyses or compiles the tree for release, ASan/UBSan, TSan, fuzzers and clang-tidy, and
must finish on two cores. All times below are single runs on a heavily shared 32-core machine, and
are for tuning only.

## Unity builds

Parsing the libraries' headers takes about 9 s per translation unit, so each module is one unit.

| Change | Before | After |
|---|---|---|
| For sanitizers, fuzzers and clang-tidy | ASan: 17 s of wall time per file over the first 67 of 410 build steps | ASan: 26 CPU-minutes in all. TSan: 8. clang-tidy: 22 |
| For the release build too | With the separate fuzzer build, the other 49 of 105 CPU-minutes | 13.6 CPU-minutes for `moeserve`, 23.5 with the tests |

The costs:

- Two files of a module cannot reuse a file-local name. The first attempt had 10 such names. One was
  a real defect: two different definitions of `ForEachExpert` in one namespace.
- clang-tidy loses the two `misc-unused-*-decls` checks, which look only at the main file.
- An include that another file of the module provides can be left out. Only a per-file build, as
  used for development, reports that.

## The ASan compiler and its flags

CPU seconds to compile two modules:

| Variant | `controller` | `client` |
|---|---|---|
| g++ release, for comparison | 22.5 | 34.3 |
| g++ `-O1` | 43.8 | 89.9 |
| With Asio and Beast compiled separately | 40.6 | 69.1 |
| With `-fno-inline` | 35.4 | 61.6 |
| With outlined checks and UBSan traps, which print no report | 35.5 | 41.9 |
| **clang `-O1`** | 28.7 | 54.9 |
| clang `-O0` | 14.1 | 19.9 |

clang also has libFuzzer, so the fuzzers link the ASan libraries and need no build of their own.

`-O0` everywhere took 16 to 19 CPU-minutes, but the fuzzers ran 10 to 100 times fewer inputs, and the
cluster tests had not finished after 400 s. It is kept for flag parsing and the tests' own code.
That attempt exposed two classes named `moeserve::Sequence`, whose inline functions the linker
merged; `tests/checkers/test_source_layout.py` now checks for such names.

With g++, `-Og` and `-O0` gained little (`quota`: 11.3 s at `-O1`, 8.6 s and 10.6 s). Dropping
UBSan's pointer checks gave 7.6 s, but the alignment check matters for the wire records.

## The kernels

With UBSan, clang had not finished one kernel file after 10 minutes, so the kernels have ASan only.

| Variant | CPU seconds for `attention.cc` |
|---|---|
| Inline checks | 224 |
| Outlined checks (rejected: `inspection_test` ran for 237 CPU seconds, against 87 with g++) | 73 to 80 |
| Outlined in functions with over 400 accesses | 72 to 113 |
| **The same, with Highway's scalar target instead of `EMU128`** | 28 |

`EMU128` also made the kernel and reference tests run for over 140 s each; they now take about 40.

## Result

| Build | CPU-minutes | Peak memory of one compiler |
|---|---|---|
| Release with tests | 23.5 | 1.3 GB |
| ASan/UBSan with tests and fuzzers | 20.9 | 1.0 GB |
| TSan | 8.9 | 0.7 GB |
| clang-tidy (unchanged, measured on a smaller tree) | 22 | Not measured |
| Total | 75, from 105 | |

No clang-tidy check takes over 10% of its time, so there is no cheap saving left there. The largest
unit test needs 1.3 GB. A whole run on two cores has not been timed; by these figures its builds
take about 40 minutes.

## The order of the tests

pytest ran the files in alphabetical order, so the long files of `replication/` and `restore/` started late. They now start by recorded
duration, as do ctest's sharded programs. The client libraries install during the builds, and their two files run at once. The gain has not been measured.
Running the fuzzers or the sanitizers beside the cluster tests was rejected: a fuzzer's time would cover fewer inputs, and tests with timeouts would get less CPU.
