"""Prepares this host as a client of the cluster, and runs one shard of a load."""

import gzip
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from runner.admin_client import AdminClient
from runner.bundle import ENDPOINT_NAME, INSTALL_DIRECTORY, MODEL_DIRECTORY, Bundle, RunnerError
from runner.tenants import derive_tenant_keys

CLUSTER_FILE = INSTALL_DIRECTORY / "cluster.json"
DEFAULT_BENCH_FLAGS = {"--gap-limit-ms": 120, "--overrun": 5, "--read-timeout": 3,
                       "--check-timeout": 20, "--defer-verification": 300}


def add_tenant_key(client: AdminClient, name: str) -> None:
    """Creates the tenant if it is new."""
    path = f"/admin/tenants/{name}"
    if "api_key" not in client.fetch_json("PUT", path):
        client.fetch_json("POST", f"{path}/keys")


def prepare_load_host(bundle: Bundle, client: AdminClient, tenant_count: int) -> None:
    bundle.generate_model(MODEL_DIRECTORY)
    tenants = [{"name": name, "api_key": key}
               for name, key in derive_tenant_keys(bundle, tenant_count).items()]
    try:
        client.fetch_json("GET", f"/admin/tenants/{tenants[-1]['name']}")
    except RunnerError as error:
        raise RunnerError(f"{error}; run create-tenants on a ledger host") from None
    CLUSTER_FILE.touch(mode=0o600)
    CLUSTER_FILE.write_text(json.dumps({
        "gateways": [f"https://{ENDPOINT_NAME}"], "addresses": client.addresses,
        "model": f"moe-{bundle.read_model_flags()['preset']}", "model_dir": str(MODEL_DIRECTORY),
        "admin_key": client.admin_key, "tenants": tenants}))


def wait_for_shards(client: AdminClient, seed: int, shard_count: int) -> int:
    """Returns the Unix time, rounded down, at which the last shard of the load called this.

    Each shard adds a key to one tenant, so all read the same times from the ledger."""
    name = f"load-{seed}"
    add_tenant_key(client, name)
    for _ in client.iterate_attempts():
        keys = client.fetch_json("GET", f"/admin/tenants/{name}/keys")["data"]
        if len(keys) >= shard_count:
            return sorted(int(key["created_at"]) for key in keys)[shard_count - 1]
    raise RunnerError(f"--timeout expired with {len(keys)} of {shard_count} shards started")


def run_shard(bundle: Bundle, seed: int, shard: tuple[int, int], start_time: float,
              bench_flags: list[str], output_directory: Path) -> int:
    """Writes load-SEED-INDEX.json.gz, and returns the exit code of `moeserve bench`."""
    if start_time < time.time():
        raise RunnerError(f"the start time {start_time} has passed; each load needs a new --seed")
    print(f"load {seed} starts at {start_time}", flush=True)
    given_names = {flag.partition("=")[0] for flag in bench_flags}
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        result_file = Path(directory, "result.json")
        bench = subprocess.run(
            [bundle.program, "bench", "--json", "--resume", f"--cluster={CLUSTER_FILE}",
             f"--seed={seed}", f"--shard={shard[0]}/{shard[1]}", f"--start-time={start_time}",
             f"--write-result={result_file}", *bench_flags,
             *(f"{name}={value}" for name, value in DEFAULT_BENCH_FLAGS.items()
               if name not in given_names)], stdout=subprocess.PIPE,
            env=os.environ | {"SSL_CERT_FILE": str(bundle.deployment / "endpoint.crt")})
        if not result_file.exists():
            raise RunnerError(f"moeserve bench exited with {bench.returncode} and no result")
        (output_directory / f"load-{seed}-{shard[0]}.json.gz").write_bytes(
            gzip.compress(result_file.read_bytes(), compresslevel=4))
    report = json.loads(bench.stdout)
    print(f"shard {shard[0]}: {report['good_fraction']:.2%} of {report['requests']} good, "
          f"goodput {report['goodput']:.0f} tokens/s, misses {report['misses']}, "
          f"p99 of first tokens {report['ttft_ms']['p99']:.0f} ms, "
          f"of mean gaps {report['mean_gap_ms']['p99']:.0f} ms, "
          f"of send lags {report['load_generator']['send_lag_ms']['p99']:.0f} ms, "
          f"{report['checks']['violation_count']} violations")
    return bench.returncode
