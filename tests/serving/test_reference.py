"""Tests `moeserve model` and `moeserve reference`, which need no cluster."""

import json
import re
import shutil
import subprocess

import numpy as np
import pytest

import numpy_model
from harness.program import BINARY, run_moeserve, run_reference
from model_directory import ModelDirectory

BODY = {"prompt": [300, 301, 302], "max_tokens": 6, "seed": 5, "logprobs": 0, "ignore_eos": True}


@pytest.fixture(scope="module")
def tiny_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    run_moeserve("model", "generate", "--preset", "tiny", "--seed", 7, "--model-dir", directory)
    yield directory
    shutil.rmtree(directory)


def run_lines(directory, text, *flags):
    """Returns the exit code and the output lines."""
    result = run_moeserve("reference", "--model-dir", directory, *flags, stdin=text, check=False)
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


def assert_matches_numpy(directory, prompt_length, sampling):
    prompt = np.random.default_rng(prompt_length).integers(8192, size=prompt_length).tolist()
    body = BODY | {"prompt": prompt, "logprobs": 20} | sampling
    [result] = run_reference(directory, [body])
    expected = list(numpy_model.generate_tokens(ModelDirectory(directory), body))

    assert result["token_ids"] == [token for token, _ in expected]
    for position, (token, logprobs) in enumerate(expected):
        assert np.float32(result["logprobs"]["token_logprobs"][position]) == logprobs[token]
        alternatives = np.float32(list(result["logprobs"]["top_logprobs"][position].values()))
        assert np.array_equal(np.sort(alternatives)[-20:], np.sort(logprobs)[-20:])


@pytest.mark.parametrize("prompt_length, sampling", [
    (1, {"temperature": 0}),
    (3, {"temperature": 1, "seed": 2**53 - 1}),
    (4, {"temperature": 1.5, "top_k": 40, "top_p": 0.8}),
    (2, {"temperature": 0, "frequency_penalty": 1.3, "logit_bias": {"700": 30, "701": 30.1}}),
    (2, {"temperature": 0.8, "top_k": 5, "frequency_penalty": 0.7, "presence_penalty": -0.3,
         "logit_bias": {str(token): 20.3 for token in range(700, 706)}}),
    (40, {"temperature": 1, "repetition_penalty": 0.4, "presence_penalty": 0.1}),
    (2, {"temperature": 0, "repetition_penalty": 1.3, "logit_bias": {"700": 30, "701": 30.1}}),
    (2, {"temperature": 1.5, "min_p": 0.2, "top_p": 0.8}),
    (270, {"temperature": 0.7, "top_p": 0.9}),  # Attention has two spans.
])
def test_tiny_matches_numpy_bit_for_bit(tiny_directory, prompt_length, sampling):
    assert_matches_numpy(tiny_directory, prompt_length, sampling)


def test_prompt_logprobs_match_numpy_bit_for_bit(tiny_directory):
    prompt = np.random.default_rng(1).integers(8192, size=40).tolist()
    [result] = run_reference(tiny_directory,
                             [{"prompt": prompt, "max_tokens": 0, "prompt_logprobs": 0}])
    sequence = numpy_model.Sequence(ModelDirectory(tiny_directory))

    for position, token in enumerate(prompt[1:], 1):
        logits = sequence.compute_logits(sequence.append_token(prompt[position - 1]))
        entry = result["prompt_logprobs"][position][str(token)]
        assert np.float32(entry["logprob"]) == numpy_model.compute_logprobs(logits)[token]
        assert np.argsort(-logits, kind="stable")[entry["rank"] - 1] == token


def test_standard_matches_numpy_bit_for_bit(temporary_directory):
    run_moeserve("model", "generate", "--model-dir", temporary_directory)
    assert_matches_numpy(temporary_directory, 10, {"temperature": 1})


def test_bad_lines_lose_no_other_line(tiny_directory):
    chat = {"messages": [{"role": "user", "content": "Grüß dich"}], "max_tokens": 3, "seed": 1}
    lines = ["\ufeff" + json.dumps(BODY), "", "{not json", json.dumps(BODY | {"top_p": 7}), " ",
             json.dumps(chat, ensure_ascii=False)]

    exit_code, results = run_lines(tiny_directory, "\r\n".join(lines), "--threads", 3)

    assert exit_code == 1
    assert [results[0], results[3]] == run_reference(tiny_directory, [BODY, chat])
    assert [result.get("line") for result in results] == [None, 3, 4, None]
    assert "JSON" in results[1]["error"]["message"]
    assert results[2]["error"]["param"] == "top_p"
    assert results[0]["expert_calls"] == 4 * (23 * 2 + 24 * 6)


def test_several_prompts_give_an_array(tiny_directory):
    prompts = [[300], [900, 901]]
    [results] = run_reference(tiny_directory, [BODY | {"prompt": prompts}])
    assert results == run_reference(tiny_directory, [BODY | {"prompt": p} for p in prompts])


def test_answers_before_end_of_input(tiny_directory):
    with subprocess.Popen([BINARY, "reference", "--model-dir", tiny_directory], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        print(json.dumps(BODY), file=process.stdin, flush=True)
        assert len(json.loads(process.stdout.readline())["token_ids"]) == 6


def test_verify_reports_first_mismatch(tiny_directory):
    [result] = run_reference(tiny_directory, [BODY])
    tokens, logprobs = result["token_ids"], result["logprobs"]["token_logprobs"]
    next_logprob = float(np.nextafter(np.float32(logprobs[5]), np.float32(0)))
    changes = [
        {"token_logprobs": logprobs}, {"token_ids": tokens[:2], "token_logprobs": None},
        {"token_ids": tokens[:3] + [0, 0]}, {"token_logprobs": logprobs[:5] + [next_logprob]},
        {"max_tokens": 4}, {"seed": None}, {"token_ids": "x"}]
    text = "\n".join(json.dumps(BODY | {"token_ids": tokens} | change) for change in changes)

    exit_code, results = run_lines(tiny_directory, text, "--verify")

    assert exit_code == 1
    assert results[:2] == [{"matches": True, "token_count": count} for count in (6, 2)]
    assert [(result["matches"], result["position"]) for result in results[2:5]] == [
        (False, 3), (False, 5), (False, 4)]
    assert results[5]["error"]["param"] == "seed"
    assert "token_ids" in results[6]["error"]["message"]


def test_corrupt_experts_give_an_error_instead_of_tokens(tiny_directory, temporary_directory):
    shutil.copytree(tiny_directory, temporary_directory, dirs_exist_ok=True)
    run_moeserve("model", "check", "--model-dir", temporary_directory)
    with open(temporary_directory / "experts.safetensors", "r+b") as file:
        last_layer_size = 64 * 16384
        file.seek(-last_layer_size, 2)
        file.write(bytes(last_layer_size))

    check = run_moeserve("model", "check", "--model-dir", temporary_directory, check=False)
    exit_code, [result] = run_lines(temporary_directory, json.dumps(BODY))

    assert check.returncode == exit_code == 1
    for message in (check.stderr, result["error"]["message"]):
        assert re.search(r"layer 23 expert \d+ in .*experts.safetensors is corrupt", message)


def test_inspect_prints_the_skew(tiny_directory):
    output = run_moeserve("model", "inspect", "--model-dir", tiny_directory, "--requests", 8).stdout
    assert 55 <= float(re.search(r"hottest 8% of experts +([\d.]+)%", output)[1]) <= 65
