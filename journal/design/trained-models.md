# Serving trained checkpoints

## Problem

Only seeded models could be served. Top-k was a constant, a layer had at most 64 experts, serving stopped at
token 2, and nobody knew what the int8 arithmetic does to trained weights.

Granite 3.1 1B-A400M Instruct was the only trained mixture that could be downloaded. The files of
Qwen3, OLMoE and a model with Mixtral's kind of tokenizer could not, so those families were checked only
with random weights and with small tokenizers of the same construction.

## The shape as data

- `ExpertMask` became `__uint128_t`, which keeps every operator. The risk is silent truncation, so the
  protobuf fields were renamed to `low_*` and `high_*`, and a cluster test serves 128 experts. A reply or
  a prefetch carries its high half only if that is not empty, so seeded models keep their wire layout.
- `ExpertInput` became a view, and `ExpertRowLayout` has the offsets. At top-4 the bytes are the same.
- The sorting network of the router stays for top-4 of at most 64. Other shapes rank by counting.
- A signature keeps 64 elements per layer; experts 64 apart share one.

## Arithmetic

A PyTorch simulation rounded one step at a time on Granite's weights. The texts were 2 × 512 tokens of
technical prose. KL is the mean divergence from float32; at this length, perplexity has about 0.4% of noise.
From layer 8 on, one activation is 3,114, and the median is 0.03.

| Rounded step | KL as seeded | Remedy | KL with it |
|---|---|---|---|
| Expert outputs and their sum | 0.0234 | Hadamard blocks of 64 | 0.0025 |
| Inputs after a norm | 0.0218 | The same; with the norm's weights folded into the matrix | 0.0027; 0.0039 |
| Weights | 0.0072 | The same, on all matrices | 0.0027 |
| Attention weights | 0.0061 | Scale by their largest; or position 0 in its own span | 0.0012; 0.0012 |
| Queries and keys | 0.0044 | Hadamard blocks | 0.0015 |
| Inputs of `W_down` | 0.0032 | Hadamard blocks | 0.0016 |
| Inputs of `W_output` | 0.0013 | Hadamard blocks | 0.0015 |
| Values | 0.0005 | | |

All steps together, on 4 × 512 tokens of prose and C++:

| Arithmetic | Perplexity | KL | Same first token |
|---|---|---|---|
| Seeded | +3.6% | 0.0385 | 90.4% |
| **Chosen:** Hadamard after norms, on queries, keys and expert outputs; weights scaled by their largest | +0.7% | 0.0080 | 95.3% |
| Without that scaling | +0.9% | 0.0123 | 94.5% |
| With folded norms | +0.6% | 0.0092 | 95.5% |
| With unrounded expert outputs, a bound for int16 | +0.1% | 0.0076 | 96.1% |
| With Hadamard before `W_down` too | 0.0% | 0.0070 | 96.1% |
| With Hadamard on values and before `W_output` as well | +0.3% | 0.0069 | 96.4% |

The plan had been 16-bit attention weights and int16 replies, which double those products and the reply
bytes. Neither is needed. The seeded arithmetic scales weights by the largest exponential times the largest
value scale. A sink has the first but a small value, so no weight comes near 255. Scaling by the largest
product fixes that in 8 bits, at any position, for one more pass over 256 floats.

The transform of the expert outputs is folded into `W_down`, and undone once per token and layer. So the
expert kernels and the messages are those of seeded models. The transform before `W_down` was left out: it
gains 0.001, and removes the mostly small values on which the kernels without VNNI rely. Granite's experts
are 512 wide. Mixtral's are 14,336, and may need it.

The implementation has a perplexity of 23.25 on docs/guarantees.md, and `transformers` in float32 has 23.12
(+0.6%). That text was one of the four above, though only its first 512 tokens. On 8,513 tokens of C++, a
license and Python's manual, which no experiment had used, they are 4.690 and 4.652 (+0.8%).

## Trained routing

| | Seeded `standard` | Granite |
|---|---|---|
| Calls to the hottest 8% of experts | 60% | 22% |
| Experts idle during one request of about 1,000 tokens | 17% | 0.1 to 0.8% |

A token calls 8 of 32 experts, and nearly every request calls nearly all of them. So one request loads the
whole 1.2 GB at any block size, and memory falls only when the service is idle. The seeded skew and locality are
not evidence for this model.

One request every 10 s for 200 s kept 0.99 copies resident at block sizes 1 and 32, with 773 and 24 loads. An idle
timeout of 5 s gave 0.64 copies over 100 s, for 6,504 loads, and a median first token of 2.8 s, not 0.46 s. All three ran on
one or two busy cores.

Affinity routing has no switch, so its gain was bounded from the router's choices in `transformers`, on 1,024 tokens each of
a license, a manual, C++ and Python. These are the experts per layer that a random cohort calls:

| Rows | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| From one text | 12.8 | 18.2 | 23.1 | 26.5 | 28.8 |
| From all four | 13.0 | 18.9 | 24.5 | 28.1 | 30.1 |

So a perfect grouping of these texts saves at most 6% of the reads. Other languages were not tried.

## Speed

Closed loops of 6 clients on 3 cores, with text prompts of 300 tokens, outputs of 60, windows of 20 s and a gap
limit of 200 ms. The peer was one ik_llama.cpp 08f38a35 server with 3 threads, at Q8_0. The runs alternated.

