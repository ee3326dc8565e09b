"""The faults that can strike at a step. Any number of replicas may crash at once, but only a
minority may have lost data and not yet recovered it."""

import asyncio

FAULT_KINDS = (
    "lost_message_or_full_disk",
    "kill",
    "power_loss",
    "empty_disk",
    "old_disk",
    "corrupt_file",
    "damaged_trusted_disk",
    "hung_disk",
    "pause",
    "partition",
    "cluster_power_loss",
)
SUCCESSIVE_LOSS_COUNT = 4


def inject_fault(world, machine, kind):
    """Return whether the message or write of the current step fails."""
    if machine.process is None:
        return False
    random, machines = world.random, world.machines.values()
    others_lost = sum(item.has_lost_data for item in machines if item is not machine)
    if kind in ("empty_disk", "old_disk", "corrupt_file") and others_lost >= len(machines) // 2:
        return False
    needs_healthy_fleet = kind in ("damaged_trusted_disk", "hung_disk", "successive_empty_disks")
    if kind == "damage_then_empty_disks":  # only in worlds that name it, and once
        histories = [name for name in machine.blob_disk.cached if name.endswith(".history")]
        if world.fault_counts[kind] or len(histories) < 2:
            return False
        needs_healthy_fleet = True
    if needs_healthy_fleet and not all(map(_is_healthy, machines)):
        return False
    world.fault_counts[kind] += 1
    match kind:
        case "kill" | "power_loss":
            _crash_machine(world, machine, loses_power=kind == "power_loss")
        case "empty_disk" | "old_disk":
            _crash_machine(world, machine, loses_power=True)
            snapshots = machine.snapshots[-4:] if kind == "old_disk" else machine.snapshots[:1]
            machine.restore_snapshot(random.choice(snapshots))
        case "successive_empty_disks":  # only in worlds that name it
            world.start_outside(_empty_disks_successively(world, machine))
        case "damage_then_empty_disks":
            world.start_outside(_damage_then_empty_disks(world, machine))
        case "cluster_power_loss":
            for item in machines:
                if item.process is not None:
                    _crash_machine(world, item, loses_power=True)
        case "corrupt_file":
            _corrupt_file(world, machine)
        case "damaged_trusted_disk":
            _damage_trusted_disk(world, machine)
        case "hung_disk":
            machine.process.has_hung_threads = True  # until the phase with faults ends
        case "pause":
            machine.process.is_stopped = True
            world.start_outside(_resume_later(world, machine, machine.process))
        case "partition":
            machine.is_isolated = True
            world.start_outside(_reconnect_later(world, machine))
    return kind == "lost_message_or_full_disk"


def _is_healthy(machine):
    is_running = machine.process is not None and not machine.process.has_hung_threads
    return is_running and machine.replica.waiting_reason is None and not machine.has_lost_data


def _damage_trusted_disk(world, machine):
    """Lose every held update, and restart without the peers while one of them is down."""
    machine.trusts_disk = True
    _crash_machine(world, machine, loses_power=True)
    peer = world.random.choice([item for item in world.machines.values() if item is not machine])
    _crash_machine(world, peer, loses_power=False, delay_min_s=3)


async def _empty_disks_successively(world, first_machine):
    """Empty the disks in ring order, each as soon as the limit of a minority allows."""
    machines = list(world.machines.values())
    first_index = machines.index(first_machine)
    world.restart_delay_max_s = 0.01  # several boots must fit in one delayed message
    for index in range(first_index, first_index + SUCCESSIVE_LOSS_COUNT):
        while sum(item.has_lost_data for item in machines) >= len(machines) // 2:
            await asyncio.sleep(0.005)
        if world.is_faulty:
            inject_fault(world, machines[index % len(machines)], "empty_disk")


async def _damage_then_empty_disks(world, damaged):
    """One replica restarts with damaged histories. The others then lose their disks in turn."""
    world.restart_delay_max_s = 0.01
    _crash_machine(world, damaged, loses_power=True)
    damaged.mark_data_lost()
    for name in [name for name in damaged.blob_disk.cached if name.endswith(".history")]:
        damaged.blob_disk.corrupt_byte(name, 0)
    for machine in world.machines.values():
        while not all(map(_is_healthy, world.machines.values())):
            await asyncio.sleep(0.005)
        if machine is not damaged:
            inject_fault(world, machine, "empty_disk")


def _crash_machine(world, machine, loses_power, delay_min_s=0):
    async def restart_later():
        await asyncio.sleep(delay_min_s + world.random.uniform(0, world.restart_delay_max_s))
        machine.start_process()

    machine.kill_process(loses_power)
    world.start_outside(restart_later())


def _corrupt_file(world, machine):
    """Damage a file under a running replica, which checks all of its files at the next boot."""

    async def restart_later(process):
        await asyncio.sleep(world.random.uniform(0, 3))
        if machine.process is process:
            _crash_machine(world, machine, loses_power=False)

    disk = machine.spool_disk if world.random.random() < 0.7 else machine.blob_disk
    names = [name for name, content in disk.cached.items() if content]
    if names and machine.replica.acceptor.ready:
        name = world.random.choice(names)
        disk.corrupt_byte(name, world.random.randrange(0, len(disk.cached[name]), 4096))
        if disk is machine.blob_disk:
            machine.mark_data_lost()
        world.start_outside(restart_later(machine.process))


async def _resume_later(world, machine, process):
    await asyncio.sleep(world.random.uniform(0, 3))
    if machine.process is process:
        process.resume()


async def _reconnect_later(world, machine):
    await asyncio.sleep(world.random.uniform(0, 3))
    machine.is_isolated = False
