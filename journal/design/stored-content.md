# What the ledger stores of a request's content

## References to earlier answers (O20, O54)

A streamed answer of `/v1/responses` without its trailer is looked up in the ledger ([bugs/api/interrupted-stream-breaks-chat.md](../bugs/api/interrupted-stream-breaks-chat.md)).
After the resume window, 0.7.0 replaced it with empty text and answered 200 (O20), or answered 400 to every later turn of a chat that was stopped while it displayed its first answer (O54).

| Option | Result |
|---|---|
| 400 after the window | No wrong answer, but every stopped chat ends after 15 minutes |
| Regenerate the answer from the preceding messages | Unbilled work on every turn, and wrong if the client has edited them |
| Keep the payload and the tokens | Keeps prompts for 30 days: 6.5 kB for each request instead of about 1 kB |
| Keep the tokens and the stop strings | A request of one token could store 4 kB for 30 days, which is the next bug again |
| Keep only the tokens, of streams without stop strings | Chosen. Each stored token is billed, and OpenAI's Responses API has no `stop` |

`store: false` keeps nothing. With it, the Vercel AI SDK sends whole messages.

The special cases by status and by earlier trailers are gone. One rule remains: a reference resolves if the record has every token that was billed, on this model. Tests on 0.7.0 showed four more wrong prompts:

| Case | 0.7.0 | Now |
|---|---|---|
| The stream was cancelled while text was withheld for a stop string. This was an unconfirmed lead | The text that the cancel had sent was missing | It is included |
| The next turn arrives while the stream is still running, as just after a stop | The last checkpoint: 1 of 6 tokens that the client had read | The lookup waits until the stream has ended, or for one checkpoint interval |
| A spool's replay raised the count, but has no tokens | A truncated answer | 400 |
| The request ran on another model | Empty | 400 |

The third has a price: a chat whose gateway was killed in mid-answer may need the message itself, or a resume of that request.

## A bound on stored payloads (O31)

Cached prompts, `stop` and `logit_bias` cost no expert calls. A limit of CPU time bounded their rate on each gateway, so the total grew with the number of gateways, and a resume every 15 minutes kept a payload indefinitely.

| Option | Result |
|---|---|
| A second token bucket in the gateways | Bounds a rate, but not what resumes keep |
| A counter that each accept updates | A hot row for the largest tenant |
| Sum the table periodically | Reads 3 million rows each time |
| Triggers append each change, and maintenance adds them up | Chosen. An accept reads the total without a lock. No path that deletes a payload can forget the counter. A tenant can exceed the limit by what it sends in one maintenance interval of 2 s |

In batches of 20 on busy cores, an accept took a median of 189 µs with the trigger and 180 µs without it (12 alternated runs each; 146 to 247, and 163 to 230).

The default is 8 GiB. The largest tenant of `peak` at 5,000 requests/s in all has 1,000 a second, of about 2 kB plus the 1 KiB that each counts for its other rows: 2.7 GB in 15 minutes.

**Arrays.** [bugs/api/logit-bias-arrays-delay-others.md](../bugs/api/logit-bias-arrays-delay-others.md) assumed that one copy needs a new payload format. It does not: parameters follow the prompt in the serialized message,
so the payloads of an array end in the same bytes. The client stores a common suffix once, and `get_request` concatenates it, so every release reads the same bytes as before: a gateway of 0.7.0 repeated and resumed such arrays.
A shared row lists its requests, because an index on `payloads` would have been built under an exclusive lock on up to 21 GB.
With penalties or biases the prompt follows the stop strings, so those are then still stored for each prompt, and counted.

**Not bounded.** Request records, of 350 B each, outlast their payloads. The 1 KiB limits a tenant to about 9,000 of them a second.

## Tests

`test_referenced_answers.py`, `test_payload_limit.py`, `StoredContentTest` and `RequestRunnerTest.StoresTheStopStringsOfAnArrayOnce`.

## Size

374 lines of the program were added, and 59 deleted.
