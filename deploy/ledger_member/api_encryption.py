"""Decides whether Patroni's API uses TLS. Members that cannot read each other's API can hold no
election, so during a rolling upgrade they switch together, once all of them support it."""

import json

from etcd_client import call_etcd, format_key_path
from member_config import MemberConfig
from patroni_config import API_TLS_TAG


def should_encrypt_api(config: MemberConfig) -> bool:
    """Asks etcd, which is authenticated, so that nobody on the network can turn TLS off."""
    if not config.has_postgres_tls:
        return False
    nodes = call_etcd(config, "GET", format_key_path("members")).get("node", {}).get("nodes", [])
    return all(json.loads(node["value"]).get("tags", {}).get(API_TLS_TAG)
               for node in nodes if node["key"].rpartition("/")[2] != config.name)
