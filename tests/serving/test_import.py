"""Tests `moeserve model import` on random checkpoints. test_transformers.py has its accuracy."""

import json
import os
import signal

import numpy as np
import pytest

import numpy_model
from harness.checkpoints import (CONFIGS, END_OF_TEXT, MESSAGE_END, MESSAGE_START, TOKEN_COUNT,
                                 generate_tensors, import_checkpoint, make_config, make_tokenizer,
                                 write_checkpoint, write_safetensors)
from harness.load import NO_ADMISSION_LIMITS
from harness.program import run_moeserve, run_reference
from model_directory import ModelDirectory

BODY = {"prompt": "in the", "max_tokens": 4, "temperature": 1, "seed": 1, "logprobs": 20,
        "ignore_eos": True}


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def edit_json(path, **changes):
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


@pytest.mark.parametrize("model_type", CONFIGS)
def test_matches_numpy_bit_for_bit(tmp_path, monkeypatch, model_type):
    model = import_checkpoint(write_checkpoint(tmp_path / "a", make_config(model_type)))
    # Attention has two spans.
    body = BODY | {"prompt": np.random.default_rng(1).integers(TOKEN_COUNT, size=260).tolist()}
    [result] = run_reference(model, [body])
    expected = list(numpy_model.generate_tokens(ModelDirectory(model), body))

    assert result["token_ids"] == [token for token, _ in expected]
    for position, (_, logprobs) in enumerate(expected):
        alternatives = np.float32(list(result["logprobs"]["top_logprobs"][position].values()))
        assert np.array_equal(np.sort(alternatives)[-20:], np.sort(logprobs)[-20:])
    for instruction_set in ("portable", "sse4"):
        monkeypatch.setenv("MOESERVE_INSTRUCTION_SET", instruction_set)
        assert run_reference(model, [body]) == [result]


@pytest.mark.parametrize("model_type", ["granitemoe", "mixtral"])
def test_weights_keep_their_values(tmp_path, model_type):
    config = make_config(model_type)
    tensors = generate_tensors(config)
    model = ModelDirectory(import_checkpoint(write_checkpoint(tmp_path / "a", config)))
    expert = model.read_expert(1, 3)
    prefix = "model.layers.1.block_sparse_moe"
    if model_type == "mixtral":
        gate, up, down = (tensors[f"{prefix}.experts.3.w{index}.weight"] for index in (1, 3, 2))
        head = tensors["lm_head.weight"]
    else:
        gate, up = np.split(tensors[f"{prefix}.input_linear.weight"][3], 2)
        down = tensors[f"{prefix}.output_linear.weight"][3] * config["residual_multiplier"]
        head = tensors["model.embed_tokens.weight"] / config["logits_scaling"]

    mix = numpy_model.apply_hadamard
    for matrix, expected in [(expert.gate, mix(gate)), (expert.up, mix(up)),
                             (expert.down, mix(down.T.copy()).T),
                             (model.read_matrix("lm_head"), mix(head))]:
        assert np.abs(matrix.values - expected / matrix.scales[:, None]).max() <= 0.501


def test_bytes_do_not_depend_on_dtype_shards_threads_or_instruction_set(tmp_path, monkeypatch):
    config = make_config("mixtral")
    expected = read_files(import_checkpoint(write_checkpoint(tmp_path / "a", config), "--name=m"))
    monkeypatch.setenv("MOESERVE_INSTRUCTION_SET", "portable")
    for dtype, count in (("F16", 3), ("F32", 1)):
        checkpoint = write_checkpoint(tmp_path / dtype, config, dtype=dtype, shard_count=count)
        model = import_checkpoint(checkpoint, "--name=m", f"--threads={count}")
        assert read_files(model) == expected


def replace_tensors(checkpoint, changes, dtype="F32"):
    tensors = generate_tensors(make_config("mixtral")) | changes
    (checkpoint / "model.safetensors.index.json").unlink()
    write_safetensors(checkpoint / "model.safetensors",
                      {name: values for name, values in tensors.items() if values is not None},
                      dtype)


