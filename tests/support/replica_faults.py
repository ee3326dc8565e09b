"""Random faults on a group of replicas, while clients increment one counter in their store."""

import collections
import contextlib
import random
import signal
import socket
import subprocess
import threading
import time

import psutil

from mirabel.harness.faults.damage import damage_file
from tests.support.replica_network import PORT_KINDS
from tests.support.replica_process import CRASH_STEPS
from tests.support.replicas import UnavailableError, start_replicas, wait_until_joined
from tests.support.waiting import wait_until

FAULTS_PER_PHASE_MAX = 8
RESUME_TIMEOUT_S = 15.0  # from the end of the last fault until a write is acknowledged
COMPACTING_ENTRY_COUNT = 1100
EXCLUSION_DURATION_S = 35.0  # a member that stays outside the quorum restarts twice in this time


class CounterClients:
    """One client per replica. A lost write shows as a stale read or a value acknowledged twice."""

    def __init__(self, replicas):
        self.acknowledged = {0}
        self.highest_observed = 0
        self.violations = []
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._threads = [threading.Thread(target=self._run, args=[item]) for item in replicas]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def read_counter(self, replica):
        value_min = self.highest_observed
        value, revision = replica.call("read_value", "counter")
        value = int(value or 0)
        with self._lock:
            if value < value_min:
                self.violations.append(f"{replica.config.id} read {value} after {value_min}")
            self.highest_observed = max(self.highest_observed, value)
        return value, revision

    def _run(self, replica):
        while not self._stopped.wait(0.03):
            with contextlib.suppress(UnavailableError):
                value, revision = self.read_counter(replica)
                if replica.call("write_value", "counter", revision, str(value + 1)):
                    with self._lock:
                        if value + 1 in self.acknowledged:
                            self.violations.append(f"{value + 1} was acknowledged twice")
                        self.acknowledged.add(value + 1)
                        self.highest_observed = max(self.highest_observed, value + 1)


