# Several choices, and the logprobs of a prompt

## Problem

`n`, `echo` and `prompt_logprobs` got a 400, so no evaluation harness could score a text. Each had to keep an exact bill through
resumes, failovers, keyed repeats, caps and restores, all of which count the delivered positions of one record.

## Choices

| Option | Verdict |
|---|---|
| A record for each choice, as for the prompts of an array, with the prompt cached for all but the first | Rejected. A client that cancels the first choice, or resumes another alone, gets the prefill free. A stream would have n ids and positions to resume |
| One record, and one session that owns n sequences | Rejected. A preemption of one sequence ends all, so a request whose n sequences do not fit into the KV memory together would never end |
| One record whose positions are the tokens of all choices, and a session for each | Chosen. The ledger, the spool, grants and the ownership machine are unchanged, and so is the formula |

The choice of a position follows from the tokens before it. In a stream the choices take turns. That order is wrong for a body, whose choices are
contiguous: a client that read all but the last choice would have acknowledged only the first round of positions. So the order is that of delivery.

The first choice is admitted as usual. At its first token the others start on its orchestrator, share its full KV pages, copy the partial one, and
compute the last prompt position again, which is the pass that their first token pays for. The prefix cache could not do this: it has only billed
positions, and a body is billed at its end. A fork is never refused, but waits until another stream fits. An orchestrator of 0.7.0 treats it as a
replay, which gives the same tokens and bill.

Each choice takes a stream slot. A resume's lookup takes one, and it is then [admitted with all](../bugs/api/choices-outside-quota-admission.md) before its claim.

## Scoring

A scored prompt calls the last layer's experts at every position, which is another `prompt_calls` in the same ledger row. Its logprobs travel as
token messages with negative positions, so the existing limit on a frame holds for any context length. Chunks of a prompt could pass the output head
in any order, which was harmless while only the last one had work there. Scored chunks now keep their order.

`max_tokens: 0` delivers no token, and the ledger bills nothing without a delivered position.

| Option | Verdict |
|---|---|
| Generate one token and hide it | Rejected. It runs and bills 96 calls that contribute nothing |
| A flag in `requests` | Rejected. The archive, the retained bills and the restore union would each need the column |
| One position with `calls_per_token = 0` | Chosen. Such a position is no completion token, which four expressions of the SQL now state |

lm-evaluation-harness finds the id of `<s>` by tokenizing the text that `/tokenizer_info` reports. No text encodes to a special token here, so it would
have scored with a wrong prefix, silently. The texts are null, and a task that needs the prefix then fails without `custom_prefix_token_id`.

## Measurements

`standard` on 7 cores of a shared machine, with the client on another. One request at a time, three times each, in ms:

| Request | 30 prompt tokens | 4,000 | Calls at 4,000 |
|---|---|---|---|
| One token | 26, 25, 31 | 269, 285, 334 | 368,004 |
| `echo`, `logprobs: 1`, `max_tokens: 0` | 27, 23, 82 | 294, 307, 353 | 383,904 |
| `prompt_logprobs: 20`, `max_tokens: 0`; 5.4 MB at 4,000 | 25, 24, 85 | 366, 391, 427 | 383,904 |
| 32 tokens | 327, 240, 350 | 672, 643, 635 | 370,980 |
| The same with `n: 8` | 788, 637, 839 | 1,030, 1,000, 1,399 | 392,484 |
| The same as an array of 8 copies of the prompt | 332, 360, 488 | 3,125, 3,058, 3,106 | 2,967,840 |

I took the short prompt's row for forks that wait. They do not: their first tokens came 11 to 17 ms after the first choice's. The copies of an array
have one seed, so they read the same experts. In a second run, 8 distinct prompts took 423 to 525 ms, and `n: 8` 411 to 531.

`peak` with 48 closed-loop clients, 14 s a run, alternated with the parent commit on equal seeds:

| | Before | After |
|---|---|---|
| Good tokens/s | 1,543, 1,429, 1,380 | 1,463, 1,413, 1,461 |
| The gateway's CPU time per token, in µs | 52, 52, 51 | 52, 55, 51 |

## Checks

The request simulation passes seeds 1 to 50,000. Temporary patches show what it detects:

| Patch | Rule | Failed seeds |
|---|---|---|
| A scored request has the ordinary rates | `wrong_bill` | 353 of 1,000 |
| Each choice publishes the billed count of all | `unbilled_prefix` | 377 of 1,000 |
| A resume loses its grammar | `wrong_token` | 100 of 1,000 |
| A resume of several scored choices skips recorded tokens | `wrong_token` | 4 of 1,000 |
| Two patches: choices take no slots; a resume does not check them | `max_streams` | Each at least 2 of 15,000, but none of the first 1,000, so `test_choices.py` has both cases |

Three runs of the fault harness with `--choice-tenant-rate` had 849 such records and 50 faults, and no violation.
