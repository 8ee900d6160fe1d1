"""The backups of a seeded history with a loss give the same ledger in every order, although each
restore first fails at one of its steps. MOESERVE_BACKUP_SEED selects other histories."""

import itertools
import os
import random
import time

import pytest

from harness.ledger_copies import (EMPTY_LEDGER, RESTORE_METHODS, count_calls, edit_union,
                                   finalize_periods, format_accept, format_progress,
                                   list_union_steps, restore_dump, run_query)

SEED = int(os.environ.get("MOESERVE_BACKUP_SEED", 1))
OPERATION_COUNT = 25  # Before each dump.
START_TIME = int(time.time()) - 10000
FAILURES = ["RAISE disk_full;", "PERFORM pg_terminate_backend(pg_backend_pid());"]
STATE_QUERIES = {
    "settings": "SELECT name, (weight, monthly_expert_calls, is_suspended)::text FROM tenants",
    "deletions": "SELECT name, deleted_at FROM tenants",
    "keys": "SELECT get_key_id(hash), name FROM api_keys JOIN tenants ON id = tenant_id",
    "revocations": "SELECT key_id, name FROM revoked_api_keys JOIN tenants ON id = tenant_id",
    "bills": "SELECT id, billed_tokens FROM requests",
    "outputs": "SELECT id, length(tokens) / 4 FROM retained_outputs",
    "usage": "SELECT name, coalesce(expert_call_sum, 0) FROM tenants, get_usage(id, 0, 1e10::int8)"}


def read_state(ledger):
    return {name: dict(run_query(ledger, query)) for name, query in STATE_QUERIES.items()}


class History:
    """Changes a ledger, and models the union of all its branches."""

    def __init__(self, ledger, generator):
        self.ledger, self.generator = ledger, generator
        self.current_time = START_TIME
        self.settings, self.keys, self.bills, self.request_tenants = {}, {}, {}, {}
        self.deleted_names = set()
        for _ in range(2):
            self.create_tenant()

    def select_value(self, query):
        return self.generator.choice(sorted(run_query(self.ledger, query)) or [(None,)])[0]

    def select_tenant(self):
        return self.select_value("SELECT name FROM tenants")

    def create_tenant(self):
        name = f"tenant-{len(self.settings)}"
        self.ledger.run_command("tenant", "create", name)
        self.settings[name] = {"weight": 1, "cap": -1, "suspended": "f"}
        self.keys[self.ledger.list_key_ids(name)[0]] = name

    def update_tenant(self):
        name, value = self.select_tenant(), self.generator.randint(1, 3)
        setting, flag, value = self.generator.choice([
            ("weight", "--weight", value), ("cap", "--monthly-expert-calls", value * 10**9)])
        self.ledger.run_command("tenant", "update", name, f"{flag}={value}")
        self.settings[name][setting] = value

    def change_state(self):
        name = self.select_tenant()
        command = self.generator.choice(["suspend", "delete", *["unsuspend"] * 3])
        self.ledger.run_command("tenant", command, name)
        self.settings[name]["suspended"] = "f" if command == "unsuspend" else "t"
        if command == "delete":
            self.deleted_names.add(name)
            self.keys = {key_id: owner for key_id, owner in self.keys.items() if owner != name}

    def add_key(self):
        name, command = self.select_tenant(), self.generator.choice(["add-key", "rotate-key"])
        for key_id in self.ledger.list_key_ids(name) if command == "rotate-key" else []:
            self.keys.pop(key_id, None)
        self.keys[self.ledger.read_report("tenant", command, name)[0]["key_id"]] = name

    def accept_request(self):
        if name := self.select_value("SELECT name FROM tenants JOIN api_keys ON id = tenant_id "
                                     "WHERE NOT is_suspended"):
            request_id = f"request-{len(self.request_tenants)}"
            run_query(self.ledger, format_accept(request_id, self.current_time, name)
                      + "UPDATE payloads SET should_retain_output = true")
            self.bills[request_id], self.request_tenants[request_id] = 0, name

    def deliver_tokens(self):
        if request_id := self.select_value("SELECT id FROM streams"):
            token_count = self.generator.randint(1, 20)
            if request_id in self.bills:  # No branch has undone it.
                status = self.generator.choice(["failed", "NULL"])
                run_query(self.ledger, format_progress(request_id, token_count, status))
                self.bills[request_id] = max(self.bills[request_id], token_count)

    def undo_accept(self):
        request_id = self.select_value("SELECT id FROM streams WHERE lease_id IS NOT NULL")
        if self.bills.get(request_id) == 0:
            run_query(self.ledger, f"SELECT release_claims('{{{request_id}}}', '{{1}}')")
            del self.bills[request_id]

    def run_maintenance(self):
        self.current_time += self.generator.choice([1, 900])
        run_query(self.ledger, "SELECT delete_content('0', 2000), purge_deleted_tenants(2000)")
        finalize_periods(self.ledger, self.current_time)

    def take_dump(self, dump_file):
        for operation in self.generator.choices(
                [self.create_tenant, self.update_tenant, self.change_state, self.add_key,
                 self.accept_request, self.deliver_tokens, self.undo_accept, self.run_maintenance],
                [1, 2, 3, 3, 6, 6, 2, 1], k=OPERATION_COUNT):
            operation()
        self.ledger.run_command("backup", dump_file)
        return dump_file

    def check_state(self, state):
        assert state["settings"] == {name: "({weight},{cap},{suspended})".format(**settings)
                                     for name, settings in self.settings.items()}
        assert (state["keys"], state["bills"]) == (self.keys, self.bills)
        assert state["usage"] == {
            name: sum(count_calls(count) for request_id, count in self.bills.items()
                      if self.request_tenants[request_id] == name) for name in self.settings}
        assert state["outputs"].items() >= {
            request_id: count for request_id, count in self.bills.items()
            if count and self.request_tenants[request_id] not in self.deleted_names}.items()


@pytest.mark.parametrize("history_index", range(2))
def test_every_order_of_restores_gives_the_same_ledger(create_ledger, tmp_path, history_index):
    generator = random.Random(f"{SEED} {history_index}")
    history = History(create_ledger("history"), generator)
    dump_files = [history.take_dump(tmp_path / name) for name in ("common", "lost")]
    run_query(history.ledger, EMPTY_LEDGER)
    history.ledger.run_command("restore", dump_files[0], "--unverified-keys=keep")
    dump_files.append(history.take_dump(tmp_path / "latest"))
    counter, steps = itertools.count(), list_union_steps()[history_index::2]
    states = []

    def create_copy():
        return create_ledger(f"c{next(counter)}")

    for order in itertools.permutations(dump_files):
        ledger = create_copy()
        ledger.run_command("restore", order[0], "--unverified-keys=keep")
        for dump_file in order[1:]:
            method, state = generator.choice(RESTORE_METHODS), read_state(ledger)
            if steps:
                with edit_union(steps.pop(), generator.choice(FAILURES) + " &"), \
                        pytest.raises(OSError, match="disk_full|terminating|closed the conn"):
                    restore_dump(ledger, dump_file, method, create_copy, "keep")
                assert read_state(ledger) == state
            ledger = restore_dump(ledger, dump_file, method, create_copy, "keep")
        run_query(ledger, "SELECT end_without_owner(streams) FROM streams WHERE ended_at IS NULL")
        run_query(ledger, "SELECT delete_content('0', 2000), purge_deleted_outputs(2000)")
        states.append(read_state(ledger))

    assert not steps
    history.check_state(states[0])
    assert states == [states[0]] * len(states)