class FaultInjector:
    """Any number of replicas may be dead or paused, but at most a minority has lost its disk."""

    def __init__(self, replicas, seed):
        self.counts = collections.Counter()
        self._replicas = replicas
        self._random = random.Random(seed)
        self._random_probe = random.Random(seed)  # the number of probes depends on timing
        self._dead = set()
        self._damaged = set()

    def draw_fault_count(self):
        return self._random.randint(1, FAULTS_PER_PHASE_MAX)

    def inject_fault(self):
        faults = {
            self.kill_replica: 2,
            self.restart_replica: 3,
            self.lose_disk: 4,
            self.interrupt_rejoin: 2,
            self.kill_during_rejoin: 2,
            self.hang_disk: 1,
            self.compact_log: 1,
            self.pause_replica: 2,
            self.resume_replica: 1,
            self.kill_member: 1,
            self.pause_member: 1,
            self.restart_cluster: 1,
            self.outvote_last_writes: 1,
        }
        [fault] = self._random.choices(list(faults), list(faults.values()))
        fault(self._random.choice(self._replicas))
        # Waiting for a rejoin to begin makes the next fault land inside it.
        if self._random.random() < 0.6:
            self._wait_until_serving()
        time.sleep(self._random.choice([0.0, 0.1, 0.5, 1.0]) * self._random.random())

    def heal_replicas(self):
        """Return the time until a write that began after the last fault was acknowledged."""
        start_s = time.monotonic()
        for replica in self._replicas:
            replica.config.data_dir.with_suffix(".hung").unlink(missing_ok=True)
            if replica in self._dead:
                replica.start()
            replica.send_signal(signal.SIGCONT)
        self._dead.clear()
        with contextlib.suppress(TimeoutError):
            wait_until(self._try_write, 2 * RESUME_TIMEOUT_S)
        resume_s = time.monotonic() - start_s
        wait_until_joined(self._replicas)
        # A member that was paused while it was a voter reports nothing until it is asked to write.
        for replica in self._replicas:
            replica.write_value(str(start_s), key="progress")
        self._damaged.clear()
        return resume_s

    def _try_write(self):
        replica = self._random_probe.choice(self._replicas)
        with contextlib.suppress(UnavailableError):
            return not replica.get_waiting_reason() and replica.call(
                "write_value", f"probe-{time.monotonic()}", 0, ""
            )

    def kill_replica(self, replica, may_save_disk=True):
        if replica not in self._dead:
            self.counts["kill"] += 1
            replica.kill()
            replica.config.data_dir.with_suffix(".hung").unlink(missing_ok=True)
            self._dead.add(replica)
            if may_save_disk and replica not in self._damaged and self._random.random() < 0.3:
                replica.save_disk()

    def restart_replica(self, replica):
        self.kill_replica(replica)
        replica.start()
        self._dead.remove(replica)

    def lose_disk(self, replica):
        self.kill_replica(replica)
        self._damage_disk(replica)
        self.restart_replica(replica)

    def interrupt_rejoin(self, replica):
        if len(self._damaged | {replica}) > len(self._replicas) // 2:
            return
        self._damaged.add(replica)
        self.kill_replica(replica)
        self._damage_disk(replica)
        replica.start(crash_step=self._random.choice(CRASH_STEPS))
        with contextlib.suppress(subprocess.TimeoutExpired):
            replica.process.wait(2)
            self.counts["interrupted_rejoin"] += 1
        replica.kill()

    def kill_during_rejoin(self, replica):
        """Kill another replica at a random point of a restart, which may be on a lost disk."""
        self.counts["kill_during_rejoin"] += 1
        self._random.choice([self.restart_replica, self.lose_disk])(replica)
        self._wait_until_serving()
        time.sleep(0.4 * self._random.random())
        self.kill_replica(self._random.choice([r for r in self._replicas if r is not replica]))

    def hang_disk(self, replica):
        """The replica answers, but its member and its own syncs wait until the phase ends."""
        if replica not in self._dead:
            self.counts["hung_disk"] += 1
            replica.config.data_dir.with_suffix(".hung").touch()
            self._signal_member(replica, signal.SIGSTOP, "member_pause")

    def compact_log(self, replica):
        """After their next restart, the members can send a lagging one only a snapshot."""
        with contextlib.suppress(UnavailableError):
            replica.call("write_entries", COMPACTING_ENTRY_COUNT, timeout_s=10)
            self.counts["compaction"] += 1

    def restart_cluster(self, _):
        self.counts["cluster_restart"] += 1
        order = self._random.sample(self._replicas, len(self._replicas))
        for replica in order:
            self.kill_replica(replica)
            time.sleep(0.2 * self._random.random())
        # The replicas that were killed last have the longest logs.
        for replica in reversed(order):
            self._damage_disk(replica)
        for replica in order:
            self.restart_replica(replica)

    def outvote_last_writes(self, _):
        """Leave the last writes on one disk, and give the other replicas time to elect a leader."""
        self.counts["outvote"] += 1
        self.heal_replicas()
        holder, *others = self._random.sample(self._replicas, len(self._replicas))
        lagging, rolled_back = others[::2], others[1::2]
        for replica in lagging:
            self.kill_replica(replica)
        for replica in rolled_back:
            replica.send_signal(signal.SIGSTOP)
            replica.save_disk()
            replica.send_signal(signal.SIGCONT)
        time.sleep(2)
        for replica in (holder, *rolled_back):
            self.kill_replica(replica, may_save_disk=False)
        for replica in rolled_back:
            self._damage_disk(replica)
        for replica in others:
            self.restart_replica(replica)
        self._wait_until_serving()
        time.sleep(2)

    def pause_replica(self, replica):
        if replica not in self._dead:
            self.counts["pause"] += 1
            replica.send_signal(signal.SIGSTOP)

    def resume_replica(self, replica):
        if replica not in self._dead:
            replica.send_signal(signal.SIGCONT)

    def kill_member(self, replica):
        self._signal_member(replica, signal.SIGKILL, "member_kill")

    def pause_member(self, replica):
        self._signal_member(replica, signal.SIGSTOP, "member_pause")

    def _wait_until_serving(self):
        def is_serving(replica):
            process = psutil.Process(replica.process.pid)
            with socket.socket() as probe:
                address = (replica.config.host, replica.config.port)
                return process.status() == psutil.STATUS_STOPPED or not probe.connect_ex(address)

        wait_until(lambda: all(map(is_serving, set(self._replicas) - self._dead)))

    def _signal_member(self, replica, signal_number, name):
        for member in [] if replica in self._dead else replica.list_members():
            with contextlib.suppress(psutil.NoSuchProcess):
                member.send_signal(signal_number)
                self.counts[name] += 1

    def _damage_disk(self, replica):
        if len(self._damaged | {replica}) > len(self._replicas) // 2:
            return
        self._damaged.add(replica)
        may_damage = any(replica.config.data_dir.glob("etcd/*/member/snap/db"))
        kind = self._random.choice(
            ["wipe", "old_disk", "damaged_file"] if may_damage else ["wipe", "old_disk"]
        )
        self.counts[kind] += 1
        if kind == "damaged_file":
            description = damage_file(replica.config, "any", self._random)
            with replica.log_file.open("a") as log:
                print(f"injected: {description}", file=log)
        elif kind == "wipe":
            replica.wipe_disk()
        else:
            replica.restore_disk()


