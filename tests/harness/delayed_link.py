"""A link with a long round trip. It uses a TUN device, because a kernel may lack netem."""

import collections
import contextlib
import fcntl
import os
import select
import struct
import threading
import time

from harness.namespaces import run_ip

TUN_PATH = "/dev/net/tun"
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
LOCAL_ADDRESS = "10.99.0.1"
PEER_ADDRESS = "10.99.0.2"


def reflect_packets(descriptor, delay_seconds, stop_event):
    """Returns each IPv4 packet with its addresses swapped, which changes no checksum."""
    queue = collections.deque()
    while not stop_event.is_set():
        if select.select([descriptor], [], [], 0.005)[0]:
            packet = os.read(descriptor, 65536)
            queue.append((time.monotonic() + delay_seconds,
                          packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


@contextlib.contextmanager
def create_delayed_link(round_trip_seconds):
    """Yields an address that reaches LOCAL_ADDRESS late. Requires enter_private_network()."""
    with open(TUN_PATH, "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay0", IFF_TUN_NO_PI))
        run_ip(f"address add {LOCAL_ADDRESS} peer {PEER_ADDRESS} dev delay0")
        run_ip("link set delay0 up")
        stop_event = threading.Event()
        thread = threading.Thread(target=reflect_packets,
                                  args=(device.fileno(), round_trip_seconds / 2, stop_event))
        thread.start()
        try:
            yield PEER_ADDRESS
        finally:
            stop_event.set()
            thread.join()
