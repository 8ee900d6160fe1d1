"""Checks a recorded history against the promises of docs/guarantees.md. Exits 1 on a violation.

    PYTHONPATH=tests python3 -m faults.check --history-directory DIR --model-dir MODEL
"""

import argparse
import collections
import concurrent.futures
import gc
import itertools
import json
import sys
from pathlib import Path

from faults import ledger_checks, node_checks, quota_checks, stream_checks, time_checks
from faults.array_checks import add_array_references, check_arrays
from faults.cap_checks import check_capped_tenants
from faults.choice_checks import add_choice_references, check_choice_tenants
from faults.constraints import (check_json_outputs, check_tool_calls, flatten_reference,
                                list_json_outputs)
from faults.delivery_bounds import get_delivery_bounds
from faults.history import FaultLog, Request, read_requests
from faults.partial_body import read_token_bytes
from faults.prefix_checks import NextTurnCheck, PrefixCacheCheck
from faults.time_bounds import TimeBounds
from harness.program import run_reference

# Of the JSON bodies: about 2,000 short requests, or 130 long ones.
REFERENCE_BATCH_BYTES = 700000
EXAMPLES_PER_RULE = 3


class Checker:
    """`violations` maps each violated rule to its messages. `counts` shows what was exercised."""

    def __init__(self, run, has_time_bounds=False):
        self._run = run
        self._fault_log = FaultLog(run["faults"])
        self._bounds = (TimeBounds(self._fault_log, run["overloaded_seconds"], run["is_replicated"])
                        if has_time_bounds else None)
        self._prefix_check = PrefixCacheCheck()
        self._next_turn_check = NextTurnCheck(self._fault_log)
        self._usage_delay_check = ledger_checks.UsageDelayCheck()
        self._stream_quota_check = quota_checks.StreamQuotaCheck(self._fault_log)
        self._rows = collections.defaultdict(list)
        for index, tenant in enumerate(run["tenants"]):
            for row in tenant["rows"]:
                self._rows[index, row["seed"]].append(row)
        self.violations = collections.defaultdict(list)
        self.counts = collections.Counter()
        self._last_arrival_time = self._last_response_time = 0

    def _add_violations(self, violations, prefix=""):
        for rule, message in violations:
            self.violations[rule].append(prefix + message)

    def check_request(self, record, reference):
        request = Request(record, reference,
                          self._rows.pop((record["tenant"], record["index"]), []))
        self._prefix_check.add_request(request)
        self._next_turn_check.add_request(request)
        self._usage_delay_check.add_request(request)
        self._stream_quota_check.add_request(request)
        self._count_request(request)
        self._add_violations(itertools.chain(
            stream_checks.check_order(request), stream_checks.check_tokens(request),
            stream_checks.check_repeated_output(request),
            stream_checks.check_withheld_text(request), check_tool_calls(request),
            check_json_outputs(request.body, reference),
            stream_checks.check_endings(request, self._fault_log),
            stream_checks.check_statuses(request), stream_checks.check_cancellation(request),
            ledger_checks.check_rows(request, self._fault_log),
            ledger_checks.check_reports(request, self._fault_log),
            time_checks.check_request_times(self._bounds, request) if self._bounds else (),
            time_checks.check_suspension_time(self._bounds, request, self._run["suspensions"])
            if self._bounds and request.may_be_suspended else (),
            time_checks.check_unsuspension_time(self._bounds, request, self._run["active_periods"])
            if self._bounds and request.may_be_suspended else (),
            time_checks.check_keep_alive(self._bounds, request) if self._bounds else ()),
            f"request {request.index} ({request.behavior}): ")

    def _count_request(self, request):
        self._last_arrival_time = max(self._last_arrival_time, request.attempts[0].start_time)
        self._last_response_time = max(self._last_response_time,
                                       *(attempt.end_time for attempt in request.attempts))
        self.counts.update(requests=1, accepted=bool(request.request_id),
                           tokens=request.received_count)
        self.counts["validated JSON values"] += len(
            list_json_outputs(request.body, request.reference))
        if "tool_calls" in request.reference:
            self.counts["repeated or resumed tool calls"] += len(request.generations) > 1
        for response in request.attempts:
            outcome = response.error["code"] if response.error else response.ending
            self.counts[f"{response.kind} {response.status} {outcome}"] += 1
        for row in request.rows:
            least, most = get_delivery_bounds(request, row["id"], self._fault_log)
            self.counts.update({
                "tokens that may be unbilled": most - least,
                "unbilled tokens": most - row["usage"]["completion_tokens"],
                f"ledger {row['status']}": 1, "expert calls": row["usage"]["expert_calls"],
                "cached tokens": ledger_checks.get_cached_tokens(row["usage"]),
                "billed tokens": row["usage"]["completion_tokens"]})

    def check_run(self):
        """Call after the last request."""
        run = self._run
        self.counts["faults under load"] = sum(  # Only a scheduled fault has a seed.
            "seed" in fault
            for fault in self._fault_log.find_faults(run["start_time"], self._last_arrival_time))
        self.counts["hedges since the last restart"] = ledger_checks.sum_counter(
            run["status_after"], "orchestrator", "hedges_total")
        self.counts["failovers since the last restart"] = ledger_checks.sum_counter(
            run["status_after"], "gateway", "failovers_total")
        if run.get("worker_stop_count"):
            self.counts["stopped workers"] = run["worker_stop_count"]
        self.counts["highest percent of KV memory"] = max(
            [100 * resident_bytes // budget_bytes
             for _, resident_bytes, budget_bytes in run["kv_samples"] if budget_bytes], default=0)
        self.counts.update(run["kv_counters"])
        self._add_violations(ledger_checks.check_usage(run))
        self._add_violations(self._usage_delay_check.check(run["usage_samples"]))
        self._add_violations(node_checks.check_nodes(run))
        self._add_violations(self._prefix_check.check())
        self._add_violations(self._next_turn_check.check())
        if arrays := run.get("arrays"):
            self.counts["prompts of arrays"] = len(arrays["rows"])
            self._last_response_time = max([self._last_response_time, *(
                log["end_time"] for request in arrays["requests"] for log in request["exchanges"])])
            self._add_violations(check_arrays(arrays, self._fault_log))
        for name, check_tenants in [("capped_tenants", check_capped_tenants),
                                    ("choice_tenants", check_choice_tenants)]:
            if not (tenants := run.get(name)):
                continue
            self.counts.update(f"{name} {row['status']}"
                               for tenant in tenants for row in tenant["rows"])
            self.counts["tenants at their cap"] += sum(
                tenant["usage"]["expert_calls"] >= tenant["cap"] for tenant in tenants)
            self._last_response_time = max([self._last_response_time, *(
                log["end_time"] for tenant in tenants for request in tenant["requests"]
                for log in request["exchanges"])])
            self._add_violations(check_tenants(tenants, self._fault_log, self._bounds))
        self._add_violations(("unknown_row", f"no client sent {rows}")
                             for rows in self._rows.values())
        if self.counts["requests"] != run["request_count"] or not self.counts["accepted"]:
            self.violations["incomplete_history"].append(
                f"expected {run['request_count']} requests, some accepted; got {self.counts}")
        if self._fault_log.is_known:
            self._add_violations(quota_checks.check_rate_quotas(run))
        if run["faults"] == [] and run["is_uninterrupted"]:
            self._add_violations(ledger_checks.check_executed_calls(run))
        if self._bounds:
            # It counts against the cluster, so a run with long stalls needs more client processes.
            self._bounds.maximums["stall of a client process"] = max(
                [round(seconds, 3) for stalls in run["client_stalls"] for _, seconds in stalls],
                default=0)
            self._add_violations(time_checks.check_elections(self._bounds, run["leaders"]))
            self._add_violations(
                time_checks.check_release_times(self._bounds, run, self._last_response_time))
            self._add_violations(self._stream_quota_check.check(run["gateway_count"]))

    def make_report(self):
        return {"counts": dict(sorted(self.counts.items())),
                "longest_seconds": self._bounds and self._bounds.maximums,
                "violations": self.violations}


