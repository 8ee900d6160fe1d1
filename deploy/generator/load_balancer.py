"""Configures HAProxy as one client endpoint for all gateways."""

from host_files import HostFiles
from inventory import Inventory
from nodes import list_nodes

CONFIG_TEMPLATE = """\
# The connection limit follows from the unit's LimitNOFILE.
global
    user haproxy
    group haproxy
    # A gateway bills what the proxy has acknowledged, so little may wait here for a slow client.
    tune.rcvbuf.server 16384
    tune.sndbuf.client 32768

defaults
    mode http
    # Forwards each token at once, instead of waiting for a full TCP segment.
    option http-no-delay
    # A client's disconnect reaches the gateway, which stops the generation.
    option abortonclose
    # A reused connection could be closed by a gateway that exits.
    option http-server-close
    timeout connect 1s
    timeout http-request 15s
    timeout http-keep-alive 75s
    timeout client 75s
    # A response that is not streamed is silent until its last token.
    timeout server 1h

frontend clients
    bind :{port}{tls_options}
    default_backend gateways

backend gateways
    balance leastconn
    # Only what no gateway has accepted is retried. A draining gateway answers 503.
    option http-buffer-request
    option redispatch 1
    retry-on conn-failure 503
    retries 2
    option httpchk GET /health
    timeout check 2s
    default-server check inter 500ms fall 2 rise 1
    http-error status 503 content-type application/json hdr Retry-After 1 string '{error_body}'
"""

ERROR_BODY = ('{"error": {"message": "no gateway is available", "type": "server_error", '
              '"param": null, "code": "unavailable", "retryable": true}}')


def add_load_balancer(inventory: Inventory, files: HostFiles) -> None:
    certificate_file = inventory.endpoint_certificate_file
    config = CONFIG_TEMPLATE.format(
        port=inventory.endpoint_port, error_body=ERROR_BODY,
        tls_options=f" ssl crt {certificate_file}" if certificate_file else "")
    for node in list_nodes(inventory.hosts, ("gateway",)):
        config += f"    server {node.host.name}:{node.name} {node.format_address()}\n"
    config_file = files.add_config("haproxy.cfg", config)
    # SIGUSR2 reloads and SIGUSR1 stops; both let the open connections finish.
    files.add_service("load-balancer", f"/usr/sbin/haproxy -W -f {config_file}", [
        f"ExecReload=/usr/sbin/haproxy -c -q -f {config_file}",
        "ExecReload=/bin/kill -USR2 $MAINPID", "KillSignal=SIGUSR1"])
