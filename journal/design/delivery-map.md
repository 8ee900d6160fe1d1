# One delivery map

## Problem

A body that is not streamed was billed by mapping the acknowledged offset back to tokens, on every tick. That mapping had three bugs, each shown on 0.7.0:

| Bug | Cause | Shown |
|---|---|---|
| O18: tokens without text were free | Such a token counted only with later text, or with the body's last byte. Its id and logprobs came before that byte | 0 of 2,000 tokens billed after the client had read logprobs |
| O70: TLS clients read for free | The connection assumed one record for each 16 KiB. With `max_fragment_length`, OpenSSL writes records of 512 bytes | 812 tokens decrypted, 0 billed |
| O71: unread bodies saturated a gateway | Each tick decoded the output and matched every stop string again | 1,360 connections took 100% of the event loop |

## Design

The direction is reversed. The formatter reports the body offset that delivers each token. The socket replaces it with the TCP offset at which it
really wrote that byte, or the end of its TLS record. `DeliveryMap` keeps those offsets, as streams already did with their events, and a bill is one binary search in it.

A token needs at most the closing quote of its choice's text. Ids, logprobs and the Responses item id all follow that quote.

## Options for TLS

A client need not authenticate a record: AES-GCM and ChaCha20 let it decrypt any prefix. So even an exact map of 16 KiB records leaves a whole answer free
for a client whose window closes before the record's end.

| Option | Result |
|---|---|
| Learn the real record sizes, and keep 16 KiB records | Exact for honest clients, but up to 4,000 tokens are free for others |
| Bill the acknowledged part of a record | Bills tokens that no TLS library returns |
| One record for each token | Exact, but record headers are not encrypted, so an eavesdropper gets the size of every token of a body |
| A record ends at the next token, but has at least 64 bytes | Chosen. It adds 22 bytes to each 64 of text, and nothing to logprobs. A long run, such as the headers, ends exactly at its token, so the prompt is billed before a second token can be read |

Each offset is the end of a write that the socket made, so no record size is assumed.

## Found on the way

- The first event of a completion stream had `prompt_token_ids`, up to 20 kB, between its token and the end of the event. A small receive window then
  left the first token, which carries the prompt's cost, unbilled. The field now precedes the token.
- After a fatal TLS error, `SSL_write` produces no bytes. A later write then had the end offset of the previous one, and would have counted as delivered with it.
  Discarded writes now always advance the offset. This was found by reading.
- A reread is formatted from recorded tokens, which no quota pays for. The measured CPU time now counts toward the tenant's limit.
  Streamed rereads already take turns by tenant ([bugs/api/rereads-stall-gateway.md](../bugs/api/rereads-stall-gateway.md)).

## What remains

A client can see a part of the one token, event or 64-byte record in which its receive window ends, and `Content-Length` shows the size of a body. Billing at a token's first byte would
close the first, but would bill an honest client for an event that it cannot parse. A client that withholds acknowledgements gets more than that anyway.

## The first token of a stream

That remainder was larger for the first token, which carries the prompt's cost. With `top_logprobs: 20` and a receive buffer of 1 kB, an unprivileged client
read a one-token answer and paid nothing for its prompt.

| Option | Result |
|---|---|
| Bill every token at its text | A slow client's window usually ends inside an event, so a quarter of those that then close would pay for an event that they cannot parse |
| Put the text last | The logprobs then come first, and tell more than the text |
| Write an event only when the window has room for it | A window of 1 kB never has |
| Bill only the first token at its text, as in a body | Chosen. An ordinary window never ends in the first event. What remains is a part of one later event, which is worth 96 calls |

The fault harness's upper bound now allows the first token once a byte of its text has arrived in an incomplete event.

## A wrong guess

The first test of O71 compared the CPU time of waiting with that of sending the bodies, and passed on 0.7.0: sending took long enough to include many ticks.
It now has an absolute limit.

## Tests

`test_partial_bodies.py`, all of which fails on 0.7.0; `ResponseFormatterTest.Delivers*`; `CpuLimitTest.CountsTheFormattingOfRereads`.

With 2,000 unread bodies, the gateway now uses 16% of a core, for polling their acknowledgements, and another tenant's median first token stays at 5 ms. It was 604 ms with 1,360 of them.

## Size

239 lines of the program were added, and 185 deleted.

## Cost on `peak`

The median CPU time of gateways and ledger changed by +1%, with overlapping ranges; [design/costs-on-peak.md](costs-on-peak.md) has the runs.
