#!/usr/bin/python3
"""Exports a model directory as GGUF, so that llama.cpp and its forks can run the same weights."""

import argparse
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import sentencepiece  # type: ignore[import]
from numpy.typing import NDArray

from gguf_writer import Q8_BLOCK, Q8_BLOCK_SIZE, Tensor, TensorType, write_gguf
from model_directory import Matrix, ModelDirectory, ModelError

# Values of general.file_type.
FILE_TYPES = {TensorType.F32: 0, TensorType.Q8_0: 7}

# Values of tokenizer.ggml.token_type.
NORMAL_TOKEN, UNKNOWN_TOKEN, CONTROL_TOKEN, BYTE_TOKEN = 1, 2, 3, 6

# The engine adds <s>.
CHAT_TEMPLATE = (
    "{% for message in messages %}"
    "{{ '<|' + message['role'] + '|>' + message['content'] + '</s>' }}"
    "{% endfor %}{% if add_generation_prompt %}<|assistant|>{% endif %}")

INTEGER_KEYS = {
    "llama.vocab_size": "vocab_size",
    "llama.context_length": "max_position_embeddings",
    "llama.embedding_length": "hidden_size",
    "llama.feed_forward_length": "intermediate_size",
    "llama.block_count": "num_hidden_layers",
    "llama.expert_count": "num_local_experts",
    "llama.expert_used_count": "num_experts_per_tok",
    "llama.attention.head_count": "num_attention_heads",
    "llama.attention.head_count_kv": "num_key_value_heads",
    "llama.attention.key_length": "head_dim",
    "llama.attention.value_length": "head_dim",
    "llama.rope.dimension_count": "head_dim",
    "tokenizer.ggml.bos_token_id": "bos_token_id",
    "tokenizer.ggml.eos_token_id": "eos_token_id",
}


def get_token_type(tokenizer: Any, token: int) -> int:
    if tokenizer.is_unknown(token):
        return UNKNOWN_TOKEN
    if tokenizer.is_control(token):
        return CONTROL_TOKEN
    return BYTE_TOKEN if tokenizer.is_byte(token) else NORMAL_TOKEN


def build_metadata(model: ModelDirectory, tensor_type: TensorType) -> dict[str, Any]:
    config = model.config
    tokenizer = sentencepiece.SentencePieceProcessor(model_proto=model.read_tokenizer())
    tokens = range(config["vocab_size"])
    return {
        "general.architecture": "llama",
        "general.name": config["name"],
        "general.file_type": np.uint32(FILE_TYPES[tensor_type]),
        "general.quantization_version": np.uint32(2),
        **{key: np.uint32(config[config_key]) for key, config_key in INTEGER_KEYS.items()},
        "llama.attention.layer_norm_rms_epsilon": float(config["rms_norm_eps"]),
        "llama.rope.freq_base": float(config["rope_theta"]),
        "tokenizer.ggml.model": "llama",
        "tokenizer.ggml.tokens": [tokenizer.id_to_piece(token) for token in tokens],
        "tokenizer.ggml.scores": [tokenizer.get_score(token) for token in tokens],
        "tokenizer.ggml.token_type": [get_token_type(tokenizer, token) for token in tokens],
        "tokenizer.ggml.add_bos_token": True,
        "tokenizer.ggml.add_space_prefix": False,
        "tokenizer.chat_template": CHAT_TEMPLATE,
    }


def encode_matrix(matrix: Matrix, tensor_type: TensorType) -> NDArray[Any]:
    """Q8_0 keeps the int8 values, and repeats the row scale as float16 in each block."""
    scales = matrix.scales[:, np.newaxis]
    if tensor_type == TensorType.F32:
        return matrix.values.astype(np.float32) * scales
    values = matrix.values.reshape(len(scales), -1, Q8_BLOCK_SIZE)
    blocks = np.empty(values.shape[:2], Q8_BLOCK)
    blocks["scale"] = scales
    blocks["values"] = values
    return blocks


