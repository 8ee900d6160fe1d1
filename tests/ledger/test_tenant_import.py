"""`moeserve tenant import` with an exported list, a failing output, and a concurrent revocation."""

import subprocess

import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from harness.program import BINARY, wait_until
from harness.replication import open_session

ROW_LOCK_STATEMENT = "SELECT FROM tenants WHERE name = 'globex' FOR UPDATE"


def test_an_exported_list_restores_every_setting(create_ledger, tmp_path):
    source, target = create_ledger("source"), create_ledger("target")
    source.run_command("tenant", "create", "unlimited", "--max-streams=none",
                       "--expert-calls-per-second=none")
    source.run_command("tenant", "create", "limited", "--max-streams=0", "--weight=1.125",
                       "--monthly-expert-calls=1000")
    source.run_command("tenant", "suspend", "limited")
    source.run_command("tenant", "create", "total")
    expected = source.read_report("tenant", "list")
    csv_file = tmp_path / "tenants.csv"
    csv_file.write_text(source.run_command("tenant", "list", "--format=csv").stdout)
    source.run_command("tenant", "update", "unlimited", "--monthly-expert-calls=5")

    for ledger in [source, target]:
        ledger.run_command("tenant", "import", csv_file)
        assert ledger.read_report("tenant", "list") == expected


def test_an_edited_state_is_refused_and_an_edited_suspension_is_applied(create_ledger, tmp_path):
    ledger, csv_file = create_ledger("target"), tmp_path / "tenants.csv"
    ledger.run_command("tenant", "create", "acme")

    for cells, is_valid, expected_state in [
            ("false,suspended", False, "active"), ("true,deleted", False, "active"),
            ("true,active", True, "suspended"), ("true,active", False, "suspended"),
            ("false,Suspended", True, "active"), ("true,suspended", True, "suspended")]:
        csv_file.write_text(f"name,suspended,state\nacme,{cells}\n")
        result = ledger.run_command("tenant", "import", csv_file, check=False)

        assert result.returncode == 0 if is_valid else "state is read-only" in result.stderr
        assert ledger.read_report("tenant", "list")[0]["state"] == expected_state


def test_an_import_that_cannot_print_its_keys_changes_nothing(create_ledger, tmp_path):
    ledger = create_ledger("target")
    csv_file = tmp_path / "tenants.csv"
    csv_file.write_text("name\nacme\nglobex\n")

    with open("/dev/full", "w") as full_device:
        result = subprocess.run(
            [BINARY, "tenant", "import", csv_file, "--ledger-url-file", ledger.url_file],
            stdout=full_device, stderr=subprocess.PIPE, text=True)

    assert result.returncode == 1 and "nothing was imported" in result.stderr
    assert ledger.read_report("tenant", "list") == []
    assert [bool(row["api_key"]) for row in ledger.read_report("tenant", "import", csv_file)] == \
        [True, True]


@pytest.mark.parametrize("name, blocking_statement, command", [
    ("initech", "LOCK usage_rollups", "rotate-key"),  # Pauses the import at its cap.
    ("initech", "LOCK usage_rollups", "suspend"),
    ("globex", ROW_LOCK_STATEMENT, "rotate-key"),
    pytest.param("globex", ROW_LOCK_STATEMENT, "suspend", marks=mark_known_issue(
        "an update of tenants takes its locks in the reverse order of an import")),
    pytest.param("initech", "LOCK usage_rollups", "create", marks=mark_known_issue(
        "an import excludes every creation until it commits"))],
    ids=["new", "new-suspension", "existing", "existing-suspension", "new-creation"])
def test_a_revocation_does_not_wait_for_an_import(
        request, create_ledger, tmp_path, name, blocking_statement, command):
    ledger = create_ledger("target")
    for existing_name in ("acme", "globex"):
        ledger.run_command("tenant", "create", existing_name)
    csv_file = tmp_path / "tenants.csv"
    csv_file.write_text(f"name,monthly_expert_calls\n{name},5\n")
    url_flag = f"--ledger-url-file={ledger.url_file}"
    with open_session(ledger.url) as blocker:
        blocker.run_sql(f"BEGIN; {blocking_statement}")
        importer = subprocess.Popen([BINARY, "tenant", "import", csv_file, url_flag])
        request.addfinalizer(importer.wait)
        wait_until(lambda: blocker.run_sql(
            "SELECT pid FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))"),
            "the import's transaction")

        target = "hooli" if command == "create" else "acme"
        with check_known_issue(subprocess.TimeoutExpired):
            subprocess.run([BINARY, "tenant", command, target, url_flag], check=True, timeout=5)
