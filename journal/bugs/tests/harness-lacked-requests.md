# The fault harness passed a release with wrong tokens

**Found by** the billing and history testers, models, whose own clients found what the harness did not.

**Cause.** It sent no array of prompts and no request without a seed, and suspended no tenant. No test ran the rolling upgrade or
asserted a migration or a worker's stop, and the Python SDK's test was always skipped.

**Fix.** `--array-rate` and `--suspensions` draw from their own generators, so existing seeds keep their requests and faults. With
`--rate 30 --array-rate 3 --suspensions --nodes 2 --duration 20 --faults gateway:kill`, 0.6.0 has 8 violations: `wrong_token`,
`lost_request` and `unknown_row`, which is what two seeds in one array cause. `make test` builds 0.6.0 and installs the SDK.

**Failed attempt.** The first test of a migration demanded it of one stream. On a machine with ten runnable threads per core, a
freeze of 0.18 s lasted over 0.5 s in two of three runs, and caused a failover. The test now starts streams until one migrates, and
checks the tokens of all.

**Later additions.** Arrays cannot be streamed, so `--unseeded-streams` repeats streams without a seed, and also checks interrupted ones. With it and the
flags of the CI test, 0.6.0 had 28 violations of the same three rules. A time rule now bounds the refusals after a suspension. Its first version
took the error in a request's record for a refusal, and reported 1.08 s; real refusals ended within 0.2 s.

The scenario `overload` compared each goodput with that of `--rate`, so a rate below the capacity passed it with up to 129%. It now compares with the
highest of that and its cases.

**Tests.** `test_promises_hold_for_repeated_streams_without_a_seed`, `test_promises_hold_for_repeated_arrays_and_suspensions`, `test_array_checker.py`, `test_guarantees_upgrade.py`,
`test_migration.py`, `test_python_sdk.py`.
