"""Compares a ledger with a model over a seeded sequence of faults, backups and restores.
MOESERVE_BACKUP_SEED selects another sequence, and MOESERVE_FAILOVER_ROUNDS a longer one."""

import os
import random

import pytest

from harness.backups import run_backed_up_ledger
from harness.deployment import try_get_json
from harness.namespaces import can_create_hosts
from harness.program import wait_until

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

ROUND_COUNT = 3


class Model:
    """A restore returns the marker of its target time, and keeps all bills and keys."""

    def __init__(self, ledger, generator):
        self.ledger = ledger
        self.generator = generator
        self.bills = {}
        self.key_ids = self.fetch_key_ids()
        self.marker = 1
        self.snapshots = {}  # The markers by time.

    def fetch_key_ids(self):
        return {key["key_id"] for key in self.ledger.call_admin("GET", "acme/keys")["data"]}

    def add_key(self, revoke_others=False):
        key = self.ledger.call_admin("POST", "acme/keys", {"revoke_others": revoke_others}, 201)
        self.key_ids = (set() if revoke_others else self.key_ids) | {key["key_id"]}
        self.ledger.client = self.ledger.deployment.make_client(key["api_key"])
        wait_until(lambda: try_get_json(self.ledger.client, "/v1/usage"), "the new key")

    def rotate_key(self):
        self.add_key(revoke_others=True)

    def send_load(self):
        self.bills = self.bills | self.ledger.complete_requests(self.generator.randint(1, 3))
        self.marker = len(self.snapshots) + 2
        self.ledger.set_marker(self.marker)
        self.snapshots[self.ledger.mark_time()] = self.marker

    def restore(self):
        target_time = self.generator.choice([None, *self.snapshots])
        print(f"restore to {target_time} of {list(self.snapshots)}")
        self.ledger.restore(*[f"--time={target_time}"] * bool(target_time))
        self.marker = self.snapshots.get(target_time, self.marker)
        assert self.ledger.fetch_marker() == self.marker
        assert self.ledger.fetch_bills() == self.bills
        assert self.fetch_key_ids() == self.key_ids
        self.add_key()
        assert self.ledger.client.get_json("/v1/usage")["expert_calls"] == sum(self.bills.values())


def test_restores_match_the_model():
    generator = random.Random(int(os.environ.get("MOESERVE_BACKUP_SEED", 1)))
    with run_backed_up_ledger() as ledger:
        model = Model(ledger, generator)
        operations = [model.add_key, model.rotate_key, ledger.take_backup, ledger.switch_over,
                      ledger.restart_primary_after_crash]
        for _ in range(ROUND_COUNT):
            for operation in generator.sample(operations, 3):
                print(operation.__name__)
                model.send_load()
                operation()
            model.send_load()
            model.restore()


def test_restores_match_the_model_after_failovers_while_the_repository_is_down():
    generator = random.Random(int(os.environ.get("MOESERVE_BACKUP_SEED", 1)))
    with run_backed_up_ledger() as ledger:
        model = Model(ledger, generator)
        [repository] = ledger.repositories

        def promote_clone():
            ledger.switch_over(ledger.replace_standby())

        operations = [model.rotate_key, ledger.take_backup, ledger.fail_over, promote_clone]
        for _ in range(int(os.environ.get("MOESERVE_FAILOVER_ROUNDS", 1))):
            for operation in generator.sample(operations, len(operations)):
                is_down = operation != ledger.take_backup and generator.random() < 0.75
                print(operation.__name__, "without a repository" * is_down)
                repository.chmod(0o000 if is_down else 0o777)
                model.send_load()
                ledger.write_wal_segments(generator.randint(1, 2))
                operation()
            model.send_load()
            repository.chmod(0o777)
            model.restore()
