"""Compares imported models with Hugging Face's libraries. `make test-transformers` runs it."""

import datetime
import json
import os
import random
import re
from pathlib import Path

import numpy as np
import pytest

from harness.checkpoints import (CONFIGS, TOKEN_COUNT, generate_tensors, import_checkpoint,
                                 list_byte_pieces, make_config, spell_tokens, write_checkpoint)
from harness.constraints import make_object_schema, make_tool
from harness.program import REPOSITORY_ROOT, run_moeserve, run_reference

REASON = "needs Hugging Face's libraries; run `make test-transformers`"
torch = pytest.importorskip("torch", reason=REASON)
transformers = pytest.importorskip("transformers", reason=REASON)
tokenizers = pytest.importorskip("tokenizers", reason=REASON)
huggingface_hub = pytest.importorskip("huggingface_hub", reason=REASON)

TRAINED_MODEL = "ibm-granite/granite-3.1-1b-a400m-instruct"
MAX_RELATIVE_ERROR = 0.06  # The median error of a logprob, over their standard deviation.
MIN_CONTROL_FACTOR = 3
# Each changes one feature of the checkpoint that transformers runs: a setting, or a norm's weights.
COMMON_CONTROLS = [{"rope_theta": 4000.0}, {"num_experts_per_tok": 1}, "post_attention_layernorm"]
CONTROLS = {
    "granitemoe": [{"embedding_multiplier": 1.0}, {"attention_multiplier": 0.125},
                   {"residual_multiplier": 1.0}, {"logits_scaling": 6.0}],
    "mixtral": [{"tie_word_embeddings": True}],
    "olmoe": [{"norm_topk_prob": True}, "q_norm", "k_norm"],
    "qwen3_moe": [{"norm_topk_prob": False}, "q_norm", "k_norm"],
}
SAMPLES = [
    "", " ", "\n", "  two  spaces \n\n\tand\r\nCRLF   ", "It's, IT'S, we'll 12345 1,000.5 ½ ٣٤",
    "Grüße aus Köln, e\u0301 A\u030a \u212b ﬁn", "Съешь ещё этих булок", "καλημέρα κόσμε",
    "今天天气很好。日本語のテキスト、한국어 \u1112\u1161\u11ab", "مرحبا بالعالم שלום", "नमस्ते สวัสดี",
    "👩‍👩‍👧 🇫🇷 \u00a0\u0085\u180e\u2028\u3000\u2581x", "\x00\x04\x7f", " " * 5000 + "a" * 5000,
    "<think>a</think>   <|im_end|><s><|end_of_text|>"]


def list_texts():
    generator = random.Random(1)
    alphabet = "".join(SAMPLES[:-2])
    paths = [*sorted(REPOSITORY_ROOT.glob("docs/*.md")),
             *sorted(REPOSITORY_ROOT.glob("src/model/*.cc"))]
    return (SAMPLES + [path.read_text()[:12000] for path in paths]
            + ["".join(generator.choices(alphabet, k=30)) for _ in range(500)])


def load_model(directory):
    return transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)


@torch.no_grad()
def compute_logprobs(model, tokens):
    """Returns the logprob of each token after the first."""
    ids = torch.tensor([tokens])
    return model(ids).logits[0, :-1].log_softmax(-1).gather(1, ids[0, 1:, None])[:, 0].numpy()


@pytest.mark.parametrize("model_type", CONFIGS)
def test_architecture_agrees_and_each_control_does_not(tmp_path, model_type):
    config = make_config(model_type)
    # transformers writes this checkpoint, so it has today's keys and tensor names.
    saved = write_checkpoint(tmp_path / "saved", config)
    load_model(write_checkpoint(tmp_path / "source", config)).save_pretrained(saved)
    prompts = np.random.default_rng(1).integers(TOKEN_COUNT, size=(16, 5)).tolist()
    bodies = [{"prompt": prompt, "max_tokens": 300 if index == 0 else 20, "seed": index,
               "logprobs": 0, "ignore_eos": True} for index, prompt in enumerate(prompts)]
    results = run_reference(import_checkpoint(saved), bodies)
    assert results == run_reference(import_checkpoint(tmp_path / "source"), bodies)
    actual = np.concatenate([result["logprobs"]["token_logprobs"] for result in results])

    def measure_error(checkpoint):
        model = load_model(checkpoint)
        expected = np.concatenate([compute_logprobs(model, prompt + result["token_ids"])[4:]
                                   for prompt, result in zip(prompts, results)])
        # The median ignores the few tokens whose rounding selects another expert.
        return np.median(np.abs(actual - expected)) / actual.std()

    error = measure_error(saved)
    print(model_type, error)
    assert error < MAX_RELATIVE_ERROR
    for index, control in enumerate(COMMON_CONTROLS + CONTROLS[model_type]):
        is_norm = isinstance(control, str)
        tensors = {name: np.ones_like(values) if is_norm and control in name else values
                   for name, values in generate_tensors(config).items()}
        changed_config = config if is_norm else config | control
        if changed_config["tie_word_embeddings"]:
            tensors.pop("lm_head.weight", None)
        control_error = measure_error(
            write_checkpoint(tmp_path / str(index), changed_config, tensors))
        print(control, control_error)
        assert control_error > MIN_CONTROL_FACTOR * error, control


