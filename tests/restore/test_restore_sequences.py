"""No seeded sequence of requests, maintenance, revocations, dumps, losses and restores lowers a
bill, changes a final period, revives a key or bills a position twice. The model knows every
request, even after retention has deleted its record. MOESERVE_BACKUP_SEED selects others."""

import copy
import dataclasses
import itertools
import os
import random
import time

import pytest

from harness.ledger_copies import (EMPTY_LEDGER, RESTORE_METHODS, count_calls, format_accept,
                                   format_progress, restore_dump, run_query)

SEED = int(os.environ.get("MOESERVE_BACKUP_SEED", 1))
ROUND_COUNT = 14
TENANTS = ["acme", "beta"]
END_OF_TIME = 1 << 32


@dataclasses.dataclass
class Model:
    """What one copy of the ledger has learned. A restore takes the union of two."""
    token_counts: dict = dataclasses.field(default_factory=dict)  # By request id.
    revoked_ids: set = dataclasses.field(default_factory=set)

    def unite(self, other):
        for request_id, count in other.token_counts.items():
            self.token_counts[request_id] = max(count, self.token_counts.get(request_id, 0))
        self.revoked_ids |= other.revoked_ids


class Scenario:
    def __init__(self, create_ledger, output_directory, generator):
        self.output_directory, self.generator = output_directory, generator
        self.counter = itertools.count()
        self.create_target = lambda: create_ledger(f"n{next(self.counter)}")
        self.ledger, self.model = self.create_target(), Model()
        for name in TENANTS:
            self.ledger.run_command("tenant", "create", name)
        # In the future, so that an adjustment is posted at the ledger's final_time.
        self.current_time = (int(time.time()) // 86400 + 3) * 86400 - 3000
        self.requests, self.dumps, self.period_bounds = {}, [], {0, END_OF_TIME}
        self.detail_start = 0  # Earlier bounds are rounded to 900 s.

    def run_requests(self):
        generator, counts, statements = self.generator, self.model.token_counts, []
        records = self.fetch_records()
        for _ in range(generator.randint(1, 3)):
            request_id = f"cmpl-{1000 * self.current_time:012x}{next(self.counter):020x}"
            tenant, prompt_tokens = self.requests[request_id] = (
                generator.choice(TENANTS), generator.randrange(2, 100000))
            statements.append(format_accept(request_id, self.current_time + generator.randrange(2),
                                            tenant, prompt_tokens))
            records[request_id] = 0, True
        for request_id, (count, is_running) in sorted(records.items()):
            if is_running or generator.random() < 0.1:
                counts[request_id] = max(count, counts.get(request_id, 0)) + generator.randint(1, 9)
                status = "failed" if is_running and generator.random() < 0.4 else "NULL"
                statements.append(format_progress(request_id, counts[request_id], status))
        run_query(self.ledger, "".join(statements))

    def run_maintenance(self, detail_seconds, retention_seconds):
        def format_interval(seconds):
            return f"make_interval(secs => extract(epoch FROM now()) - {now - seconds}.5)"

        now = self.current_time
        run_query(self.ledger, f"""
            SELECT roll_up_usage(), delete_content('0', 2000),
                   delete_history({format_interval(detail_seconds)}, 2000);
            UPDATE usage_detail SET final_time = {now - 10};
            SELECT archive_requests(ARRAY(SELECT id FROM requests WHERE right(id, 1) < '8'));
            UPDATE archive_state SET retained_since = {now - retention_seconds};
            DELETE FROM archived_requests WHERE created_time < {now - retention_seconds};
            DELETE FROM requests WHERE created_time < {now - retention_seconds}
              AND id NOT IN (SELECT id FROM streams)""")
        self.detail_start = (now - detail_seconds) // 900 * 900
        self.period_bounds |= {now - 10, now // 900 * 900}

    def rotate_key(self):
        name = self.generator.choice(TENANTS)
        self.model.revoked_ids |= set(self.ledger.list_key_ids(name))
        self.ledger.run_command("tenant", "rotate-key", name)

    def take_dump(self):
        dump_file = self.output_directory / f"{len(self.dumps)}.dump"
        self.ledger.run_command("backup", dump_file)
        self.dumps.append((dump_file, copy.deepcopy(self.model)))

    def lose_ledger(self):
        dump_file, self.model = copy.deepcopy(self.generator.choice(self.dumps[-4:]))
        run_query(self.ledger, EMPTY_LEDGER)
        self.ledger.run_command("restore", dump_file, "--unverified-keys=keep")

    def check_restore(self):
        dump_file, dumped = self.generator.choice(self.dumps[-8:])
        [(final_time,)] = run_query(self.ledger, "SELECT final_time FROM usage_detail")
        total_usage = self.fetch_periods([0, END_OF_TIME])
        bounds = sorted(bound for bound in self.period_bounds if bound <= final_time
                        and (bound % 900 == 0 or bound >= self.detail_start))
        final_usage = self.fetch_periods(bounds)

        self.ledger = restore_dump(self.ledger, dump_file, self.generator.choice(RESTORE_METHODS),
                                   self.create_target, "keep")
        self.model.unite(dumped)

        assert self.fetch_periods(bounds) == final_usage
        for key, usage in self.fetch_periods([0, END_OF_TIME]).items():
            assert all(new >= old for new, old in zip(usage, total_usage[key]))
        for name in TENANTS:
            assert not self.model.revoked_ids & set(self.ledger.list_key_ids(name))

    def check_bills(self, is_provable):
        """Unless `is_provable`, a restore may name periods, and a bound for what they lack."""
        missing_calls = dict(run_query(self.ledger, """
            SELECT name, sum(max_missing_calls) FROM unproven_periods
              JOIN tenants ON tenants.id = tenant_id GROUP BY name"""))
        assert not (is_provable and missing_calls)
        records = self.fetch_records()
        counts = self.model.token_counts
        billed_counts = dict(run_query(self.ledger, """
            SELECT id, billed_tokens FROM requests
            UNION ALL SELECT id, billed_tokens FROM archived_requests"""))
        assert len(billed_counts) == len(records)
        for request_id, (count, is_running) in records.items():
            assert count <= counts[request_id]
            assert is_running or billed_counts[request_id] == count
        for (name, _), usage in self.fetch_periods([0, END_OF_TIME]).items():
            bills = [(1, self.requests[request_id][1], 0, count, count_calls(count))
                     for request_id, delivered_count in counts.items()
                     if self.requests[request_id][0] == name
                     and (count := billed_counts[request_id] if records.get(request_id, (0, 0))[1]
                          else delivered_count)]
            expected = tuple(map(sum, zip([0] * 5, *bills)))
            if name in missing_calls:
                assert all(actual <= bound for actual, bound in zip(usage, expected))
                assert expected[-1] - usage[-1] <= missing_calls[name]
            else:
                assert usage == expected

    def fetch_records(self):
        """Returns each request's token count, and whether it is running."""
        return {request_id: tuple(record) for request_id, *record in run_query(self.ledger, """
            SELECT id, greatest(billed_tokens, reported_tokens,
                                length(tokens || recent_tokens) / 4), status = 'running'
            FROM requests LEFT JOIN streams USING (id)
            UNION ALL SELECT id, billed_tokens, false FROM archived_requests""")}

    def fetch_periods(self, bounds):
        """Returns each tenant's usage between adjacent `bounds`."""
        return {(name, start_time): tuple(count or 0 for count in usage)
                for name, start_time, *usage in run_query(self.ledger, f"""
            SELECT name, low, usage.*
            FROM tenants, unnest(ARRAY{bounds[:-1]}::bigint[], ARRAY{bounds[1:]}::bigint[])
              AS periods (low, high), get_usage(id, low, high) AS usage""")}


@pytest.mark.parametrize("has_losses", [False, True], ids=["readable", "lost"])
@pytest.mark.parametrize("detail_seconds, retention_seconds", [
    (86400, 86400), (100, 86400), (100, 100)], ids=["recent", "rounded", "expired"])
def test_restores_bill_each_request_once(
        create_ledger, tmp_path, has_losses, detail_seconds, retention_seconds):
    generator = random.Random(f"{SEED} {has_losses} {detail_seconds} {retention_seconds}")
    scenario = Scenario(create_ledger, tmp_path, generator)
    is_provable = not has_losses or retention_seconds == 86400

    for _ in range(ROUND_COUNT):
        for _ in range(generator.randint(1, 2)):
            scenario.run_requests()
            scenario.take_dump()
            scenario.current_time += generator.choice([0, 5, 20, 200, 900])
            scenario.run_maintenance(detail_seconds, retention_seconds)
        if generator.random() < 0.5:
            scenario.rotate_key()
        if has_losses and generator.random() < 0.4:
            scenario.lose_ledger()
            if generator.random() < 0.7:
                scenario.run_maintenance(detail_seconds, retention_seconds)
        scenario.run_requests()
        scenario.check_bills(is_provable)

        scenario.check_restore()

        scenario.check_bills(is_provable)
