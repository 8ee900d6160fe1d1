"""Validates the inventory's table `backup`. pgBackRest ignores an unknown option, and its errors
can quote a secret. The names and limits are those of its version 2.45."""

import dataclasses
import difflib
import re
from collections.abc import Callable

from flag_table import is_number_in_range
from toml_table import InventoryError, Table

REPOSITORY_PREFIXES = ("repo1-", "repo2-", "repo3-", "repo4-")
MOUNTED_TYPES = ("posix", "cifs")
SIZE_UNITS = " KMGTP"


@dataclasses.dataclass(frozen=True)
class ValueType:
    description: str
    is_valid: Callable[[str], object]


def make_choice_type(*choices: str) -> ValueType:
    return ValueType(" or ".join(f'"{choice}"' for choice in choices), choices.__contains__)


def make_integer_type(minimum: int, maximum: int) -> ValueType:
    return ValueType(f"an integer in [{minimum}, {maximum}]",
                     lambda text: re.fullmatch(r"-?[0-9]+", text)
                     and minimum <= int(text) <= maximum)


def parse_size(text: str) -> int:
    """Returns the number of bytes, or -1. pgBackRest's units are all binary."""
    match = re.fullmatch(r"([0-9]+)(?:([KMGTP])(?:I?B)?|B)?", text.upper())
    return int(match[1]) << 10 * SIZE_UNITS.index(match[2] or " ") if match else -1


def make_size_type(minimum: str, maximum: str) -> ValueType:
    return ValueType(f"a whole size in [{minimum}, {maximum}]",
                     lambda text: parse_size(minimum) <= parse_size(text) <= parse_size(maximum))


BOOLEAN = make_choice_type("y", "n")
TEXT = ValueType("a nonempty string", str.strip)
# It needs no quoting in a unit.
PATH = ValueType("an absolute path of letters, digits and . _ + -",
                 lambda text: re.fullmatch(r"/[\w./+-]*", text) and "//" not in text)
RETENTION_COUNT = make_integer_type(1, 9_999_999)
COMPRESSION_LEVELS = {"zst": (-7, 22), "lz4": (-5, 12), "gz": (-1, 9), "bz2": (1, 9),
                      "none": (-7, 22)}

# Without the prefix. The options of repoN-block are omitted, since they are in beta.
REPOSITORY_OPTIONS = {
    "path": PATH,
    "type": make_choice_type(*MOUNTED_TYPES, "s3", "gcs", "azure"),
    "cipher-type": make_choice_type("aes-256-cbc", "none"),
    "bundle-limit": make_size_type("8KiB", "1PiB"),
    "bundle-size": make_size_type("1MiB", "1PiB"),
    "retention-archive-type": make_choice_type("full", "diff", "incr"),
    "retention-full-type": make_choice_type("count", "time"),
    "retention-history": make_integer_type(0, 9_999_999),
    "storage-ca-path": PATH,
    "storage-port": make_integer_type(1, 65535),
    "storage-upload-chunk-size": make_size_type("64KiB", "1TiB"),
    "azure-key-type": make_choice_type("shared", "sas"),
    "gcs-key-type": make_choice_type("service", "token", "auto"),
    "s3-key-type": make_choice_type("shared", "auto"),  # No unit has the variables for "web-id".
    **dict.fromkeys(["azure-uri-style", "s3-uri-style"], make_choice_type("host", "path")),
    **dict.fromkeys(["bundle", "hardlink", "storage-verify-tls"], BOOLEAN),
    **dict.fromkeys(["retention-archive", "retention-diff", "retention-full"], RETENTION_COUNT),
    **dict.fromkeys("""
        cipher-pass storage-ca-file storage-host azure-account azure-container azure-endpoint
        azure-key gcs-bucket gcs-endpoint gcs-key s3-bucket s3-endpoint s3-key s3-key-secret
        s3-kms-key-id s3-region s3-role s3-token""".split(), TEXT)}
