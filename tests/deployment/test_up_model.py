"""`up` replaces no model unless a flag asks for another."""

import fcntl
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.program import run_moeserve, wait_until


def generate_model(directory):
    run_moeserve("model", "generate", "--preset=tiny", "--seed=7", "--model-dir", directory)
    return directory / "config.json"


def test_invalid_config_is_an_error(temporary_directory):
    config_file = generate_model(temporary_directory / "model")
    text = config_file.read_text().replace(",", "", 1)
    config_file.write_text(text)

    result = run_moeserve("up", "--data-dir", temporary_directory, "--port=0", check=False)

    assert result.returncode == 1 and str(config_file) in result.stderr
    assert config_file.read_text() == text


def test_model_of_a_concurrent_generator_is_kept(start_cluster, temporary_directory):
    config_file = generate_model(temporary_directory / "source")
    model_directory = temporary_directory / "shared"
    model_directory.mkdir()
    descriptor = os.open(model_directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)

    def is_lock_awaited():
        return any("->" in line and f":{model_directory.stat().st_ino} " in line
                   for line in Path("/proc/locks").read_text().splitlines())

    def finish_generation():
        try:
            wait_until(is_lock_awaited, "`up` to wait for the generator's lock")
            shutil.copytree(config_file.parent, model_directory, dirs_exist_ok=True)
        finally:
            os.close(descriptor)

    with ThreadPoolExecutor() as pool:
        generation = pool.submit(finish_generation)
        start_cluster(model_dir=model_directory)
        generation.result()

    assert (model_directory / "config.json").read_text() == config_file.read_text()
