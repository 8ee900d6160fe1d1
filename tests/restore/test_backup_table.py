"""The generator accepts the table `backup` only if pgBackRest would follow it."""

import re
import subprocess

import pytest

from harness.deployment import run_generator
from harness.program import REPOSITORY_ROOT

INVENTORY = (REPOSITORY_ROOT / "deploy/inventory.toml").read_text() + "\n[backup]\n"
INVALID_VALUE_STATUS = 32  # Of pgBackRest.
PATH = 'repo1-path = "/backup"\n'
PLAIN = PATH + 'repo1-cipher-type = "none"\n'
ENCRYPTED = PATH + 'repo1-cipher-type = "aes-256-cbc"\n'
S3 = PLAIN + "".join(f'repo2-{name} = "{value}"\n' for name, value in {
    "type": "s3", "path": "/", "cipher-type": "none", "s3-endpoint": "127.0.0.1", "s3-region": "a",
    "s3-key": "hidden", "s3-key-secret": "hidden"}.items())


@pytest.mark.parametrize("options, expected_error", [
    (PATH, 'backup.repo1-cipher-type must be "aes-256-cbc" or "none", since backups hold prompts'),
    (PLAIN + 'repo2-path = "/second"', "backup.repo2-cipher-type must be"),
    (PATH + 'repo1-cypher-type = "aes-256-cbc"', "did you mean repo1-cipher-type?"),
    (PATH + 'repo1-cipher-type = "aes"', "backup.repo1-cipher-type must be"),
    (ENCRYPTED, "backup.repo1-cipher-pass must be set"),
    (ENCRYPTED + 'repo1-cipher-pass = " "', "backup.repo1-cipher-pass must be a nonempty string"),
    (ENCRYPTED + 'repo1-cipher-pass = "hidden\\n"', "backup.repo1-cipher-pass must be"),
    (PLAIN + 'repo1-cipher-pass = "hidden"', '"aes-256-cbc" with backup.repo1-cipher-pass'),
    (PLAIN + 'repo2-cipher-type = "none"', "backup.repo2-path must be set"),
    (PLAIN + 'repo3-path = "/backup/"\nrepo3-cipher-type = "none"',
     "backup.repo3-path must be different from backup.repo1-path"),
    (PLAIN + 'repo5-path = "/fifth"', "unknown option backup.repo5-path"),
    (PLAIN + 'repo1-type = "s3"', "backup.repo1-s3-bucket must be set"),
    (PLAIN + 'repo1-s3-bucket = "a"', 'backup.repo1-type must be "s3" with backup.repo1-s3-bucket'),
    (PLAIN + 'repo2-host = "127.0.0.1"', "backup.repo2-host must be omitted"),
    (S3 + 'repo2-s3-bucket = "a"\nrepo2-s3-key-type = "web-id"', "repo2-s3-key-type must be"),
    (PLAIN + "start-fast = true", 'backup.start-fast must be "y" or "n"'),
    ('repo1-type = "s3"', "backup.repo1-path must be set")])
def test_invalid_options_get_an_error_that_names_the_key(tmp_path, options, expected_error):
    result = run_generator(INVENTORY + options, tmp_path)

    assert result.returncode == 1 and expected_error in result.stderr
    assert "hidden" not in result.stderr and not (tmp_path / "output").exists()


def test_a_combination_that_pgbackrest_refuses_is_refused(tmp_path):
    inventory = f'{INVENTORY}{S3}repo2-s3-bucket = "acme.backups"\n'

    result = run_generator(inventory, tmp_path)

    assert result.returncode == 1 and "'repo2-s3-bucket'" in result.stderr
    assert "hidden" not in result.stderr and not (tmp_path / "output/hosts").exists()
    assert run_generator(inventory + 'repo2-storage-verify-tls = "n"', tmp_path).returncode == 0


@pytest.mark.parametrize("name, values", [
    ("archive-push-queue-max", ["16GiB", "16g", "0", "16 GiB", "1.5GiB", "5PiB"]),
    ("archive-timeout", ["1.5", "0.05", "86401", "long"]),
    ("compress-level", ["-7", "22", "23", "1.0"]),
    ("repo1-retention-full", ["1", "0", "two"]),
    ("repo1-retention-full-type", ["time", "Time"])])
def test_generator_and_pgbackrest_refuse_the_same_values(tmp_path, name, values):
    for value in values:
        # Without a stanza, both commands fail with another status after they parse their options.
        command = "expire" if "retention" in name else "archive-push"
        expected = subprocess.run(
            ["pgbackrest", "--no-config", "--stanza=none", f"--repo1-path={tmp_path}",
             f"--lock-path={tmp_path}", "--log-level-file=off", f"--{name}={value}", command,
             *(["--compress-type=zst"] if name == "compress-level" else [])], capture_output=True)

        result = run_generator(f'{INVENTORY}{PLAIN}{name} = "{value}"', tmp_path)

        assert (result.returncode != 0) == (expected.returncode == INVALID_VALUE_STATUS), value


def test_every_repository_option_of_pgbackrest_is_known(tmp_path):
    output = subprocess.check_output(["pgbackrest", "help", "backup"], text=True)
    names = re.findall(r"^  --repo-(?!block)(\S+)", output, re.MULTILINE)

    assert "cipher-type" in names
    for name in names:  # An array is no valid value.
        result = run_generator(f"{INVENTORY}repo4-{name} = []", tmp_path)
        assert f"backup.repo4-{name} must be" in result.stderr
