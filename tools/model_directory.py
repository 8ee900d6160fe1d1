"""Reads a model directory, as docs/model-directory.md specifies it."""

import json
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

SEEDED_VERSION = 1
IMPORTED_VERSION = 2
PANEL_ROW_COUNT = 64
GROUP_SIZE = 4
DTYPES = {"I8": np.int8, "U8": np.uint8, "F32": np.float32}


class ModelError(Exception):
    """The model directory is corrupt or has another format version."""


class Matrix(NamedTuple):
    values: NDArray[np.int8]  # [row_count, column_count]
    scales: NDArray[np.float32]  # [row_count]


class Expert(NamedTuple):
    gate: Matrix
    up: Matrix
    down: Matrix


def verify_checksum(subject: str, data: bytes, expected: str) -> None:
    actual = xxhash.xxh3_64_hexdigest(data)
    if actual != expected:
        raise ModelError(f"{subject} is corrupt: expected checksum {expected}; got {actual}")


class SafetensorsFile:
    def __init__(self, path: Path, header_checksum: str) -> None:
        self._path = path
        with path.open("rb") as file:
            length = int.from_bytes(file.read(8), "little")
            header = file.read(min(length, path.stat().st_size))
        verify_checksum(f"the header of {path}", header, header_checksum)
        self._header = json.loads(header)
        self._data_start = 8 + length

    def read_tensor(self, name: str) -> NDArray[Any]:
        entry = self._header[name]
        start, end = entry["data_offsets"]
        with self._path.open("rb") as file:
            file.seek(self._data_start + start)
            data = file.read(end - start)
        verify_checksum(f"{name} in {self._path}", data, self._header["__metadata__"][name])
        return np.frombuffer(data, DTYPES[entry["dtype"]]).reshape(entry["shape"])


def unpack_matrix(packed: NDArray[np.uint8], row_count: int, column_count: int) -> Matrix:
    """Converts the matrix at the start of `packed` to row-major order."""
    panel_count = row_count // PANEL_ROW_COUNT
    panels = packed[:row_count * (column_count + 4)].reshape(panel_count, -1)
    groups, scales = np.split(panels, [PANEL_ROW_COUNT * column_count], axis=1)
    rows = groups.reshape(panel_count, -1, PANEL_ROW_COUNT, GROUP_SIZE).swapaxes(1, 2)
    values = rows.reshape(row_count, column_count) ^ np.uint8(128)
    return Matrix(values.view(np.int8), scales.flatten().view(np.float32))


class ModelDirectory:
    """Gives the tensors of a model by name. Verifies each one that it reads."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.config: dict[str, Any] = json.loads((path / "config.json").read_bytes())
        version = self.config.get("moeserve_format_version")
        if version not in (SEEDED_VERSION, IMPORTED_VERSION):
            raise ModelError(f"moeserve_format_version must be 1 or 2; got {version}")
        self.is_imported: bool = version == IMPORTED_VERSION
        self._dense = SafetensorsFile(
            path / "dense.safetensors", self.config["dense_header_checksum"])
        self._experts = SafetensorsFile(
            path / "experts.safetensors", self.config["experts_header_checksum"])

    def read_tokenizer(self) -> bytes:
        path = self._path / "tokenizer.model"
        data = path.read_bytes()
        verify_checksum(str(path), data, self.config["tokenizer_checksum"])
        return data

    def read_norm(self, name: str) -> NDArray[np.float32]:
        return self._dense.read_tensor(f"{name}.weight")

    def read_matrix(self, name: str) -> Matrix:
        return Matrix(self._dense.read_tensor(f"{name}.weight"),
                      self._dense.read_tensor(f"{name}.weight_scale"))

    def read_expert(self, layer: int, expert: int) -> Expert:
        hidden_size = self.config["hidden_size"]
        intermediate_size = self.config["intermediate_size"]
        packed = self._experts.read_tensor(
            f"model.layers.{layer}.block_sparse_moe.experts.{expert}.packed")
        values, scales = unpack_matrix(packed, 2 * intermediate_size, hidden_size)
        is_gate = np.arange(len(scales)) % PANEL_ROW_COUNT < PANEL_ROW_COUNT // 2
        down = unpack_matrix(packed[values.nbytes + scales.nbytes:], hidden_size, intermediate_size)
        return Expert(Matrix(values[is_gate], scales[is_gate]),
                      Matrix(values[~is_gate], scales[~is_gate]), down)