def train_tokenizer(kind):
    """Returns a small tokenizer with the pipeline of a family."""
    from tokenizers import AddedToken, Regex, normalizers, pre_tokenizers, processors
    is_byte_level = kind in ("split", "dialect", "digits")
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(byte_fallback=not is_byte_level))
    if kind == "split":
        pattern = (r"(?i:'s|'t|'ll)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*"
                   r"|\s*[\r\n]+|\s+(?!\S)|\s+")
        first_step = pre_tokenizers.Split(Regex(pattern), "isolated")
    elif kind == "dialect":  # PCRE reads each alternative differently.
        first_step = pre_tokenizers.Split(
            Regex(r"[\p{Ll}&&[^\p{Greek}]]+|\p{N}{1,3}+|\s+$|^\S|\h{,2}"), "isolated")
    else:
        first_step = pre_tokenizers.Digits(individual_digits=True)
    if is_byte_level:
        tokenizer.normalizer = normalizers.NFC()
        tokenizer.pre_tokenizer = pre_tokenizers.Sequence([first_step, pre_tokenizers.ByteLevel(
            add_prefix_space=False, use_regex=kind == "digits")])
    elif kind == "metaspace":
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first", split=False)
    else:
        tokenizer.normalizer = normalizers.Sequence(
            [normalizers.Prepend("\u2581"), normalizers.Replace(" ", "\u2581")])
    tokenizer.train_from_iterator(
        "\n".join(list_texts()[:40]).split("\n"), tokenizers.trainers.BpeTrainer(
            vocab_size=2000, special_tokens=["<s>", "<|im_end|>"], limit_alphabet=250,
            initial_alphabet=list_byte_pieces()[9:0xF1] if is_byte_level else [],
            max_token_length=16))
    tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 0)])
    if is_byte_level:
        tokenizer.add_tokens([AddedToken("<think>", normalized=False), "  ", "   ", "A\u030a"])
        return tokenizer
    source = json.loads(tokenizer.to_str())
    for byte in range(256):
        source["model"]["vocab"][f"<0x{byte:02X}>"] = len(source["model"]["vocab"])
    tokenizer = tokenizers.Tokenizer.from_str(json.dumps(source))
    if kind == "metaspace":
        tokenizer.add_tokens(["<think>", "two"])
    return tokenizer


def assert_equal_token_ids(client, tokenizer):
    tokenizer.encode_special_tokens = True  # As plain text.
    for text in list_texts():
        actual = client.post_json("/tokenize", {"prompt": text})["tokens"]
        assert actual == tokenizer.encode(text).ids, repr(text[:200])


@pytest.mark.parametrize("kind", ["split", "dialect", "digits", "metaspace", "prepend"])
def test_token_ids_are_equal(tmp_path, start_cluster, kind):
    tokenizer = train_tokenizer(kind)
    checkpoint = write_checkpoint(tmp_path / "a",
                                  make_config("mixtral", vocab_size=2500, eos_token_id=1))
    tokenizer.save(str(checkpoint / "tokenizer.json"))
    assert_equal_token_ids(start_cluster(model_dir=import_checkpoint(checkpoint)).make_client(),
                           tokenizer)


def test_nfc_is_equal_for_every_character(tmp_path, start_cluster):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral"))
    client = start_cluster(model_dir=import_checkpoint(checkpoint)).make_client()
    characters = [chr(code) for code in range(0x30000) if not 0xD800 <= code < 0xE000]
    normalizer = tokenizers.normalizers.NFC()
    for template in ("a\u0345{}\u0334", "\uac00{}", "e{}\u0301", "\U00011935{}", "\u1100{}\u11a8"):
        for start in range(0, len(characters), 10000):
            text = "".join(map(template.format, characters[start:start + 10000]))
            tokens = client.post_json("/tokenize", {"prompt": text})["tokens"]
            assert spell_tokens(tokens) == normalizer.normalize_str(text)


@pytest.mark.skipif("MOESERVE_QWEN3_TEMPLATE" not in os.environ,
                    reason="MOESERVE_QWEN3_TEMPLATE must name a file with Qwen3's chat template")
def test_qwen3_format_equals_its_template(tmp_path, start_cluster):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral"))
    client = start_cluster(
        model_dir=import_checkpoint(checkpoint, "--chat-format=qwen3")).make_client()
    template = Path(os.environ["MOESERVE_QWEN3_TEMPLATE"]).read_text()
    question = {"role": "user", "content": "Add."}
    calls = [{"id": name, "type": "function", "function": {"name": name, "arguments": '{"a": 1}'}}
             for name in ("add", "get_time")]
    results = [{"role": "tool", "tool_call_id": call["id"], "content": "3"} for call in calls]
    tools = [make_tool({"name": "add", "description": "é", "parameters": {"type": "object"}}),
             make_tool({"name": "get_time"})]
    for messages in ([question], [{"role": "system", "content": "Be brief."}, question],
                     *([question, {"role": "assistant", "content": content, "tool_calls": calls},
                        *results] for content in ("", "Yes."))):
        for body in ({"messages": messages}, {"messages": messages, "tools": tools}):
            [source], _ = transformers.utils.chat_template_utils.render_jinja_template(
                [messages], body.get("tools"), chat_template=template, add_generation_prompt=True)
            tokens = client.post_json("/tokenize", body)["tokens"]
            assert spell_tokens(tokens) == source


