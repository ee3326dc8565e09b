"""Labels count once, although the fleet is restored or the box gets an old disk."""

import random
import shutil

import pytest
from msgspec.structs import replace

from mirabel.box.agent.invitation import Invitation
from mirabel.box.storage import update_history
from mirabel.learning.exchange.updates import read_record
from mirabel.wire.boxes import UploadStatus
from tests.box.agent.test_label_faults import FAULTS, count_labels
from tests.support.label_life import run_faulty_box
from tests.support.virtual_box import MODEL


def take_backup(box):
    return dict(box.coordinators.verdicts), set(box.judge.counted)


def restore_backup(box, backup):
    box.coordinators.replace_model(MODEL)
    box.coordinators.verdicts, box.judge.counted = dict(backup[0]), set(backup[1])


def test_labels_of_rounds_that_a_restore_undoes_train_again(tmp_path):
    async def run_history(virtual_box):
        for _ in range(2):
            await count_labels(virtual_box)
        coordinators = virtual_box.coordinators
        coordinators.verdicts = dict.fromkeys(coordinators.verdicts, UploadStatus("absent"))
        virtual_box.judge.counted.clear()
        coordinators.replace_model(MODEL)

    run_faulty_box(tmp_path, run_history)


@pytest.mark.parametrize("seed", range(8))
def test_random_restores_lose_no_label_and_repeat_none(tmp_path, seed):
    """A later restore may take a newer backup, whose rounds an earlier one had undone."""

    async def run_history(box):
        backups = [take_backup(box)]
        for _ in range(14):
            await box.post_labels(generator.choice([1, 4, 9]))
            box.has_compute = generator.random() < 0.8
            await box.run_round(generator.choice(["counted"] * 4 + ["rejected"]))
            backups.append(take_backup(box))
            if (draw := generator.random()) < 0.25:
                restore_backup(box, generator.choice(backups))
            elif draw < 0.35:
                box.coordinators.replace_model(MODEL)
            if generator.random() < 0.3:
                await box.boot()

    generator = random.Random(seed)
    judge = run_faulty_box(tmp_path, run_history, seed)
    assert (judge.reports, judge.repeated) == ({}, set())


@pytest.mark.parametrize("fault", FAULTS)
def test_fault_at_each_step_of_a_rewind_loses_no_label(tmp_path, fault):
    async def run_history(box):
        def choose_fault(step):
            if step[0] == "agent" and step[1] in ("create", "fsync", "replace", "unlink"):
                steps.append(step)
                if len(steps) == step_number:
                    return "kill_after" if box.cuts_power else fault
            return None

        await count_labels(box, 3)
        backup = take_backup(box)
        for _ in range(2):
            await count_labels(box, 5)
        restore_backup(box, backup)
        box.cuts_power, box.disk.choose_fault = fault == "power_cut", choose_fault
        box.has_compute = False
        await box.run_round("absent")

    for step_number in range(1, 11):
        steps = []
        (directory := tmp_path / str(step_number)).mkdir()
        judge = run_faulty_box(directory, run_history, step_number)
        assert len(steps) >= step_number
        assert (len(judge.counted), judge.repeated) == (13, set())


def test_undone_labels_that_the_log_has_evicted_are_reported(tmp_path):
    async def run_history(box):
        await count_labels(box)
        backup = take_backup(box)
        for _ in range(12):
            await count_labels(box, 8)
        restore_backup(box, backup)

    judge = run_faulty_box(tmp_path, run_history, log_bytes_max=1 << 13)
    assert 0 < judge.count_reported_labels() == 108 - len(judge.counted) < 96


