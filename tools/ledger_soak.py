#!/usr/bin/python3
"""Loads a primary and a synchronous standby while requests are archived, partitions are dropped and
pgBackRest backs up the standby. Run it as an ordinary user. Prints JSON lines; see docs/ledger.md.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import ledger_soak_cases

POSTGRES_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
HISTORY_DAY_COUNT = 20
MAX_CAUGHT_UP_LAG_MB = 16
MIN_FREE_BYTES = 2**30

# As on a deployed ledger host, with its default sizes from 24 GiB of memory and 64 GiB of disk.
SERVER_SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = '{directory}'
ssl = on
ssl_cert_file = '{directory}/server.crt'
ssl_key_file = '{directory}/server.key'
max_connections = 1000
shared_buffers = 4GB
max_wal_size = 16GB
wal_compression = lz4
commit_delay = 3000
autovacuum_naptime = 5s
archive_command = 'pgbackrest --config={directory}/pgbackrest.conf --stanza=soak archive-push %p'
"""

BACKUP_SETTINGS = """
[global]
repo1-path={remote_directory}/repository
repo1-retention-full=1
lock-path={directory}/locks
log-level-file=off
backup-standby=y
start-fast=y
compress-type=zst
compress-level=1
process-max=2
[soak]
pg1-path={directory}/primary
pg1-socket-path={directory}
pg1-port={primary_port}
pg2-path={remote_directory}/standby
pg2-socket-path={directory}
pg2-port={standby_port}
"""

# Tenants are log-uniform, as in the load.
HISTORY_STATEMENT = """
INSERT INTO archived_requests
  SELECT tenant, time, n, 0, 55108, 1000, 400, 96, 200,
         'cmpl-' || lpad(to_hex(time * 1000), 12, '0') || left(md5(n::text), 20),
         left(md5(tenant::text), 12), 'completed'
  FROM (SELECT n, floor(400 ^ random()), {midnight} + n * 86400 / {row_count}
        FROM generate_series(0::bigint, {row_count} - 1) AS n) AS items (n, tenant, time)
"""

SIZE_QUERY = """
SELECT json_object_agg(name, size) FROM (
  SELECT coalesce(pg_partition_root(relid), relid)::regclass::text AS name,
         round(sum(pg_total_relation_size(relid)) / 1e6) AS size
  FROM pg_stat_user_tables GROUP BY 1 ORDER BY 1) AS sizes WHERE size > 0
"""

