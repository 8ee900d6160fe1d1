"""Which copy's record a request keeps, if only the backup has its settlement as failed."""

import time

import pytest

from harness.ledger_copies import count_calls, format_accept, format_progress, run_query

CREATED_TIME = int(time.time()) - 100
END_LEASE = "SELECT end_without_owner(streams) FROM streams WHERE id = '{0}';"
END_WINDOW = """
    SELECT retain_outputs('{{{0}}}');
    DELETE FROM streams WHERE id = '{0}'; DELETE FROM payloads WHERE id = '{0}';"""
STATE_QUERY = """
    SELECT id, status, encode(error_code, 'escape'), billed_tokens, is_usage_final(id, status),
           EXISTS (SELECT FROM payloads WHERE payloads.id = requests.id),
           EXISTS (SELECT FROM grants WHERE request_id = id) FROM requests"""


def read_states(ledger):
    return {request_id: tuple(state) for request_id, *state in run_query(ledger, STATE_QUERY)}


def format_takeover(request_id, lease_id):
    return f"""SELECT take_over_requests({lease_id}, '{{{request_id}}}', '{{{lease_id}}}',
                                         ARRAY[id], '{{NULL}}') FROM tenants;"""


@pytest.fixture
def create_copies(create_ledger, tmp_path, dump_file):
    """Returns a ledger with running requests. Another copy of it runs `script`, and is dumped."""
    def create(request_ids, script):
        source, ledger = create_ledger("source"), create_ledger("ledger")
        source.run_command("tenant", "create", "acme", "--monthly-expert-calls=1000000")
        run_query(source, "SELECT renew_lease(1);" + "".join(
            format_accept(request_id, CREATED_TIME) + format_progress(request_id, 2, "NULL")
            for request_id in request_ids))
        source.run_command("backup", tmp_path / "older")
        run_query(source, script + "SELECT renew_lease(1)")
        source.run_command("backup", dump_file)
        ledger.run_command("restore", tmp_path / "older", "--unverified-keys=keep")
        return ledger

    return create


def test_a_request_takes_the_settlement_of_a_newer_backup(create_copies, restore, dump_file):
    # What follows the settlement in the backup, and what the ledger has done without it.
    scripts = {"running": ("", ""), "lost": ("", END_LEASE),
               "expired_in_backup": (END_WINDOW, ""),
               "expired_in_ledger": ("", END_LEASE + END_WINDOW),
               "expired_in_both": (END_WINDOW, END_LEASE + END_WINDOW)}
    ledger = create_copies(scripts, "".join(format_progress(name, 5) + script.format(name)
                                            for name, (script, _) in scripts.items()))
    assert all(has_grant for *_, has_grant in read_states(ledger).values())
    run_query(ledger, "".join(script.format(name) for name, (_, script) in scripts.items()))

    for _ in range(2):
        ledger = restore(ledger, dump_file)

        assert read_states(ledger) == {
            name: ("failed", "a", 5, "expired" in name, "expired" not in name, False)
            for name in scripts}
        assert run_query(ledger, "SELECT expert_call_sum FROM tenants, "
                                 "get_usage(id, 0, 1e10::int8)") == [(5 * count_calls(5),)]


def test_a_request_that_the_ledger_has_continued_keeps_its_owner(create_copies, restore, dump_file):
    names = ["longer", "cancelling", "higher_epoch", "renewed"]
    ledger = create_copies(names, "".join(format_progress(name, 5) for name in names)
                           + END_WINDOW.format("renewed"))
    run_query(ledger, format_progress("longer", 9, "NULL") + format_takeover("higher_epoch", 2)
              + format_takeover("renewed", 3) + "SELECT renew_lease(3);"
              "UPDATE streams SET is_cancel_requested = true WHERE id = 'cancelling'")

    ledger = restore(ledger, dump_file)

    assert dict(run_query(ledger, "SELECT id, lease_id FROM streams WHERE ended_at IS NULL")) == {
        "longer": 1, "cancelling": 1, "higher_epoch": 2, "renewed": 3}
    assert read_states(ledger) == dict.fromkeys(names, ("running", None, 5, False, True, True))