@pytest.mark.parametrize("reboots", [False, True])
def test_box_of_a_cohort_reports_every_undone_label_that_it_evicted(tmp_path, monkeypatch, reboots):
    """Its updates count only a tenth of the labels that waited a round for an invitation."""

    def submit_update(invitation, payload, has_labels, original=Invitation.submit_update):
        record = read_record(payload)
        records[record.base_version] = record
        return original(invitation, payload, has_labels)

    def create_directive(directive):
        thresholds = dict.fromkeys(range(4), 1e12) if is_uninvited[0] else {}
        return replace(
            directive, guidance=replace(directive.guidance, cohort_thresholds=thresholds)
        )

    async def run_history(box):
        original = box.coordinators.create_directive
        box.coordinators.create_directive = lambda: create_directive(original())
        await count_labels(box)
        backup = take_backup(box)
        for _ in range(12):
            is_uninvited[0] = True
            await box.post_labels(8)
            await box.run_round()
            is_uninvited[0] = False
            await box.run_round()
            if reboots:  # before the verdict
                await box.boot()
        assert box.coordinators.counted.sum() < len(box.judge.counted) / 2
        restore_backup(box, backup)

    records, is_uninvited = {}, [False]
    monkeypatch.setattr(Invitation, "submit_update", submit_update)
    monkeypatch.setattr(  # the judge needs the trainer's counts
        "tests.support.label_life.read_record", lambda x: records[read_record(x).base_version]
    )
    judge = run_faulty_box(tmp_path, run_history, log_bytes_max=1 << 13)
    assert 0 < judge.count_reported_labels() == 108 - len(judge.counted)


def test_backup_before_the_oldest_record_repeats_labels_and_says_so(tmp_path, monkeypatch):
    async def run_history(box):
        await count_labels(box, 3)
        backup = take_backup(box)
        for _ in range(4):
            await count_labels(box, 5)
        restore_backup(box, backup)

    monkeypatch.setattr(update_history, "_ENTRY_COUNT_MAX", 3)
    judge = run_faulty_box(tmp_path, run_history)
    assert (len(judge.counted), len(judge.repeated), judge.reports) == (23, 3, {})
    assert "label_use_unknown" in judge.events


def test_labels_of_an_old_disk_count_once(tmp_path):
    async def run_history(virtual_box):
        await virtual_box.post_labels(12)
        shutil.copytree(data_dir := virtual_box.config.data_dir, tmp_path / "copy")
        await count_labels(virtual_box)
        await virtual_box.stop()
        shutil.rmtree(data_dir)
        shutil.copytree(tmp_path / "copy", data_dir)
        await virtual_box.boot()

    assert not run_faulty_box(tmp_path, run_history).repeated


@pytest.mark.parametrize("seed", range(8))
def test_random_swaps_of_disks_use_up_no_label_that_has_not_counted(tmp_path, seed):
    """Two copies give the same positions to different labels, and either may return."""

    async def run_history(box):
        data_dir, judge, copies = box.config.data_dir, box.judge, []
        for index in range(12):
            await box.post_labels(generator.choice([2, 6]))
            if generator.random() < 0.5:
                copies.append(
                    (shutil.copytree(data_dir, tmp_path / str(index)), {**judge.accepted})
                )
            for _ in range(generator.choice([0, 2])):
                await box.run_round()
            if copies and generator.random() < 0.4:
                await box.stop()
                shutil.rmtree(data_dir)
                copy, accepted = generator.choice(copies)
                shutil.copytree(copy, data_dir)
                judge.accepted = {**accepted}
                await box.boot()
            elif generator.random() < 0.3:
                await box.boot()

    generator = random.Random(seed)
    assert not run_faulty_box(tmp_path, run_history, seed).repeated


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("verdict", ["rejected", "absent"])
def test_restore_just_after_an_upgrade_rewinds_the_labels(tmp_path, verdict, is_restore):
    """An earlier release kept no history, and its last update did not count."""

    async def run_history(box):
        backup, coordinators = take_backup(box), box.coordinators
        await count_labels(box)
        await box.post_labels(5)
        await box.run_round(verdict)
        await box.stop()
        (box.config.data_dir / "update_history").unlink()
        if is_restore:
            undone = dict.fromkeys(coordinators.verdicts, UploadStatus("absent", reason="restore"))
            restore_backup(box, (undone, backup[1]))
        else:
            coordinators.replace_model(MODEL)
        await box.boot()

    judge = run_faulty_box(tmp_path, run_history)
    assert (len(judge.counted), judge.repeated) == (17, set())
    assert ("label_use_unknown" in judge.events) == is_restore
