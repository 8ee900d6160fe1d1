"""Prepares etcd and the state directory, and starts Patroni and its monitor."""

import ctypes
import fcntl
import json
import os
import shutil
import signal

from clone import finish_interrupted_clone
from epoch import set_aside_superseded_data
from etcd_client import access_key, call_etcd, format_key_path
from member_config import SOURCE_DIRECTORY, MemberConfig
from monitor import run_monitor
from patroni_config import build_cluster_settings, format_hook, write_patroni_config

DEFAULT_PARAMETERS = {"max_slot_wal_keep_size": "8GB"}
PR_SET_PDEATHSIG = 1

# Without these, pg_basebackup waits 15 minutes or more for a source that is lost.
CONNECTION_SERVICE = """\
[timeouts]
connect_timeout=10
keepalives_idle=5
keepalives_interval=1
tcp_user_timeout=10000
"""


def cancel_interrupted_bootstrap(config: MemberConfig) -> None:
    """Patroni's key `initialize` is empty during a bootstrap, which only the first member runs."""
    node = call_etcd(config, "GET", format_key_path("initialize", quorum="true")).get("node")
    if config.local_member == config.members[0] and node and not node.get("value"):
        access_key(config, "DELETE", "initialize", prevIndex=str(node["modifiedIndex"]))


def prepare_etcd(config: MemberConfig) -> None:
    # A standby can then lead at once, while this member recovers.
    access_key(config, "DELETE", "leader", prevValue=config.name)
    stored = json.loads(access_key(config, "GET", "config", quorum="true") or "{}")
    settings = build_cluster_settings(DEFAULT_PARAMETERS | config.default_parameters
                                      | stored.get("postgresql", {}).get("parameters", {}))
    if stored | settings != stored:
        access_key(config, "PUT", "config", value=json.dumps(stored | settings))


def prepare_state_directory(config: MemberConfig) -> dict[str, str]:
    """Creates Patroni's bin_dir and libpq's service file. Returns the variables that they need."""
    directory = config.state_directory / "bin"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for program in config.postgres_directory.iterdir():
        if (wrapper := SOURCE_DIRECTORY / f"{program.name}_wrapper.sh").exists():
            shutil.copyfile(wrapper, directory / program.name).chmod(0o700)
        else:
            (directory / program.name).symlink_to(program)
    service_file = config.state_directory / "pg_service.conf"
    service_file.write_text(CONNECTION_SERVICE)
    return {"MOESERVE_POSTGRES_DIRECTORY": str(config.postgres_directory),
            "MOESERVE_PRE_START_COMMAND": format_hook("prepare-start"),
            "MOESERVE_INITDB_COMMAND": format_hook("create-database"),
            "PGSERVICEFILE": str(service_file), "PGSERVICE": "timeouts"}


def terminate_on_close(read_descriptor: int) -> None:
    """Has the kernel send SIGTERM to this process, even after exec, once the writer exits."""
    os.set_inheritable(read_descriptor, True)
    fcntl.fcntl(read_descriptor, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(read_descriptor, fcntl.F_SETSIG, signal.SIGTERM)
    fcntl.fcntl(read_descriptor, fcntl.F_SETFL, os.O_ASYNC)


def start_member(config: MemberConfig) -> None:
    """This process becomes Patroni, and a child becomes the monitor. Each exits after the other,
    and the service manager restarts both."""
    os.umask(0o077)
    os.environ.update(prepare_state_directory(config))
    prepare_etcd(config)
    config_file = write_patroni_config(config)
    cancel_interrupted_bootstrap(config)
    finish_interrupted_clone(config)
    set_aside_superseded_data(config)
    patroni_pid = os.getpid()
    read_descriptor, _ = os.pipe()  # The write end is closed by exec, and stays open in the child.
    terminate_on_close(read_descriptor)
    if os.fork() != 0:
        os.execv("/usr/bin/patroni", ["patroni", str(config_file)])
    # Frees the monitor's port before the next start.
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    run_monitor(config, patroni_pid)
