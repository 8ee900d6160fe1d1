# Check of changed tests and promises

A model that had written none of the code read the tests, checkers and promises that changed after d1a379d, and the looser checks
between a6d5e55 and d1a379d. It built nothing, and ran nothing under a sanitizer. It read only the changed assertions of the earlier range's other unit tests,
and matched the ledger's moved Python tests with their successors by name. Neither showed a loss.

## After d1a379d

| Change | Verdict |
|---|---|
| A new request waits 10 s, not 5, while a standby answers | A documented change. With a standby that was never promoted, 503 came after 10.0 to 10.1 s in three runs. A test now requires the refusal, with a margin of 5 s. But `REFUSAL_LIMIT_SECONDS` is still 6, so `--deployment --time-bounds` would report such a refusal |
| The idle-timeout test has `--no-early-release` | Justified. P5 is an upper bound, which early release can only shorten, and the check at 59 s was wrong with it. The idle CPU limit is no longer measured with the default controller |
| `copy_disk()` also freezes the standbys (6a842d8f) | Justified: it is setup, and a frozen primary is now replaced after 2 s. No assertion changed |
| The playbook's upgrade test sets `ledger-timeout = 60` | A new test, which replaces none. It does **not** show an upgrade without a refusal at the default timeout. `docs/deployment.md` now states that limit |
| The dashboard and the status count controllers as nodes | As strict, with more assertions |
| `n: 2` and `echo: true` were examples of invalid input | As strict: they are valid now, and other invalid values replace them |
| The request simulation compares a choice's end with `>=` | As strict: choices interleave, no position may exceed the output, and each choice must end once. Final usage is compared in calls |
| The fence's model, and the silence detector | Stricter: a takeover can also regress. The new timeout is documented |
| Two resume cases, and the loss of a worker near capacity | Stricter: expected failures became requirements. The latter runs one seed, while its expected failure searched three |
| The new checker of choices accepts any 401 (be7cd538) | **Looser** than its reason, a gateway that has yet to learn a new key: it also accepts a 401 long afterwards. The main load's checks accept none |
| The new test of 99% cached next turns was deleted (1cd95c9b) | Justified: a silent orchestrator also loses a turn. Three unit tests replace it, so no cluster test has that case under load |
| The sevenfold ramp | As strict: the same limit, with a shared function. Its known issue now gives the fluid model's figure |

## Between a6d5e55 and d1a379d

| Change | Verdict |
|---|---|
| The upper bound of a bill allows the first token of an incomplete event | A documented change, with a test on each side of the boundary |
| The double bill after a restore | Stricter: it requires the exact bill, and that the record is not resumable |
| The soak's p99 limit is 150 ms, not 50 | **Looser**, for 5,000 requests/s instead of 3,000, and with a new limit for the worst accept. Nothing checks the former limit |
| `kOverloadWindowFactor` | No test changed, but the constant was chosen on the tests' seed, so their pass is weak evidence |
| Any member may win after a postmaster's crash | Justified: no promise names the winner |
| `RepeatsNoProgressingLoadOnEquallySlowHost` allows one load | Justified: it is the probe, and its bytes are limited to one expert |
| The runner's restart test | As strict: the ledger members now have the same program name |
| Unread output | A documented change (5 s). Expected failures became requirements. One test no longer requires cached pages, but requires the exact cached count of the next turn |
| A slot on another gateway, without the freeze | Justified: the gateway now asks its peer, and the expected failure became a requirement |
| Three gateway-group tests, and 3% instead of 2% | Justified: idle links now stay open, and a group has 34 orchestrators instead of 75, so one of them is 2.9% |
| `RoundTripTest` | Stricter: 17 delays instead of 6, including the former expected failure |
| `KnownIssueNextTurnStaysOnAFullCandidate` was deleted | It was an expected failure. Such a turn now leaves and fetches its pages, and the remaining cases are known issues |

## New tests on a busy machine

The runs had three shared cores at a load average of about 100. None failed.

| Test | Finding |
|---|---|
| `test_large_output_head_gives_the_reference_tokens` | Admission could refuse one of its six streams under a sanitizer. It now has no admission limits |
| `test_keyed_requests_generate_and_wait_during_a_failover_longer_than_the_timeout` | The promotion had 3.5 s. With `--ledger-timeout=10` it has 8.5 s, and still follows the single timeout |
| The `auto` test of `test_pairs.py` | Six streams are too few for a pair on any network, so it checks only the load rule. `PairsOnlyUnderLoadOnASlowNetwork` checks the other |
| `test_request_is_refused_if_the_standby_is_not_promoted` | A backend can outlive the killed postmaster and commit the request, as in one of two such kills in another experiment. The test now repeats the request, within the same time limit |
| `test_choice_checker.py` | 80 requests completed, 40 with prompt logprobs. It needs one of each kind |
| Choices, prompt logprobs, pairs and the controller's restart | Two runs |
| The six new tests of `base_test` | 90 to 3,000 runs each |
| The playbook's cluster tests | Only read. The upgrade's expected order assumes that no failover happens meanwhile |

No new switch is off by default, and `--pairing=auto` names its journal entry.