COUNTER_QUERY = """
SELECT pg_current_wal_lsn() - '0/0', pg_snapshot_xmax(pg_current_snapshot()),
       n_tup_upd - n_tup_hot_upd, n_tup_del
FROM pg_stat_user_tables WHERE relname = 'streams'
"""


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def read_cpu_seconds(data_directory: Path) -> float:
    """Returns the CPU time of a server's processes, including those that have exited."""
    pid = (data_directory / "postmaster.pid").read_text().split()[0]
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            if pid in (path.parent.name, fields[1]):
                tick_count += sum(map(int, fields[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def run_program(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE,
                          text=True).stdout.strip()


class SoakLedger:
    def __init__(self, directory: Path, remote_directory: Path) -> None:
        self.directory = directory
        self.remote_directory = remote_directory
        self.primary_port, self.standby_port = find_free_port(), find_free_port()
        self.url = f"host={directory} port={self.primary_port} dbname=postgres"
        self.tls_url = (f"{self.url} host=127.0.0.1 sslmode=require "
                        f"passfile={directory}/pgpass")

    def read_counters(self) -> dict[str, float]:
        lsn, transaction_id, move_count, deletion_count = map(
            float, self.run_sql(COUNTER_QUERY).split("|"))
        return {"wal_mb_per_s": lsn / 1e6, "commits_per_s": transaction_id,
                "stream_moves_per_s": move_count, "stream_deletions_per_s": deletion_count,
                "primary_cores": read_cpu_seconds(self.directory / "primary")}

    def fetch_lag_megabytes(self, standby_name: str) -> float | None:
        """Returns the WAL that a standby has not replayed, or None unless it streams."""
        lag = self.run_sql("SELECT round((pg_current_wal_lsn() - replay_lsn) / 1e6) FROM "
                           f"pg_stat_replication WHERE application_name = '{standby_name}' "
                           "AND state IN ('catchup', 'streaming')")
        return float(lag) if lag else None

    def clone_primary(self, standby_name: str) -> Path:
        directory = self.remote_directory / standby_name
        run_program(POSTGRES_DIRECTORY / "pg_basebackup", "--checkpoint=fast", "-R",
                    "--create-slot", f"--slot={standby_name}", "--pgdata", directory,
                    "--dbname", f"{self.tls_url} application_name={standby_name}")
        return directory

    def run_sql(self, statement: str) -> str:
        return run_program("psql", "-XAtq", self.url, "--command", statement)

    def run_pgbackrest(self, *arguments: str) -> None:
        run_program("pgbackrest", f"--config={self.directory}/pgbackrest.conf", "--stanza=soak",
                    *arguments)

    @contextlib.contextmanager
    def run_server(self, data_directory: Path, options: str) -> Iterator[None]:
        command = [POSTGRES_DIRECTORY / "pg_ctl", "--pgdata", data_directory]
        run_program(*command, "start", "--timeout=3600", "--log", f"{data_directory}.log",
                    "-o", options)
        try:
            yield
        finally:
            run_program(*command, "stop", "--mode=fast")

    def create_history(self, arguments: argparse.Namespace) -> None:
        password = secrets.token_hex(16)
        (self.directory / "password").write_text(password)
        (self.directory / "pgpass").write_text(f"*:*:*:*:{password}")
        (self.directory / "pgpass").chmod(0o600)
        run_program(POSTGRES_DIRECTORY / "initdb", "--data-checksums", "--no-locale", "-EUTF8",
                    "--auth-local=trust", "--auth-host=scram-sha-256", "--no-sync",
                    f"--pwfile={self.directory}/password", self.directory / "primary")
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                        "/CN=ledger", "-keyout", "server.key", "-out", "server.crt"],
                       cwd=self.directory, check=True, capture_output=True)
        with open(self.directory / "primary/postgresql.conf", "a") as file:
            print(SERVER_SETTINGS.format(directory=self.directory), f"port = {self.primary_port}",
                  *arguments.set, sep="\n", file=file)
        (self.directory / "pgbackrest.conf").write_text(BACKUP_SETTINGS.format(**vars(self)))
        midnights = [(int(time.time()) // 86400 - age) * 86400
                     for age in range(1, HISTORY_DAY_COUNT + 1)]
        with self.run_server(self.directory / "primary", "-c fsync=off"):
            # Applies the migrations, and adds the tenants.
            run_program(arguments.program, self.url, f"--resume-window={arguments.resume_window}")
            if arguments.caps:
                self.run_sql(ledger_soak_cases.SET_AMPLE_CAPS)
            if arguments.largest_cap is not None:
                self.run_sql(f"UPDATE tenants SET monthly_expert_calls = {arguments.largest_cap} "
                             "WHERE id = 1")
            for statement in [*arguments.case.list_setup_statements(arguments.case_size),
                              *arguments.sql]:
                self.run_sql(statement)
            self.run_sql(f"SELECT create_partition(unnest(ARRAY{midnights}))")
            with concurrent.futures.ThreadPoolExecutor(4) as executor:
                list(executor.map(self.run_sql, (HISTORY_STATEMENT.format(
                    midnight=midnight, row_count=arguments.rows // HISTORY_DAY_COUNT)
                    for midnight in midnights)))
            self.run_sql("VACUUM (FREEZE, ANALYZE) archived_requests")
            self.run_sql("CHECKPOINT")

    @contextlib.contextmanager
    def run_replicated(self) -> Iterator[None]:
        with self.run_server(self.directory / "primary",
                             "-c archive_mode=on -c synchronous_standby_names=standby"):
            with self.run_server(self.clone_primary("standby"), f"-p {self.standby_port}"):
                self.run_pgbackrest("stanza-create")
                self.run_pgbackrest("check")
                run_program("sync", "--file-system", self.directory)
                self.run_sql("SELECT require_replication()")
                yield


def repeat_backups(ledger: SoakLedger, interval_seconds: float, stop_event: threading.Event) -> int:
    backup_count = 0
    while not stop_event.wait(interval_seconds):
        ledger.run_pgbackrest("--type=full", "backup")
        backup_count += 1
    return backup_count


def measure_rejoin(ledger: SoakLedger, delay_seconds: float | None,
                   stop_event: threading.Event) -> dict[str, float]:
    """Clones the primary as a former primary does, and removes the clone once it has caught up.
    The result lacks "catch_up_s" if the load ends first."""
    if stop_event.wait(delay_seconds):
        return {}
    start_time = time.monotonic()
    directory = ledger.clone_primary("clone")
    clone_time = time.monotonic()
    result = {"clone_s": round(clone_time - start_time, 1),
              "clone_mb": float(run_program("du", "-sm", directory / "base").split()[0]),
              "clone_wal_mb": float(run_program("du", "-sm", directory / "pg_wal").split()[0])}
    with ledger.run_server(directory, f"-p {find_free_port()}"):
        while not stop_event.wait(0.5):
            lag = ledger.fetch_lag_megabytes("clone")
            if lag is not None and lag < MAX_CAUGHT_UP_LAG_MB:
                result["catch_up_s"] = round(time.monotonic() - clone_time, 1)
                break
    ledger.run_sql("SELECT pg_drop_replication_slot('clone')")
    shutil.rmtree(directory)
    return result


def expire_history(ledger: SoakLedger, interval_seconds: float,
                   stop_event: threading.Event) -> None:
    """Shortens the retention period by a day whenever a day's rows have arrived."""
    for day_count in range(HISTORY_DAY_COUNT - 1, 0, -1):
        if stop_event.wait(interval_seconds):
            return
        ledger.run_sql(f"""
            UPDATE retention_settings SET adoption_end = now(), duration = CASE name
                WHEN 'retention' THEN interval '{day_count} days' ELSE interval '0' END
            WHERE name IN ('retention', 'dispute_period')""")


def measure_recovery(ledger: SoakLedger, arguments: argparse.Namespace,
                     stop_event: threading.Event) -> dict[str, float]:
    """Runs the case's trigger. The result lacks "recovery_s" if the load ends before maintenance
    has caught up."""
    if stop_event.wait(arguments.case.trigger_time):
        return {}
    ledger.run_sql(arguments.case.trigger.format(size=arguments.case_size))
    start_time = time.monotonic()
    while ledger.run_sql(arguments.case.recovery_query) != "t":
        if stop_event.wait(1):
            return {}
    return {"recovery_s": round(time.monotonic() - start_time, 1)}


def run_soak(ledger: SoakLedger, arguments: argparse.Namespace) -> dict[str, Any]:
    """Returns the results of the whole run, with the rates of its last interval."""
    interval_count = max(1, round(arguments.duration / arguments.interval))
    command = [arguments.program, ledger.tls_url, f"--rate={arguments.rate}",
               f"--streams={arguments.streams}", f"--gateways={arguments.gateways}",
               f"--resume-window={arguments.resume_window}", f"--interval={arguments.interval}",
               f"--interval-count={interval_count}"]
    stop_event = threading.Event()
    with (concurrent.futures.ThreadPoolExecutor() as executor,
          subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as load):
        backups = executor.submit(repeat_backups, ledger, arguments.backup_interval, stop_event)
        expiry = executor.submit(expire_history, ledger,
                                 arguments.rows / HISTORY_DAY_COUNT / arguments.rate, stop_event)
        rejoin = executor.submit(measure_rejoin, ledger, arguments.rejoin_time, stop_event)
        try:
            assert load.stdout
            load.stdout.readline()
            recovery = executor.submit(measure_recovery, ledger, arguments, stop_event)
            counters = ledger.read_counters()
            for number in range(1, interval_count + 1):
                sample = {"second": number * arguments.interval}
                sample |= json.loads(load.stdout.readline())
                previous_counters, counters = counters, ledger.read_counters()
                rates = {name: round((value - previous_counters[name]) / arguments.interval, 1)
                         for name, value in counters.items()}
                free_bytes = shutil.disk_usage(ledger.directory).free
                print(json.dumps(sample | rates | {
                    "replay_lag_mb": ledger.fetch_lag_megabytes("standby"),
                    "free_gb": round(free_bytes / 1e9, 1),
                    "table_mb": json.loads(ledger.run_sql(SIZE_QUERY) or "{}")}), flush=True)
                if free_bytes < MIN_FREE_BYTES:
                    sys.exit(f"error: {ledger.directory} has only {free_bytes} bytes free")
            totals: dict[str, Any] = json.loads(load.communicate()[0])
        finally:
            stop_event.set()
            load.terminate()
            ledger.run_sql("CHECKPOINT")  # The last backup may be waiting for a spread one.
    expiry.result()
    return totals | rates | rejoin.result() | recovery.result() | {"backup_count": backups.result()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--program", default="build/ledger_soak_benchmark", help="the load")
    parser.add_argument("--case", choices=ledger_soak_cases.CASES, default="peak",
                        help="sets the limits, and the defaults of the next five flags")
    parser.add_argument("--rate", type=int, help="requests per second")
    parser.add_argument("--streams", type=int, help="concurrent streams")
    parser.add_argument("--gateways", type=int, help="ledger clients")
    parser.add_argument("--duration", type=int, help="of the load, in seconds")
    parser.add_argument("--case-size", type=int,
                        help="seconds of the snapshot, capped tenants, or rows of the backlog")
    parser.add_argument("--interval", type=int, default=60, help="of the reports, in seconds")
    parser.add_argument("--rows", type=int, default=3_000_000, help="archived at the start")
    parser.add_argument("--resume-window", type=int, default=60,
                        help="in seconds; 900 needs 60 GB more of TMPDIR at the default rate")
    parser.add_argument("--caps", action="store_true", help="give all tenants ample monthly caps")
    parser.add_argument("--largest-cap", type=int,
                        help="of the largest tenant, which has 12%% of the requests")
    parser.add_argument("--backup-interval", type=int, default=240,
                        help="seconds between full backups, each of which expires the older WAL")
    parser.add_argument("--rejoin-time", type=int,
                        help="seconds after which another standby clones the primary")
    parser.add_argument("--sql", action="append", default=[], help="a statement to run first")
    parser.add_argument("--set", action="append", default=[], help="a line of postgresql.conf")
    parser.add_argument("--remote-dir", help="for the standby and the backup repository, which "
                        "otherwise share the primary's disk")
    case = ledger_soak_cases.CASES[parser.parse_args().case]
    parser.set_defaults(rate=case.rate, streams=case.stream_count, gateways=case.gateway_count,
                        duration=case.duration, case_size=case.size)
    arguments = parser.parse_args()
    arguments.case = case
    with (tempfile.TemporaryDirectory(prefix="ledger-soak-") as directory,
          tempfile.TemporaryDirectory(dir=arguments.remote_dir) as remote_directory):
        ledger = SoakLedger(Path(directory), Path(remote_directory))
        ledger.create_history(arguments)
        with ledger.run_replicated():
            start_time, start_lsn = int(time.time()), ledger.run_sql("SELECT pg_current_wal_lsn()")
            results = run_soak(ledger, arguments)
            results |= json.loads(ledger.run_sql(f"""SELECT json_build_object(
              'wal_mb', round((pg_current_wal_lsn() - '{start_lsn}') / 1e6),
              'unarchived_wal_file_count', (SELECT count(*) FROM pg_ls_archive_statusdir()
                                            WHERE name ~ 'ready$'),
              'largest_bill', (SELECT expert_call_sum FROM get_usage(1, 0, 1::bigint << 40)),
              'history_row_count', (SELECT count(*) FROM archived_requests
                                    WHERE created_time < {start_time}),
              'new_row_count', (SELECT count(*) FROM requests) + (
                SELECT count(*) FROM archived_requests WHERE created_time >= {start_time}),
              'billed_request_count', sum(request_sum), 'billed_token_count', sum(completion_sum))
              FROM tenants, get_usage(id, 0, 1::bigint << 40)"""))
    has_passed = (results["error_count"] == 0
                  and results["new_row_count"] == results["accepted_count"]
                  and results["billed_token_count"] == results["settled_token_count"]
                  and results["billed_request_count"] == (
                      results["accepted_count"] + case.count_added_requests(arguments.case_size))
                  and results["accept_p99_ms"] < case.max_accept_p99_ms
                  and results["accept_max_ms"] < case.max_accept_ms
                  and "recovery_s" in results)
    print(json.dumps(results | {"has_passed": has_passed}))
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
