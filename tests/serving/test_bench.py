"""`moeserve bench` against a running cluster. No test depends on the machine's speed."""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.program import REPOSITORY_ROOT, run_moeserve, wait_until

LIGHT_LOAD = ["--rate=10", "--duration=1", "--prompt-mean=40", "--output-mean=6"]


def run_bench(*arguments):
    return json.loads(run_moeserve("bench", "--json", *arguments).stdout)


def get_cluster_flag(cluster):
    return f"--cluster={cluster.description_file}"


def write_trace(directory, *requests):
    defaults = {"arrival_s": 0, "tenant": 0, "prompt": [300, 301, 302], "max_tokens": 8}
    path = directory / "trace.jsonl"
    path.write_text("".join(json.dumps(defaults | request) + "\n" for request in requests))
    return f"--trace={path}"


def assert_all_tokens_verified(report):
    assert report["violations"] == []
    assert report["checks"]["tokens_verified"] == report["checks"]["tokens_received"] > 0


@pytest.mark.parametrize("workload", [
    "peak", "bursty", "open-ended", "chat", "structured", "non-streaming"])
def test_workload_is_verified(cluster, workload):
    report = run_bench(get_cluster_flag(cluster), f"--workload={workload}", "--seed=1", *LIGHT_LOAD)

    assert_all_tokens_verified(report)
    assert report["server_cores"] == len(os.sched_getaffinity(0))
    assert report["server"]["model_expert_bytes"] > 0
    assert not report["passed"] and not report["conditions"]["measured_60_s"]


def test_turns_of_a_conversation_wait_for_each_other_and_are_reused(cluster, tmp_path):
    turn = {"conversation": 5}
    trace_flag = write_trace(tmp_path, turn | {"prompt": list(range(2000, 2100))}, turn, turn)

    report = run_bench(get_cluster_flag(cluster), trace_flag, "--duration=3")

    assert_all_tokens_verified(report)
    assert report["checks"]["billed_expert_calls"] == 4 * (23 * (99 + 3 + 3) + 24 * 3 * 8)


def test_billed_calls_equal_executed_calls(start_cluster):
    cluster = start_cluster(expert_hosts=1)

    checks = run_bench(get_cluster_flag(cluster), "--concurrency=2", *LIGHT_LOAD[1:])["checks"]

    assert checks["billed_expert_calls"] == checks["executed_expert_calls"] > 0


def test_trace_with_cancellation_and_slow_reader(cluster, temporary_directory):
    trace = write_trace(temporary_directory, {"max_tokens": 500, "cancel_after_tokens": 3},
                        {"tenant": 1, "read_delay_ms": 20})

    report = run_bench(get_cluster_flag(cluster), trace)

    assert_all_tokens_verified(report)
    assert report["checks"]["tokens_received"] == 3 + 8


def test_tokens_of_another_model_fail_the_run(cluster, temporary_directory):
    model_flag = f"--model-dir={temporary_directory / 'model'}"
    run_moeserve("model", "generate", "--preset=tiny", "--seed=2", model_flag)

    result = run_moeserve("bench", get_cluster_flag(cluster), model_flag,
                          write_trace(temporary_directory, {}), check=False)

    assert result.returncode == 1
    assert "position 0" in result.stderr


def test_resumes_on_another_gateway(start_cluster, temporary_directory):
    cluster = start_cluster(gateways=2, no_restart=True)
    trace = write_trace(temporary_directory, *[{"max_tokens": 2000}] * 2)

    with ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, get_cluster_flag(cluster), trace, "--resume")
        wait_until(lambda: run.done() or cluster.sum_counter("gateway", "stream_count") == 2,
                   "both streams")
        os.kill(cluster.get_pids("gateway")[1], signal.SIGKILL)
    report = run.result()

    assert_all_tokens_verified(report)
    assert report["checks"]["resumes"] > 0
    assert report["checks"]["tokens_received"] == 4000


def test_shards_merge_into_the_whole_trace(cluster, temporary_directory):
    workload = ["--seed=3", "--tenants=2", *LIGHT_LOAD]
    trace_file = temporary_directory / "trace.jsonl"
    run_bench(f"--write-trace={trace_file}", *workload)
    arrivals = [json.loads(line)["arrival_s"] for line in trace_file.read_text().splitlines()]
    result_files = [temporary_directory / f"{index}.json" for index in range(2)]
    flags = [get_cluster_flag(cluster), f"--start-time={time.time() + 8}", *workload]

    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda index: run_bench(
            f"--shard={index}/2", f"--write-result={result_files[index]}", *flags), range(2)))
    report = run_bench("--merge", *result_files)

    assert_all_tokens_verified(report)
    assert report["requests"] == sum(0.5 <= arrival < 1.5 for arrival in arrivals)
    assert sum(second["arrivals"] for second in report["time_series"]) == len(arrivals)


