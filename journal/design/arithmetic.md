# Bit-exact arithmetic that is also fast

## Problem

A token must not depend on batch, chunking or instruction set, and golden tokens pin the arithmetic. It
therefore had to be chosen for speed before any kernel was timed. The choices below come from instruction
counts unless a measurement is given. `docs/model.md` is the result.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Fused multiply-add | Allow it, or forbid it | Forbidden. SSE4, the portable target and NumPy would have to emulate it. Zen 5 adds on other pipes than it multiplies, so the separate addition does not compete with `vpdpbusd`. |
| Unsigned operand of `vpdpbusd` | Activations, with a stored sum per weight row; or weights | Weights and keys are stored plus 128. The correction is one sum per activation row and starts the accumulator, so no extra bytes stream from DRAM. |
| AVX2 without saturation | Sign trick with `vpmaddubsw`; or widen and use `vpmaddwd` | Widen. Both take four instructions per 32 products, but the sign trick fails on -128 and on probabilities up to 255. |
| Exponential in SiLU and attention | Linear bit trick (3% error); quadratic (0.17%); degree 5; byte lookup with `vpermi2b` | Quadratic with a leading coefficient of 1, so one multiplication. Its constant factor cancels in softmax and moves into the output scale in SiLU. The lookup halves the softmax instructions, but adds 2% error and has no AVX2 form. The router, span merging and sampling use degree 5. |
| Attention times values | Float; or 8-bit probabilities | 8 bits against the maximum of a 256-position span, with the value scale folded in. One span of `standard` is 33 KB, which fits L1, and its int32 sums convert to float exactly. |
| KV scales | 32 or 16 bits | 16 bits, rounded up. A position takes 132 bytes instead of 136, and decode is bound by those bytes. |
| Float sums | Sequential; or fixed lanes | 16 partial sums and a fixed tree, which every vector width reproduces. |
| Sampling | Gumbel noise per token; float CDF; integer CDF | 24-bit integer weights. Their sums are exact in any order, so `top_p`, `top_k` and the log-sum need neither a sort nor a specified order. |

Against float64 references, tests bound the relative error at 4% for one expert and for attention with a
score deviation of 2, and at 1.5% for RMSNorm.

## What went wrong

- Highway 1.0.3's `TruncateTo` from 32 to 8 bits returns wrong bytes on `AVX3_DL`. The comparison with the
  scalar code caught it on its first run. The kernels now use saturating packs.
- Highway's `AVX3_DL` target enables `avxvnni` but not `avx512vnni`, so `vpdpbusd` is inline assembly.

## Router and sampler

Tuning figures from a shared EPYC (Zen 5) core, not benchmark results.

- Top-4 selection was first a scalar loop, on the guess that 64 logits cost nothing. It took 1,238 ns per
  row on varied inputs, a fifth of the row's matrix time. Four branch-free rounds of vector maxima take
  91-109 ns.
- `top_p` and `top_k` use a weighted quickselect with vector compression. For 8,192 logits on a busy
  machine: greedy 0.35 µs, temperature 3.4 µs, `top_k` 9.4 µs, `top_p` 11.8 µs, temperature with a logprob
  6.3 µs, and with 20 alternatives 16.7 µs. That is at most 1.5% of a token, so it was not tuned further.
