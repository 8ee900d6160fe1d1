"""Finds the tokens whose text is in the received part of a body that is not streamed."""

import bisect
import codecs
import json
import re
from pathlib import Path

import sentencepiece  # type: ignore[import]

from harness.checkpoints import list_byte_pieces
from harness.constraints import TOOL_CALL_MARKER

# The text or a part of a tool call, which ends before an incomplete escape, and its closing quote.
TEXT_FIELD = re.compile(
    r'"(?:text|content|name|arguments)":"((?:[^"\\]|\\u[0-9a-f]{4}|\\[^u])*)("?)')


def read_token_bytes(model_directory):
    """Returns the bytes of each token id. It shares no code with the gateway's tokenizer."""
    if (path := Path(model_directory) / "tokenizer.json").exists():
        source = json.loads(path.read_text())
        values = {piece: value for value, piece in enumerate(list_byte_pieces())}
        return ([bytes(map(values.get, piece)) for piece in source["model"]["vocab"]]
                + [b""] * len(source["added_tokens"]))
    tokenizer = sentencepiece.SentencePieceProcessor(
        model_file=str(Path(model_directory) / "tokenizer.model"))

    def get_bytes(token):
        piece = tokenizer.id_to_piece(token)
        if tokenizer.is_byte(token):
            return bytes([int(piece[1:-1], 16)])
        if tokenizer.is_control(token) or tokenizer.is_unknown(token):
            return b""
        return piece.replace("\u2581", " ").encode()

    return [get_bytes(token) for token in range(tokenizer.get_piece_size())]


def list_required_sizes(reference):
    """Returns the number of bytes of text that deliver each token. The closing quote is one.

    A token without text needs the next byte, and so does one that is all in the stop string.
    """
    text_size = len(reference["text"].encode())
    decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")
    required_sizes, decoded_size, start = [], 0, 0
    for position, token_bytes in enumerate(reference["token_bytes"], 1):
        is_marker = ("tool_calls" in reference
                     and reference["token_ids"][position - 1] == TOOL_CALL_MARKER)
        decoded_size += len(decoder.decode(token_bytes, final=is_marker).encode())
        end = decoded_size + len(decoder.getstate()[0])
        if position == len(reference["token_bytes"]):
            end = text_size
        required_sizes.append(min(max(end, start + 1), text_size + 1))
        start = max(start, end)
    return required_sizes


def list_body_deliveries(partial_content, reference):
    """Returns (token_count, receive_time) for each part of ResponseParser.get_partial_content()."""
    required_sizes = list_required_sizes(reference)
    call_count = len(reference.get("tool_calls", []))
    field_count = 2 * call_count + bool(not call_count or reference["content"])
    deliveries, body = [], ""
    for receive_time, data in partial_content:
        body += data
        if fields := TEXT_FIELD.findall(body)[:field_count]:
            text_size = sum(len(json.loads(f'"{text}"')) for text, _ in fields)
            if len(fields) == field_count:
                text_size += len(fields[-1][1])
            deliveries.append((bisect.bisect_right(required_sizes, text_size), receive_time))
    return deliveries
