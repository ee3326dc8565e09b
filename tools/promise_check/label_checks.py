"""No label reaches another frame, and each accepted one counts once or is reported as dropped."""

import itertools
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from tools.promise_check import model
from tools.promise_check.evidence import Export, Result
from tools.promise_check.history import (
    BoxDisk,
    History,
    LabelBatch,
    StoredLabel,
    StoredUpdate,
    UsedLabels,
)
from tools.promise_check.label_observer import is_in_log
from tools.promise_check.round_checks import list_lost_rounds

LabelKey = tuple[int, int, int, int, int]  # the frame, task, label, version and variant


class Balance(NamedTuple):
    """What became of the labels that were unused when a disk's first update was trained."""

    stored_count: int
    counted_count: int
    waiting_count: int  # unused, and still in the log
    evicted_count: int  # unused, and at most in the trainer's memory

    def count_missing(self, disk: BoxDisk) -> int:
        # Without its disk, a box cannot report what only its trainer held.
        excused_count = disk.dropped_count + (0 if disk.is_current else self.evicted_count)
        return self.stored_count - self.counted_count - self.waiting_count - excused_count


def get_label_key(label: StoredLabel) -> LabelKey:
    return label.row, label.task_index, label.label, label.version, label.variant


def count_posted_labels(batch: LabelBatch) -> list[Counter[LabelKey]]:
    """Return the rows of each of the batch's answers."""
    return [Counter(map(get_label_key, rows)) for rows in batch.answers]


def check_stored_labels(history: History, exports: dict[int, Export], result: Result) -> None:
    """A stored label has the frame, the task and the model of an answer that got that label."""
    posted, confirmed, stored = (defaultdict(Counter) for _ in range(3))
    for batch in history.traffic.label_batches:
        text = f"{batch.box_id} at {batch.sent_s:.3f} s"
        if batch.accepted_count > len(batch.answers):
            result.add_violation("labels accepted_twice", text)
        if batch.foreign_accepted_count:
            result.add_violation("labels accepted_by_another_box", text)
        for counts in count_posted_labels(batch):
            posted[batch.box_id].update(counts)
    for disk in history.box_disks:
        counts = Counter(map(get_label_key, disk.labels))
        for key, count in (counts - posted[disk.box_id]).items():
            rule = "stored_twice" if posted[disk.box_id][key] else "wrong_frame"
            result.add_violation(f"labels {rule}", f"{disk.box_id} has {count} too many of {key}")
        stored[disk.box_id].update(map(get_label_key, disk.labels[disk.inherited_count :]))
    for batch in history.traffic.label_batches:
        answers = count_posted_labels(batch)
        found = [c for c in answers if all(n <= stored[batch.box_id][k] for k, n in c.items())]
        if len(found) < min(batch.accepted_count, len(answers)):
            text = f"{batch.box_id} at {batch.sent_s:.3f} s: {len(found)} of {batch.accepted_count}"
            result.add_violation("labels accepted_but_not_stored", text)
        elif batch.accepted_count >= len(answers):
            for counts in answers:
                confirmed[batch.box_id].update(counts)
    for box_id, counts in confirmed.items():
        if missing := counts - stored[box_id]:
            result.add_violation("labels accepted_but_not_stored", f"{box_id}: {missing}")
    batches = history.traffic.label_batches
    result.figures["labels"] = (
        f"{sum(item.accepted_count for item in batches):,} accepted, "
        f"{sum(counts.total() for counts in stored.values()):,} rows compared in the logs; "
        f"bodies by kind: {dict(Counter(item.kind for item in batches))}"
    )


def find_used(used: UsedLabels, positions: np.ndarray) -> np.ndarray:
    is_in_gap = np.ravel(used.gaps).searchsorted(positions) % 2 == 1
    return (positions <= used.position) & ~np.isin(positions, used.exceptions) & ~is_in_gap


def index_counted_rounds(history: History, box_id: str) -> dict[str, int]:
    """Return the round that counted each of the box's updates, by digest."""
    return {
        item["digest"]: number
        for number, manifest in history.get_manifests().items()
        for item in manifest["updates"]
        if item["box_id"] == box_id
    }


def list_counted_updates(disk: BoxDisk, rounds: dict[str, int]) -> list[StoredUpdate]:
    updates = {item.digest: item for item in disk.updates if item.before and item.digest in rounds}
    return list(updates.values())


