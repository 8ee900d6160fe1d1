"""Reads the values of a TOML table, with errors that name the key."""

import re
from typing import Any, Collection, TypeVar

T = TypeVar("T")


class InventoryError(Exception):
    """The message names the invalid key and its value."""


class Table:
    """A TOML table that reports errors with the full name of the key."""

    def __init__(self, values: dict[str, Any], prefix: str = "") -> None:
        self.values = values
        self.prefix = prefix

    def check_value(self, is_valid: bool, key: str, expected: str) -> None:
        if not is_valid:
            actual = repr(self.values[key]) if key in self.values else "nothing"
            raise InventoryError(f"{self.prefix}{key} must be {expected}; got {actual}")

    def check_keys(self, known_keys: Collection[str]) -> None:
        for key in self.values:
            if key not in known_keys:
                raise InventoryError(
                    f"unknown key {self.prefix}{key}; expected one of {', '.join(known_keys)}")

    def get_value(self, key: str, default: T) -> T:
        value: T = self.values.get(key, default)
        self.check_value(type(value) is type(default), key, f"of type {type(default).__name__}")
        return value

    def get_integer(self, key: str, default: int, maximum: int) -> int:
        value = self.get_value(key, default)
        self.check_value(1 <= value <= maximum, key, f"in [1, {maximum}]")
        return value

    def get_path(self, key: str, default: str) -> str:
        """The result needs no quoting in a unit."""
        value = self.get_value(key, default)
        self.check_value(value == default or bool(re.fullmatch(r"/[\w./+-]+", value)), key,
                         "an absolute path of letters, digits and . _ + -")
        return value

    def get_table(self, key: str) -> "Table":
        return Table(self.get_value(key, {}), f"{self.prefix}{key}.")
