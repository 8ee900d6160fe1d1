"""An emptied repository in object storage is initialized again, and no object is lost."""

import os
import shutil
import subprocess
import types

import pytest

from backup_repository import fetch_repositories
from harness.files import create_temporary_directory
from harness.member_config import write_member_config
from harness.s3_server import run_s3_server
from member_command import COMMAND

BACKUP_PROGRAM = "/usr/bin/pgbackrest"
POSTGRES_DIRECTORY = "/usr/lib/postgresql/15/bin"
AS_POSTGRES = ["runuser", "-u", "postgres", "--"]
BACKUP_DIRECTORY = "backup/moeserve/20270101-000000F"
SEGMENT = f"archive/moeserve/15-1/{1:08}{0:08}/{1:08}{9:016}-{'a' * 40}.zst"
MANIFEST = f"{BACKUP_DIRECTORY}/backup.manifest"
INFO_FILE = "archive/moeserve/archive.info"
REMAINING_OBJECTS = {f"{BACKUP_DIRECTORY}/pg_data/base/1/112.zst": bytes(range(256)),
                     f"{BACKUP_DIRECTORY}/pg_data/empty": b"",
                     f"{BACKUP_DIRECTORY}/backup.manifest.copy": b"manifest", SEGMENT: b"WAL"}
MOVED_OBJECTS = {f"incomplete-{key}": content for key, content in REMAINING_OBJECTS.items()}

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def directory():
    with create_temporary_directory() as directory:
        shutil.chown(directory, "postgres")
        yield directory


@pytest.fixture
def bucket(directory):
    with run_s3_server(directory) as server:
        server.objects.update(REMAINING_OBJECTS)
        server.age_seconds = 60
        yield server


@pytest.fixture
def config(directory, bucket):
    """Without the fixture `postgres`, `stanza-create` fails before it writes an object."""
    path = directory / "pgbackrest.conf"
    options = {**bucket.options, "cipher-type": "aes-256-cbc", "cipher-pass": "test", "bundle": "y"}
    path.write_text(
        "[global]\n" + "".join(f"repo1-{name}={value}\n" for name, value in options.items())
        + f"lock-path={directory}/locks\nspool-path={directory}/spool\nlog-level-file=off\n"
        "compress-type=zst\nstart-fast=y\nrepo1-storage-upload-chunk-size=64MiB\n"
        f"[moeserve]\npg1-path={directory}/data\npg1-socket-path={directory}\npg1-user=postgres\n")
    member_file = write_member_config(directory, backup_config_file=str(path))
    COMMAND.append(f"--config={member_file}")
    yield types.SimpleNamespace(backup_config_file=path)
    COMMAND.pop()


@pytest.fixture
def postgres(directory, config):
    def run_pg_ctl(*arguments):
        subprocess.run([*AS_POSTGRES, f"{POSTGRES_DIRECTORY}/pg_ctl", "-D", "data", *arguments],
                       cwd=directory, check=True)

    run_pg_ctl("initdb", "-o", "--no-sync --auth=trust")
    (directory / "data/postgresql.auto.conf").write_text(
        f"listen_addresses=''\nunix_socket_directories='{directory}'\nfsync=off\narchive_mode=on\n"
        f"archive_command='{BACKUP_PROGRAM} --config={config.backup_config_file} "
        f"--lock-path={directory}/archiver-locks --stanza=moeserve archive-push %p'\n")
    run_pg_ctl("start", "--log=postgres.log")
    yield
    run_pg_ctl("stop", "--mode=immediate")


def take_full_backup(config):
    [repository] = fetch_repositories()
    assert not repository.error
    result = subprocess.run([*COMMAND, "take-backup", "--repo=1", "--type=full"],
                            stderr=subprocess.PIPE, text=True)
    # Without a server, only the last step fails.
    assert result.returncode == 0 or "pgbackrest exited with" in result.stderr, result.stderr


@pytest.mark.parametrize("manifests", [{}, {MANIFEST: b"manifest"}], ids=["partial", "complete"])
def test_a_bucket_without_info_files_gets_a_backup_and_wal(bucket, config, postgres, manifests):
    bucket.objects |= manifests

    take_full_backup(config)

    [repository] = fetch_repositories()
    assert len(repository.backups) == 1 and repository.last_segment
    assert MOVED_OBJECTS.items() <= bucket.objects.items()
    assert all(bucket.objects[f"incomplete-{key}"] == manifests[key] for key in manifests)


@pytest.mark.parametrize("key", [INFO_FILE, f"{INFO_FILE}.copy"])
def test_a_bucket_with_an_info_file_is_unchanged(bucket, config, key):
    bucket.objects[key] = b"content"

    take_full_backup(config)

    assert bucket.objects == {**REMAINING_OBJECTS, key: b"content"}


def test_no_object_is_removed_if_an_info_file_returns_during_the_move(bucket, config):
    def restore_info_file(method, _):
        if method == "PUT":
            bucket.objects[INFO_FILE] = b"content"
        return True
    bucket.is_allowed = restore_info_file

    take_full_backup(config)

    assert REMAINING_OBJECTS.items() <= bucket.objects.items()


@pytest.mark.parametrize("refused_method", ["PUT", "DELETE"])
@pytest.mark.parametrize("refused_key", [SEGMENT, MANIFEST], ids=["segment", "manifest"])
def test_a_failed_move_splits_no_complete_backup(bucket, config, refused_method, refused_key):
    bucket.objects[MANIFEST] = b"manifest"
    objects = dict(bucket.objects)
    bucket.is_allowed = lambda method, key: not (method == refused_method
                                                 and key.endswith(refused_key))

    take_full_backup(config)

    prefix = "" if MANIFEST in bucket.objects else "incomplete-"
    assert {key: bucket.objects.get(prefix + key) for key in objects} == objects


def test_recent_objects_are_not_moved(bucket, config):
    bucket.age_seconds = -600

    take_full_backup(config)

    assert bucket.objects == REMAINING_OBJECTS


@pytest.mark.parametrize("refused_method", ["GET", "PUT", "DELETE"])
def test_a_failed_move_loses_no_object_and_is_continued(bucket, config, refused_method):
    bucket.is_allowed = lambda method, key: method != refused_method or not key.endswith(SEGMENT)
    take_full_backup(config)
    assert bucket.objects[SEGMENT] == REMAINING_OBJECTS[SEGMENT]

    bucket.is_allowed = lambda *_: True
    take_full_backup(config)

    assert bucket.objects == MOVED_OBJECTS
