# Fairness and CPU time in the gateway

## Problem

Quotas count expert calls, and `/tokenize` or a prompt that gets 400 makes none. With 64 such bodies in flight,
one tenant filled the parser's first-in, first-out queue, and no request of the others was good.

## Shared resources

| Resource | Before | Now |
|---|---|---|
| Parser threads | First in, first out | Weighted fair queue by CPU time |
| Tokenization, and bodies refused after parsing | Unmetered | A debt, repaid at a rate that follows the quota |
| Bodies of at most 1 KiB, on the event loop | Unmetered | The same debt; a debtor's go to the background thread |
| Formatting up to 1,000 records for `/v1/requests` | On the event loop | A background job, with the same debt |
| Queued bytes, ledger queries, streams | Eight, four or one tenant could take all | A dynamic threshold on the free amount |
| Ledger reports; accepts and lookups | Round robin; group commit | Unchanged |
| HTTP buffers; re-reads | The largest is dropped; 16 writes per turn | Unchanged |

Not fair by tenant: TLS handshakes and reading a request, which precede authentication, and immediate responses
such as a quota's 429. The event loop serves those by connection.

## Options

Only the last was built; the others were rejected by argument.

- A fair queue alone still makes others wait for the running job, about 15 ms, and gives the flood a core.
- An immediate 429 makes a closed-loop client faster. Refusals by size reached 88,524 in one short run, and the
  others' p99 first token rose 1.28 times.
- `SCHED_IDLE` for the background thread could preempt it while it holds the event loop's mutex.
- Hold a debtor's jobs for up to 2 s, and choose the thread when a job starts, so that a flood that is
  already queued leaves the urgent thread after its first job.

| `parser-flood`, others against the baseline | Before | After |
|---|---|---|
| `/tokenize`: p99 first token; p99 gap; good | 6.7×; 1.01×; 0% | 0.83×; 0.86×; 100% |
| 400 for length | 12.5×; 1.45×; 0% | **1.13× (miss)**; 1.03×; 100% |
| The same on 14 cores instead of 3 | | **1.43×; 1.24× (misses)**; 100% |

These are single runs on a machine with a load average of 70 to 95. The ratios stray by more than 10% in both
directions, so the target needs an idle machine to confirm it. After the change each flood had about 27 bodies parsed and 2,000 refused.

## CPU time per token

`peak` at 50 requests/s on `tiny`, with TLS, a connection for each request and three ledger members, on the same
busy machine, at 6,180 tokens/s. The budget is 200 µs.

| Gateway | PostgreSQL | etcd | Controller | Total | Load generator |
|---|---|---|---|---|---|
| 66 µs | 12 µs | 9 µs | 1 µs | 88 µs | 73 µs |

libcrypto had 46% of the gateway's samples and 50% of the load generator's, mostly in big-number arithmetic. The
cause was not ours: the host's `openssl.cnf` prefers P-384, which takes 1.1 ms per operation in OpenSSL 3.0,
against 0.04 ms for X25519. The groups on the public port remain the operator's choice. Next came `send`, with 18%, once per
token. No function of ours reached 1%, so nothing was changed.

Much of the ledger's time is fixed. In three later runs, in which the busier machine reached only 4,030, 3,550 and 610
tokens/s, the totals were 183, 162 and 1,079 µs.
