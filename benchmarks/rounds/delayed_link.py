"""Delays and drops packets on loopback, for kernels without netem. It needs root and /dev/net/tun.

Unlike a proxy, it leaves TCP's handshake, slow start and retransmissions in the measurement.
"""

import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections import deque
from random import Random

CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
DEVICE_NAME = "delay"


def run_commands(*commands):
    subprocess.run(["sh", "-ec", "; ".join(commands)], check=True)


def forward_packets(descriptor, delay_s, loss_fraction):
    packets, random = deque(), Random(0)
    while True:
        timeout_s = max(packets[0][0] - time.monotonic(), 0) if packets else None
        select.select([descriptor], [], [], timeout_s)
        with contextlib.suppress(BlockingIOError):
            for _ in range(256):
                packet = os.read(descriptor, 1 << 16)
                if random.random() >= loss_fraction:
                    packets.append((time.monotonic() + delay_s, packet))
        now_s = time.monotonic()
        while packets and packets[0][0] <= now_s:
            os.write(descriptor, packets.popleft()[1])


@contextlib.contextmanager
def run_delayed_link(round_trip_s, loss_fraction, mtu):
    """Move this process to a new network namespace. Yield a function that delays a TCP port."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", DEVICE_NAME.encode(), IFF_TUN_NO_PI))
    settings = "/proc/sys/net/ipv4/conf"
    run_commands(
        f"ip link set lo up; ip link set {DEVICE_NAME} mtu {mtu} txqueuelen 30000 up",
        f"echo 0 | tee {settings}/*/rp_filter > /dev/null",
        f"echo 1 | tee {settings}/all/route_localnet {settings}/all/accept_local > /dev/null",
        f"ip route add default dev {DEVICE_NAME} src 127.0.0.1 table 100",
        "ip rule add priority 200 lookup local; ip rule delete priority 0",
    )
    arguments = (descriptor, round_trip_s / 2, loss_fraction)
    process = multiprocessing.get_context("fork").Process(target=forward_packets, args=arguments)
    process.start()
    os.close(descriptor)

    def delay_port(port):
        rule = "ip rule add priority 100 iif lo ipproto tcp {} {} lookup 100"
        run_commands(rule.format("sport", port), rule.format("dport", port))

    try:
        yield delay_port
    finally:
        process.kill()
        process.join()
