# The ledger decides which prompt tokens are paid for

**Problem.** `cached_tokens` was the orchestrator's cache hit. Testers found over ten ways to lose that hit, several without a fault
([the bug](../bugs/ledger/history-billed-again.md)). KV transfers, credits and waits had each narrowed the gap. The bill needs a record that
survives whatever the orchestrators do, at 1,650 requests/s and with few rows.

## The index

A lookup needs the longest common prefix of a prompt with any recent history of its tenant, to the token.

| Option | Verdict |
|---|---|
| A row for each page, written with the bill | 19 rows for a typical request, each refreshed by every later turn. The partial last page needs another mechanism. Not built |
| A radix tree, with a row for the positions that each request has paid for | One row, but each turn refreshes all its ancestors, so the first user's message lives as long as the system prompt. Concurrent first turns share a key. Not built |
| A B-tree on the tokens themselves | Exact, but a key may have 2,704 bytes, and the index would be as large as the prompts. Not built |
| A B-tree on the prompt's chained page hashes, followed by its last tokens | Chosen |

Prompts with common pages are neighbors in that order. So one row for each request answers both questions: which earlier prompts start this one, and how
many whole pages does it share with any. The row is written by the accept and never updated, except by the replay of a spool. The output is not indexed,
since `streams` has it: once an earlier prompt is found, its recorded tokens are compared directly. So checkpoints and settlements write nothing more, and every path that bills,
including a relay or a resume through a gateway of 0.8.0, is covered without knowing of the index.