def interleave_head_halves(matrix: Matrix, head_size: int) -> Matrix:
    """We rotate element i of a head with i + head_size / 2; llama.cpp rotates 2i with 2i + 1."""
    rows = np.arange(len(matrix.scales)).reshape(-1, 2, head_size // 2).swapaxes(1, 2).flatten()
    return Matrix(matrix.values[rows], matrix.scales[rows])


def describe_norm(name: str, weights: NDArray[np.float32]) -> Tensor:
    return Tensor(f"{name}.weight", TensorType.F32, weights.shape, lambda: [weights])


def describe_matrix(name: str, matrix: Matrix, tensor_type: TensorType) -> Tensor:
    return Tensor(f"{name}.weight", tensor_type, matrix.values.shape,
                  lambda: [encode_matrix(matrix, tensor_type)])


def describe_experts(
        model: ModelDirectory, layer: int, kind: str, tensor_type: TensorType) -> Tensor:
    """Stacks the gate, up or down matrices of all experts of `layer`."""
    experts = range(model.config["num_local_experts"])

    def read_matrix(expert: int) -> Matrix:
        matrix: Matrix = getattr(model.read_expert(layer, expert), kind)
        return matrix

    return Tensor(f"blk.{layer}.ffn_{kind}_exps.weight", tensor_type,
                  (len(experts), *read_matrix(0).values.shape),
                  lambda: (encode_matrix(read_matrix(expert), tensor_type) for expert in experts))


def describe_layer(model: ModelDirectory, layer: int, tensor_type: TensorType) -> Iterator[Tensor]:
    source, target = f"model.layers.{layer}", f"blk.{layer}"
    yield describe_norm(f"{target}.attn_norm", model.read_norm(f"{source}.input_layernorm"))
    for kind in ("q", "k", "v", "output"):
        matrix = model.read_matrix(f"{source}.self_attn.{kind[0]}_proj")
        if kind in ("q", "k"):
            matrix = interleave_head_halves(matrix, model.config["head_dim"])
        yield describe_matrix(f"{target}.attn_{kind}", matrix, tensor_type)
    yield describe_norm(f"{target}.ffn_norm", model.read_norm(f"{source}.post_attention_layernorm"))
    router = model.read_matrix(f"{source}.block_sparse_moe.gate")
    yield describe_matrix(f"{target}.ffn_gate_inp", router, TensorType.F32)
    for kind in ("gate", "up", "down"):
        yield describe_experts(model, layer, kind, tensor_type)


def describe_model(model: ModelDirectory, tensor_type: TensorType) -> Iterator[Tensor]:
    yield describe_matrix("token_embd", model.read_matrix("model.embed_tokens"), tensor_type)
    for layer in range(model.config["num_hidden_layers"]):
        yield from describe_layer(model, layer, tensor_type)
    yield describe_norm("output_norm", model.read_norm("model.norm"))
    yield describe_matrix("output", model.read_matrix("lm_head"), tensor_type)


def export_model(model_directory: Path, output_path: Path, tensor_type: TensorType) -> None:
    model = ModelDirectory(model_directory)
    if model.is_imported:
        raise ModelError(f"{model_directory} holds an imported model; convert its checkpoint")
    temporary_path = output_path.with_name(output_path.name + ".tmp")
    try:
        with temporary_path.open("wb") as file:
            write_gguf(file, build_metadata(model, tensor_type),
                       list(describe_model(model, tensor_type)))
        temporary_path.replace(output_path)
    finally:
        temporary_path.unlink(missing_ok=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model-dir", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True, help="the GGUF file to write")
    parser.add_argument("--type", type=str.upper, choices=TensorType.__members__, default="Q8_0",
                        help="type of the matrices (default: %(default)s)")
    arguments = parser.parse_args()
    try:
        export_model(arguments.model_dir, arguments.output, TensorType[arguments.type])
    except (OSError, ValueError, ModelError) as error:
        sys.exit(f"error: cannot export {arguments.model_dir}: {error}")


if __name__ == "__main__":
    main()
