"""A generated deployment with continuous backups, and the procedures of docs/backup.md."""

import contextlib
import datetime
import json
import re
import time

from harness.deployment import SMALL_NODE_FLAGS, get_gateway_unit, run_deployment, try_get_json
from harness.files import create_temporary_directory
from harness.load import SHORT_BODY
from harness.program import wait_until
from harness.replicated_ledger import fetch_ledger_status, wait_for_redundancy

LEDGER_HOSTS = ["ledger-1", "ledger-2", "ledger-3"]
HOST_ROLES = dict.fromkeys(LEDGER_HOSTS, ["ledger"]) | {
    "worker": ["controller", "gateway", "orchestrator", "expert-host"]}
NO_ADMISSION_FLAGS = """
flags.orchestrator.first-token-limit = 1000
flags.orchestrator.gap-limit = 1000
"""
LEDGER_UNIT = "moeserve-ledger.service"
STATE_DIRECTORY = "/var/lib/moeserve-ledger"
DATA_DIRECTORY = f"{STATE_DIRECTORY}/data"
AS_POSTGRES = ["runuser", "-u", "postgres", "--"]
PGBACKREST = [*AS_POSTGRES, "pgbackrest", "--config=/etc/moeserve/pgbackrest.conf",
              "--stanza=moeserve"]
MEMBER = ["/usr/bin/python3", "/etc/moeserve/ledger_member/main.py"]
CONTROLLER_METRICS_PORT = 9400
ENCRYPTION_OPTIONS = ['cipher-type = "aes-256-cbc"', 'cipher-pass = "a passphrase = #1"']


def wait_for_segment(repository, segment):
    wait_until(lambda: any(path.suffix != ".tmp"
                           for path in repository.glob(f"archive/*/*/*/{segment}-*")),
               f"{segment} in {repository.name}")


