"""Writes version 3 of the GGUF file format. Debian has no package that does."""

import enum
import math
import struct
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

ALIGNMENT = 32
Q8_BLOCK_SIZE = 32
Q8_BLOCK = np.dtype([("scale", "<f2"), ("values", "i1", Q8_BLOCK_SIZE)])

# The type id and the struct format of each scalar type of the metadata.
SCALAR_TYPES = {np.uint32: (4, "<I"), int: (5, "<i"), float: (6, "<f"), bool: (7, "<?")}
STRING_TYPE = 8
ARRAY_TYPE = 9


class TensorType(enum.IntEnum):
    F32 = 0
    Q8_0 = 8


class Tensor(NamedTuple):
    name: str
    tensor_type: TensorType
    shape: tuple[int, ...]  # The outermost dimension first, as in NumPy.
    # Returns the data in consecutive parts, so that a large tensor is never in memory.
    read_parts: Callable[[], Iterable[NDArray[Any]]]

    def get_byte_size(self) -> int:
        if self.tensor_type == TensorType.F32:
            return math.prod(self.shape) * 4
        return math.prod(self.shape) // Q8_BLOCK_SIZE * Q8_BLOCK.itemsize


def encode_string(text: str) -> bytes:
    data = text.encode()
    return struct.pack("<Q", len(data)) + data


def encode_value(value: Any) -> tuple[int, bytes]:
    """Returns the type id and the bytes of a scalar, a string or a non-empty list."""
    if isinstance(value, str):
        return STRING_TYPE, encode_string(value)
    if isinstance(value, list):
        type_ids, elements = zip(*map(encode_value, value))
        return ARRAY_TYPE, struct.pack("<IQ", type_ids[0], len(value)) + b"".join(elements)
    type_id, struct_format = SCALAR_TYPES[type(value)]
    return type_id, struct.pack(struct_format, value)


def write_gguf(file: BinaryIO, metadata: Mapping[str, Any], tensors: Sequence[Tensor]) -> None:
    file.write(struct.pack("<4sIQQ", b"GGUF", 3, len(tensors), len(metadata)))
    for key, value in metadata.items():
        type_id, data = encode_value(value)
        file.write(encode_string(key) + struct.pack("<I", type_id) + data)
    offset = 0
    for tensor in tensors:
        rank = len(tensor.shape)
        file.write(encode_string(tensor.name) + struct.pack(
            f"<I{rank}QIQ", rank, *reversed(tensor.shape), tensor.tensor_type, offset))
        offset += tensor.get_byte_size()
        offset += -offset % ALIGNMENT
    for tensor in tensors:
        file.write(bytes(-file.tell() % ALIGNMENT))
        for part in tensor.read_parts():
            file.write(part.tobytes())
