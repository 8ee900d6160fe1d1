# Tokenizer

## Problem

The seeded model needs 8,192 ids in 32 topics, in a file that other engines can load. Sampled streams
should read as words, any UTF-8 text must round-trip, and the gateway, the orchestrator and the
reference must agree on every token's text.

## Encoder: libsentencepiece or our own

The first version called Debian's libsentencepiece 0.1.97. It failed twice:

1. Its header declares `absl::string_view` as an alias, which conflicts with the class in Debian's
   Abseil. A macro around the include worked around that.
2. The test binary then crashed before `main`. The shared library exports its bundled protobuf, and
   the dynamic linker bound libprotobuf's call to `MergeFromImpl<false>` to that copy. The control
   messages use protobuf, so every role would crash.

Changing the link order only changes which library gets the wrong copy; that and localizing the
symbols of the static archive were not tried. The generator already needed a BPE merge loop, so it
became the encoder (`text/merge_table.cc`, 70 lines) and the dependency was dropped. A cluster test
compares it with the library's Python binding, which runs in a separate process.

One deliberate difference: the library reads a literal U+2581 as a space. We encode it as three byte
tokens, so that it round-trips.

## Vocabulary

- BPE, not unigram, because llama.cpp's SentencePiece tokenizer merges pairs by score.
- A BPE piece is useful only if merges reach it. The generator encodes each word with the pieces so
  far and appends the missing merges at the lowest rank, so earlier words never change. A test checks
  that each piece encodes to itself. Training on a corpus was rejected: it needs a corpus in the
  repository and gives no control over topics.
- No dummy prefix and no normalization: a text is then the concatenation of its tokens' bytes, and
  streaming needs no special case for the first token.
- Byte pieces are spread over the topics. At the usual ids 3 to 258 they would fill topic 0, the most
  frequent one.
- Wrong guess: that random syllables are harmless. The first sampled completion contained profanity.
  Removing three codas (t, m, d) and one ending removed the words that a search of the vocabulary
  found.

## Cost

`response_formatter_benchmark`, one run on a shared machine, for tuning only:

| Operation | Time |
|---|---|
| Encode 3,024 bytes of English (1,009 tokens) | 291 µs |
| Decode one token and format its event | 171 ns |

Both are far below the roughly 1 ms of model work per output token, so neither was optimized. The
worst case is bounded instead: text longer than the context times the longest piece is refused before
it is encoded.

## Where finish_reason goes

vLLM puts it on the last token's chunk. Here it has its own chunk, for two reasons: the successful
ending must follow the commit of the bill, which follows the delivery of that last token; and a
client that resumes after the last position must still get a `finish_reason`.