def test_drives_any_openai_server_without_verification(cluster):
    description = cluster.read_description()

    report = run_bench("--url", *description["gateways"], "--routing=tenant", "--seed=4",
                       f"--api-key={description['tenants'][0]['api_key']}", *LIGHT_LOAD)

    assert report["checks"]["tokens_received"] > 0
    assert report["checks"]["tokens_verified"] == 0


def test_plots_read_a_report(cluster, temporary_directory):
    report_file = temporary_directory / "report.json"
    report_file.write_text(json.dumps(run_bench(get_cluster_flag(cluster), *LIGHT_LOAD)))
    plot_file = temporary_directory / "plot.svg"

    for plot in [["latency", "--series", "my label", report_file],
                 ["gaps", report_file, "--event", "1", "my label"]]:
        subprocess.run([sys.executable, REPOSITORY_ROOT / "tools/plot_bench.py", *plot,
                        f"--output={plot_file}"], check=True)

        assert "my label" in plot_file.read_text()


def test_scenario_reports_targets_and_leaves_no_cluster(temporary_directory):
    report = run_bench("--scenario=quiet-night", "--preset=tiny", "--time-scale=0.01",
                       "--block-sizes=64", "--prompt-mean=20", "--output-mean=4",
                       "--tenants=2", f"--work-dir={temporary_directory}")

    assert_all_tokens_verified(report)
    assert [target["limit"] for target in report["targets"]] == ["<= 0.5", ">= 1"]
    assert not list(temporary_directory.rglob("cluster.json"))


def test_long_streams_are_disconnected_and_verified(temporary_directory):
    report = run_bench("--scenario=long-streams", "--select=chats", "--preset=tiny", "--seed=1",
                       "--time-scale=0.01", "--tenants=1", f"--work-dir={temporary_directory}")

    assert_all_tokens_verified(report)
    assert "good" not in report["figures"]["500 chats"]["flooding"]
    assert [target["limit"] for target in report["targets"]] == [">= 0.99"]


def test_overload_with_a_low_rate_compares_with_its_highest_goodput(temporary_directory):
    report = run_bench("--scenario=overload", "--preset=tiny", "--seed=1", "--rate=10",
                       "--time-scale=0.02", "--prompt-mean=20", "--output-mean=4", "--tenants=2",
                       f"--work-dir={temporary_directory}")

    ratios = [target["measured"] for target in report["targets"]
              if target["target"].endswith("goodput over peak")]
    assert len(ratios) == 3 and max(ratios) <= 1


NOISY_PAIR = ["--scenario=noisy-tenant", "--select=ordinary, trace 2", "--preset=tiny",
              "--time-scale=0.02", "--rate=20", "--seed=1", "--prompt-mean=20", "--output-mean=4",
              "--tenants=2"]


def test_noisy_tenant_reports_the_ratios_of_a_pair(temporary_directory):
    report = run_bench(*NOISY_PAIR, f"--work-dir={temporary_directory}")

    assert_all_tokens_verified(report)
    baseline, flood = "ordinary, trace 2, at quota", "ordinary, trace 2, defense on"
    assert [case["case"] for case in report["cases"]] == [flood, baseline]
    assert report["reports"][flood]["requests"] > 5 * report["reports"][baseline]["requests"]
    figures = report["figures"]
    expected_ratio = figures[flood]["others_ttft_p99_ms"] / figures[baseline]["others_ttft_p99_ms"]
    assert figures["ordinary, trace 2, ratios"]["others_ttft_p99"] == pytest.approx(expected_ratio)
    assert report["targets"][0]["measured"] == pytest.approx(expected_ratio)
    assert not list(temporary_directory.rglob("cluster.json"))


def test_noisy_tenant_reports_a_cluster_that_cannot_start():
    result = run_moeserve("bench", *NOISY_PAIR, "--up-flag=--no-such-flag", check=False)

    assert result.returncode == 1
    assert "--no-such-flag" in result.stderr


@pytest.mark.parametrize("flag, message", [("--workload=busy", "--workload"),
                                           ("--rate=-1", "--rate"),
                                           ("--cores=3-1", "--cores"),
                                           ("--url=ftp://127.0.0.1", "ftp://127.0.0.1"),
                                           ("--json", "--cluster")])
def test_error_names_the_mistake(flag, message):
    result = run_moeserve("bench", flag, check=False)

    assert result.returncode != 0
    assert message in result.stderr
