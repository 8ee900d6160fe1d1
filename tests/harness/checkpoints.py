"""Writes small Hugging Face checkpoints with random weights, without Hugging Face's libraries.

Weights are large and norms are not 1, so that every feature changes the output.
"""

import json

import numpy as np

from harness.program import run_moeserve

SPECIAL_TOKENS = ["<|endoftext|>", "<|im_start|>", "<|im_end|>"]
MERGES = [("Ġ", "t"), ("h", "e"), ("Ġt", "he"), ("i", "n")]
TOKEN_COUNT = 256 + len(MERGES) + len(SPECIAL_TOKENS)
END_OF_TEXT, MESSAGE_START, MESSAGE_END = range(TOKEN_COUNT - 3, TOKEN_COUNT)

COMMON_CONFIG = {
    "num_hidden_layers": 2, "hidden_size": 128, "intermediate_size": 64, "num_attention_heads": 2,
    "num_key_value_heads": 1, "vocab_size": TOKEN_COUNT, "max_position_embeddings": 2048,
    "rms_norm_eps": 1e-5, "rope_theta": 1000.0, "hidden_act": "silu", "bos_token_id": 1,
    "pad_token_id": 0, "eos_token_id": END_OF_TEXT, "tie_word_embeddings": False}
CONFIGS = {
    "granitemoe": {"num_local_experts": 16, "num_experts_per_tok": 8, "embedding_multiplier": 1.5,
                   "attention_multiplier": 0.06, "residual_multiplier": 0.5, "logits_scaling": 8.0,
                   "tie_word_embeddings": True},
    "mixtral": {"num_local_experts": 8, "num_experts_per_tok": 2, "intermediate_size": 192},
    "olmoe": {"num_experts": 12, "num_experts_per_tok": 5, "norm_topk_prob": False,
              "num_key_value_heads": 2},
    "qwen3_moe": {"num_experts": 128, "num_experts_per_tok": 8, "norm_topk_prob": True,
                  "head_dim": 128, "num_attention_heads": 4, "num_key_value_heads": 2,
                  "moe_intermediate_size": 64, "intermediate_size": 100},
}


def make_config(model_type, **overrides):
    return {"model_type": model_type} | COMMON_CONFIG | CONFIGS[model_type] | overrides


def list_byte_pieces():
    """Returns the character that stands for each byte in a byte-level vocabulary."""
    replacements = iter(range(256, 512))
    return [chr(byte if chr(byte).isprintable() and byte != 32 else next(replacements))
            for byte in range(256)]


def make_tokenizer(token_count=TOKEN_COUNT):
    pieces = list_byte_pieces() + [left + right for left, right in MERGES]
    pieces += [f"Ġword{index}" for index in range(token_count - TOKEN_COUNT)]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": True}
    return {"added_tokens": [{"id": len(pieces) + index, "content": name, "special": True}
                             for index, name in enumerate(SPECIAL_TOKENS)],
            "normalizer": {"type": "NFC"}, "pre_tokenizer": byte_level,
            "model": {"type": "BPE", "merges": MERGES,
                      "vocab": {piece: index for index, piece in enumerate(pieces)}}}


def spell_tokens(tokens):
    """Returns the text of `tokens` of make_tokenizer(), with the names of special tokens."""
    pieces = [bytes([byte]) for byte in range(256)] + [
        piece.replace("Ġ", " ").encode() for piece in [*map("".join, MERGES), *SPECIAL_TOKENS]]
    return b"".join(pieces[token] for token in tokens).decode()