| Seed | Throughput: moeserve, peer | Goodput: moeserve, peer |
|---|---|---|
| 2 | 53, 23 | 46, 0 |
| 3 | 56, 36 | 53, 4 |
| 4 | 54, 11 | 34, 1 |

This does not establish twice the peer's goodput. Other programs shared the cores, at a load average above
100, which hurts the peer's barriers most, and neither side's best client count was searched. Three
single-thread servers had a throughput of 17 to 22 and a goodput of up to 9; in two further runs one of them
exited. conda-forge's llama.cpp uses only SSE3, and was not compared.

A second comparison had 8 cores of Zen 5 to itself, but not the memory: a core read about 8 GB/s. docs/model-import.md has
its table. Goodput was 3.4 to 12 times the better peer's, and throughput 3.1 to 5.2 times. A first pass chose the client
counts, with one run each:

| Server | Clients | Throughput | Goodput |
|---|---|---|---|
| ik_llama.cpp, `-rtr -thp` | 3, 6, 10 | 49, 49, 49 | 15, 4, 0 |
| Two of them, with 4 threads each | 6 | 33 | 0 |
| llama.cpp | 3, 6, 10 | 37, 40, 11 | 0, 0, 0 |
| moeserve | 12, 24 | 87, 192 | 87, 192 |

The peers mostly miss the longest gap and the first token, because a prompt stalls their streams. Smaller batches (`-b`) might
help them, and were not tried; they would not raise the throughput. A peer's window has only 5 to 10 requests. These runs
verified no token, and a separate one verified all of its 373. llama.cpp came from the sources in llama-cpp-python 0.3.38, with `ggml` at `-O3` and the rest at `-O1`.

### The output head

One thread read the 50 MB head for a lone stream, on the event loop, because the step's cost was a constant. A head over 8 MiB
now takes three stages in one job: complete the rows, multiply slices of at most 4 MiB, and sample. A lone stream's median gap
in alternated runs was 20.6, 27.8 and 29.3 ms, against 28.9, 32.0 and 30.5 ms before. The presets' heads are at most 8 MiB, and keep their tasks.

The largest remaining cost of a lone stream is its attention step: one task reads a layer's 3.1 MB of projections, in 330 µs, which is 8 of
the 21 ms. In a cohort of 3 rows each row is a task, and reads them again. Dividing the projections by output
needs three more barriers per layer, and was not built.

### Default limits

At 50 ms, 4 to 24 clients of `peak` were mostly refused, for a goodput of 56 to 188. The limits now grow with the square root of
the weights per token, which gives Granite 150 ms. The root is a judgement, checked on this one model: a linear factor would
give it 490 ms. Limits from the measured speed would differ between orchestrators. The cost is that concurrent streams are
paced to save weight reads: 12 clients got gaps of 137 ms from passes of 52 ms, with 3.6 of 8 cores idle. The limit of 500 ms on one gap, and the allowance
of 1 ms per prompt token, are still fixed.

## Text

`tokenizer.json` ranks pairs, where SentencePiece ranks pieces. `MergeTable` does both. A template is
recognized only by the checksum of a source that it was tested against, because a similar one can differ in a
newline.

An inconsistent `tokenizer.json` was accepted. With `"a": 261`, the id of a special token, the byte had no token: prompts lost it,
and a grammar that needed it had an empty mask, so it ended invalid JSON with `stop`. An ordinary end-of-sequence token can end it too.
Both are refused now. Requiring all 256 bytes would refuse Granite, which omits 14, including 0xF1.

### Tools

Granite's template tells the model to answer with the special token `<|tool_call|>`. With a probability of 0.9999 it starts the five ordinary tokens of
`<tool_call>` instead, so a first version, whose marker had to be a control token, returned calls as content.

| Text marker | Problem |
|---|---|
| A fixed sequence of tokens | After a space or a word, the same text has other tokens |
| Bytes, with a mask in free text | Every token of free text would need a mask, because one may end the marker and continue with invalid bytes |
| **Chosen:** bytes, if the rest of the token is a prefix of the fixed text that follows | Another token leaves the marker as content |

The matcher and the decoder share that rule, in `TextMarkerFinder`. In constrained output the marker counts only at the start, or
a JSON string that contains it would become a call. The model prefers the arguments before the name. The grammar forces the name
first, which streaming needs, and the model still made two correct parallel calls and used their results.

The `qwen3` format was compared with the template that llama.cpp ships for Qwen3-0.6B; the test takes that file from
`MOESERVE_QWEN3_TEMPLATE`. Its handling of `<think>` is not reproduced, so it is not recognized by checksum.

## Faults

`faults.run --imported --extended-api --seed 1 --rate 8 --fault-interval 2`, on 2 cores and without the time rules: 47 faults, 1,048 accepted requests,
25,745 tokens and no violation. That model has random weights and 128 experts; it has no tools, and a small head.

## Mistakes

- Two new values in the middle of `DenseRole` changed all generated weights, because the generator seeds
  each tensor with its role. The golden tokens failed, but the commit had been merged on a truncated log.
- The first comparison with random weights used the mean error and one limit. Rounding selects another
  expert for a few tokens, which dominated the mean (0.07), and the tied embeddings saturated Granite's
  softmax, so that a control moved it by only 0.008. It now uses the median, and each control must be three times
  the model's own error.
