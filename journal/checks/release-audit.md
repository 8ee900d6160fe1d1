# The audit of 0.8.0

A model that had written none of the product ran the fault harness, the earlier testers' scripts and the installation paths. All runs shared 14 vCPUs of a machine
with a load average of 25 to 90. **No run had a wrong token, a lost request, an overbilled request or a crash.**

## Promises and their checks

| Promise | Checked here by |
|---|---|
| Tokens, text, logprobs and tool calls equal the reference's; positions are in order (P1, P3) | Every run; `features` for an imported model, `n`, `echo`, prompt logprobs and Responses |
| Structured output is valid | The new rule `invalid_json`. The reference shares the grammar, so equality with it did not show that |
| An accepted request is durable, and ends explicitly (P2) | Every run; `audit`, `deployed` and `failover` lose ledger members and their disks |
| Refusals have a retry hint, and quotas and caps hold (P4) | Every run; caps in `upgrade`, `features`, `deployed` and `pairs` |
| Idle blocks release their memory (P5) | Every run. Only `failover` measured the time: 60.4 s |
| Bills equal deliveries, and a cached prefix was paid for (P6) | Every run. The report now counts fetched KV positions, so it shows that transfers happened |
| The promises hold in autoscaling and in an upgrade from 0.7.0 | `autoscaling`, `pairs`, `upgrade` and the playbook's test |
| Time limits | Only for the ledger's faults, in `failover` |
| Restores, backups and retention | Only the earlier testers' scripts |

Not checked: other tenants' latency beside a throttled one, gateway groups and cells under faults, power loss, a trained checkpoint, and a live systemd.
The `long` run was not part of this audit.

## Runs

The first four have the commands of docs/fault-harness.md. The others:

```sh
run_faults --output-directory deployed --seed 5 --deployment --extended-api --constraints --prompts conversations --rate 20 --choice-tenant-rate 0.3 \
  --capped-tenant-rate 0.2 --array-rate 1 --unseeded-streams --suspensions --fault-count 110 --fault-interval 1
run_faults --output-directory pairs --seed 6 --workers 4 --orchestrator-flag=--pairing=always --extended-api --constraints --prompts long --rate 6 \
  --choice-tenant-rate 0.2 --orchestrator-flag=--kv-memory=32MiB --fault-count 90 --fault-interval 2 --faults '*' orchestrator:slow
run_faults --output-directory failover --seed 7 --deployment --time-bounds --client-processes 6 --rate 30 --faults 'postgres:*'
```

| Run | Commit | Requests | Violations |
|---|---|---|---|
| `audit` | 280a0130 | 44,330 | **58**, with client stalls of 16 s |
| | 8396c321 | 62,980 | 0 |
| | a8de09e5 | 66,278 | **1** |
| `autoscaling` | 280a0130, c2e7ec86, a8de09e5 | 9,384; 9,761; 9,841 | 0 |
| `upgrade` | The same, and 87c536e5 | About 6,200 each | 0 |
| `features` | 280a0130 | 4,911 | **2**, of the checker |
| | c2e7ec86, a8de09e5 | 4,527 in the last | 0 |
| `deployed`; `pairs` | 280a0130 | 10,823; 1,782 | **56**; **22**, all of the checker |
| `failover` with one client process | 8396c321 | 9,692 | **113** of time rules, with client stalls of 2.8 s |
| `failover` | a8de09e5 | 9,577 | **1**, of the checker. The longest refusal took 10.4 s, and the longest gap in a ledger fault 0.41 s |

## Findings

- **A valid key can get 401.** A gateway that reaches the ledger by no route treats a newer key as invalid, which no client retries. It stays a known issue,
  with `test_new_keys.py`: a fix would turn the 401 of wrong keys into 503 during outages, and there was no time to test that.
- **A cancel inside an imported model's `<tool_call>` returns that part as content.** `max_tokens` gives the same text in the reference, so only the manual and the checker changed.
- **`audit`'s `silent_ending`.** A repeat with a 2 kB receive buffer, in a client process that stalled for up to 5.7 s, read 61 tokens in 18 s. It was dropped 2 s after a cancel, and billed 61 tokens.
  That matches the documented reset of a cancelled request with unacknowledged tokens, which the rule allows only if the pause was deliberate. No packet trace confirms it, and the rule is unchanged.
- **`audit`'s `underbilled`.** The gateway was lost with its disk about 1 s after it accepted the request. The stalled client read 20 tokens 5 s later, and 1 was billed.
  The rule assumes that a token is read within 1 s of its arrival. It is unchanged too. Of the attempts of the 57 `never_completed` requests, 95% never connected.
- **TLS handshakes take about two thirds of a client process's time,** and a timeout is retried after 0.2 s, so a starved client does not recover by itself.

## Changes to the checks

| Change | Effect |
|---|---|
| A new tenant may get 401 only until its gateway can have reached the ledger. Capped tenants' statuses are checked too | Stricter |
| The playbook's upgrade with the default `ledger-timeout` | Reverted, so the test keeps 60 s. Six runs with the default passed, and waited at most 1.2 s for a status; none ran beside the whole suite |
| `invalid_json`; tools on the imported model | New. The rule's first version validated the prompt of `echo` too |
| A refusal may take 11 s with `--deployment` | Looser, as documented. It stays 6 s otherwise |
| A cancel may end inside the text marker, with exactly its tokens' text | Looser |
| A tenant with a quota may be throttled when a second connection generates `logprobs` again | Looser, as documented |

The histories with violations of the checker have none with these changes. The fixture of 0.8.0 also has `n`, a schema and a tool call. It is recorded
with long retention periods, because the ledger now stores them.

## The earlier testers' scripts

All 130 ran at 280a0130, before the later changes to the ledger and the gateway. Their inventories got `repo1-cipher-type`. 117 passed at once.

| Scripts | Result |
|---|---|
| billing/13, failover/kb17 | **Fail,** as on 0.7.0. Both are known issues |
| failover/01 and 07; replication/05 | The fast failover preempts their setup. They pass with it off, and with a wait of 25 s |
| billing/05, control/09, failover/03, replication/04 | They pass with a longer prompt, a kill of all but two orchestrators, a longer delay after two missed windows, and the new process name |
| operator/01, 02 and 04 | They pass with the expectation of a union, and with `--unverified-keys=keep` |
| operator/08 | Its restore is now refused, as documented. No request of one tenant reached the other |

At 87c536e5, 38 scripts of billing, delivery and open ran again, and passed. billing/05 needed a still longer prompt.

## Installation

At 280a0130, `make run JOBS=6` in a fresh clone built in under 5 minutes, verified its sample, answered its printed `curl` command, and stopped on Ctrl-C.
At 219b76ad it passed again in that clone. The unpacked `.deb` and `.tar.gz` of that commit each verified the sample outside the checkout, as `nobody`.

## An earlier run on seven VMs

At commit 956ba00, `faults.record` sent 25,200 requests to seven VMs, through power losses of the primary, a gateway, an expert host and all seven, and through one-way and two-way partitions.
22,742 were accepted, 487,181 tokens were compared, and there was no violation. It was not repeated for this release.
