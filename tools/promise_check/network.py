"""A network namespace for each node, on one bridge, and the silent loss of packets between them."""

import ctypes
import os
import subprocess
from collections.abc import Iterable

OPERATOR_ADDRESS = "192.0.2.1"  # the range for documentation (RFC 5737)
_CLONE_NEWNET = 0x40000000
_UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff"


def run_ip_commands(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """The calling thread moves to a new namespace with the bridge, which reaches every node."""

    def __init__(self, node_ids: list[str]) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), "unshare")
        commands = ["link set lo up", "link add name bridge0 type bridge", "link set bridge0 up"]
        run_ip_commands([*commands, f"address add {OPERATOR_ADDRESS}/24 dev bridge0"])
        self.addresses = {item: f"192.0.2.{10 + index}" for index, item in enumerate(node_ids)}
        self._holders: dict[str, subprocess.Popen] = {}
        for index, node_id in enumerate(node_ids):
            # The holder keeps the namespace while its node is dead, and exits with this process.
            self._holders[node_id] = holder = subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            holder.stdout.readline()
            link = f"link add name veth{index} type veth peer name eth0 netns {holder.pid}"
            run_ip_commands([link, f"link set veth{index} master bridge0 up"])
            address = f"address add {self.addresses[node_id]}/24 dev eth0"
            run_ip_commands(
                ["link set lo up", "link set eth0 up", address], self.get_command_prefix(node_id)
            )

    def get_command_prefix(self, node_id: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self._holders[node_id].pid}/ns/net"]

    def drop_packets(self, source_id: str, target_ids: Iterable[str]) -> None:
        """Send them to a MAC address that nobody has, so that the sender gets no error."""
        entry = f"lladdr {_UNUSED_MAC_ADDRESS} dev eth0 nud permanent"
        commands = [f"neighbour replace {self.addresses[item]} {entry}" for item in target_ids]
        run_ip_commands(commands, self.get_command_prefix(source_id))

    def deliver_packets(self, source_id: str, target_ids: Iterable[str]) -> None:
        commands = [f"neighbour delete {self.addresses[item]} dev eth0" for item in target_ids]
        run_ip_commands(commands, self.get_command_prefix(source_id))

    def close(self) -> None:
        for holder in self._holders.values():
            holder.communicate()
