"""Checks that a final request keeps its larger bill, over seeded sequences of dumps and restores.
MOESERVE_BACKUP_SEED selects other sequences."""

import copy
import random
import time

import pytest

from test_later_changes import carry_changes, load_dump
from test_restore_bills import (accept_request, bill_tokens, check_bills, fetch_usage,
                                finalize_periods, run_query)
from test_restore_sequences import (SEED, Adjustment, Model, Request, merge_models, subtract_usage,
                                    sum_bills)

ROUND_COUNT = 10


def get_token_counts(model):
    return {request_id: request.billed_tokens for request_id, request in model.requests.items()}


class Scenario:
    def __init__(self, create_ledger, output_directory, method):
        self.create_ledger, self.output_directory = create_ledger, output_directory
        self.method, self.generator = method, random.Random(SEED)
        # In the future, so that adjustments are posted there.
        self.final_time = int(time.time()) + 86400
        self.request_count, self.dumps = 0, []
        self.replace_ledger("first")

    def replace_ledger(self, name):
        self.ledger, self.model = self.create_ledger(name), Model(name)
        self.ledger.run_command("tenant", "create", "acme")
        self.foreign_restore_time = 0  # The final_time at the last restore of a foreign dump.

    def advance_final_time(self, seconds):
        self.model.final_time = self.final_time = self.final_time + seconds
        finalize_periods(self.ledger, self.final_time)

    def raise_bill(self, request_id):
        request = self.model.requests[request_id]
        previous_bill = sum_bills([request])
        request.token_count += self.generator.randint(1, 9)
        request.billed_tokens = request.token_count
        bill_tokens(self.ledger, request_id, request.token_count)
        if request.created_time < self.model.final_time:
            self.model.adjustments.append(Adjustment(
                "acme", request.created_time, self.final_time,
                subtract_usage(sum_bills([request]), previous_bill)))

    def run_round(self, round_index, candidate_count):
        """Takes two dumps. Before each, it bills two of the `candidate_count` newest requests."""
        requests = self.model.requests
        for _ in range(2):
            for _ in range(2):
                request_id = f"request-{self.request_count}"
                self.request_count += 1
                requests[request_id] = Request("acme", self.final_time + 1, prompt_tokens=2)
                accept_request(self.ledger, request_id, self.final_time + 1)
            request_ids = sorted(requests, key=lambda key: requests[key].created_time)
            for request_id in self.generator.sample(request_ids[-candidate_count:], 2):
                self.raise_bill(request_id)
            dump_file = self.output_directory / f"{len(self.dumps)}.dump"
            self.ledger.run_command("backup", dump_file)
            self.dumps.append((dump_file, copy.deepcopy(self.model)))
        if self.method == "new_ledger" and round_index % 3 == 1:
            self.replace_ledger(f"new{round_index}")

    def check_restore(self, dumps):
        """Restores a random one of `dumps`."""
        dump_file, dumped = self.generator.choice(dumps)
        model, final_usage = self.model, fetch_usage(self.ledger, self.final_time)
        dumped_counts = get_token_counts(dumped)
        larger_counts = dumped_counts | {
            request_id: count for request_id, count in get_token_counts(model).items()
            if model.requests[request_id].created_time < self.final_time
            and (count or 0) >= (dumped_counts.get(request_id) or 0)}

        if self.method == "point_in_time":
            latest = self.ledger
            self.ledger = load_dump(self.create_ledger(f"target{len(self.dumps)}"), dump_file)
            carry_changes(latest, self.ledger, start_time=run_query(
                self.ledger, "SELECT final_time FROM usage_detail")[0][0])
        else:
            self.ledger.run_command("restore", dump_file, "--unverified-keys=keep")

        requests, model.adjustments, _ = merge_models(model, dumped)
        # merge_models() iterates over a set, whose order must not change the sequence.
        model.requests = {key: requests[key] for key in larger_counts if key in requests}
        expected_counts = get_token_counts(model)
        check_bills(self.ledger, expected_counts)
        is_same_ledger = dumped.identity == model.identity
        if not is_same_ledger:
            self.foreign_restore_time = self.final_time
        undoes_foreign_dump = is_same_ledger and dumped.final_time < self.foreign_restore_time
        if not undoes_foreign_dump:
            assert {key: expected_counts.get(key) for key in larger_counts} == larger_counts
            assert not is_same_ledger or fetch_usage(self.ledger, self.final_time) == final_usage


@pytest.fixture(params=["dump", "point_in_time", "new_ledger"])
def scenario(request, create_ledger, tmp_path):
    return Scenario(create_ledger, tmp_path, request.param)


def test_a_final_request_keeps_the_larger_of_its_bills(scenario):
    for round_index in range(ROUND_COUNT):
        scenario.run_round(round_index, candidate_count=6)
        scenario.advance_final_time(scenario.generator.randint(1, 2))
        scenario.check_restore(scenario.dumps[-5:])


def test_a_return_to_a_discarded_branch_keeps_the_larger_bills(scenario):
    scenario.advance_final_time(0)
    for round_index in range(ROUND_COUNT):
        scenario.run_round(round_index, candidate_count=4)
        scenario.advance_final_time(1 + round_index % 2)
        # Every second round can return to the branch that the round before has discarded.
        scenario.check_restore(scenario.dumps[-3:-1] if round_index % 2 else scenario.dumps[-5:-1])
