"""Tests tools/export_gguf.py. tools/compare_llama_cpp.py checks an export with a real engine."""

import io
import struct
import subprocess
import sys

import numpy as np
import pytest

from harness.program import REPOSITORY_ROOT, run_moeserve
from model_directory import ModelDirectory

SCALAR_FORMATS = {4: "<I", 5: "<i", 6: "<f", 7: "<?"}


def read_scalar(file, struct_format):
    return struct.unpack(struct_format, file.read(struct.calcsize(struct_format)))[0]


def read_value(file, type_id):
    if type_id == 8:
        return file.read(read_scalar(file, "<Q")).decode()
    if type_id == 9:
        element_type, count = struct.unpack("<IQ", file.read(12))
        return [read_value(file, element_type) for _ in range(count)]
    return read_scalar(file, SCALAR_FORMATS[type_id])


def read_gguf(path):
    """Returns the metadata and the dequantized tensors."""
    file = io.BytesIO(path.read_bytes())
    magic, version, tensor_count, key_count = struct.unpack("<4sIQQ", file.read(24))
    assert (magic, version) == (b"GGUF", 3)
    metadata = {read_value(file, 8): read_value(file, read_scalar(file, "<I"))
                for _ in range(key_count)}
    entries = [(read_value(file, 8),
                [read_scalar(file, "<Q") for _ in range(read_scalar(file, "<I"))][::-1],
                *struct.unpack("<IQ", file.read(12))) for _ in range(tensor_count)]
    data = file.getbuffer()[file.tell() + -file.tell() % 32:]
    tensors = {}
    for name, shape, tensor_type, offset in entries:
        if tensor_type == 0:
            values = np.frombuffer(data, "<f4", np.prod(shape), offset)
        else:
            blocks = np.frombuffer(data, "<f2, 32i1", np.prod(shape) // 32, offset)
            values = blocks["f0"][:, np.newaxis].astype(np.float32) * blocks["f1"]
        tensors[name] = values.reshape(shape)
    return metadata, tensors


def run_export(directory, *flags):
    return subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "tools/export_gguf.py", "--model-dir", directory,
         "--output", directory / "model.gguf", *flags], capture_output=True, text=True)


def dequantize(matrix):
    return matrix.values * matrix.scales[:, np.newaxis]


@pytest.fixture
def model_directory(temporary_directory):
    run_moeserve("model", "generate", "--preset", "tiny", "--model-dir", temporary_directory)
    return temporary_directory


@pytest.mark.parametrize("tensor_type, tolerance", [("f32", 0), ("q8_0", 1e-3)])
def test_exports_the_same_weights(model_directory, tensor_type, tolerance):
    assert run_export(model_directory, "--type", tensor_type).returncode == 0
    metadata, tensors = read_gguf(model_directory / "model.gguf")
    model = ModelDirectory(model_directory)

    assert metadata["llama.expert_used_count"] == 4
    assert metadata["tokenizer.ggml.tokens"][:3] == ["<unk>", "<s>", "</s>"]
    assert metadata["tokenizer.ggml.token_type"].count(6) == 256  # Byte tokens.
    assert len(tensors) == 3 + 24 * 10
    query = dequantize(model.read_matrix("model.layers.5.self_attn.q_proj"))
    for actual, expected in [
        (tensors["output.weight"], dequantize(model.read_matrix("lm_head"))),
        (tensors["blk.23.ffn_up_exps.weight"][63], dequantize(model.read_expert(23, 63).up)),
        (tensors["blk.5.attn_q.weight"][32:36], query[[32, 48, 33, 49]]),
    ]:
        np.testing.assert_allclose(actual, expected, rtol=tolerance)


def test_corrupt_model_leaves_no_output(model_directory):
    with open(model_directory / "experts.safetensors", "r+b") as file:
        file.truncate(10_000_000)

    result = run_export(model_directory)

    assert result.returncode == 1
    assert "experts.safetensors is corrupt" in result.stderr
    assert not list(model_directory.glob("model.gguf*"))
