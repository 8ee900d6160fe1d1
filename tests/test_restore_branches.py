"""Each time can be restored, also after restores have forked the archived WAL."""

import pytest

from harness.backups import DATA_DIRECTORY, run_backed_up_ledger
from harness.namespaces import can_create_hosts

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")


def test_restores_follow_the_timeline_of_their_target_and_keep_restrictions():
    with run_backed_up_ledger() as ledger:
        suspended_client = ledger.deployment.create_tenant("suspended")
        key = ledger.call_admin("POST", "acme/keys", {}, 201)
        first_bills = ledger.complete_requests(2)
        first_time = ledger.mark_time()
        second_bills = ledger.complete_requests(2)
        second_time = ledger.mark_time()
        ledger.take_backup()
        ledger.call_admin("DELETE", f"acme/keys/{key['key_id']}")
        ledger.call_admin("PUT", "suspended", {"suspended": True})

        ledger.restore(f"--time={first_time}")
        assert ledger.fetch_bills() == first_bills
        # This normally precedes the new timeline's first backup.
        third_time = ledger.mark_time()
        ledger.wait_for_backups(3)
        fourth_time = ledger.mark_time()  # Its backup has the settings of a promoted member.

        ledger.archive_wal()
        ledger.stop_for_restore()
        ledger.run_restore(f"--time={fourth_time}")
        ledger.hosts[0].run("rm", "-r", DATA_DIRECTORY)
        ledger.run_restore(f"--time={second_time}")
        ledger.start_restored_ledger()
        assert ledger.fetch_bills() == first_bills | second_bills

        ledger.restore(f"--time={third_time}")
        assert ledger.fetch_bills() == first_bills
        revoked_client = ledger.deployment.make_client(key["api_key"])
        assert [client.request("POST", "/v1/completions", {"prompt": "Hi", "max_tokens": 1}).status
                for client in (ledger.client, revoked_client, suspended_client)] == [200, 401, 403]