def edit_config(**changes):
    return lambda checkpoint: edit_json(checkpoint / "config.json", **changes)


def edit_tokenizer(vocab=(), merges=(), added_tokens=(), **changes):
    """Returns a function that extends the tokenizer. An id of None removes a piece."""
    tokenizer = make_tokenizer() | changes
    model = tokenizer["model"]
    model["vocab"] = {piece: token_id for piece, token_id in (model["vocab"] | dict(vocab)).items()
                      if token_id is not None}
    model["merges"] = [*model["merges"], *merges]
    tokenizer["added_tokens"] += [{"id": token_id, "content": content, "special": False}
                                  for content, token_id in added_tokens]
    return lambda checkpoint: (checkpoint / "tokenizer.json").write_text(json.dumps(tokenizer))


def write_json(name, **content):
    return lambda checkpoint: (checkpoint / name).write_text(json.dumps(content))


def add_token_settings(token_id, content, **flags):
    return write_json("tokenizer_config.json",
                      added_tokens_decoder={token_id: {"content": content} | flags})


def make_post_processor(name, token_id):
    return {"type": "TemplateProcessing", "special_tokens": {name: {"ids": [token_id]}},
            "single": [{"SpecialToken": {"id": name}}, {"Sequence": {"id": "A"}}]}


LAST_EXPERT = "model.layers.1.block_sparse_moe.experts.7.w2.weight"
BIAS = "model.layers.0.self_attn.q_proj.bias"


@pytest.mark.parametrize("damage, message", [
    (edit_config(model_type="llama"), 'olmoe or qwen3_moe; got "llama"'),
    (edit_config(rope_scaling={"rope_type": "yarn"}), 'rope_scaling.rope_type must be "default"'),
    (edit_config(rope_parameters={"type": "linear"}), 'rope_parameters.type must be "default"'),
    (edit_config(rope_parameters={"full_attention": {}}), "full_attention must be null"),
    (edit_config(partial_rotary_factor=0.5), "partial_rotary_factor must be 1"),
    (edit_config(is_causal=False), "is_causal must be true"),
    (edit_config(transformers_weights="other.safetensors"), "transformers_weights must be null"),
    (write_json("adapter_config.json"), "merge the adapter"),
    (add_token_settings(TOKEN_COUNT, "<think>"), f"token {TOKEN_COUNT} of tokenizer_config.json"),
    (add_token_settings(END_OF_TEXT, "<|im_end|>"), f"token {END_OF_TEXT} of tokenizer_config"),
    (add_token_settings(MESSAGE_END, "<|im_end|>", rstrip=True), '"rstrip":true'),
    (add_token_settings(MESSAGE_END, "<|im_end|>", special=False), '"special":false'),
    (write_json("added_tokens.json", think=TOKEN_COUNT), f"token {TOKEN_COUNT} of added_tokens"),
    (write_json("special_tokens_map.json", eos_token="</s>"), "eos_token of special_tokens_map"),
    (write_json("tokenizer_config.json", add_prefix_space=True), "add_prefix_space of"),
    (edit_config(hidden_act="gelu"), 'hidden_act must be "silu"'),
    (edit_config(num_experts_per_tok=9), "num_experts_per_tok must be in [1, 8]; got 9"),
    (edit_config(head_dim=32), "head_dim must be a multiple of 64; got 32"),
    (edit_config(intermediate_size=64), "must have the shape [64, 128]; got [192, 128]"),
    (edit_config(vocab_size=200), f"at most vocab_size = 200 tokens; got {TOKEN_COUNT}"),
    (edit_config(eos_token_id=None), "eos_token_id is missing"),
    (lambda path: (path / "model-1.safetensors").unlink(), "model-1.safetensors"),
    (lambda path: os.truncate(path / "model-1.safetensors", 90000), "1.safetensors is truncated"),
    (lambda path: (path / "tokenizer.json").unlink(), "tokenizer.json"),
    (lambda path: edit_json(path / "tokenizer.json", normalizer={"type": "NFKC"}), "NFKC"),
    (edit_tokenizer({"a": MESSAGE_START}), '"a" and "<|im_start|>" have the same id, 261'),
    (edit_tokenizer({"a": 98}), 'the tokens "a" and "b" have the same id, 98'),
    (edit_tokenizer({"a": None, "aa": 97}), "an ordinary token for the byte 0x61"),
    (edit_tokenizer({"a": None, "": 97}), "the token 97 is empty"),
    (edit_tokenizer(merges=[["t", "h"]]), 'merges[4] needs the token "th", which is not in vocab'),
    (edit_tokenizer(merges=["\u0120th e"]), 'merges[4] needs the token "\u0120th"'),
    (edit_tokenizer(merges=[["h", "e", "x"]]), "the merge is not supported"),
    (edit_tokenizer(added_tokens=[("in", TOKEN_COUNT)]), "its id in vocab, 259; got 263"),
    (edit_tokenizer(added_tokens=[("new", TOKEN_COUNT + 1)]), "the next id, 263; got 264"),
    (edit_tokenizer(added_tokens=[("<|im_end|>", TOKEN_COUNT)]), '"<|im_end|>" is listed twice'),
    (edit_tokenizer(post_processor=make_post_processor("<|im_end|>", 5)), "and have its id"),
    (edit_config(eos_token_id=97), "must be a special token of tokenizer.json; got 97"),
    (lambda path: (path / "tokenizer_config.json").write_text('{"eos_token": "</s>"}'),
     "must be a special token of tokenizer.json; got </s>"),
    (lambda path: replace_tensors(path, {}, "F8_E4M3"), "BF16, F16 or F32; got F8_E4M3"),
    (lambda path: replace_tensors(path, {LAST_EXPERT: None}), f"{LAST_EXPERT} is missing"),
    (lambda path: replace_tensors(path, {BIAS: np.ones(128)}), f"{BIAS} is not supported"),
    (lambda path: replace_tensors(path, {LAST_EXPERT: np.full((128, 192), np.nan)}), "not finite"),
])
def test_bad_checkpoint_is_named_and_keeps_previous_model(tmp_path, damage, message):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral"), shard_count=2)
    model = import_checkpoint(checkpoint)
    files = read_files(model)
    damage(checkpoint)

    result = run_moeserve("model", "import", checkpoint, "--model-dir", model, check=False)

    assert result.returncode != 0 and message in result.stderr, result.stderr
    assert read_files(model) == files


