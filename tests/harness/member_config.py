"""The configuration for commands of `moeserve ledger-member` that reach no server."""

import json


def write_member_config(directory, **fields):
    """Returns the file. `directory` is the state directory."""
    ports = [f"{name}_port" for name in ("postgres", "patroni", "etcd", "etcd_peer", "monitor")]
    paths = ["state_directory", "etcd_directory", "program_file", "authority_file",
             "certificate_file", "key_file"]
    path = directory / "ledger-member.json"
    path.write_text(json.dumps({
        "name": "a", "members": [{"name": "a", "host": "127.0.0.1", **dict.fromkeys(ports, 0)}],
        "passwords": dict.fromkeys(["postgres", "replicator", "patroni"], ""),
        "postgres_directory": "/usr/lib/postgresql/15/bin", "has_postgres_tls": False,
        "has_watchdog": False, "default_parameters": {}, "client_hosts": [],
        **dict.fromkeys(paths, "."), **fields}))
    return path
