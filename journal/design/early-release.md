# Releasing blocks before their idle timeout

## Problem

A quiet night should keep under half of one copy of the experts resident. At block size 1 it kept
0.49 to 0.56.

## What is resident

The workload follows its definition: two tenants, each on one topic, with no off-topic prompt token.
One such request calls 27% of the experts, but each calls a different tail of them, and the six
requests of one idle timeout add up.

My first guess was the cold prefetch. After one wait of 100 ms with no history it loaded the whole
model, which then stayed for a minute, so it could add 0.1 to the mean. But with `--no-cold-prefetch`,
three seeds still gave 0.58, 0.52 and 0.53. Nothing else is loaded without a call, so only an earlier
release can help. (The prefetch was narrowed anyway; see `cold-starts.md`.)

## Options

| Option | Mean resident copies | Loads in 5 minutes | Verdict |
|---|---|---|---|
| 60 s after the last call | 0.58, 0.52, 0.53 | 2,151, 1,893, 1,986 | Misses |
| `--idle-timeout 5` | 0.17 | about 12,900 | Loads a block up to six times a minute. It remains the operator's choice |
| 2 s after the last call, but 60 s after the load | 0.48, 0.44, 0.46 | 3,900, 3,543, 3,652 | Chosen |

The first and last rows have the same three seeds, on one 8-vCPU VM. All requests were good in both.
The slowest first tokens were 664, 485 and 565 ms before and 455, 408 and 342 ms after; in both the
three clusters ran side by side, so that difference is probably not the policy's.

The chosen rule is the most that can be released if no host may load a block twice within one idle
timeout. A block that is called at rate r is resident for 1 - exp(-60 r) of the time under the
timeout, and for 60 r / (1 + 60 r) under the rule.

## Why the controller decides

In the host, the rule would also apply under load. Traffic that is on for 30 s and off for 30 s would
lose every block just as it returns. The controller already knows whether the cluster is under load
and how fast hosts load, and it already released moved copies by exactly this rule, so early release
only treats listed replicas like unlisted ones. Without a controller the 60 s timeout still holds.

At first only the controller checked the time of a block's load. It cannot see a release and a reload
between two heartbeats, so it released such a block again, and a simulated day had 18 to 25 repeated
loads. Hosts now check it themselves, and the same days have none.