def split_into_batches(records):
    batch, byte_count = [], 0
    for record in records:
        batch.append(record)
        byte_count += len(json.dumps(record["body"]))
        if byte_count >= REFERENCE_BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
    yield batch


def add_references(records, model_directory):
    """Yields each record with the result of `moeserve reference`, which runs one batch ahead."""
    token_bytes = read_token_bytes(model_directory)

    def run_batch(batch):
        results = run_reference(model_directory, [record["body"] for record in batch])
        for result in results:
            result["token_bytes"] = [token_bytes[token] for token in result["token_ids"]]
            flatten_reference(result)
        return zip(batch, results)

    with concurrent.futures.ThreadPoolExecutor() as threads:
        futures = (threads.submit(run_batch, batch) for batch in split_into_batches(records))
        for future, _ in itertools.pairwise(itertools.chain(futures, [None])):
            yield from future.result()


def add_capped_references(tenants, model_directory):
    records = [record for tenant in tenants for record in tenant["requests"]]
    for record, reference in add_references(records, model_directory):
        record["reference"] = reference


def check_directory(directory, model_directory, has_time_bounds):
    """Writes report.json, prints a summary, and returns the exit status."""
    gc.set_threshold(1000000)  # The history has millions of objects, and no reference cycles.
    run = json.loads((directory / "run.json").read_text())
    if has_time_bounds and run["faults"] is None:
        sys.exit("--time-bounds needs the fault log that faults.run records")
    if "arrays" in run:
        add_array_references(run["arrays"]["requests"], model_directory)
    if "capped_tenants" in run:
        add_capped_references(run["capped_tenants"], model_directory)
    if "choice_tenants" in run:
        add_choice_references(run["choice_tenants"], model_directory)
    checker = Checker(run, has_time_bounds)
    for record, reference in add_references(read_requests(directory), model_directory):
        checker.check_request(record, reference)
    checker.check_run()
    report = checker.make_report()
    (directory / "report.json").write_text(json.dumps(report, indent=1))
    for name, value in (report["counts"] | (report["longest_seconds"] or {})).items():
        print(f"{name:50}{value:>12}")
    for rule, messages in checker.violations.items():
        print(f"VIOLATION {rule}, {len(messages)} times", *messages[:EXAMPLES_PER_RULE], sep="\n  ")
    print(sum(map(len, checker.violations.values())), "violations")
    return int(bool(checker.violations))


def add_check_arguments(parser):
    parser.add_argument("--time-bounds", action="store_true",
                        help="also check the time bounds; needs a machine with idle cores")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--history-directory", type=Path, required=True)
    parser.add_argument("--model-dir", type=Path, required=True)
    add_check_arguments(parser)
    arguments = parser.parse_args()
    return check_directory(arguments.history_directory, arguments.model_dir, arguments.time_bounds)


if __name__ == "__main__":
    sys.exit(main())
