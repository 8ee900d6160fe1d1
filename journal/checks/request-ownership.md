# Independent check of request ownership

A model that did not write the [ownership machine](../design/request-ownership.md) or the [delivery map](../design/delivery-map.md) tried to break them on real
processes. The cores were several times oversubscribed, so it judged results and bills, not latency. It found no wrong token, gap, duplicate request, overbilling, hang or leak.

## Tried

| Experiment | Size | Result |
|---|---|---|
| An independent load client and history checker, with random faults of every role, and then of gateways and PostgreSQL | 3,434 requests, 50 faults, 113,384 billed tokens | No wrong bill, and no unbilled token. It objected to two documented changes: the 429 for a reserved cap, and a follower's 503 without `x-should-retry`. Three gaps in expert host faults exceeded 0.5 s |
| Concurrent keyed repeats, resumes, closes and cancels on three gateways, with arrays, bodies, logprobs and stop strings. Two of three runs had gateway kills, drains and freezes, and PostgreSQL freezes | 572 keys, 2,561 exchanges, 32 faults | One request for each key and prompt. Without faults, all 111 concurrent repeats got the whole response. Afterwards no slot, session or KV byte was held, and no invariant was logged |
| Two concurrent repeats of an array of up to 32 prompts | 438 pairs | All got equal bodies; no 503 |
| Three concurrent repeats of a streamed response, and then a reference to its message | 6 | Equal events, and the prompt size of the text itself |
| A frozen gateway wakes with a POST that its client has closed and repeated elsewhere | 3 | The repeat was not superseded |
| The reproductions of earlier bugs in clients, billing, delivery and overload | 49 scripts | 45 pass. Two are known to fail on 0.7.0. One lost its orchestrator on the busy cores, and passed in a second run. One bills a second turn in full on busy cores: 13 of 653 turns, and 9 of 635 on 0.7.0 at the same time |

## Found

| Finding | Action |
|---|---|
| A client whose receive window ends in a stream's first event reads that token's text, and is billed neither the token nor the prompt. A window of 1,152 bytes and `top_logprobs: 5` suffice, as on 0.7.0 | A known issue with an expected-failure test. Billing a part of an event would charge for a token that no client can parse |
| A tenant that resumes its streams every 30 ms holds twice `max_streams` for as long as it does so. All connections serve the same requests: its 111 new requests got 429 | Documented |
| In 2 cancelled requests, a resume's `[DONE]` had a lower usage than the bill, because its client was still reading a superseded connection. The bill was what it had received, and the cancel reported it | Documented |
| No test checked any longer that a superseded connection publishes the prefix that it has delivered | `SupersededBodyPublishesItsPrefix` is restored. It fails without that step |

Two costs of the design were confirmed. If the newer of two repeats is closed, the older ends with a retryable error; on 0.7.0 it continued.
A position past the end that only the replay reveals ends the earlier connection, which resumed without a gap.
A follower ended 12 s after its owner's gateway was killed.

The other tests that the change edited or deleted are as strict as before, or tested the deleted reclaiming of a request.
TLS on the public port and the 60 s wait behind a lost client were not tried.
