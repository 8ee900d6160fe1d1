"""When a survivor rebuilds etcd's cluster."""

import types

from etcd_data_loss import must_rebuild_cluster


def test_unreadable_key_causes_no_rebuild_and_no_error():
    def create_tls_context():
        raise PermissionError("etcd.key")

    members = [types.SimpleNamespace(name=name, host="127.0.0.1", etcd_peer_port=0)
               for name in "abc"]
    config = types.SimpleNamespace(name="a", members=members, create_tls_context=create_tls_context)

    assert not must_rebuild_cluster(config)