@pytest.fixture(scope="module")
def trained_checkpoint():
    """MOESERVE_CHECKPOINT may name a directory that has TRAINED_MODEL."""
    try:
        return Path(os.environ.get("MOESERVE_CHECKPOINT") or huggingface_hub.snapshot_download(
            TRAINED_MODEL, allow_patterns=["*.json", "*.safetensors", "*.txt"]))
    except OSError as error:
        pytest.skip(f"cannot download {TRAINED_MODEL}: {error}")


@pytest.fixture(scope="module")
def trained_model(trained_checkpoint, tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    run_moeserve("model", "import", trained_checkpoint, "--model-dir", directory)
    return directory


def test_trained_perplexity_is_within_two_percent(trained_checkpoint, trained_model):
    path = REPOSITORY_ROOT / "docs/guarantees.md"
    output = run_moeserve("model", "inspect", "--model-dir", trained_model, "--text", path).stdout
    tokens = transformers.AutoTokenizer.from_pretrained(trained_checkpoint).encode(path.read_text())
    model = load_model(trained_checkpoint)
    logprobs = [compute_logprobs(model, tokens[start:start + 1024])
                for start in range(0, len(tokens) - 1, 1024)]
    expected = np.exp(-np.concatenate(logprobs).mean())
    print(output, expected)
    assert float(re.search(r"perplexity +(\S+)", output)[1]) == pytest.approx(expected, rel=0.02)


def test_trained_model_has_equal_prompts_and_answers(
        trained_checkpoint, trained_model, start_cluster):
    cluster = start_cluster(model_dir=trained_model, expert_hosts=1)
    client = cluster.make_client()
    assert_equal_token_ids(
        client, tokenizers.Tokenizer.from_file(str(trained_checkpoint / "tokenizer.json")))

    tokenizer = transformers.AutoTokenizer.from_pretrained(trained_checkpoint)
    date_line = f"Today's Date: {datetime.date.today():%B %d, %Y}.\n"
    question = {"role": "user", "content": "What is the capital of France?"}
    system = {"role": "system", "content": "\nBe brief. "}
    tools = [make_tool({"name": "get_weather", "description": 'The "weather", in °C: {now}',
                        "parameters": make_object_schema(city={"type": "string"}) | {"$defs": {}}}),
             make_tool({"name": "add", "parameters": make_object_schema(a={"minimum": 0.5})})]

    def assert_equal_prompts(messages, tools, template_messages):
        source = tokenizer.apply_chat_template(template_messages, tools, tokenize=False,
                                               add_generation_prompt=True)
        assert (client.post_json("/tokenize", {"messages": messages, "tools": tools})["tokens"]
                == tokenizer.encode(source.replace(date_line, "")))

    for messages in ([question], [system, question, {"role": "assistant", "content": " x\n"},
                                  question]):
        assert_equal_prompts(messages, None, messages)
        assert_equal_prompts(messages, tools, messages)

    messages = [{"role": "user", "content": "What is the weather in Oslo and in Rome?"}]
    body = {"messages": messages, "tools": tools, "temperature": 0, "max_tokens": 100}
    [choice] = client.complete(body).parse_json()["choices"]
    calls = choice["message"]["tool_calls"]
    assert (choice["finish_reason"], choice["message"]["content"]) == ("tool_calls", None)
    functions = [{"name": "get_weather", "arguments": {"city": city}} for city in ("Oslo", "Rome")]
    assert [call["function"] | {"arguments": json.loads(call["function"]["arguments"])}
            for call in calls] == functions
    results = [{"role": "tool", "tool_call_id": call["id"], "content": f"{degrees} °C"}
               for call, degrees in zip(calls, (3, 17))]
    history = [*messages, choice["message"], *results]
    # The template ignores `tool_calls`, and expects them as content.
    assert_equal_prompts(history, tools, [
        *messages, {"role": "assistant", "content": "<tool_call>" + json.dumps(functions)},
        *results])
    [choice] = client.complete(body | {"messages": history}).parse_json()["choices"]
    assert "17" in choice["message"]["content"]

    body = {"messages": [question], "temperature": 0, "max_tokens": 100}
    stream = client.open_stream(body)
    stream.read_to_end()
    assert "Paris" in stream.text and stream.finish_reason == "stop"
    assert stream.token_ids == cluster.run_reference([body])[0]["token_ids"]
    schema = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"],
              "additionalProperties": False}
    answer = client.complete(body | {"response_format": {
        "type": "json_schema", "json_schema": {"name": "a", "schema": schema}}}).parse_json()
    assert json.loads(answer["choices"][0]["message"]["content"]) == {"city": "Paris"}