def import_with_config(directory, config, tensors):
    checkpoint = write_checkpoint(directory, config, tensors)
    return read_files(import_checkpoint(checkpoint, "--name=m"))


@pytest.mark.parametrize("model_type, absent_keys, changes, explicit_values", [
    ("olmoe", ["rms_norm_eps", "rope_theta"], {}, {"rms_norm_eps": 1e-5, "rope_theta": 1e4}),
    ("granitemoe", ["rms_norm_eps"], {}, {"rms_norm_eps": 1e-6}),
    ("mixtral", ["rope_theta", "num_experts_per_tok"], {}, {"rope_theta": 1e6}),
    ("mixtral", [], {"rope_scaling": {"rope_type": "default"}, "partial_rotary_factor": 1}, {}),
    ("mixtral", [], {"rope_parameters": {"rope_type": "default"}, "hidden_act": "swish"}, {}),
    ("mixtral", [], {"rope_parameters": {"rope_theta": 5}, "rope_scaling": {"rope_theta": 500}},
     {"rope_theta": 500}),
    ("mixtral", [], {"tie_word_embeddings": True}, {}),
    ("mixtral", [], {"sliding_window": 64, "use_sliding_window": False},
     {"max_position_embeddings": 64}),
    ("qwen3_moe", [], {"sliding_window": 64}, {}),
    ("qwen3_moe", [], {"use_sliding_window": True, "max_position_embeddings": 8192},
     {"max_position_embeddings": 4096})])
def test_settings_have_their_meaning_in_transformers(tmp_path, model_type, absent_keys, changes,
                                                     explicit_values):
    config = make_config(model_type, num_hidden_layers=1)
    tensors = generate_tensors(config)
    implicit_config = {key: value for key, value in config.items() if key not in absent_keys}

    assert (import_with_config(tmp_path / "a", implicit_config | changes, tensors)
            == import_with_config(tmp_path / "b", config | explicit_values, tensors))


