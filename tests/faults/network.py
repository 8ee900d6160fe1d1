"""Drops and damages loopback packets with nftables, in a private network namespace."""

import contextlib
import itertools
import json
import subprocess
from pathlib import Path

CLIENT_MARK = 0
TCP_HEADER_BYTES = 32  # With the timestamp option.
table_numbers = itertools.count()


def run_nft(*arguments, script=None):
    return subprocess.run(["nft", *arguments], input=script, text=True, check=True,
                          stdout=subprocess.PIPE).stdout


def add_table(name, hook, rules):
    lines = "\n".join(rules)
    run_nft("--file", "-", script=f"table ip {name} {{ chain rules {{\n"
            f"type filter hook {hook} priority 0\n{lines}\n}}\n}}\n")


def set_up_namespace():
    """Refuses a namespace that is in use, because the rules would affect other programs."""
    flags = json.loads(subprocess.check_output(["ip", "--json", "link", "show", "lo"]))[0]["flags"]
    assert "UP" not in flags, "expected a new network namespace; run under `unshare --net`"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def mark_connections(nodes):
    """Marks each connection with the group id of the Node that opens it."""
    add_table("owners", "output", [f"meta skgid {node.group_id} ct direction original "
                                   f"ct mark set {node.group_id}" for node in nodes])
    for name, value in {"be_liberal": 1, "timeout_time_wait": 5}.items():
        Path(f"/proc/sys/net/netfilter/nf_conntrack_tcp_{name}").write_text(str(value))


def match_packets(source, destination):
    """Returns expressions for the packets from one Node to another. None stands for the clients."""
    def match_connections(client, server, direction, port_field):
        if server is None:
            return []
        group_id, port = ((client.group_id, server.internal_port) if client else
                          (CLIENT_MARK, server.port))
        return [f"ct mark {group_id} ct direction {direction} tcp {port_field} {port}"]
    return (match_connections(source, destination, "original", "dport")
            + match_connections(destination, source, "reply", "sport"))


@contextlib.contextmanager
def apply_statement(links, statement, log):
    """Applies statement to each (source, destination), and sets log["packet_count"] at the end."""
    name = f"fault{next(table_numbers)}"
    add_table(name, "input", [f"{match} {statement}" for source, destination in links
                              for match in match_packets(source, destination)])
    try:
        yield
    finally:
        objects = json.loads(run_nft("--json", "list", "table", "ip", name))["nftables"]
        log["packet_count"] = sum(
            expression["counter"]["packets"] for entry in objects if "rule" in entry
            for expression in entry["rule"]["expr"] if "counter" in expression)
        run_nft("delete", "table", "ip", name)


def drop_packets(links, log):
    return apply_statement(links, "counter drop", log)


def damage_packets(links, payload_offset, percent, log):
    """Overwrites one payload byte. Loopback verifies no TCP checksum, so the process reads it."""
    bit_offset = 8 * (TCP_HEADER_BYTES + payload_offset)
    return apply_statement(
        links, f"numgen random mod 100 < {percent} @th,{bit_offset},8 set 0xa5 counter", log)