class PartitionInjector(FaultInjector):
    """Also cuts single links: one way or both, for the API, for etcd or for both."""

    def __init__(self, replicas, seed, network):
        super().__init__(replicas, seed)
        self._network = network

    def inject_fault(self):
        faults = {self.cut_link: 8, self._network.repair_links: 1, self.exclude_member: 1}
        self._random.choices(list(faults), list(faults.values()))[0]()
        super().inject_fault()

    def heal_replicas(self):
        self._network.repair_links()
        return super().heal_replicas()

    def cut_link(self):
        cut = self._random.choice([self._network.cut_one_way, self._network.cut_both_ways])
        self.counts[cut.__name__] += 1
        port_kinds = self._random.choice([["api"], ["etcd"], PORT_KINDS])
        cut(*self._random.sample(self._replicas, 2), port_kinds)

    def exclude_member(self):
        """Restart a replica whose member reaches no peer, and then empty a minority of the rest."""
        self.counts["exclusion"] += 1
        self.heal_replicas()
        excluded, *others = self._random.sample(self._replicas, len(self._replicas))
        for replica in others:
            self._network.cut_both_ways(excluded, replica, ["etcd"])
        self.restart_replica(excluded)
        time.sleep(EXCLUSION_DURATION_S)
        for replica in others[::2]:
            self._damaged.add(replica)
            self.kill_replica(replica)
            replica.wipe_disk()


def run_random_faults(replicas, seed, phase_count, network=None):
    """Return the counts of faults and recoveries, the violations, and the longest outage.

    With `network`, a `ReplicaNetwork`, the faults include partitions.
    """
    for replica in replicas:
        replica.save_disk()  # a copy that still has the bootstrap mark
    start_replicas(replicas)
    injector = (
        PartitionInjector(replicas, seed, network) if network else FaultInjector(replicas, seed)
    )
    resume_times_s = []
    with CounterClients(replicas) as clients:
        for _ in range(phase_count):
            for _ in range(injector.draw_fault_count()):
                injector.inject_fault()
            resume_s = injector.heal_replicas()
            resume_times_s.append(resume_s)
            if resume_s > RESUME_TIMEOUT_S:
                clients.violations.append(f"writes resumed {resume_s:.1f} s after the last fault")
            time.sleep(0.5)
    for replica in replicas:
        if int(replica.read_value("counter") or 0) < clients.highest_observed:
            clients.violations.append(f"{replica.config.id} ends below {clients.highest_observed}")
    counts = injector.counts + collections.Counter(writes=len(clients.acknowledged) - 1)
    for event in ("etcd_member_added", "etcd_seeding"):
        counts[event] = sum(replica.count_events(event) for replica in replicas)
    return counts, clients.violations, max(resume_times_s)