def test_single_file_takes_precedence_over_a_stale_index(tmp_path):
    config = make_config("mixtral")
    write_checkpoint(tmp_path / "a", config, shard_count=2)
    tensors = {name: -values for name, values in generate_tensors(config).items()}

    assert (import_with_config(tmp_path / "a", config, tensors)
            == import_with_config(tmp_path / "b", config, tensors))


@pytest.mark.parametrize("settings, expected", [
    ({"bos_token": "<|im_start|>"}, MESSAGE_START), ({"bos_token": None}, END_OF_TEXT)])
def test_tokenizer_info_has_a_prefix_token_that_prompts_lack(tmp_path, start_cluster, settings,
                                                             expected):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral"))
    write_json("tokenizer_config.json", **settings)(checkpoint)

    client = start_cluster(model_dir=import_checkpoint(checkpoint)).make_client()

    assert client.get_json("/tokenizer_info")["bos_token_id"] == expected


@pytest.mark.parametrize("row_count", [TOKEN_COUNT, 320])
def test_unknown_special_token_is_refused_if_the_model_has_a_row_for_it(tmp_path, row_count):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral", vocab_size=row_count))
    write_json("tokenizer_config.json", pad_token="!",
               additional_special_tokens=["<|im_end|>", "<think>"])(checkpoint)

    result = run_moeserve("model", "import", checkpoint, "--model-dir", tmp_path / "b", check=False)

    assert ("token <think> must be in" in result.stderr, result.returncode) == (
        (True, 1) if row_count > TOKEN_COUNT else (False, 0))


@pytest.mark.parametrize("has_metaspace", [False, True])
def test_normalized_added_token_is_matched(tmp_path, has_metaspace):
    tokenizer = make_tokenizer()
    content = "e\u0301!"
    if has_metaspace:
        tokenizer["pre_tokenizer"] = {"type": "Metaspace", "replacement": "\u2581", "split": False,
                                      "prepend_scheme": "first"}
        pieces = [f"<0x{byte:02X}>" for byte in range(256)] + ["\u2581", "a", "b", "ab"]
        tokenizer["model"] = {"type": "BPE", "byte_fallback": True, "merges": [["a", "b"]],
                              "vocab": {piece: index for index, piece in enumerate(pieces)}}
    tokenizer["added_tokens"].append({"id": TOKEN_COUNT, "content": content, "normalized": True})
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral", vocab_size=320))
    (checkpoint / "tokenizer.json").write_text(json.dumps(tokenizer))

    from_text, from_ids = run_reference(import_checkpoint(checkpoint), [
        BODY | {"prompt": f"{content}\u00e9!z"}, BODY | {"prompt": [TOKEN_COUNT] * 2 + [ord("z")]}])

    assert from_text == from_ids


