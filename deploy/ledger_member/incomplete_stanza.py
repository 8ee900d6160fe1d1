"""Moves the files that prevent a repository's initialization, and deletes no data.

`stanza-create` refuses nonempty directories without an info file. Its own failure leaves those,
and so does a backup during which the repository was emptied."""

import concurrent.futures
import json
import logging
import os
import subprocess
import tempfile
import time
from pathlib import Path

from backup_repository import Repository, read_output
from patroni_config import build_backup_command

STANZA_DIRECTORIES = ("archive/moeserve", "backup/moeserve")
INFO_FILE_SUFFIXES = (".info", ".info.copy")
MIN_AGE_SECONDS = 30  # Another member may still write to a stanza with a newer change.
MOVE_THREAD_COUNT = 4


def rename_directories(repository_path: Path) -> None:
    directories = [directory for name in STANZA_DIRECTORIES
                   if (directory := repository_path / name).exists()]
    if any(path.name.endswith(INFO_FILE_SUFFIXES)
           or time.time() - directory.stat().st_mtime < MIN_AGE_SECONDS
           for directory in directories for path in directory.iterdir()):
        return
    for directory in directories:
        if any(directory.iterdir()):
            path = directory.rename(
                repository_path / f"incomplete-{directory.parent.name}-{time.time():.0f}")
            logging.warning("moved the unusable %s to %s; you can delete it", directory, path)


def move_object(repository: Repository, source: str, destination: str, size: int) -> None:
    """Removes `source` only after its `size` bytes are stored in `destination`."""
    def build_command(*arguments: str) -> list[str]:
        return build_backup_command(repository.config, f"--repo={repository.key}", *arguments)

    with tempfile.TemporaryFile() as file:
        subprocess.run(build_command("repo-get", "--raw", source), stdout=file, check=True)
        if (read_size := os.fstat(file.fileno()).st_size) != size:
            raise OSError(f"repo-get returned {read_size} bytes of {source}; expected {size}")
        file.seek(0)
        subprocess.run(build_command("repo-put", "--raw", destination), stdin=file, check=True)
    subprocess.run(build_command("repo-rm", source), check=True)


def move_objects(repository: Repository) -> None:
    """Object storage has no rename. A move by copying is not atomic, so it must not split a
    complete backup. The destinations are fixed, so a later call continues an interrupted one."""
    objects = {f"{directory}/{name}": entry for directory in STANZA_DIRECTORIES
               for name, entry in json.loads(read_output(
                   repository.config, f"--repo={repository.key}", "repo-ls", "--recurse",
                   "--output=json", directory)).items() if entry["type"] == "file"}
    if not objects or any(name.endswith(INFO_FILE_SUFFIXES)
                          or time.time() - entry["time"] < MIN_AGE_SECONDS
                          for name, entry in objects.items()):
        return
    if manifests := [name for name in objects if name.endswith("/backup.manifest")]:
        raise OSError(f"it has no info file, but {manifests[0]} belongs to a complete backup; "
                      f"restore the info files, or move {' and '.join(STANZA_DIRECTORIES)}")
    with concurrent.futures.ThreadPoolExecutor(MOVE_THREAD_COUNT) as executor:
        list(executor.map(lambda name: move_object(repository, name, f"incomplete-{name}",
                                                   objects[name]["size"]), objects))
    logging.warning("moved %d unusable objects of repo%d to the prefix incomplete-; you can delete "
                    "them", len(objects), repository.key)


def move_incomplete_stanza(repository: Repository, options: dict[str, str]) -> None:
    prefix = f"repo{repository.key}"
    try:
        if options.get(f"{prefix}-type", "posix") not in ("posix", "cifs"):
            move_objects(repository)
        elif f"{prefix}-host" not in options:
            rename_directories(Path(options[f"{prefix}-path"]))
    except (OSError, subprocess.CalledProcessError) as error:
        logging.error("%s cannot be initialized: %s", prefix, error)
