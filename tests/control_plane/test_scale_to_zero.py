"""Expert hosts release their memory when idle, as measured from outside the process."""

import concurrent.futures
import contextlib
import os
import random
import re
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from harness.files import create_temporary_directory
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import NO_ADMISSION_LIMITS
from harness.program import run_moeserve, wait_until

MIB = 1 << 20
MAX_IDLE_BYTES = 32 * MIB
STANDARD_EXPERT_BYTES = 604e6


@pytest.fixture(scope="module")
def model_directory():
    with create_temporary_directory() as directory:
        run_moeserve("model", "generate", "--preset=standard", "--seed=1", "--model-dir", directory)
        yield directory


@pytest.fixture
def start_single_host(start_cluster, model_directory):
    """Returns a `standard` cluster whose only expert host has the given flags, and its pid."""
    def start(*flags, **options):
        cluster = start_cluster(preset="standard", model_dir=model_directory, expert_hosts=1,
                                expert_host_flag=list(flags), **options)
        return cluster, cluster.get_pids("expert-host")[0]
    return start


def make_body(seed, prompt_length=300):
    """Returns a request whose prompt spans all topics, so that it calls nearly every block."""
    generator = random.Random(seed)
    return {"prompt": [generator.randrange(3, 8192) for _ in range(prompt_length)],
            "max_tokens": 4, "temperature": 0, "ignore_eos": True}


def run_request(cluster, body):
    stream = cluster.make_client().open_stream(body).read_to_end()
    assert stream.is_done, stream.error
    return stream.token_ids


def read_memory_bytes(pid, field="VmRSS"):
    status = Path(f"/proc/{pid}/status").read_text()
    return 1024 * int(re.search(rf"{field}:\s+(\d+) kB", status)[1])


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def format_thread_times(pid):
    """Returns the CPU seconds of the process and its threads, for the output of a failure."""
    process = psutil.Process(pid)
    times = process.cpu_times()
    thread_seconds = [round(thread.user_time + thread.system_time, 2)
                      for thread in process.threads()]
    return f"user={times.user} system={times.system} threads={thread_seconds}"


def count_page_cache_bytes(model_directory):
    return int(subprocess.check_output(["fincore", "--bytes", "--noheadings", "--output=RES",
                                        model_directory / "experts.safetensors"]))


def wait_until_released(pid):
    wait_until(lambda: read_memory_bytes(pid) < MAX_IDLE_BYTES, "the release of all blocks")


def test_releases_all_memory_at_default_idle_timeout(start_single_host, model_directory):
    # An early release counts 60 s from a block's load, which precedes start_time.
    cluster, pid = start_single_host(controller_flag=["--no-early-release"])
    run_request(cluster, make_body(0))
    start_time = time.monotonic()
    run_request(cluster, make_body(1))
    end_time = time.monotonic()
    start_cpu_seconds = read_cpu_seconds(pid)

    while (remaining_seconds := start_time + 59 - time.monotonic()) > 0:
        print(f"{time.monotonic() - end_time:.1f} s: {format_thread_times(pid)}")
        time.sleep(min(remaining_seconds, 0.2 + (time.monotonic() - end_time) / 2))
    assert read_memory_bytes(pid) > 0.8 * STANDARD_EXPERT_BYTES
    assert read_cpu_seconds(pid) - start_cpu_seconds < 0.01 * (time.monotonic() - end_time)
    time.sleep(max(0, end_time + 61 - time.monotonic()))
    assert read_memory_bytes(pid) + count_page_cache_bytes(model_directory) < MAX_IDLE_BYTES


def test_default_cluster_is_idle_and_releases_all_memory(start_single_host, model_directory):
    cluster, pid = start_single_host()
    for seed in range(2):
        run_request(cluster, make_body(seed))
    end_time = time.monotonic()
    start_cpu_seconds = read_cpu_seconds(pid)

    time.sleep(59)
    assert read_cpu_seconds(pid) - start_cpu_seconds < 0.01 * (time.monotonic() - end_time), (
        format_thread_times(pid))
    time.sleep(max(0, end_time + 61 - time.monotonic()))
    assert read_memory_bytes(pid) + count_page_cache_bytes(model_directory) < MAX_IDLE_BYTES


def test_twenty_wake_cycles_leak_nothing(start_single_host):
    cluster, pid = start_single_host("--idle-timeout=0.3")
    bodies = [make_body(seed, prompt_length=30) for seed in range(20)]
    token_ids = []

    def run_cycles(cycle_bodies):
        """Returns the numbers of descriptors, and of threads once the host is idle."""
        for body in cycle_bodies:
            token_ids.append(run_request(cluster, body))
            wait_until_released(pid)
        descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
        time.sleep(2)  # After 1 s without calls, the compute threads stop and the heap is trimmed.
        return descriptor_count, len(os.listdir(f"/proc/{pid}/task"))

    early_counts = run_cycles(bodies[:3])
    early_bytes = read_memory_bytes(pid, "RssAnon")

    assert run_cycles(bodies[3:]) == early_counts
    assert token_ids == [result["token_ids"] for result in cluster.run_reference(bodies)]
    wait_until(lambda: read_memory_bytes(pid, "RssAnon") < early_bytes + 2 * MIB, "the heap",
               timeout=10)


def list_collapsing_threads(pid):
    """Returns the ids of the threads that are blocked in madvise(MADV_COLLAPSE)."""
    thread_ids = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if re.match(r"(28|233) \S+ 0x200000 0x19 ", (path / "syscall").read_text()):
                thread_ids.append(path.name)
    return thread_ids


def test_one_thread_collapses_huge_pages(start_single_host):
    """The event loop waits for each of them when it commits or releases a block."""
    cluster, pid = start_single_host()
    thread_ids = set()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(run_request, cluster, make_body(0, prompt_length=30))
        while not future.done():
            thread_ids.update(list_collapsing_threads(pid))
        future.result()
    deadline = time.monotonic() + 2  # A block is collapsed 1 s after its load.
    while time.monotonic() < deadline:
        thread_ids.update(list_collapsing_threads(pid))

    assert len(thread_ids) <= 1


def test_serves_model_larger_than_memory_budget(start_single_host, model_directory):
    budget = 100 * MIB
    cluster, pid = start_single_host(f"--memory-budget={budget}")
    bodies = [make_body(seed) for seed in range(4)]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        token_ids = list(executor.map(lambda body: run_request(cluster, body), bodies))

    assert token_ids == [result["token_ids"] for result in cluster.run_reference(bodies)]
    assert budget / 2 < read_memory_bytes(pid, "VmHWM") < budget + MAX_IDLE_BYTES
    wait_until(lambda: count_page_cache_bytes(model_directory) < MIB, "the last reads", timeout=10)


@mark_known_issue("queued calls, batches and each thread's scratch memory are outside the budget")
def test_long_prompts_stay_within_the_overhead_of_a_memory_budget(start_cluster, model_directory):
    budget = 100 * MIB
    cluster = start_cluster(preset="standard", model_dir=model_directory, expert_hosts=1,
                            orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=[f"--memory-budget={budget}", "--threads=32"])
    bodies = [make_body(seed, prompt_length=2000) for seed in range(8)]
    with concurrent.futures.ThreadPoolExecutor(len(bodies)) as executor:
        results = executor.map(lambda body: run_request(cluster, body), bodies)

    peak_bytes = read_memory_bytes(cluster.get_pids("expert-host")[0], "VmHWM")
    with check_known_issue():
        assert peak_bytes < budget + MAX_IDLE_BYTES
    list(results)  # Raises if the peak is low because a request has failed.
