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

Each choice takes a stream slot. A resume is admitted before its `n` is known, so it takes the other slots after its lookup and before its claim.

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
