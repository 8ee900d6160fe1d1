"""A restore refuses to commit if a defect of the union has lost anything of either copy."""

import time

import pytest

from harness.ledger_copies import bill_request, edit_union, run_query
from wal_replay import RestoreError

# A statement that ends the union, and what the refusal must name.
DEFECTS = {
    "DELETE FROM requests WHERE id = 'dumped'": "the bill of dumped",
    "UPDATE requests SET billed_tokens = 1 WHERE id = 'later'": "the bill of later",
    "DELETE FROM usage_rollups": "usage of acme",
    "DELETE FROM retained_outputs": "the output of later",
    "DELETE FROM api_keys": "the key ",
    "TRUNCATE revoked_api_keys": "the revocation of the key ",
    "TRUNCATE tenant_deletions": "the deletion of the tenant deleted",
    "DELETE FROM tenants WHERE name = 'deleted'": "the tenant deleted"}


def test_a_result_that_lacks_data_is_refused(create_ledger, restore, dump_file):
    ledger = create_ledger("latest")
    ledger.run_command("tenant", "create", "acme")
    bill_request(ledger, "dumped", int(time.time()), 3)
    ledger.run_command("backup", dump_file)
    run_query(ledger, "TRUNCATE requests, streams, payloads")
    bill_request(ledger, "later", int(time.time()), 5)
    run_query(ledger, "UPDATE payloads SET should_retain_output = true;"
                      "SELECT delete_content('0', 2000)")
    for command in ("create", "delete"):
        ledger.run_command("tenant", command, "deleted")

    for statement, expected in DEFECTS.items():
        with edit_union("PERFORM pg_temp.check_union(", statement + "; &"), \
                pytest.raises(RestoreError, match=f"would lack {expected}"):
            restore(ledger, dump_file, "keep")

    assert restore(ledger, dump_file).count_requests() == 2
