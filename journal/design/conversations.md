# Conversations reuse their earlier turns

Until 0.5.0 the prefix cache held only the full pages of prompts. After 128 prompt tokens and a reply of 256, the next turn had 128
cached tokens, although the tenant had paid for 383 positions. Each turn prefilled the previous reply again, and was billed for it.

## What may be cached

The pass over output token k produces token k + 1, and is billed with it. D billed tokens therefore cover P + D - 1 positions. The
gateway sends that count after the ledger's commit. The field's default of 0 means the prompt alone, as in 0.5.0.

A recovered session used to publish nothing. It may: its positions were billed to this request or to the one that cached them, whichever
session computed them. Otherwise a failover would also cost the tenant the whole next turn.

A cancel or a disconnect closes the session before the settlement, so one message at the end would cache none of that reply.

| Option | Verdict |
|---|---|
| A command that stops the session and keeps its memory until the settlement | Exact, but a cancel during a ledger outage would no longer free KV memory within 1 s. Not built |
| Publish each page when a checkpoint has covered it | Chosen. A cancelled reply loses up to a page and a checkpoint interval |

A commit callback used to make its checkpoint urgent, which would have added a ledger write per page. Only the first is urgent now.

The last page of a finished request is partial, and holds 32 tokens on average, beside a message of about 100. It is a leaf of the trie,
which its extension replaces. A request without a full page is not cached: it would spend a page on a few tokens, and gateways route
only by full pages.

## The workload

The obvious client sends a turn one think time after the previous reply. Its rate then depends on the server, and takes two minutes to
follow a change. `multi-turn` instead keeps the arrivals of `peak` and groups them into conversations in advance, assuming replies at the gap
limit. A rising rate starts more conversations than a constant one, and a small tenant's conversations often end for lack of an arrival.

## The size of the cache

```sh
build/simulation_benchmark --layout both-roles --machines 16 --cores 4 --gateways 2 --gap-limit 0.12 \
  --rate 90 --workload multi-turn --warm-up 120 --duration 40
```

| Cache per orchestrator; one seed | Earlier turns that were cached |
|---|---|
| An eighth of 8 GiB, the old default | 80.6% |
| An eighth of 64 GiB | 98.1% |
| Half of 8 GiB, with pages that were never reused limited to an eighth. Chosen | 97.9% |

Raising the fraction alone would let `peak`, whose pages are mostly used once, keep four times as much memory resident.

A wrong guess: the first runs reached only 92.1% with the large cache, and I blamed the router's weight for cached tokens. Raising it from
10 to 40 gave 93.0%. The cause was the workload, which assumed 50 ms per token where replies took 85, so turns came before the previous
reply had ended. In those runs an overload (120 requests/s, a quarter refused, old default) reached 68.5%; it was not repeated.

With real processes (`tiny`, 4 orchestrators, 3 gateways in round robin, 8 cores of a busy machine, `--rate 8 --warm-up 120
--duration 120 --seed 1`, one run each), 0.5.0 cached 82.9% and this change 95.5%.

## Goodput: the target of 1.5 times is missed

Four clusters of `standard` with 7 cores each ran at once on an otherwise idle 32-core EPYC VM without AVX-512 VNNI: 0.4.0 and this change,
each with two seeds. The rate was 3 requests/s for 70 s, and then took 16 steps of 27 s, each 8.5% above the last (`--rate-step`). Rates are
tokens/s per core. The new version also has the scheduler, kernel and routing changes since 0.4.0.

| | 0.4.0, seeds 1 and 2 | This change |
|---|---|---|
| Earlier turns that were cached | 85.2%; 85.9% | 100.0%; 100.0% |
| Throughput of the highest three consecutive steps with 99% good requests | 131; 146 | 164; 147 |
| Goodput of the whole run | 144; 150 | 147; 157 |
| Throughput of the last three steps, in overload | 197; 186 | 205; 212 |

The 131 is an artifact of the threshold: 0.4.0 had 98.97% good requests in steps that give 165. The fair reading is a gain of 0 to 14%.

The target assumed that most reuse was missing. But every turn's prompt contains all earlier replies except the last, so 0.4.0 already
cached 85% of the reusable tokens. The change saves about 230 prefilled tokens in a later turn, whose 200 decoded tokens each read a
context of about 1,500 positions and, by the roofline, cost 2.5 times as much. First turns gain nothing. The bill falls more than the CPU time: by the
formula, an average later turn costs about 28,000 calls instead of 50,000.
