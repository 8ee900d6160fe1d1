# Auditing the promises from outside

## Problem

Tests written by a component's author share that author's assumptions. The promises needed a check
that knows only the documentation, under load, with every role failing, at 100,000 requests or more.

## Choices

- **Record first, check later.** Clients log raw events and judge nothing. A history can be checked
  again after a rule changes, and falsified to test the checker.
- **Generate the reference instead of `--verify`.** Generation also gives the text, the logprobs,
  the finish reason and the call count, and costs about 3 ms for 32 tokens of `tiny`.
- **The request's index is its `seed`.** The ledger lists seeds, so even a request whose client got
  no response is matched with its row, and a row that no client explains is found.
- **Partitions by group id.** All nodes are on loopback, and outgoing ports are not known in advance.
  Each node runs under its own gid, and nftables copies it to a connection mark.
- **Damaged frames without a proxy.** A proxy affects only new connections. Loopback verifies no TCP
  checksum, so an nftables rule that overwrites one payload byte reaches established ones.
- **Half-close as a probe.** After `close()` a client cannot know what was written. After
  `shutdown(SHUT_WR)` it can keep counting, which makes the upper bound on the bill exact.

## What it found

No run had a wrong token, a gap, a duplicate, a lost request or an overbilled request.

| Finding | Frequency | Outcome |
|---|---|---|
| A stopped reader that reads just as its cancelled stream is reset gets tokens that are not billed | 2 in 1,000, without faults | Fixed |
| The same after a half-close | 2 in 14,000 requests of the whole mix | Fixed |
| A draining gateway without a ledger resets finished streams without an error event | Always | Fixed |
| A cancel during a ledger outage takes the live owner for dead, and bills the checkpoint | 4 in 9 primary failovers | Fixed in two steps; the first left 1 in 218,487, where the outage starts after the cancel |
| A replay waits for seconds after all orchestrators restart; a second fault takes it past 5 s | 4 in 218,487, up to 6.5 s | Reduced to 1 in 381,105, at 5.2 s |
| After damaged packets, a gateway's link to an orchestrator stays alive but passes no request | Once; stalls of 12 s | The gateway now closes such a link. The checker had missed the requests that got no status, and gained the rule `no_response` |
| A stopped reader whose window ends just after an event reads one token that is not billed | 2 in about 10,000 | Not seen again after the fix |

## Wrong guesses

- The first version of `pause_and_cancel` read only after the cancel call had returned, and showed
  nothing in 637 cancels. Reading at a random time after sending the cancel exposed the race.
- Three rules were stricter than the design, and were corrected: a connection with an
  `Idempotency-Key` may pause while another owns the request; the wait for a resume's replay is
  limited like a failover (5 s), not like a gap; a superseded owner cannot bill what it delivered.
- At a load average of 130 on 32 cores, gaps reached 14 s and 15 clients never finished, because
  every resume timed out and was admitted again. Time bounds mean nothing there, so CI checks none.
- The last run first reported 15 violations. Two were `underbilled`: a cancel on one gateway while the
  owner alone was cut off from PostgreSQL. The ledger's documentation bills the checkpoint there, so
  the rule was corrected, and that history was checked again. The other 13 are missed time bounds,
  and remain open. The three gaps may come from the harness's 2 KB receive buffer, which is unconfirmed.