- The key omits the last four tokens of a prompt, which can merge with the answer in text.
- The search goes from the longest earlier prompt to the shortest. At first it stopped at one that had paid for part of itself; it now visits [every key](#every-key).
- Hashes are SHA-256, cut to 6 bytes, and start from the model. With a hash that a tenant could invert, it could make any prompt free. A birthday collision takes about 2^25 hashes for each page,
  as the chain uses the full digests, and gives one page of the tenant's for the price of another. The tenant is a column of the index, because a restore can change its id.
- With `n`, the ledger has the choices' tokens in one sequence, and only the tokenizer knows where each ends. The gateway splits them.
- A prefix that ends inside an earlier prompt counts in whole pages. Counting its tokens would read a payload for every request with a system prompt.

The bill is the larger of this count and the hit. The cache still has only billed positions, which gateways of 0.8.0 rely on.

## A next turn that overtakes the bill

| Option | Verdict |
|---|---|
| Count accepted requests as paid | A client that disconnects before the first token would get its prompt free |
| Lower the next turn's bill afterwards | Its response has already reported the usage |
| Ask the owner through a notice | A gateway of 0.8.0 that relays the notice reads it as a cancel |
| Wait until the owner has written what it knew | Chosen |

An owner's renewals and writes share one connection, so a renewal on schedule shows that earlier deliveries are committed. The lookup is therefore a read before the accept,
which the gateway repeats, and not a part of it. That also keeps an array's accepts in one transaction. If the owner is silent, the request gets a
retryable 503 instead of a wrong bill.

A spool has counts and no tokens. Believing any tokens of that count would bill less than was paid for. So a record now has a hash of the output, in
the unused end of its id field, which 0.8.0 ignores.

## What was deleted

`PrefixCredits` with its part of the fetch and the handoff, the 2 s wait of next turns and the heuristic that recognized them, and the reports of abandoned streams: 249 lines
of the orchestrator and the protocol, and 190 of tests and the simulation. The wait of 0.2 s, the markers and the transfers stay, because they save a prefill. A simpler form of the 2 s wait [came back](../bugs/ledger/upgrade-bills-history-again.md).

## Cost

`tools/ledger_soak.py --rate 1650 --streams 30000 --duration 40 --rows 20000 --resume-window 900`, with the primary, the standby and the load on five cores of a machine whose other
cores were overloaded. Figures are of the last 20 s. The load now has prompts, of which 40% are next turns and the others share a prefix of every length, as in `peak`. The runs precede the last changes of the search.

| Run, in order | Primary's cores | Accept p50, p99, with the lookup | WAL |
|---|---|---|---|
| Before | 2.5 | 58, 135 ms | 16.5 MB/s |
| After | 2.9 | 139, 594 ms | 17.9 MB/s |
| Before | 2.2 | 47, 94 ms | 16.7 MB/s |
| After | 2.9 | 88, 241 ms | 18.0 MB/s |
| Before | 2.3 | 50, 114 ms | 16.5 MB/s |

That first version missed the target of 15% more CPU time: it took 16 to 32%. A third run after the change was cut off. No run was long enough to expire a row, and `peak` and `multi-turn` were not measured: an alternated run on an idle machine exceeded its time limit, and gave no figure.
Most of the increase is the lookup: five index probes in PL/pgSQL for a request, and a statement for every two requests. Its pacing adds up to 36 ms with 36 gateways.

Wrong guesses, all found by load:

- The first version took over 5 s for a batch. Its load had prompts that were a system prompt and four tokens, each of which a lookup visited, and the request id was in both indexes.
- Each lookup waited for the standby, as every read of a gateway does, which added 800 commits/s. The accept that follows waits in any case.
- A limit of four earlier prompts below the known count hid an answer behind five branches of it (the bills tester, a model). Only prompts that do not match count now.

## Fewer statements

**Profile.** With 44 gateways, a batch had 1.5 lookups or 3 accepts, and each started 6 to 8 statements for every request. The profile is flat, and mostly the start of statements. A lookup of a shared prefix went down its pages one statement at a time, six on average.

**Method.** Runs in sequence differed by 50%, because other work loaded the machine. So the versions ran at the same time on the same four cores, each with its own primary and standby, and 4 of the 44 gateways of 1,650 requests/s and 30,000 streams.
Extra leases gave them the pacing of 44. Half of the shared prefixes missed the cache, and the index began with the short prompts of 5 minutes. Figures are of seconds 15 to 30, so no row expired, and the cores were busy.

| Change, in order | Its own gain, in thousandths of a core; single runs with 6 gateways and no misses |
|---|---|
| Lookups are 100 ms apart instead of 40, and their accepts follow at once instead of waiting up to 80 ms more. One statement passes all pages | Lookups: 132 to 82. The median accept with its lookup: 73 to 64 ms |
| With that, the accepts of a batch share one insert into four tables | Accepts: 145 to 118 |
| A batch of checkpoints reports whether there is a notice, so a busy gateway polls only to renew its lease. The reply of a relaying gateway of 0.8.0 lacks the flag, which means a poll | A quarter fewer commits. Checkpoints and polls: 13 to 18% less, in the six runs below |
| The lookups of a batch are one plan, and only a prompt that continues an earlier one starts PL/pgSQL | None that could be measured with 40% of next turns, and not measured alone without them. It bounds the statements for stems, of which a busy tenant's short prompts cause up to 25 |
| The check of the ledger's identity calls its function only to raise the error | Not measured alone |

| The primary's CPU time, relative to 0.8.0 | Before | After |
|---|---|---|
| Shared prefixes only, as in `peak` | 1.34, 1.31, 1.32 | **1.09, 1.05, 1.12** |
| 40% of next turns | 1.35, 1.36, 1.31 | **1.13, 1.15, 1.12** |

In the runs without next turns, the accept with its lookup had a p99 of 136, 182 and 291 ms, against 140, 193 and 294 before, and 98, 133 and 224 in 0.8.0.

**The cost of 0.8.0 is not reached.** The lookups remain, at a sixth of the primary's time. Doing them inside the accept would save a round trip but not their plan, and a raised count would have to reach the gateway's grant and response. A longer interval would break the soak's limit of 150 ms. Neither was built.

**The wait for a bill** does not reach `peak`: it needs a prompt that begins with the whole prompt of a running request, and 60% of each is random. A shared prefix waits [at most 0.3 s](../bugs/ledger/repeated-prompt-billed-again.md), and rarely. That follows from the workload's code, and was not measured.

**More than 256 answers to one prompt.** With a limit of 8,192, the oldest of 4,097 answers was found, but the request took 57 to 77 ms instead of 25 to 44. Every repeat of a popular prompt would cost the primary that much, so the limit stays. A fix needs an index of the outputs, which is a write for each request.

## Every key

Each early end of the search [hid a paid answer](../bugs/serving/lookup-ends-too-early.md), so it now lists all keys of a prompt in one statement. The probes grow with the prompt's length, and the rows have fixed limits.
The figures precede the limit on keys, and are the least of 100 calls of `match_prompt()`, with both versions running at once on busy cores. Other runs differed by up to 60%.

| Lookup | With a cache hit: before, after | Without one |
|---|---|---|
| A first turn of 1,172 tokens with a paid system prompt | 84, 104 µs | 111, 134 µs |
| A second turn | 89, 212 µs | 158, 230 µs |
| A fifth turn | 96, 229 µs | 304, 235 µs |
| Turn 61, of 3,860 tokens | 122, 1,151 µs | 3,724, 915 µs |
| A second turn after 241 answers to its first prompt | 1,728, 1,464 µs | 1,358, 1,672 µs |

At 1,650 requests/s with 40% of next turns, that computes to 0.1 cores more, or 4% of the primary's time. No soak was run.

**A regression.** A tenant that sent every prefix of one text made each lookup read up to 1,600 keys, and got 503 for a fifth of its arrays (the fourth bills tester, a model). The keys now have a limit, which is lower within the cache hit.
Twelve such tenants, with prefixes of up to 800 tokens, took 5 s before the change and 68 s without a limit. A fixed limit of 256 took 35 s, one of 64 took 11 s, and the chosen one 7 s; single runs.
With 64 answers to each of 32 prefixes, a lookup still joined 2,048 rows, and half of the arrays got 503 (the tester of that limit, a model). Rows within the cache hit are now limited to 512:
no 503, and 3.5 and 3.9 s in place of 10.5, against 1.0 s before the change. `KnownIssueFindsAnAnswerBehindManyAnswersWithinTheHit` shows what that limit hides.
So the cached prompts that hide an evicted answer now number 32, not one. Storing each request's `max_tokens` would save the joins, but not the probes.

For over 256 answers to one prompt, an index of outputs was considered again: maintenance would add the first 400 tokens of each ended output to its row, and a lookup would compare its two neighbors.
That is an update of two indexes for each request, and misses outputs with `n`, late deliveries, and outputs that differ only after those tokens. It was not built.
