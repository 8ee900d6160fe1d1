"""A ledger gets the files of functions/ only with a migration that it has not applied yet."""

import hashlib

from harness.program import REPOSITORY_ROOT

LEDGER_DIRECTORY = REPOSITORY_ROOT / "src/storage/ledger"
# By the number of the newest migration. Never change the entry of a released one.
FUNCTION_CHECKSUMS = {27: "48aecc02330f239e", 34: "07e57ee2ef0f5425"}
RELEASED_MIGRATION_COUNT = 27
RELEASED_MIGRATIONS_CHECKSUM = "f67a5666b12942d8"


def compute_checksum(paths):
    return hashlib.sha256(b"\n".join(path.read_bytes() for path in paths)).hexdigest()[:16]


def test_released_migrations_are_unchanged():
    paths = sorted(LEDGER_DIRECTORY.glob("migrations/*.sql"))[:RELEASED_MIGRATION_COUNT]

    assert compute_checksum(paths) == RELEASED_MIGRATIONS_CHECKSUM, "add a migration instead"


def test_changed_functions_have_a_new_migration():
    migration_count = len(list(LEDGER_DIRECTORY.glob("migrations/*.sql")))
    checksum = compute_checksum(sorted(LEDGER_DIRECTORY.glob("functions/*.sql")))

    assert FUNCTION_CHECKSUMS.get(migration_count) == checksum, (
        f"existing ledgers would keep the old functions: add a migration, unless number "
        f"{migration_count} is unreleased, and record {checksum!r} for the newest one")
