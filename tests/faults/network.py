"""Drops and damages packets with nftables, in private network namespaces."""

import collections
import contextlib
import itertools
import json
import subprocess
from pathlib import Path

from harness.deployment import CLIENT_ADDRESS

CLIENT_MARK = 0
TCP_HEADER_BYTES = 32  # With the timestamp option.
table_numbers = itertools.count()


def run_nft(*arguments, host=None):
    """Runs on that NamespaceHost, or in this namespace."""
    if host:
        return host.run("nft", *arguments).stdout
    return subprocess.check_output(["nft", *arguments], text=True)


def add_table(name, hook, rules, host=None):
    lines = "\n".join(rules)
    run_nft(f"table ip {name} {{ chain rules {{\n"
            f"type filter hook {hook} priority 0\n{lines}\n}}\n}}\n", host=host)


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
    if (source or destination).host:
        return [f"iif != lo ip saddr {source.host.address if source else CLIENT_ADDRESS}"]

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
    rules_by_host = collections.defaultdict(set)
    for source, destination in links:
        rules_by_host[destination and destination.host].update(
            f"{match} {statement}" for match in match_packets(source, destination))
    for host, rules in rules_by_host.items():
        add_table(name, "input", rules, host)
    yield
    log["packet_count"] = 0
    for host in rules_by_host:
        objects = json.loads(run_nft("--json", "list", "table", "ip", name, host=host))["nftables"]
        log["packet_count"] += sum(
            expression["counter"]["packets"] for entry in objects if "rule" in entry
            for expression in entry["rule"]["expr"] if "counter" in expression)
        run_nft("delete", "table", "ip", name, host=host)


def drop_packets(links, log):
    return apply_statement(links, "counter drop", log)


def damage_packets(links, payload_offset, percent, log):
    """Overwrites one payload byte. Virtual links verify no TCP checksum, so it is read."""
    bit_offset = 8 * (TCP_HEADER_BYTES + payload_offset)
    return apply_statement(
        links, f"numgen random mod 100 < {percent} @th,{bit_offset},8 set 0xa5 counter", log)