def list_labels_used_on_other_disks(history: History, disk: BoxDisk) -> set[tuple[int, LabelKey]]:
    """A copy of a disk may skip a label that a counted update of the original has passed."""
    rounds, labels = index_counted_rounds(history, disk.box_id), set()
    for other in history.box_disks:
        if other is disk:
            break
        if other.box_id == disk.box_id:
            positions = np.array([label.position for label in other.labels], np.int64)
            own_digests = {item.digest for item in disk.updates}
            for update in list_counted_updates(other, rounds):
                if update.digest not in own_digests:
                    used = itertools.compress(other.labels, find_used(update.after, positions))
                    labels.update((label.position, get_label_key(label)) for label in used)
    return labels


def compute_balance(history: History, disk: BoxDisk) -> Balance | None:
    """Return `None` if the disk has no update of this release."""
    if not (updates := [item for item in disk.updates if item.before]):
        return None
    positions = np.array([label.position for label in disk.labels], np.int64)
    last, rounds = updates[-1], index_counted_rounds(history, disk.box_id)
    # A box trains again on the labels of undone rounds, once it has heard of the restore.
    if last.round > max(lost_rounds := list_lost_rounds(history), default=0):
        rounds = {key: number for key, number in rounds.items() if number not in lost_rounds}
    is_unused = ~find_used(last.after if last.digest in rounds else last.before, positions)
    is_logged = np.array([is_in_log(disk, label) for label in disk.labels], bool)
    others = list_labels_used_on_other_disks(history, disk)
    is_skipped = np.array([(x.position, get_label_key(x)) in others for x in disk.labels], bool)
    is_skipped &= ~is_unused & (np.arange(len(positions)) < disk.inherited_count)
    for update in list_counted_updates(disk, rounds):
        is_skipped &= find_used(update.before, positions) | ~find_used(update.after, positions)
    is_judged = positions >= disk.upgrade_position
    return Balance(
        int((~find_used(updates[0].before, positions) & ~is_skipped & is_judged).sum()),
        sum(item.label_count for item in list_counted_updates(disk, rounds)),
        int((is_unused & is_logged).sum()),
        int((is_unused & ~is_logged & is_judged).sum()),
    )


def check_label_use(history: History, exports: dict[int, Export], result: Result) -> None:
    totals, lost_rounds = Counter(), list_lost_rounds(history)
    for index, disk in enumerate(history.box_disks):
        rounds = index_counted_rounds(history, disk.box_id)
        text = f"{disk.box_id} with disk {index}"
        if (balance := compute_balance(history, disk)) is None:
            continue
        if (missing_count := balance.count_missing(disk)) > 0:
            description = f"{text}: {missing_count} of {balance}; {disk.dropped_count} dropped"
            result.add_violation("labels lost", description)
        totals.update(balance._asdict(), dropped_count=disk.dropped_count)
        positions = np.array([label.position for label in disk.labels], np.int64)
        is_counted = np.zeros(len(positions), bool)
        for update in list_counted_updates(disk, rounds):
            if rounds[update.digest] in lost_rounds:
                continue
            is_new = find_used(update.after, positions) & ~find_used(update.before, positions)
            if update.digest == disk.inherited_digest:
                # It may count labels that were since damaged, and later ones reuse their positions.
                is_new[disk.inherited_count :] = False
            elif (new_count := (is_new & ~is_counted).sum()) < update.label_count:
                description = f"{text}: round {update.round} counts {update.label_count}"
                result.add_violation("labels counted_twice", f"{description}, {new_count} new")
            is_counted |= is_new
    result.figures["label use"] = ", ".join(
        f"{count:,} {name.removesuffix('_count')}" for name, count in totals.items()
    )


def check_box_updates(history: History, exports: dict[int, Export], result: Result) -> None:
    """Each counted update of a real box was on that box's disk, for that round."""
    stored = {(d.box_id, u.round, u.digest) for d in history.box_disks for u in d.updates}
    for box_id in model.BOX_IDS:
        for digest, number in index_counted_rounds(history, box_id).items():
            if (box_id, number, digest) not in stored:
                result.add_violation("P4 never_sent", f"{box_id} in round {number}")


CHECKS = (check_stored_labels, check_label_use, check_box_updates)
