"""docs/model.md in NumPy, one token at a time. Shares no code with the C++ implementation."""

import functools
import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy import float32
from numpy.typing import NDArray

from model_directory import Matrix, ModelDirectory

Array = NDArray[Any]
Quantized = tuple[Array, float32]

LOG2E = float32(1.44269504)
LN2 = 0.6931471805599453
SPAN_SIZE = 256
UINT64_MASK = 2**64 - 1
GOLDEN_GAMMA = 0x9E3779B97F4A7C15


def compute_partial_sums(x: Array) -> Array:
    sums = np.zeros(16, float32)
    for start in range(0, len(x), 16):
        block = x[start:start + 16]
        sums[:len(block)] += block
    return sums


def reduce_sums(sums: Array) -> float32:
    for half in (8, 4, 2, 1):
        sums = sums[:half] + sums[half:]
    return float32(sums[0])


def get_magnitude(x: Array) -> float32:
    return max(float32(np.abs(x).max()), float32(2.0**-40))


def quantize(x: Array) -> Quantized:
    magnitude = get_magnitude(x)
    return np.rint(x * (float32(127) / magnitude)), magnitude / float32(127)


def quantize_kv(x: Array) -> Quantized:
    bits = np.array([get_magnitude(x) / float32(127)]).view(np.uint32)
    scale = ((bits + np.uint32(0xFFFF)) & np.uint32(0xFFFF0000)).view(float32)[0]
    return np.rint(x * (float32(1) / scale)), scale


def apply_hadamard(x: Array) -> Array:
    for distance in (1, 2, 4, 8, 16, 32):
        first, second = x.reshape(-1, 2, distance).swapaxes(0, 1)
        x = np.stack([first + second, first - second], axis=1).reshape(x.shape)
    return x * float32(0.125)


def compute_dot(rows: Array, vector: Array) -> Array:
    dots: Array = rows.astype(np.int64) @ vector.astype(np.int64)
    return dots.astype(float32)


def compute_product(matrix: Matrix, values: Array) -> Array:
    return compute_dot(matrix.values, values) * matrix.scales


def multiply(matrix: Matrix, vector: Quantized) -> Array:
    return compute_product(matrix, vector[0]) * vector[1]


def compute_exp2(x: Array) -> Array:
    x = np.maximum(x, float32(-40))
    exponent = np.rint(x)
    polynomial = np.full_like(x, 0.0013264727)
    for coefficient in (0.009671513, 0.055507336, 0.24022242, 0.693147, 1):
        polynomial = polynomial * (x - exponent) + float32(coefficient)
    return np.ldexp(polynomial, exponent.astype(np.int32))


def compute_coarse_exp2(x: Array) -> Array:
    x = np.clip(x, float32(-40), float32(40))
    exponent = np.rint(x)
    fraction = x - exponent
    polynomial = (fraction + float32(2.95035)) * fraction + float32(4.19598)
    return np.ldexp(polynomial, exponent.astype(np.int32))


def compute_exp(x: float) -> float:
    exponent = round(x / LN2)
    remainder = x - exponent * LN2
    series = 1.0
    for divisor in range(14, 0, -1):
        series = 1 + series * remainder / divisor
    return math.ldexp(series, exponent)


def compute_log(x: float) -> float:
    half_mantissa, exponent = math.frexp(x)
    z = (2 * half_mantissa - 1) / (2 * half_mantissa + 1)
    series = 0.0
    for divisor in range(31, 0, -2):
        series = series * (z * z) + 1 / divisor
    return (exponent - 1) * LN2 + 2 * z * series


def generate_rope_rows(head_size: int, theta: float) -> Iterator[tuple[Array, Array]]:
    """Yields the cosines and sines of each position."""
    half = head_size // 2
    log_theta = compute_log(float(float32(theta)))
    angles = np.array([compute_exp(-log_theta * i / half) for i in range(half)])
    step_cos, step_sin = np.ones(half), np.zeros(half)
    for divisor in range(20, 0, -1):
        step_cos, step_sin = 1 - step_sin * (angles / divisor), step_cos * (angles / divisor)
    cos, sin = np.ones(half), np.zeros(half)
    while True:
        yield cos.astype(float32), sin.astype(float32)
        cos, sin = cos * step_cos - sin * step_sin, sin * step_cos + cos * step_sin


def rotate_head(head: Array, cos: Array, sin: Array) -> Array:
    first, second = np.split(head, 2)
    return np.concatenate([first * cos - second * sin, second * cos + first * sin])