OPTIONS = {
    "archive-get-queue-max": make_size_type("0", "4PiB"),
    "archive-push-queue-max": make_size_type("0", "4PiB"),
    "archive-mode": make_choice_type("preserve", "off"),
    "archive-timeout": ValueType("a number of seconds in [0.1, 86400]",
                                 lambda text: is_number_in_range(text, 0.1, 86400, False)),
    "compress-type": make_choice_type(*COMPRESSION_LEVELS),
    "compress-level": TEXT,  # Its range depends on compress-type.
    "compress-level-network": make_integer_type(0, 9),
    "process-max": make_integer_type(1, 999),
    **dict.fromkeys(["archive-async", "archive-check", "archive-copy", "archive-header-check",
                     "archive-missing-retry", "archive-mode-check", "start-fast"], BOOLEAN),
    **{prefix + name: value_type for prefix in REPOSITORY_PREFIXES
       for name, value_type in REPOSITORY_OPTIONS.items()}}


def check_option(table: Table, name: str, value_type: ValueType) -> None:
    value = table.values[name]
    if not (type(value) in (str, int) and str(value).isprintable()
            and value_type.is_valid(str(value))):
        is_secret = name.endswith(("-pass", "-key", "-secret", "-token"))
        raise InventoryError(f"{table.prefix}{name} must be {value_type.description}, on one line"
                             + ("" if is_secret else f"; got {value!r}"))


def list_required_options(options: dict[str, str]) -> list[str]:
    """`options` are those of one repository, without their prefix."""
    match options.get("type"):
        case "s3":
            has_keys = options.get("s3-key-type", "shared") == "shared"
            return ["s3-bucket", "s3-endpoint", "s3-region",
                    *(["s3-key", "s3-key-secret"] if has_keys else [])]
        case "gcs":
            return ["gcs-bucket", *([] if options.get("gcs-key-type") == "auto" else ["gcs-key"])]
        case "azure":
            return ["azure-account", "azure-container", "azure-key"]
    return ["path"]  # The default is a different directory on each host.


def check_repository(table: Table) -> None:
    """`table` has the valid values of one repository, without their prefix."""
    for name in list_required_options(table.values):
        table.check_value(name in table.values, name, "set")
    for name in table.values:  # pgBackRest would ignore these, and write to the local disk.
        if (storage_type := name.partition("-")[0]) in ("s3", "gcs", "azure"):
            table.check_value(table.values.get("type") == storage_type, "type",
                              f'"{storage_type}" with {table.prefix}{name}')
    table.check_value(
        "cipher-type" in table.values, "cipher-type",
        '"aes-256-cbc" or "none", since backups hold prompts. An existing repository must keep its '
        'own, which is "none" if it was created without this key')
    if table.values["cipher-type"] != "none":
        table.check_value("cipher-pass" in table.values, "cipher-pass", "set")
    else:
        table.check_value("cipher-pass" not in table.values, "cipher-type",
                          f'"aes-256-cbc" with {table.prefix}cipher-pass')


def check_mounted_paths_differ(table: Table) -> None:
    names_by_path: dict[str, str] = {}
    for prefix in REPOSITORY_PREFIXES:
        name = prefix + "path"
        if name in table.values and table.values.get(prefix + "type", "posix") in MOUNTED_TYPES:
            first_name = names_by_path.setdefault(table.values[name].rstrip("/"), name)
            table.check_value(first_name == name, name,
                              f"different from {table.prefix}{first_name}")


def parse_backup_options(table: Table) -> dict[str, str]:
    for name in table.values:
        table.check_value(not re.match(r"repo[0-9]+-host", name), name,
                          "omitted, since a ledger host can back up only to a mounted repository "
                          "or to object storage")
        if name not in OPTIONS:
            matches = difflib.get_close_matches(name.lower(), OPTIONS, n=1)
            raise InventoryError(f"unknown option {table.prefix}{name}; " + (
                f"did you mean {matches[0]}?" if matches else "see docs/backup.md"))
        check_option(table, name, OPTIONS[name])
    options = {name: str(value) for name, value in table.values.items()}
    if "compress-level" in options:
        check_option(table, "compress-level",
                     make_integer_type(*COMPRESSION_LEVELS[options.get("compress-type", "zst")]))
    table.check_value(not options or "repo1-path" in options, "repo1-path", "set")
    for prefix in REPOSITORY_PREFIXES:
        if values := {name.removeprefix(prefix): value for name, value in options.items()
                      if name.startswith(prefix)}:
            check_repository(Table(values, table.prefix + prefix))
    check_mounted_paths_differ(table)
    return options
