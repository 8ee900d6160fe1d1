# A conversation paid for its history again

**Found by** the audit, escrow, serving, core and clients testers, all models. Two triggers were known issues of 0.8.0.

**How it showed.** The next turn had few or no cached tokens, and cost up to 97,708 expert calls instead of 280, after any of these:

| Without a fault | With one |
|---|---|
| A minute without requests on the orchestrator | The orchestrator crashed or was silent for 0.5 s, or a fetch failed |
| Other tenants' first turns filled an eighth of the KV memory | The ledger was down for 2 to 8 s around the previous turn's end |
| A slow reader paused a stream whose output, or one choice, was complete | The gateway was paused for 1.5 s |
| One prompt of an array ended 5 s before the others | The gateway had just reconnected, and did not yet know the orchestrator's pages |
| A drain ended before other gateway groups knew where its pages went | The gateway was killed between a delivery and its commit |
| A turn followed an abandoned stream at once, through another gateway | |

**Cause.** The bill followed the orchestrator's cache hit.

**Fix.** The ledger decides; [the design](../../design/paid-prefixes.md) has the alternatives and the cost.

**Tests.** `test_paid_history.py`, which runs without a prefix cache; `prompt_prefixes_test.cc`, which compares the index with a search of all requests; the harness's rule `repaid_history`;
and `test_immediate_next_turns_are_cached_under_load_through_other_gateways`, which had been deleted at 99% and now allows no token. The simulation's two tests of abandoned streams went
with the reports that they tested, since it has no ledger.

**A mistake on the way.** A request that only scores its prompt was at first not awaited, as it has no output. Its next turn overtook its bill in one run of `test_bills_need_no_prefix_cache`.

**Still open.** Tokens are paid for twice if a gateway delivers them, is silent beyond its lease, and reports them only after the next turn was accepted. No ledger can know them in time, and refusing
the conversation until a lost disk returns would be worse. The same holds for what only a spool has reported, if the request has `n` or the next turn has only a part of it: a spool record
has room for one hash. And of over 256 answers to one prompt within 5 minutes, the oldest count only as cache hits, which bounds the time of a lookup.

A [repeat of a prompt](repeated-prompt-billed-again.md) does not wait for an uncommitted bill. A gateway of 0.8.0 still bills the hit, and [has lost the credits and the long wait](upgrade-bills-history-again.md).
