# Splitting a layer over hosts

## Problem

On `large`, a decode batch of 8 rows calls about 14 experts of 4.7 MB, and one host reads them all
while the others idle. On 16 machines that added 1.5 ms to each layer, and the mean gap missed 120 ms.
On one VM, static striping served more requests in time than whole layers.

## Options

| Option | Memory | Verdict |
|---|---|---|
| Stripe the blocks (`--replication=none`) | 1 copy | Exists. Its balance depends on the topic (1.5 at 16 hosts), and a token needs up to four hosts |
| Shards of a layer, partitioned by load | 1 copy | Not built. Shard loads follow the topic mix, so the planner would keep moving blocks, and a change in the host count would repartition every layer |
| Whole-layer replicas; the dispatcher divides each batch | N copies | Built. Balance stays independent of the topic, each batch is divided evenly, large batches still go as one message, and `large` has a second copy anyway, as its spare |

## Measurements

`large`, seven one-thread hosts on the 7 cores of one VM, 8 clients in a closed loop with prompts of
200 tokens and outputs of 40, alternating runs. Cells are tokens/s and the median gap.

| Orchestrator | 1 replica and a spare | 2 replicas | Striped |
|---|---|---|---|
| Default | 60, 113 ms; 62, 101 ms | 59, 118 ms; 55, 118 ms | 68, 105 ms; 64, 109 ms |
| `--cohorts 1 --threads 2` | 48, 126 ms; 51, 148 ms; 46, 154 ms | 58, 124 ms; 83, 82 ms; 63, 116 ms | |
| Bytes per token | 320 to 420 kB | 630 to 670 kB | 870 to 880 kB |

With one cohort in flight, splitting gained 21 to 63%. With the default it gained nothing, and
striping gained little, probably because the cohorts already keep several hosts busy and all hosts of
one VM share its memory bus. So `--min-replicas` stays 1 by default.

Between machines, with 3 orchestrators and 12 hosts on 8-core VMs, a round trip of 2.7 ms and 2
requests/s, alternating runs of 30 s gave these medians:

| | Mean gap, ms | First token, ms | Bytes per token |
|---|---|---|---|
| 1 replica and a spare | 134, 130 | 647, 549 | 0.3 MB |
| 2 replicas, `--split-threshold 0.0005` | 123, 118 | 721, 737 | 0.6 MB |
| Striped | 123 | | 1.1 MB |

Splitting gains about 11 ms per token there and costs about 130 ms of the first token. Half of the
gap is round trips, which no placement shortens.

## A wrong first rule

At first any layer with two serving replicas was split. With 30 hosts the weights are about 0.8 and
0.2, which gains a fifth of the time at best, and a host with four such fragments got a message for
every batch of four layers. The busiest host had 1.31 and 1.32 times the mean CPU time with calls
within 1.04. A layer is now split only if no replica has over 70% of its weight. The next run gave 1.08.
