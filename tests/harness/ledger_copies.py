"""Bills requests by SQL, and restores one database onto another. Two databases stand for the target
of a point-in-time restore and for the end of its archive."""

import contextlib
import os
import re
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

import psycopg2
import pytest

import ledger_union
from harness.program import REPOSITORY_ROOT
from ledger_export import export_ledger
from ledger_union import ExportTooShortError, finish_restore
from wal_replay import RestoreError

PROMPT_CALLS, CALLS_PER_TOKEN = 92, 96
RESTORE_METHODS = ["dump", "point_in_time"]
PSQL = shutil.which("psql")
EMPTY_LEDGER = "DROP SCHEMA public CASCADE; CREATE SCHEMA public"


def get_released_dump(release):
    return REPOSITORY_ROOT / f"tests/releases/{release}/ledger.dump"


@contextlib.contextmanager
def open_cursor(ledger):
    with contextlib.closing(psycopg2.connect(ledger.url)) as connection:
        connection.autocommit = True
        yield connection.cursor()


def run_query(ledger, statement):
    with open_cursor(ledger) as cursor:
        cursor.execute(statement)
        return cursor.fetchall() if cursor.description else None


def load_dump(ledger, dump_file):
    """Loads it into an empty database, without migrating it."""
    subprocess.run(["pg_restore", "--no-owner", "--dbname", ledger.url, dump_file], check=True)
    return ledger


def restore_to_target(latest, target, unverified_keys=None, start_time=1 << 32):
    """Like a point-in-time restore, it repeats an export that starts too late."""
    try:
        with tempfile.TemporaryDirectory() as directory:
            with open_cursor(latest) as cursor:
                export = export_ledger(cursor, start_time, Path(directory))
            with open_cursor(target) as cursor:
                finish_restore(cursor, export, unverified_keys)
    except ExportTooShortError as error:
        restore_to_target(latest, target, unverified_keys, error.start_time)
    except psycopg2.Error as error:
        raise RestoreError(error) from error


def restore_dump(ledger, dump_file, method, create_target, unverified_keys=None):
    """Returns the restored ledger. Raises RestoreError if the restore is refused."""
    if method == "point_in_time":
        target = load_dump(create_target(), dump_file)
        restore_to_target(ledger, target, unverified_keys)
        return target
    result = ledger.run_command("restore", dump_file, "--unverified-keys",
                                unverified_keys or "refuse", check=False)
    if result.returncode:
        raise RestoreError(result.stderr)
    return ledger


def list_union_steps():
    """Returns the start of each distinct statement with which the union calls its own functions."""
    return sorted({step for name in ledger_union.UNION_FILES for step in re.findall(
        r"(?m)^  (PERFORM pg_temp\.\w+\((?:'\w+')?)",
        (ledger_union.SOURCE_DIRECTORY / name).read_text())})


@contextlib.contextmanager
def edit_union(step, replacement):
    """Replaces the text `step` in the SQL of both methods. In `replacement`, & stands for it."""
    script = f"s/{step}/{replacement}/"
    with tempfile.TemporaryDirectory() as name, pytest.MonkeyPatch.context() as patch:
        directory = Path(name)
        for file_name in ledger_union.UNION_FILES:
            (directory / file_name).write_bytes(subprocess.check_output(
                ["sed", script, ledger_union.SOURCE_DIRECTORY / file_name]))
        (directory / "psql").write_text(f"""#!/bin/sh
            case $1 in --file=*) file=${{1#--file=}}; shift;; *) exec {PSQL} "$@";; esac
            sed {shlex.quote(script)} "$file" | {PSQL} --file=- "$@" """)
        (directory / "psql").chmod(0o755)
        patch.setattr(ledger_union, "SOURCE_DIRECTORY", directory)
        patch.setenv("PATH", name, prepend=os.pathsep)
        yield


def format_accept(request_id, created_time, tenant="acme", prompt_tokens=2,
                  calls_per_token=CALLS_PER_TOKEN):
    """Like format_progress(), it runs on the schema of 0.6.0 or later."""
    return f"""
        SELECT accept_requests(1, '{{{request_id}}}', '{{1}}', ARRAY[id], '{{{created_time}}}',
          '{{1}}', '{{1}}', '{{{prompt_tokens}}}', '{{0}}', '{{{PROMPT_CALLS}}}',
          '{{{calls_per_token}}}', '{{NULL}}', '{{a}}', '{{prompt}}',
          ARRAY[(SELECT min(get_key_id(hash)) FROM api_keys WHERE tenant_id = id)])
        FROM tenants WHERE name = '{tenant}';"""


def format_progress(request_id, token_count, status="failed"):
    """The status NULL makes it a checkpoint."""
    return f"""
        SELECT record_progress('{{{request_id}}}', '{{1}}', '{{0}}', '{{"{"abcd" * token_count}"}}',
                               '{{{status}}}', '{{a}}', '{{a}}');"""


def bill_request(ledger, request_id, created_time, token_count, tenant="acme"):
    run_query(ledger, format_accept(request_id, created_time, tenant)
              + format_progress(request_id, token_count))


def finalize_periods(ledger, final_time):
    run_query(ledger, f"SELECT roll_up_usage(); UPDATE usage_detail SET final_time = {final_time}")


def count_calls(token_count):
    return PROMPT_CALLS + CALLS_PER_TOKEN * token_count if token_count else 0