def list_shapes(config):
    """Returns the shape of each tensor, by its name without `.weight`."""
    model_type, hidden_size = config["model_type"], config["hidden_size"]
    head_size = config.get("head_dim", hidden_size // config["num_attention_heads"])
    query_size = head_size * config["num_attention_heads"]
    key_size = head_size * config["num_key_value_heads"]
    expert_count = config.get("num_experts") or config["num_local_experts"]
    width = config.get("moe_intermediate_size", config["intermediate_size"])
    layer = {"input_layernorm": [hidden_size], "post_attention_layernorm": [hidden_size],
             "self_attn.q_proj": [query_size, hidden_size],
             "self_attn.k_proj": [key_size, hidden_size],
             "self_attn.v_proj": [key_size, hidden_size],
             "self_attn.o_proj": [hidden_size, query_size]}
    if model_type == "granitemoe":
        layer |= {"block_sparse_moe.router.layer": [expert_count, hidden_size],
                  "block_sparse_moe.input_linear": [expert_count, 2 * width, hidden_size],
                  "block_sparse_moe.output_linear": [expert_count, hidden_size, width]}
    else:
        block, gate, up, down = (("block_sparse_moe", "w1", "w3", "w2") if model_type == "mixtral"
                                 else ("mlp", "gate_proj", "up_proj", "down_proj"))
        layer[f"{block}.gate"] = [expert_count, hidden_size]
        for expert in range(expert_count):
            layer |= {f"{block}.experts.{expert}.{gate}": [width, hidden_size],
                      f"{block}.experts.{expert}.{up}": [width, hidden_size],
                      f"{block}.experts.{expert}.{down}": [hidden_size, width]}
    if model_type == "olmoe":
        layer |= {"self_attn.q_norm": [query_size], "self_attn.k_norm": [key_size]}
    if model_type == "qwen3_moe":
        layer |= {"self_attn.q_norm": [head_size], "self_attn.k_norm": [head_size]}
    shapes = {"model.embed_tokens": [config["vocab_size"], hidden_size],
              "model.norm": [hidden_size]}
    if not config["tie_word_embeddings"]:
        shapes["lm_head"] = shapes["model.embed_tokens"]
    return shapes | {f"model.layers.{index}.{name}": shape
                     for index in range(config["num_hidden_layers"])
                     for name, shape in layer.items()}


def generate_tensors(config):
    """Returns float32 tensors whose values are exact in BF16 and F16 too."""
    random = np.random.default_rng(1)
    tensors = {}
    for name, shape in list_shapes(config).items():
        values = (random.uniform(0.4, 1.8, shape) if len(shape) == 1
                  else random.normal(0, 0.3 if "embed" in name else shape[-1] ** -0.5, shape))
        bits = values.astype(np.float16).astype(np.float32).view(np.uint32) & np.uint32(0xFFFF0000)
        tensors[name + ".weight"] = bits.view(np.float32)
    return tensors


def write_safetensors(path, tensors, dtype):
    header, data = {"__metadata__": {"format": "pt"}}, bytearray()
    for name, values in tensors.items():
        encoded = ((values.view(np.uint32) >> 16).astype(np.uint16) if dtype == "BF16"
                   else values.astype(np.float16 if dtype == "F16" else np.float32))
        header[name] = {"dtype": dtype, "shape": values.shape,
                        "data_offsets": [len(data), len(data) + encoded.nbytes]}
        data += encoded.tobytes()
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    path.write_bytes(len(text).to_bytes(8, "little") + text + data)


def write_checkpoint(directory, config, tensors=None, dtype="BF16", shard_count=1):
    directory.mkdir(exist_ok=True)
    tensors = tensors or generate_tensors(config)
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "tokenizer.json").write_text(json.dumps(make_tokenizer()))
    shards = {name: "model.safetensors" if shard_count == 1
              else f"model-{index % shard_count}.safetensors" for index, name in enumerate(tensors)}
    for shard in set(shards.values()):
        write_safetensors(directory / shard, {
            name: values for name, values in tensors.items() if shards[name] == shard}, dtype)
    if shard_count > 1:
        (directory / "model.safetensors.index.json").write_text(
            json.dumps({"metadata": {}, "weight_map": shards}))
    return directory


def import_checkpoint(checkpoint_directory, *flags):
    """Returns the model directory, which is beside the checkpoint."""
    model_directory = checkpoint_directory.with_name(checkpoint_directory.name + "-model")
    run_moeserve("model", "import", checkpoint_directory, "--model-dir", model_directory, *flags)
    return model_directory


def import_model_like_presets(checkpoint_directory, model_directory):
    """Imports 128 experts, with the presets' layer count, top-k, vocabulary size and context."""
    config = make_config(
        "qwen3_moe", num_hidden_layers=24, num_experts_per_tok=4, vocab_size=8192, hidden_size=64,
        max_position_embeddings=4096, head_dim=64, num_attention_heads=1, num_key_value_heads=1,
        eos_token_id=8191)
    write_checkpoint(checkpoint_directory, config)
    (checkpoint_directory / "tokenizer.json").write_text(json.dumps(make_tokenizer(8192)))
    run_moeserve("model", "import", checkpoint_directory, "--model-dir", model_directory,
                 "--chat-format=qwen3")
