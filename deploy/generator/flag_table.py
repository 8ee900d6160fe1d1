"""Checks flags against flag_table.toml, so that the generator runs without the program."""

import difflib
import re
import tomllib
from pathlib import Path

FLAG_TABLE = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())

# The pattern and the description of each type. The program checks the others when it starts.
VALUE_SYNTAX = {
    "BOOLEAN": (r"true|false|on|off|yes|no|0|1", "true or false"),
    "LIST": (r"\d+(-\d+)?( *, *\d+(-\d+)?)*", "a list of cores such as 0-3,8"),
    "SIZE": (r"(\d+\.?\d*|\.\d+) *([kmgtpe]i?)?b?", "a size such as 4096, 512MiB or 1.5GB")}
SECONDS_BY_UNIT = {"us": 1e-6, "ms": 1e-3, "|s|sec|seconds?": 1, "m|min|minutes?": 60,
                   "h|hours?": 3600, "d|days?": 86400}
MAX_AMBIGUOUS_DAY_COUNT = 3660  # A number up to this without a unit may be meant as days.


def parse_seconds(value: object) -> float:
    """Returns NaN unless value is a number with an optional unit."""
    for unit, seconds in SECONDS_BY_UNIT.items():
        if match := re.fullmatch(rf"((\d+\.?\d*|\.\d+)(e[-+]?\d+)?) *({unit})",
                                 str(value).strip().lower(), re.ASCII):
            return float(match[1]) * seconds
    return float("nan")


def describe_unknown_flag(role: str, name: str) -> str:
    matches = difflib.get_close_matches(name.lower(), FLAG_TABLE[role], n=1)
    return f"did you mean {matches[0]}?" if matches else f"see `moeserve {role} --help`"


def is_number_in_range(text: str, minimum: float, maximum: float, is_integer: bool) -> bool:
    try:
        return minimum <= float(text) <= maximum and (float(text).is_integer() or not is_integer)
    except ValueError:
        return False


def validate_flag_value(role: str, name: str, value: object) -> tuple[bool, str]:
    """Returns whether value is valid, and a description of the valid values."""
    flag_type = FLAG_TABLE[role][name]
    text = ",".join(map(str, value if isinstance(value, list) else [value])).strip().lower()
    if match := re.fullmatch(r"(an integer|a number) in \[(.+), (.+)\]", flag_type):
        return is_number_in_range(text, float(match[2]), float(match[3]),
                                  is_integer=match[1] == "an integer"), flag_type
    if match := re.fullmatch(r"a duration in \[(.+), (.+)\]", flag_type):
        return (float(match[1]) <= parse_seconds(text) <= float(match[2]),
                f"{flag_type} seconds, such as 1.5, 250ms or 15min")
    if flag_type == "DURATION":  # Of the flags that delete records; see retention_flags.cc.
        is_ambiguous = is_number_in_range(text, 1e-9, MAX_AMBIGUOUS_DAY_COUNT, is_integer=False)
        return (parse_seconds(text) >= 0 and not is_ambiguous
                and not text.strip().lower().endswith("m"),
                "a duration with a unit other than m, such as 90d or 90min")
    if match := re.search(r"\{(.+)\}", flag_type):
        choices = match[1].split(",")
        return text in choices, f"one of {', '.join(choices)}"
    pattern, description = VALUE_SYNTAX.get(flag_type, (".*", "one line"))
    return bool(re.fullmatch(pattern, text, re.ASCII)), description