class BackedUpLedger:
    def __init__(self, deployment, repositories):
        self.deployment = deployment
        self.repositories = repositories
        self.worker = deployment.hosts["worker"]
        self.client = None  # Of the tenant acme.

    @property
    def hosts(self):
        return [self.deployment.hosts[name] for name in LEDGER_HOSTS]

    def wait_for_primary(self):
        """Returns its host once the other members have caught up."""
        return self.deployment.hosts[
            wait_for_redundancy([f"http://{host.address}:2377" for host in self.hosts])]

    def run_sql(self, host, *statements):
        return host.run(*AS_POSTGRES, "psql", "-qAtX", "--set=ON_ERROR_STOP=1",
                        f"--host={STATE_DIRECTORY}",
                        *(f"--command={statement}" for statement in statements)).stdout.strip()

    def write_wal_segments(self, count):
        """Returns the name of the last one."""
        return self.run_sql(self.wait_for_primary(), *[
            "SELECT pg_logical_emit_message(true, '', '')",
            "SELECT pg_walfile_name(pg_switch_wal())"] * count).split()[-1]

    def archive_wal(self):
        self.hosts[0].run(*PGBACKREST, "check")

    def list_backups(self):
        [stanza] = json.loads(self.hosts[0].run(*PGBACKREST, "--output=json", "info").stdout)
        return stanza["backup"]

    def wait_for_backups(self, count):
        wait_until(lambda: len(self.list_backups()) >= count, f"{count} base backups")
        stop_time = max(backup["timestamp"]["stop"] for backup in self.list_backups())
        wait_until(lambda: int(time.time()) > stop_time, "the next second")

    def take_backup(self):
        """A scheduled backup may hold the lock."""
        wait_until(lambda: self.hosts[0].run(*PGBACKREST, "--type=diff", "backup",
                                             check=False).returncode == 0, "a manual backup")
        self.wait_for_backups(1)

    def fetch_metric(self, name):
        metrics = self.deployment.fetch_metrics(self.worker, CONTROLLER_METRICS_PORT)
        return float(re.search(rf"^moeserve_controller_ledger_{name}\S* (\S+)$", metrics,
                               re.MULTILINE)[1])

    def call_admin(self, method, path, body=None, expected_status=200):
        return self.deployment.make_admin_client().request(
            method, f"/admin/tenants/{path}", body).parse_json(expected_status)

    def complete_requests(self, count):
        """Returns each one's expert calls by its ID. Retries while the ledger is unavailable."""
        bills = {}

        def complete_request():
            with contextlib.suppress(AssertionError):
                stream = self.client.open_stream(SHORT_BODY).read_to_end()
                if stream.is_done:
                    bills[stream.request_id] = stream.usage["expert_calls"]
            return len(bills) == count
        wait_until(complete_request, f"{count} requests")
        wait_until(lambda: bills.items() <= self.fetch_bills().items(), "their settlement")
        return bills

    def fetch_bills(self):
        """Returns the expert calls of each completed request by its ID."""
        admin = self.deployment.make_admin_client()
        page = wait_until(lambda: try_get_json(admin, "/admin/tenants/acme/requests?limit=1000"),
                          "the listing")
        return {record["id"]: record["usage"]["expert_calls"] for record in page["data"]
                if record["status"] == "completed"}

    def mark_time(self):
        """Returns a target for a restore, which needs a later commit."""
        target_time = datetime.datetime.now(datetime.UTC).isoformat()
        self.run_sql(self.wait_for_primary(), "SELECT pg_logical_emit_message(true, '', '')")
        return target_time

    def set_marker(self, marker):
        """Unlike the ledger, it returns to its value at the target, which it so identifies."""
        self.run_sql(self.wait_for_primary(), f"COMMENT ON DATABASE moeserve IS '{marker}'")

    def fetch_marker(self):
        """Returns 1 before the first set_marker()."""
        return int(self.run_sql(self.wait_for_primary(), "SELECT shobj_description(oid, "
                                "'pg_database') FROM pg_database WHERE datname = 'moeserve'") or 1)

    def find_standby(self):
        primary = self.wait_for_primary()
        return next(host for host in self.hosts if host is not primary)

    def switch_over(self, candidate=None):
        candidate = candidate or self.find_standby()
        primary = self.wait_for_primary()
        primary.run("patronictl", "-c", f"{STATE_DIRECTORY}/patroni.yml", "switchover", "--force",
                    f"--leader={primary.name}", f"--candidate={candidate.name}")
        wait_until(lambda: self.wait_for_primary() is not primary, "the switchover")

    def crash_member(self, host):
        host.kill_unit(LEDGER_UNIT)
        host.run(*AS_POSTGRES, "/usr/lib/postgresql/15/bin/pg_ctl", "stop", "--mode=immediate",
                 f"--pgdata={DATA_DIRECTORY}")
        wait_until(lambda: not host.run("ss", "-Hltn", "sport = :2377").stdout,
                   "the monitor to exit")

    def restart_primary_after_crash(self):
        primary = self.wait_for_primary()
        self.crash_member(primary)
        primary.start_unit(LEDGER_UNIT)
        self.wait_for_primary()

    def replace_standby(self):
        """Returns its host once it has cloned the primary."""
        standby = self.find_standby()
        standby.stop_unit(LEDGER_UNIT)
        standby.run("rm", "-r", DATA_DIRECTORY)
        standby.start_unit(LEDGER_UNIT)
        self.wait_for_primary()
        return standby

    def fail_over(self, run_after_cut=lambda primary: None):
        """Cuts the primary off from everything but the repositories until it has a successor."""
        primary, standby = self.wait_for_primary(), self.find_standby()
        with primary.cut_link():
            result = run_after_cut(primary)
            wait_until(lambda: fetch_ledger_status(f"http://{standby.address}:2377")["primary"]
                       not in ("", primary.name), "a successor")
        self.wait_for_primary()
        return result

    def stop_for_restore(self):
        """The standbys stop first, so that none is promoted."""
        primary = self.wait_for_primary()
        self.worker.stop_unit(get_gateway_unit(0))
        for host in sorted(self.hosts, key=lambda host: host is primary):
            host.stop_unit(LEDGER_UNIT)
            host.run("rm", "-rf", f"{DATA_DIRECTORY}.before-restore")
            host.run("mv", DATA_DIRECTORY, f"{DATA_DIRECTORY}.before-restore")

    def run_restore(self, *flags, check=True):
        return self.hosts[0].run(*AS_POSTGRES, *MEMBER, "restore-backup", *flags, check=check)

    def start_after_loss(self, host):
        """`host` has the only data."""
        for member in self.hosts:
            member.start_unit(LEDGER_UNIT)
        host.run(*MEMBER, "accept-data-loss")
        self.wait_for_primary()

    def start_restored_ledger(self):
        self.start_after_loss(self.hosts[0])
        self.worker.start_unit(get_gateway_unit(0))
        self.deployment.wait_for_gateway(self.worker)

    def restore(self, *flags):
        """Follows all steps."""
        self.archive_wal()
        self.stop_for_restore()
        self.run_restore(*flags)
        self.start_restored_ledger()


@contextlib.contextmanager
def run_backed_up_ledger(repository_count=1, options=()):
    """Yields once each repository has a backup. `options` are lines of the table `backup`.
    Only repo1 is unencrypted."""
    with create_temporary_directory() as directory:
        repositories = [directory / f"repo{key + 1}" for key in range(repository_count)]
        for repository in repositories:
            repository.mkdir()
            repository.chmod(0o777)
        options = ['start-fast = "y"', 'repo1-cipher-type = "none"', *options,
                   *(f"{repository.name}-{option}" for repository in repositories[1:]
                     for option in ENCRYPTION_OPTIONS),
                   *(f'{repository.name}-path = "{repository}"' for repository in repositories)]
        flags = SMALL_NODE_FLAGS + NO_ADMISSION_FLAGS + f"backup = {{{', '.join(options)}}}\n"
        with run_deployment(HOST_ROLES, flags) as deployment:
            ledger = BackedUpLedger(deployment, repositories)
            ledger.wait_for_primary()
            # One repository gets two if the first standby changes meanwhile.
            wait_until(lambda: len({backup["database"]["repo-key"] for backup
                                    in ledger.list_backups()}) == repository_count, "the backups")
            ledger.wait_for_backups(repository_count)
            ledger.client = deployment.create_tenant("acme")
            yield ledger
