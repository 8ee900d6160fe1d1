# Seeded weights with skew, locality and varied output

## Problem

The benchmark needs a model whose real router sends about 60% of calls to 8% of the experts, and whose
streams stay on topic without looping. It must be a plain Mixtral, so that other engines can run it:
no bias terms and no special cases in the forward pass. Two more requirements pull against each other.
One faulty expert call must change the output, and an engine that rounds differently must still agree.

The figures come from the code behind `moeserve model inspect`, on 24 to 64 `peak` requests. "New
pairs" is the fraction of greedy tokens that form a pair not seen earlier in their stream.

## Structure

A bias is a weight on a constant channel, and a topic is a ±1 code in 16 channels: the rows of a
Hadamard matrix and their negations. 32 orthogonal codes would take half of `tiny`'s 64 channels.
Layers write only to the other channels, and norm weights undo the growth of their variance, so the
router sees the same signal-to-noise ratio in every layer.

If the head read only the current token's topic, one off-topic token would move the stream to another
topic for good. One head of the last layer therefore attends uniformly and adds the context's mean code.

## First version: variety from large gains

| Query/key, attention output, expert output gain | New pairs, `tiny` | New pairs, `standard` |
|---|---|---|
| 1.4, 0.4, 1.0 | 0.54 | 0.81 |
| 1.4, 0.8, 1.0 | 0.11 | |
| 1.8, 0.4, 1.0 | 0.79 | |
| 1.4, 0.4, 1.5 | 0.72 | |
| 1.6, 0.4, 1.3 | 0.74 | 0.92 |

The wrong guess was that more attention output means more context and so more variety. At gain 0.8,
52% of greedy tokens repeated the previous one. The likely cause is that attention averages away what
differs between tokens and amplifies what they share.

The last row met every routing target, but failed the comparison with llama.cpp in float32: mean
distance 0.213, and the same most likely token for 29 of 64 prompts. The export was not at fault,
because llama.cpp in Q8_0 was 0.160 from itself in float32. The model was chaotic: a rounding difference
changes a routing decision, which changes more of them. Such a check could not have found a real error.

## Second version: variety from position

In layer 0 the keys are now constant, so RoPE alone sets the scores, and head `h` attends to the token
`h + 1` back. The next token depends strongly on several tokens without amplifying noise, and the other
gains can fall. As a quick proxy for chaos, I compared the full distributions of two `standard` models
whose gains differ by 0.4%; its values are not comparable with the distances above.

| Change (cumulative) | Proxy distance | New pairs |
|---|---|---|
| Positional heads | 0.419 | 0.99 |
| Query/key gain 1.2, attention output gain 0.3 | 0.329 | 0.98 |
| Expert gain 0.8 | 0.204 | 0.96 |
| Topic and constant channels scaled to 2.5 instead of 0.5, and hidden from random matrices | 0.193 | 0.97 |
| Router gain 1 instead of 0.5, which lowers the gate of the fourth expert | 0.166 | 0.98 |
| Expert gain 0.6 (chosen) | 0.121 | 0.96 |
| Router gain 1.5 | 0.120 | 0.96 |
| Router gain 1, expert gain 0.45 | 0.092 | 0.91 |

I expected the rounding of the constant channels to dominate, since the router multiplies them by 3.5.
It was worth only 0.011. With the chosen row, the distance to llama.cpp fell from 0.213 to 0.041 on the
same 64 prompts. The cost is sensitivity: on short requests, tokens alone detected 87 to 89 faults of
100 instead of 96 to 97. Logprobs detect all of them in both versions, and the benchmark verifies them.

With the weaker experts, 7.8% of `tiny`'s greedy tokens at locality 0 repeated the previous one. Each
head row now opposes its own token's embedding by 4 logits, which brought that to 0.

## Skew at every locality

With a fixed bias, less locality would raise the hot share: at locality 0, a bias of 2.3 gave 83%. The
bias is a quadratic in the locality, fitted to 60%. On `tiny` it gives 59.9%, 59.6% and 60.2% at
locality 0, 0.5 and 1, and 59.9% to 60.2% over four seeds.

## Not done: routing by the context's topic

A request with 10% off-topic prompt tokens leaves only 17% of experts idle, against 73% on topic.
Averaging the topic in layer 0 would hide those tokens from the router. I did not build it, because any
prompt that mixes topics would then lose its affinity and send nearly all calls to the hot experts,
which would make text and uniform-token workloads look cheaper than they should.
