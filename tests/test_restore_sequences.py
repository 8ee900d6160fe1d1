"""Compares the bills with a model over seeded sequences of requests, maintenance, dumps and
restores on two ledgers. The model knows every request, even after retention has deleted its record.
MOESERVE_BACKUP_SEED selects other sequences."""

import collections
import copy
import dataclasses
import itertools
import os
import random
import time

import pytest

from test_later_changes import carry_changes, load_dump
from test_restore_bills import CALLS_PER_TOKEN, PROMPT_CALLS, run_query
from wal_replay import RestoreError

SEED = int(os.environ.get("MOESERVE_BACKUP_SEED", 1))
ROUND_COUNT = 14
TENANTS = ["acme", "beta"]
REFUSAL = "whose records are past retention"
Adjustment = collections.namedtuple("Adjustment", "tenant created_time posting_time usage")


@dataclasses.dataclass
class Request:
    tenant: str
    created_time: int
    prompt_tokens: int
    token_count: int = 0
    billed_tokens: int | None = None
    is_running: bool = True
    has_record: bool = True


@dataclasses.dataclass
class Model:
    identity: str
    requests: dict = dataclasses.field(default_factory=dict)
    adjustments: list = dataclasses.field(default_factory=list)
    final_time: int = 0
    detail_start: int = 0


def round_time(unix_time, detail_start):
    return unix_time // 900 * 900 if unix_time < detail_start else unix_time


def count_calls(token_count):
    return PROMPT_CALLS + CALLS_PER_TOKEN * token_count if token_count else 0


def sum_bills(requests):
    bills = [(1, request.prompt_tokens, 0, request.billed_tokens,
              count_calls(request.billed_tokens))
             for request in requests if request.billed_tokens is not None]
    return tuple(map(sum, zip([0] * 5, *bills)))


def list_records(requests):
    return {request_id: (request.billed_tokens, request.token_count, request.is_running)
            for request_id, request in requests.items() if request.has_record}


def group_requests(model, detail_start):
    buckets = collections.defaultdict(dict)
    for request_id, request in copy.deepcopy(model.requests).items():
        start_time = round_time(request.created_time, detail_start)
        buckets[request.tenant, start_time][request_id] = request
    return buckets


def subtract_usage(usage, *parts):
    return tuple(total - sum(counts) for total, *counts in zip(usage, *parts))


def sum_delivered_calls(requests):
    return sum(count_calls(request.token_count) for request in requests.values())


def merge_bucket(kept, dumped, is_same_ledger):
    """Returns the expected requests, and whether the restore must be refused."""
    if kept and dumped and not all(
            request.has_record for request in [*kept.values(), *dumped.values()]):
        larger = max(kept, dumped, key=sum_delivered_calls)
        return larger, kept.keys() != dumped.keys() and not (is_same_ledger and larger is kept)
    merged = dumped | kept
    for request_id in kept.keys() & dumped.keys():
        copies = kept[request_id], dumped[request_id]
        merged[request_id] = dataclasses.replace(
            max(copies, key=lambda request: request.token_count),
            billed_tokens=max(request.billed_tokens or 0 for request in copies) or None)
    return merged, False


def fetch_records(ledger):
    return {request_id: tuple(record) for request_id, *record in run_query(ledger, """
        SELECT id, billed_tokens, greatest(billed_tokens, length(tokens || recent_tokens) / 4),
               status = 'running' FROM requests LEFT JOIN streams USING (id)
        UNION ALL SELECT id, billed_tokens, billed_tokens, false FROM archived_requests""")}


def fetch_bills(ledger):
    """Returns the usage by tenant and creation time, wherever it is posted."""
    return {(name, start_time): tuple(usage) for name, start_time, *usage in run_query(ledger, """
        SELECT roll_up_usage();
        SELECT name, round_period_bound(unix_time), sum(sign * requests), sum(sign * prompt_tokens),
               sum(sign * cached_tokens), sum(sign * completion_tokens), sum(sign * expert_calls)
        FROM (SELECT 1 AS sign, start_time AS unix_time, *, 0 FROM usage_rollups
              WHERE span_seconds = CASE WHEN start_time < (SELECT start_time FROM usage_detail)
                                        THEN 900 ELSE 1 END
              UNION ALL SELECT -1, start_time, 0, * FROM usage_adjustments
              UNION ALL SELECT 1, created_time, 0, * FROM usage_adjustments) AS parts
          JOIN tenants ON id = tenant_id GROUP BY 1, 2""") if any(usage)}


