"""Expands the ranges of host names and addresses, and resolves DNS names."""

import ipaddress
import re
import socket

from toml_table import InventoryError

MAX_RANGE_SIZE = 10000


def expand_range(pattern: str, key: str) -> list[str]:
    """Expands "a[08:10,12]" to a08, a09, a10 and a12. key names the pattern in errors."""
    if "[" not in pattern:
        return [pattern]
    match = re.fullmatch(r"([^\[\]]*)\[([^\[\]]*)\]([^\[\]]*)", pattern)
    intervals = [re.fullmatch(r"\s*([0-9]+)(?::([0-9]+))?\s*", text)
                 for text in (match[2].split(",") if match else [])]
    if not match or not all(intervals):
        raise InventoryError(
            f"{key} must have one range, such as [1:20] or [1:8,10:20]; got {pattern!r}")
    values: list[str] = []
    for interval in filter(None, intervals):
        first, last = int(interval[1]), int(interval[2] or interval[1])
        if not 0 <= last - first < MAX_RANGE_SIZE - len(values):
            raise InventoryError(f"{key} must have an ascending range of at most {MAX_RANGE_SIZE} "
                                 f"values; got {pattern!r}")
        values += [f"{match[1]}{number:0{len(interval[1])}}{match[3]}"
                   for number in range(first, last + 1)]
    return values


def resolve_address(text: str, key: str) -> ipaddress.IPv4Address:
    """text is an IPv4 address, or a DNS name that has exactly one."""
    try:
        # The resolver would read a mistyped address, such as 10.0.0, as another address.
        if not re.search(r"[A-Za-z]", text):
            return ipaddress.IPv4Address(text)
        addresses = sorted(set(socket.gethostbyname_ex(text)[2]))
    except (ValueError, OSError) as error:
        raise InventoryError(
            f"{key} must be an IPv4 address, a DNS name, or a range such as 10.0.1.[1:20]; got "
            f"{text!r}: {error}") from error
    address = ipaddress.IPv4Address(addresses[0])
    if len(addresses) > 1 or address.is_loopback:
        raise InventoryError(f"{key} must resolve to one address that other hosts can reach; "
                             f"{text} has {', '.join(addresses)}")
    return address
