# Responses in pieces

## Problem

A response can be a thousand times larger than its tokens: each of 32 choices repeats the prompt with 42 logprobs a token. It was formatted whole, and
[a budget for whole bodies](../bugs/api/large-body-reset-and-billed.md) left the pause of the event loop, four copies in memory, and a size that could never be sent.
The first event of a streamed choice has the same content, so streams needed the same fix.

## Design

`LazyText` is a string with holes. A formatter writes the fixed text as before, and for each long list, or an echoed prompt, a function that formats one element.
A read returns a piece of bounded size, and converts the offsets that deliver tokens. So each field is still formatted by one function, for bodies, streams and `moeserve reference`.

| Resource | Bound |
|---|---|
| Buffer memory | A connection holds one unsent piece, and half of `--max-buffer-memory` has a piece for every connection. Nothing is reserved at run time, so nothing waits. At the limit, those pieces are dropped last |
| The event loop | A turn formats 128 KiB, or decodes 4,096 tokens and finishes that choice. Turns run in the backlog queue, where tenants alternate in slices of 1 ms |
| CPU time | [Charged at admission](../bugs/api/unpaid-work-evades-cpu-limit.md), and measured in each turn |

A body of one piece, and an event of one piece, are written at once, with the same system calls as before.

## Options

| Option | Verdict |
|---|---|
| Chunked bodies | One pass, but clients lose `Content-Length`, and over HTTP/1.0 a lost gateway would end the body like a success. Not built |
| Two passes, the first only to count | Chosen. It doubles the formatting of large bodies |
| Keep the formatted prompt for the other choices | Saves most of both passes for `n`, but holds 7 to 60 MB for as long as a client reads slowly. Not built |
| Format pieces on a thread | A handover for each 7 kB, and a copy of all tokens. Not built |
| Larger pieces while memory is free | The sum over connections that arrive later exceeds the limit |

A wrong guess: I first left the echoed text in the fixed part, as it is only as large as its prompt. A prompt of Granite's longest token has 8 MB of text, which took 85 ms for each choice.

440 successful responses and 136 errors, from all combinations of prompts, `stream`, `n`, `echo`, `return_token_ids` and both kinds of logprobs, have the same bytes as before.

## Three regressions of the first version

The tester of this change, a model, found them within half an hour.

| Symptom | Cause | Fix |
|---|---|---|
| Over TLS, an HTTP/1.0 client that decodes no chunks lost each long event | Each piece was a chunk, so size lines fell inside the event | For such a client, the event is measured first, and is one chunk |
| 2,048 unread resumes with a schema of 250 kB took 2,025 MiB; 0.8.0 took 584 | The fixed text of an event had left the socket's buffer, and with it the limit | It counts, as does a body's: 559 MiB. Such connections can be reset again |
| A cancel reset a client that was reading the logprobs of a billed first token | The settlement waited for the event's end | It waits for the token's offset. The rest follows, and holds the stream's slots |

## What is not in pieces

The text that one choice generated, a body or a terminal event of `/v1/responses`, and the responses of `/tokenize` and `/detokenize` are formatted whole; the last two on a thread.
Tokens and their logprobs stay in memory until their request ends, at about 230 bytes a token, outside `--max-buffer-memory`.
[checks/request-limits.md](../checks/request-limits.md) has the measurements.