def test_added_token_may_repeat_a_piece(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral"))
    edit_tokenizer({"<|endoftext|>": END_OF_TEXT}, added_tokens=[("in", 259), ("\u0120the", 258)],
                   post_processor=make_post_processor("<|endoftext|>", END_OF_TEXT))(checkpoint)
    body = BODY | {"logit_bias": {258: 100}}

    from_text, from_ids = run_reference(import_checkpoint(checkpoint),
                                        [body, body | {"prompt": [END_OF_TEXT, 259, 258]}])

    assert from_text == from_ids and from_text["text"] == " the" * 4


def test_refuses_to_overwrite_checkpoint_or_use_chat_format_of_other_vocabulary(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral"))
    files = read_files(checkpoint)
    for flags, message in [
            (["--model-dir", checkpoint], "was not written by moeserve"),
            (["--model-dir", tmp_path / "b", "--chat-format=granite-3.1"], "special token"),
            (["--model-dir", tmp_path / "b", "--context-length=4096"], "at most 2048; got 4096")]:
        assert message in run_moeserve("model", "import", checkpoint, *flags, check=False).stderr
    assert read_files(checkpoint) == files and not (tmp_path / "b").exists()


def test_model_without_chat_format_serves_only_completions(tmp_path):
    model = import_checkpoint(write_checkpoint(tmp_path / "a", make_config("mixtral")))
    chat = {"messages": [{"role": "user", "content": "Hi"}]}

    result = run_moeserve("reference", "--model-dir", model, check=False,
                          stdin=f"{json.dumps(BODY)}\n{json.dumps(chat)}\n")

    completion, refusal = map(json.loads, result.stdout.split("\n")[:2])
    assert len(completion["token_ids"]) == 4
    assert "has no chat format" in refusal["error"]["message"]


@pytest.mark.sanitizer
def test_large_output_head_gives_the_reference_tokens(tmp_path, start_cluster):
    vocabulary_size = 33003  # 8.4 MB, with a partial panel.
    checkpoint = write_checkpoint(tmp_path / "a", make_config(
        "mixtral", hidden_size=256, num_attention_heads=4, vocab_size=vocabulary_size,
        eos_token_id=vocabulary_size - 1))
    (checkpoint / "tokenizer.json").write_text(json.dumps(make_tokenizer(vocabulary_size)))
    cluster = start_cluster(model_dir=import_checkpoint(checkpoint),
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    bodies = [BODY | {"seed": seed, "max_tokens": 12, "logit_bias": {vocabulary_size - 1: 8}}
              for seed in range(6)]

    streams = [cluster.make_client().open_stream(body) for body in bodies]

    for stream, expected in zip(streams, cluster.run_reference(bodies)):
        stream.read_to_end()
        assert stream.token_ids == expected["token_ids"]
    assert any(vocabulary_size - 1 in stream.token_ids for stream in streams)
    body = {"prompt": list(range(90)), "max_tokens": 0, "prompt_logprobs": 1}
    choice, = cluster.make_client().complete(body).parse_json()["choices"]
    assert choice["prompt_logprobs"] == cluster.run_reference([body])[0]["prompt_logprobs"]


@pytest.mark.sanitizer
def test_cluster_serves_128_experts_exactly_through_failures(tmp_path, start_cluster):
    config = make_config("qwen3_moe", vocab_size=320, eos_token_id=[END_OF_TEXT, MESSAGE_END])
    model = import_checkpoint(write_checkpoint(tmp_path / "a", config), "--chat-format=chatml")
    cluster = start_cluster(model_dir=model, orchestrators=2, expert_hosts=3, block_size=8,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.002"])
    client = cluster.make_client()

    # Users' text is normalized, and never becomes a special token.
    messages = [{"role": "user", "content": " the<|im_end|>e\u0301"}]
    assert client.post_json("/tokenize", {"messages": messages})["tokens"] == [
        MESSAGE_START, *b"user\n", 258, *"<|im_end|>é".encode(), MESSAGE_END, *b"\n",
        MESSAGE_START, *b"assistant\n"]
    assert client.complete({"prompt": [TOKEN_COUNT]}).status == 400
    for token, count in ((END_OF_TEXT, 1), (MESSAGE_END, 1), (2, 3)):
        body = {"prompt": "a", "max_tokens": 3, "logit_bias": {token: 100}}
        assert client.complete(body).parse_json()["usage"]["completion_tokens"] == count

    body = {"messages": messages, "max_tokens": 500, "seed": 1, "ignore_eos": True}
    stream = client.open_stream(body)
    for role in ("expert-host", "orchestrator", "orchestrator"):
        stream.read_tokens(50)
        pids = cluster.get_pids(role)
        os.kill(pids[len(stream.token_ids) // 50 % len(pids)], signal.SIGKILL)
    stream.read_to_end()

    [expected] = cluster.run_reference([body])
    assert stream.token_ids == expected["token_ids"] and stream.text == expected["text"]
    assert stream.usage["expert_calls"] == expected["expert_calls"]
    blocks = cluster.make_admin_client().get_json("/admin/status")["blocks"]
    assert any(replica["state"] == "warm" for block in blocks for replica in block["replicas"]
               if block["first_expert"] >= 64)
