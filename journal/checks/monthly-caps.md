# Check of monthly caps

A model that had not written the reservations (`design/escrow.md`) tried to break them on real processes. It found two bugs. One commit,
"Archive no request that holds a grant", has both fixes, although its message names only the second.

## Found

**A follower reserved the calls that its new owner waited for.** A keyed repeat supersedes the first connection, which then waits for the result and kept
its grant meanwhile. A stream's new owner inherits that grant and uses it up. A body needs all its tokens at once, so if the unused grant covered the rest
of the cap, each waited for the other. Without any fault, both failed after 60 s, as did the tenant's other waiting requests. Three of three random runs had such failures.

A renewal by a superseded owner now lowers its grant to what it has sent, and each follower of a capped tenant makes one. Rejected on paper: not counting
a request's own reservation against its body, which leaves two such requests waiting for each other.
`test_follower_does_not_reserve_the_calls_that_its_owner_needs` failed before. No later run had a 60 s wait.

**A lost gateway's grant ended after about 20 minutes instead of an hour.** `sum_spending` reads only `requests`, and the archive moved the row out of it. A spool
that was replayed within the hour could then exceed the cap. A request with a grant is no longer archived. This was found by reading, and shown only
on the ledger: `LostOwnerKeepsItsGrantAfterTheResumeWindow` failed before.

## Tried

The random load had 20 clients on three gateways: completions, chats and responses, as streams, bodies and arrays, with concurrent keyed repeats, early closes, cancels,
and resumes that claimed up to 100 positions more than they had received. Each run ended by spending the rest of each cap. It then checked that cap ≤ bill < cap + one
delivery, that no calls were reserved, and that no log had a deadlock or a broken invariant.

| Case | Size | Result |
|---|---|---|
| Random load | 111 tenants, of which 48 after the fixes | The first bug. Every bill within the bound |
| With killed, stopped and frozen gateways, and a frozen, crashed or disconnected ledger | 115 tenants, 29 faults | Passed. A frozen gateway's grants made others wait until it continued |
| Across a month's end, under libfaketime; once with 18 faults and a finality delay of 5 s | 24 tenants | Both months within the bound |
| Caps set, lowered, raised and removed, from 0 to 2^63 − 1; once with 18 faults | 1,419 changes of 12 tenants, 6 of them under load | No reservation left, and the last cap was spent exactly |
| A cap removed or raised, and at once restored, with 8 streams | 8 tenants | At most 24 calls over |
| One-token requests that start on allowances, 32 clients on four gateways | 2 caps of 150,000 | 24 calls over |
| 1,000 concurrent streams on a cap of 400,000, of which 756 started | 1 run | 76 calls over. An uncapped tenant's slowest request took 0.19 s |
| The rest reserved for over 60 s, with waiting streams, bodies and an array; a cancel and a resume | 1 run | The documented errors. The cancel took 0.16 s |
| A dump restored during or after 8 capped streams, and into an emptied ledger | 4 restores | At most 36 calls over, and the payload totals were exact |
| One gateway of 0.7.0 beside two new ones | 28 tenants | No reservation left. It ignores grants, so bills reached 100,552 for a cap of 60,000, and 6,728 for 3,000 |
| `--max-tenant-payload-size=200KiB`, 8 clients | 2,036 requests | 429 after 662 KiB, as the total lags by 2 s. It returned to 0 |
| Bodies that were read in part over TLS 1.2 and 1.3 | 24 | Each bill equalled the tokens that could be decrypted |

Not tried: point-in-time restores, a replicated ledger's failover, renewals through the relay, and a gateway that is lost with its disk. In one run under the multithreaded
libfaketime, the orchestrator stopped responding. The cause is unknown; two runs with the plain library and one compute thread did not repeat it.

## Edited tests

The tests that the reservations replaced or edited are as strict as before, except one: the admin API's `state` was checked at once, and then with a timeout of 300 s.
It now follows within 4 s, so that timeout is 15 s.
