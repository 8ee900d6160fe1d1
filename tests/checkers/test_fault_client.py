"""The fault harness's measurement of unread data, on which the upper bound of a bill depends."""

import asyncio
import fcntl
import os
import socket
import termios
import urllib.parse

import pytest

from faults.connection import Connection
from faults.response_parser import ResponseParser
from harness.program import wait_until


def make_connection(server):
    return Connection(urllib.parse.urlsplit(f"http://127.0.0.1:{server.getsockname()[1]}"))


def wait_for_acknowledgement(peer):
    wait_until(lambda: not any(fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4))), "an empty queue")


@pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs root")
@pytest.mark.parametrize("steps, expected_data", [
    ([], b"early late"), ([Connection.drop_incoming_packets], b"early"),
    ([Connection.drop_incoming_packets, Connection.suppress_reset], b"early")])
def test_close_returns_exactly_the_unread_data(steps, expected_data):
    with socket.create_server(("127.0.0.1", 0)) as server:
        connection = make_connection(server)
        asyncio.run(connection.connect())
        with server.accept()[0] as peer:
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            peer.sendall(b"early")
            wait_for_acknowledgement(peer)
            for step in steps:
                step(connection)
            peer.sendall(b" late")
            if not steps:
                wait_for_acknowledgement(peer)

            assert connection.close() == expected_data
            assert connection.is_aborted


@pytest.mark.parametrize("iteration_count", range(5))
def test_cancelled_receive_loses_no_data(iteration_count):
    async def receive_and_cancel(connection, server):
        await connection.connect()
        with server.accept()[0] as peer:
            task = asyncio.create_task(connection.receive())
            await asyncio.sleep(0)
            peer.sendall(b"data")
            wait_for_acknowledgement(peer)
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            return (b"" if task.cancelled() else task.result()) + connection.close()

    with socket.create_server(("127.0.0.1", 0)) as server:
        assert asyncio.run(receive_and_cancel(make_connection(server), server)) == b"data"


def test_parser_finds_events_and_comments_at_any_split():
    body = b"data: 1\n\n: keep-alive\n\ndata: 2\n\n"
    data = b"HTTP/1.1 200 OK\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
    for split in range(len(data)):
        parser = ResponseParser()
        parser.feed(data[:split], 0)
        assert len(parser.events) + len(parser.comment_times) == data[:split].count(b"\n\n")
        assert not parser.is_complete
        parser.feed(data[split:], 0)
        assert parser.events == [(0, "1"), (0, "2")] and parser.is_complete
