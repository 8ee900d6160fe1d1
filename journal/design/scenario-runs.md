# Running the scenarios at full length

## Problem

The scenarios take several hours in sequence, so they ran in parallel on 14 VMs with 8 vCPUs each.
This entry holds the superseded runs and what the method could not show. `docs/scenarios.md` has the
figures of the second series, which is described last.

| Commit | Runs |
|---|---|
| 8475cbf | `tail-latency`, `freezing-host`, `cold-stampede`, `replica-stability`, `scale-to-zero`, `office-day`, `block-size`; the first of `slow-host`, `cold-start` and `topic-collapse`; all of `quiet-night` but one |
| 9113fa9 | `skew` on `standard` |
| d83ed9e | `overload`, `fairness`, `noisy-tenant` with ordinary and full-context requests |
| 995017e | `noisy-tenant` with short requests, `skew` on `large`, and the later runs of `slow-host`, `cold-start`, `topic-collapse` and `quiet-night` |

## Superseded runs

These ran on 8475cbf, before admission stopped favoring long prompts and pacing changed. The later
runs were on other VMs or at other times, so only large differences mean anything.

| Figure | 8475cbf | Later |
|---|---|---|
| Admitted requests good, at 2× and 5× capacity | 70%, 47% | 99.9%, 99.9% |
| Goodput relative to capacity, at 2× and 5× | 66%, 28% | 123%, 117% |
| Fairness: small tenants good; ratio of work | 98.1%; 2.49 | 95.7%; 2.39 |
| Ordinary noisy tenant: others' p99 first token and gap ratios; others good | 2.92, 1.32; 91% | 1.36, 1.16; 100% |
| Short noisy requests: others good at the quota and at 100× | 54%, 0.4% | 100%, 99.8% |

Fairness did not improve: it met the ratio before and missed it after.

## What went wrong in the method

- I expected several expert hosts on one machine to cost little capacity. With 7 cores, one host
  passed at 9.8 to 14 requests/s and four hosts at 1.2 to 7.3. Each host gets its share of the
  cores, so a layer's call runs on one or two. With seven hosts the search failed on the mean gap
  down to about 1 request/s, so `skew` ran at a fixed rate with a 120 ms limit.
- A rehearsal met the target on the rise of the p99 gap only because its no-fault case was
  overloaded (7% good). The baseline's good fraction is now a target too.
- Admission refused 32 of the stampede's 50 requests, so only 1,800 tokens reached the cold blocks.
  That scenario now raises `--first-token-limit`.
- Two equal baselines of `noisy-tenant`, five minutes apart on one VM, had p99 first tokens of 1,417
  and 819 ms. A 10% target needs a dedicated machine, or many alternating runs. The scenario now
  repeats its baseline, so that a report shows this.

## The second series

It ran on three such VMs while the fixes of `placement.md`, `cold-starts.md` and `early-release.md`
were made, so its runs span several commits.

| Commit | Runs |
|---|---|
| About e8112cc | `replica-stability` with the defense off |
| 9db3521 | `quiet-night`, `office-day` with locality, `skew` on `large` with 7 hosts |
| 5890b7b | `scale-to-zero`, the first `cold-start` |
| 53bd0c9 | `skew` on `standard`, `topic-collapse`, on/off and periodic `replica-stability` |
| d543016 | The tail scenarios, `cold-stampede`, the second `cold-start`, steady `replica-stability`, `skew` on `large` with 30 hosts, `office-day` without locality |

- The office day's misses were not VM noise alone. A day at 0.4 of the time scale, with 0.2% steal
  time, was 88.9% good. Its short search had found 11.9 requests/s, and all misses were mean gaps in
  bursts of about 80 to 135 streams. The full day was 100% good, but its search had found only 5.4, so it
  does not show that a day at a true 80% of capacity would be. Nothing in placement was fixed for it.
- Steal time does not show a slow VM. One VM's capacity fell from 11.9 to 5.4 requests/s with under
  2% of it, although the code also changed in between.
- The block-size sweep was not repeated, and still has windows of 18 s.

## With the deadline scheduler

| Commit | Result |
|---|---|
| b7e5f40 | `cold-start` 0.44 and 3.3 s. `quiet-night` 0.48 copies. `office-day` 42%. `skew` at most 1.11. `scale-to-zero` 60.0 s and 20.4 MiB |
| b7e5f40, two slow VMs | Good requests with the fault: `tail-latency` 96.9%, with a p99 gap 14 ms higher; `slow-host` 96.9%; `freezing-host` 95.4%, and 93.4% without the fault |
| 81fc4d1 and 0.4.0, the same VMs, `--time-scale 0.5` | `slow-host` 97.3% and 100%; `freezing-host` 88.1% and 96.3%, and without the fault 87.2% and 91.7% |
| 81fc4d1, four other VMs | `tail-latency` twice, `freezing-host` and `slow-host`: 100% good with the fault |

So on a machine that is barely fast enough, the deadline scheduler misses more requests than 0.4.0 did.

## The quiet night by block size, before the deadline scheduler

| `quiet-night`: block size | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| Mean resident copies | 0.41 to 0.49 | 0.68 | 0.82 | 0.89 | 0.93 | 1.00 | 0.92 |
| Good requests, of 30 | 30 | 30 | 30 | 30 | 29 | 30 | 30 |

Up to seven of these clusters shared one VM. [tuning.md](../../docs/tuning.md) has the later sweep.