class HeadCache:
    """The keys and values of one KV head of one layer."""

    def __init__(self, capacity: int, head_size: int, is_imported: bool) -> None:
        self.is_imported = is_imported
        self.length = 0
        self.keys, self.values = np.zeros((2, capacity, head_size), np.int8)
        self.key_scales, self.value_scales = np.zeros((2, capacity), float32)

    def append_position(self, rotated_key: Array, value: Array) -> None:
        self.keys[self.length], self.key_scales[self.length] = quantize_kv(rotated_key)
        self.values[self.length], self.value_scales[self.length] = quantize_kv(value)
        self.length += 1

    def compute_attention(self, rotated_query: Array) -> Array:
        query, query_scale = quantize(rotated_query)
        query_scale = query_scale * (LOG2E / np.sqrt(float32(len(query))))
        maximum = float32("-inf")
        denominators = np.zeros(16, float32)
        output = np.zeros(len(query), float32)
        for start in range(0, self.length, SPAN_SIZE):
            span = slice(start, min(start + SPAN_SIZE, self.length))
            scores = compute_dot(self.keys[span], query) * self.key_scales[span]
            value_max = self.value_scales[span].max()
            exponentials = compute_coarse_exp2((scores - scores.max()) * query_scale)
            if self.is_imported:
                products = exponentials * self.value_scales[span]
                weights = np.rint(products * (float32(255) / products.max()))
                weight_scale = products.max() / float32(255)
            else:
                weights = np.rint(
                    exponentials * (self.value_scales[span] * (float32(60.75) / value_max)))
                weight_scale = value_max / float32(60.75)
            maxima = np.array([maximum, scores.max()])
            maximum = maxima.max()
            old_factor, span_factor = compute_exp2((maxima - maximum) * query_scale)
            denominators = (
                denominators * old_factor + compute_partial_sums(exponentials) * span_factor)
            output = output * old_factor + compute_dot(self.values[span].T, weights) * (
                span_factor * weight_scale)
        return output * (float32(1) / reduce_sums(denominators))


class Sequence:
    def __init__(self, directory: ModelDirectory) -> None:
        self._config = config = directory.config
        self._mix = apply_hadamard if directory.is_imported else np.asarray
        self._get_norm = functools.cache(directory.read_norm)
        self._get_matrix = functools.cache(directory.read_matrix)
        self._get_expert = functools.cache(directory.read_expert)
        self._rope_rows = generate_rope_rows(config["head_dim"], config["rope_theta"])
        self._caches = [
            [HeadCache(config["max_position_embeddings"], config["head_dim"], directory.is_imported)
             for _ in range(config["num_key_value_heads"])]
            for _ in range(config["num_hidden_layers"])]

    def append_token(self, token: int) -> Array:
        """Returns the final residual."""
        embedding = self._get_matrix("model.embed_tokens")
        x: Array = embedding.values[token].astype(float32) * embedding.scales[token]
        cos, sin = next(self._rope_rows)
        for layer in range(len(self._caches)):
            x = x + self._run_attention(layer, x, cos, sin)
            x = x + self._run_experts(layer, x)
        return x

    def compute_logits(self, x: Array) -> Array:
        return multiply(self._get_matrix("lm_head"), self._normalize(x, "model.norm"))

    def _normalize(self, x: Array, name: str) -> Quantized:
        values, scale = quantize(self._mix(x * self._get_norm(name)))
        return values, scale / self._compute_rms(x)

    def _compute_rms(self, x: Array) -> float32:
        mean_square = reduce_sums(compute_partial_sums(x * x)) / float32(len(x))
        return float32(np.sqrt(mean_square + float32(self._config["rms_norm_eps"])))

    def _normalize_heads(self, heads: Array, name: str) -> Array:
        parts = heads if self._config["qk_norm"] == 1 else heads.reshape(1, -1)
        factors = np.array([[float32(1) / self._compute_rms(part)] for part in parts])
        return (parts * self._get_norm(name).reshape(parts.shape) * factors).reshape(heads.shape)

    def _run_attention(self, layer: int, x: Array, cos: Array, sin: Array) -> Array:
        prefix = f"model.layers.{layer}"
        normalized = self._normalize(x, f"{prefix}.input_layernorm")
        queries, keys, values = (
            multiply(self._get_matrix(f"{prefix}.self_attn.{name}_proj"), normalized)
            .reshape(-1, self._config["head_dim"]) for name in "qkv")
        if self._config.get("qk_norm"):
            queries = self._normalize_heads(queries, f"{prefix}.self_attn.q_norm")
            keys = self._normalize_heads(keys, f"{prefix}.self_attn.k_norm")
        caches = self._caches[layer]
        for cache, key, value in zip(caches, keys, values):
            cache.append_position(self._mix(rotate_head(key, cos, sin)), value)
        group_size = len(queries) // len(caches)
        heads = [caches[head // group_size].compute_attention(
            self._mix(rotate_head(query, cos, sin))) for head, query in enumerate(queries)]
        return multiply(
            self._get_matrix(f"{prefix}.self_attn.o_proj"), quantize(np.concatenate(heads)))

    def _run_experts(self, layer: int, x: Array) -> Array:
        prefix = f"model.layers.{layer}"
        normalized = self._normalize(x, f"{prefix}.post_attention_layernorm")
        logits = multiply(self._get_matrix(f"{prefix}.block_sparse_moe.gate"), normalized)
        experts = np.sort(rank_logits(logits)[:self._config["num_experts_per_tok"]])
        weights = compute_exp2((logits - logits.max()) * LOG2E)
        summands = weights if self._config.get("gate_softmax") else weights[experts]
        gates = weights[experts] / np.cumsum(summands)[-1]
        total = np.zeros_like(x)
        for expert, gate in zip(experts, gates):
            values, scale = self._run_expert(layer, int(expert), normalized)
            total = total + values * (gate * scale)
        values, scale = quantize(total)
        return self._mix(values) * scale

    def _run_expert(self, layer: int, expert: int, normalized: Quantized) -> Quantized:
        weights = self._get_expert(layer, expert)
        values, scale = normalized
        gate, up = compute_product(weights.gate, values), compute_product(weights.up, values)
        hidden, hidden_scale = quantize(
            gate * up / (compute_coarse_exp2(gate * (scale * -LOG2E)) + float32(4.19412)))
        output, output_scale = quantize(compute_product(weights.down, hidden))
        return output, output_scale * (hidden_scale * (scale * scale * float32(4.19412)))