def fetch_periods(ledger, bounds):
    """Returns each tenant's usage between adjacent `bounds`."""
    return {(name, start_time): tuple(count or 0 for count in usage)
            for name, start_time, *usage in run_query(ledger, f"""
        SELECT name, low, usage.*
        FROM tenants, unnest(ARRAY{bounds[:-1]}::bigint[], ARRAY{bounds[1:]}::bigint[])
          AS periods (low, high), get_usage(id, low, high) AS usage""")}


class Scenario:
    def __init__(self, create_ledger, output_directory, generator):
        self.create_ledger, self.output_directory = create_ledger, output_directory
        self.generator, self.counter = generator, itertools.count()
        # In the future, so that an adjustment is posted at the ledger's final_time.
        self.current_time = (int(time.time()) // 86400 + 3) * 86400 - 3000
        self.period_bounds, self.dumps = {0}, []

    def create_member(self):
        model = Model(f"n{next(self.counter)}")
        ledger = self.create_ledger(model.identity)
        for name in TENANTS:
            ledger.run_command("tenant", "create", name)
        return ledger, model

    def run_requests(self, ledger, model):
        generator, statements = self.generator, []
        for _ in range(generator.randint(1, 3)):
            request_id = f"cmpl-{1000 * self.current_time:012x}{next(self.counter):020x}"
            request = model.requests[request_id] = Request(
                generator.choice(TENANTS), self.current_time + generator.randrange(2),
                generator.randrange(2, 100000))
            statements.append(f"""
                SELECT accept_requests(1, '{{{request_id}}}', '{{1}}', ARRAY[id],
                  '{{{request.created_time}}}', '{{1}}', '{{1}}', '{{{request.prompt_tokens}}}',
                  '{{0}}', '{{{PROMPT_CALLS}}}', '{{{CALLS_PER_TOKEN}}}', '{{NULL}}', '{{a}}',
                  '{{a}}', NULL) FROM tenants WHERE name = '{request.tenant}'""")
        for request_id, request in sorted(model.requests.items()):
            if not request.has_record or not request.is_running and generator.random() > 0.1:
                continue
            request.token_count += generator.randint(1, 9)
            has_ended = not request.is_running or generator.random() < 0.4
            status = "failed" if request.is_running and has_ended else "NULL"
            statements.append(f"""
                SELECT record_progress('{{{request_id}}}', '{{1}}', '{{0}}',
                  '{{{"abcd" * request.token_count}}}', '{{{status}}}', '{{a}}', '{{a}}')""")
            if has_ended:
                previous_bill = sum_bills([request])
                request.is_running, request.billed_tokens = False, request.token_count
                if request.created_time < model.final_time:
                    model.adjustments.append(Adjustment(
                        request.tenant, request.created_time, model.final_time,
                        subtract_usage(sum_bills([request]), previous_bill)))
        run_query(ledger, ";".join(statements))

    def run_maintenance(self, ledger, model, detail_seconds, retention_seconds):
        def format_interval(seconds):
            return f"make_interval(secs => extract(epoch FROM now()) - {now - seconds}.5)"

        now = self.current_time
        run_query(ledger, f"""
            SELECT maintain_ledger('1 day', '0', {format_interval(detail_seconds)},
                                   {format_interval(10)});
            SELECT maintain_archive({format_interval(0)}, {format_interval(retention_seconds)}, '0')
            """)
        model.final_time, model.detail_start = now - 10, (now - detail_seconds) // 900 * 900
        self.period_bounds.add(model.final_time)
        for request in model.requests.values():
            if not request.is_running and request.created_time < now - retention_seconds:
                request.has_record = False

    def take_dump(self, ledger, model):
        dump_file = self.output_directory / f"{len(self.dumps)}.dump"
        ledger.run_command("backup", dump_file)
        self.dumps.append((dump_file, copy.deepcopy(model)))

    def restore_dump(self, ledger, model):
        """Returns the restored ledger, and updates `model`."""
        dump_file, dumped = copy.deepcopy(self.generator.choice(self.dumps[-8:]))
        is_same_ledger = dumped.identity == model.identity
        bounds = sorted(bound for bound in self.period_bounds
                        if dumped.final_time <= bound <= model.final_time)
        final_usage = fetch_periods(ledger, bounds)

        if is_same_ledger and self.generator.random() < 0.4:
            target = load_dump(self.create_ledger(f"n{next(self.counter)}"), dump_file)
            try:
                carry_changes(ledger, target, "keep", dumped.final_time)
                ledger, error = target, ""
            except RestoreError as refusal:
                error = str(refusal)
        else:
            result = ledger.run_command("restore", dump_file, "--unverified-keys=keep", check=False)
            error = result.stderr if result.returncode else ""

        requests, adjustments, is_refused = merge_models(model, dumped)
        if is_refused:
            assert REFUSAL in error
        else:
            assert not error
            model.requests, model.adjustments = requests, adjustments
        if error or is_same_ledger:
            assert fetch_periods(ledger, bounds) == final_usage
        return ledger


def merge_adjustments(kept, dumped, merged, is_same_ledger, first_time):
    """Returns the adjustments of one bucket, and the usage that needs another. `kept` and `dumped`
    are (requests, adjustments). `first_time` is the end of the dump's final periods."""
    def subtract_adjustments(requests, adjustments):
        return subtract_usage(sum_bills(requests.values()), *(row.usage for row in adjustments))

    if is_same_ledger:
        adjustments = [row for row in dumped[1] if row.posting_time < first_time]
        adjustments += [row for row in kept[1] if row.posting_time >= first_time]
        is_later = any(request.created_time >= first_time for request in merged.values())
        period_usage = subtract_adjustments(*(kept if is_later else dumped))
    else:
        rows = collections.Counter(kept[1]) | collections.Counter(dumped[1])
        adjustments = list(rows.elements())
        period_usage = map(max, subtract_adjustments(*kept), subtract_adjustments(*dumped),
                           subtract_adjustments(merged, adjustments))
    return adjustments, subtract_usage(subtract_adjustments(merged, adjustments), period_usage)


def merge_models(model, dumped):
    """Returns the expected requests and adjustments, and whether the restore must be refused."""
    def list_adjustments(side, key):
        return [row for row in side.adjustments
                if (row.tenant, round_time(row.created_time, model.detail_start)) == key]

    is_same_ledger = dumped.identity == model.identity
    first_time = round_time(dumped.final_time, model.detail_start) if is_same_ledger else 0
    kept_buckets, dumped_buckets = (
        group_requests(side, model.detail_start) for side in (model, dumped))
    requests, adjustments, is_refused = {}, [], False
    for key in kept_buckets.keys() | dumped_buckets.keys():
        kept_rows = list_adjustments(model, key)
        merged, rows = dumped_buckets[key], list_adjustments(dumped, key)
        last_posting_time = max([key[1], *(row.posting_time for row in kept_rows)])
        if key[1] < model.final_time and last_posting_time >= first_time:
            merged, has_conflict = merge_bucket(kept_buckets[key], merged, is_same_ledger)
            is_refused |= has_conflict
        if key[1] < model.final_time:
            rows, usage = merge_adjustments(
                (kept_buckets[key], kept_rows), (dumped_buckets[key], rows), merged,
                is_same_ledger, first_time)
            if any(usage):
                rows.append(Adjustment(*key, model.final_time, usage))
        requests |= merged
        adjustments += rows
    return requests, adjustments, is_refused


def check_ledger(ledger, model):
    assert fetch_records(ledger) == list_records(model.requests)
    assert fetch_bills(ledger) == {
        key: bills for key, requests in group_requests(model, model.detail_start).items()
        if any(bills := sum_bills(requests.values()))}
    assert sorted(run_query(ledger, """
        SELECT name, created_time, start_time, requests, prompt_tokens, cached_tokens,
               completion_tokens, expert_calls FROM usage_adjustments JOIN tenants ON id = tenant_id
        """)) == sorted((*row[:3], *row.usage) for row in model.adjustments)
    assert fetch_periods(ledger, [0, 1 << 32]) == {(name, 0): sum_bills(
        request for request in model.requests.values() if request.tenant == name)
        for name in TENANTS}


@pytest.mark.parametrize("ledger_count", [1, 2])
@pytest.mark.parametrize("detail_seconds, retention_seconds", [
    (86400, 86400), (100, 86400), (100, 100)], ids=["recent", "rounded", "expired"])
def test_restores_bill_each_request_once(
        create_ledger, tmp_path, ledger_count, detail_seconds, retention_seconds):
    generator = random.Random(f"{SEED} {ledger_count} {detail_seconds} {retention_seconds}")
    scenario = Scenario(create_ledger, tmp_path, generator)
    members = [scenario.create_member() for _ in range(ledger_count)]

    for _ in range(ROUND_COUNT):
        index = generator.randrange(ledger_count)
        if index == 1 and generator.random() < 0.3:
            members[index] = scenario.create_member()
        ledger, model = members[index]
        for _ in range(generator.randint(1, 2)):
            scenario.run_requests(ledger, model)
            scenario.take_dump(ledger, model)
            scenario.current_time += generator.choice([0, 5, 20, 200, 900])
            scenario.run_maintenance(ledger, model, detail_seconds, retention_seconds)
        scenario.run_requests(ledger, model)
        check_ledger(ledger, model)

        ledger = scenario.restore_dump(ledger, model)

        check_ledger(ledger, model)
        members[index] = ledger, model