def rank_logits(logits: Array) -> Array:
    return np.argsort(-logits, kind="stable")


def compute_weights(logits: Array, temperature: float) -> Array:
    factor = min(LOG2E / float32(temperature), np.finfo(float32).max)
    weights: Array = np.rint(compute_exp2((logits - logits.max()) * factor) * float32(2**24))
    return weights.astype(np.int64)


def mix_bits(z: int) -> int:
    z &= UINT64_MASK
    z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9 & UINT64_MASK
    z = (z ^ (z >> 27)) * 0x94D049BB133111EB & UINT64_MASK
    return z ^ (z >> 31)


def adjust_logits(logits: Array, request: dict[str, Any], output: list[int]) -> Array:
    adjusted = logits.copy()
    for key, bias in request.get("logit_bias", {}).items():
        adjusted[int(key)] += float32(bias)
    penalty = float32(request.get("repetition_penalty", 1))
    for token in {*request["prompt"], *output}:
        logit = adjusted[token]
        adjusted[token] = logit / penalty if logit > 0 else logit * penalty
    frequency_penalty = float32(request.get("frequency_penalty", 0))
    presence_penalty = float32(request.get("presence_penalty", 0))
    for token in set(output):
        adjusted[token] -= float32(output.count(token)) * frequency_penalty + presence_penalty
    return adjusted


def sample_token(logits: Array, request: dict[str, Any], output_position: int) -> int:
    ranking = rank_logits(logits)
    if request["temperature"] == 0:
        return int(ranking[0])
    weights = compute_weights(logits, request["temperature"])
    weights[weights < math.ceil(float(float32(request.get("min_p", 0))) * 2**24)] = 0
    if request.get("top_k", 0) > 0:
        weights[ranking[request["top_k"]:]] = 0
    required = max(1, math.ceil(float(float32(request.get("top_p", 1))) * int(weights.sum())))
    weights[ranking[np.searchsorted(np.cumsum(weights[ranking]), required) + 1:]] = 0
    bits = mix_bits(mix_bits(request["seed"] + GOLDEN_GAMMA) + (output_position + 1) * GOLDEN_GAMMA)
    return int(np.searchsorted(np.cumsum(weights), bits % int(weights.sum()), side="right"))


def compute_logprobs(logits: Array) -> Array:
    log_sum = float32(compute_log(int(compute_weights(logits, 1).sum()) / 2**24))
    logprobs: Array = (logits - logits.max()) - log_sum
    return logprobs


def generate_tokens(
        directory: ModelDirectory, request: dict[str, Any]) -> Iterator[tuple[int, Array]]:
    """Yields each token of a completions body, with all logprobs of its position."""
    sequence = Sequence(directory)
    *context, token = request["prompt"]
    for context_token in context:
        sequence.append_token(context_token)
    output: list[int] = []
    for position in range(request["max_tokens"]):
        logits = sequence.compute_logits(sequence.append_token(token))
        token = sample_token(adjust_logits(logits, request, output), request, position)
        output.append(token)
        yield token, compute_logprobs(logits)
