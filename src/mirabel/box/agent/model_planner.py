"""Which model a box fetches next, from which deltas, and which files it keeps. It does no I/O."""

import copy
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from mirabel.box.storage.models import ModelFile
from mirabel.learning.exchange.variants import STABLE, ModelPointer, VariantPointer
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.learning.variants.label_turns import (
    LabelTurn,
    TurnSchedule,
    WaitingLabels,
    choose_turn,
    has_recent_drift,
)
from mirabel.learning.variants.selection import VariantSelector

# A delta is about an eighth of the model, so a longer chain would save little.
DELTA_COUNT_MAX = 6
# A variant's deltas start at its parent in an earlier version. While the fleet has variants, a box
# therefore keeps this many files, and otherwise two.
FILE_COUNT_MAX = 8


class Fetch(NamedTuple):
    file: ModelFile
    is_candidate: bool  # for a trial or for clean cameras; otherwise the box moves to it


class DeltaChain(NamedTuple):
    base: ModelFile
    digests: tuple[str, ...]  # of the models that lead from `base` to the target, oldest first


class ModelPlanner:
    """Never installs a version below `minimum_version`, nor a variant of an older version (P3)."""

    def __init__(
        self, files: Iterable[ModelFile], installed: ModelFile | None, selector: VariantSelector
    ) -> None:
        self.selector = selector
        self.files = set(files)  # on disk, and not verified
        self.installed = installed  # verified and durable
        self.candidates: dict[int, ModelFile] = {}  # other verified models of that version
        # The box may have served this version.
        self.minimum_version = max((file.version for file in self.files), default=0)
        self.pointer: ModelPointer | None = None  # the newest version that the box knows of
        self._offered_files: dict[int, ModelFile] = {}  # of `pointer`, by variant
        self._previous_pointer: ModelPointer | None = None  # of `installed`, if that is older
        self.turn: LabelTurn | None = None  # of the open round
        self._restored_cameras: frozenset[int] = frozenset()
        self._canary_digests: set[str] = set()  # of every canary that the box was offered

    def restore_stable_cameras(self, stable: ModelFile, cameras: Iterable[int]) -> None:
        """Keep an earlier agent's clean cameras until the box moves to another variant.

        A new selector knows no camera, and without coverage not even the variant's tasks.
        """
        self.candidates[STABLE], self._restored_cameras = stable, frozenset(cameras)
        self.selector.restored_clean_cameras = self._restored_cameras

    def offer_pointer(self, pointer: ModelPointer) -> None:
        """Note a committed version. It may be stale."""
        if self.pointer is None or pointer.version >= self.pointer.version:
            self._previous_pointer = self._get_installed_pointer()
            if pointer == self.pointer:
                return
            self.pointer = pointer
            self._offered_files = {
                key: ModelFile(pointer.version, key, x.digest) for key, x in pointer.models.items()
            }
            self.selector.inputs.accept_reference(pointer.input_reference)
            self._canary_digests.update(x.digest for x in _list_canaries(pointer))

    def is_withdrawn(self, file: ModelFile) -> bool:
        """Return whether a command has replaced `file`, or has ended it as this box's canary."""
        if (pointer := self.pointer) is None:
            return False
        return file.version < pointer.command_version or self._is_ended_canary(file)

    def _is_ended_canary(self, file: ModelFile) -> bool:
        was_canary = file.variant != STABLE and file.digest in self._canary_digests
        return was_canary and all(x.digest != file.digest for x in self._offered_files.values())

    def is_replacement_urgent(self) -> bool:
        """Return whether the installed model was withdrawn, and not merely given a successor."""
        pointer, file = self.pointer, self.installed
        if pointer is None or file is None or pointer.version < file.version:
            return False
        if file.version < max(pointer.rollback_version or 0, pointer.restored_version or 0):
            return True
        # A restarted agent does not know that its variant was a canary.
        is_removed = file.variant not in pointer.list_kept_variants(file.version)
        return self._is_ended_canary(file) or (
            is_removed and file.version >= pointer.command_version
        )

    def _get_installed_pointer(self) -> ModelPointer | None:
        """The box chooses within its installed version until it has fetched a newer one."""
        version = self.installed.version if self.installed else None
        for pointer in (self.pointer, self._previous_pointer):
            if pointer and pointer.version == version:
                return pointer
        return None

    def create_stored_pointer(self) -> ModelPointer | None:
        """Return what a new planner needs to choose among the installed version's variants."""
        pointer, inputs = self._get_installed_pointer(), self.selector.inputs
        if not (pointer and inputs.positions):
            return None
        reference = inputs.space.reference if inputs.space and inputs.has_gate_reference else b""
        return replace(pointer, input_reference=reference)

    @property
    def is_on_canary(self) -> bool:
        pointer, installed = self.pointer, self.installed
        if pointer is None or installed is None or pointer.version != installed.version:
            return False
        return _find_canary(pointer) == installed.variant

    def review_choice(self, now_s: float) -> None:
        """Let the selector act on the installed model. To it, a canary is no variant at all."""
        pointer, installed = self._get_installed_pointer(), self.installed
        # Only a new selector has not had the pointer of an older version.
        if pointer and installed and (pointer is self.pointer or self.selector.version == 0):
            # The pointer omits the installed canary once the box's tag is removed.
            if _find_canary(pointer) == installed.variant or not (
                installed.variant == STABLE or installed.variant in pointer.models
            ):
                # A command gave the box its canary, so the stable model's alarms end.
                empty = ModelPointer(pointer.version, "", command_version=pointer.version)
                self.selector.start_model(empty, STABLE, now_s)
            else:
                self.selector.start_model(pointer, installed.variant, now_s)
        self.selector.review_choice(now_s)

    def get_stable_cameras(self) -> tuple[ModelFile | None, tuple[int, ...]]:
        """Return the stable model, and the cameras that it answers in place of `installed`."""
        tasks = self._list_stable_tasks(self.selector) if STABLE in self.candidates else ()
        file = self.candidates.get(STABLE) if tasks and not self.is_on_canary else None
        return file, tasks if file else ()

    def find_stable_file(
        self, fetch: Fetch, pointer: ModelPointer, now_s: float
    ) -> ModelFile | None:
        """Return the stable model of `pointer`, if clean cameras will need it beside `fetch`."""
        if fetch.is_candidate or fetch.file.variant in (STABLE, _find_canary(pointer)):
            return None
        selector = self.selector
        if not selector.keeps_camera_models(pointer, fetch.file.variant):
            selector = copy.deepcopy(selector)
            selector.start_model(pointer, fetch.file.variant, now_s)
        is_needed = bool(self._list_stable_tasks(selector))
        return ModelFile(pointer.version, STABLE, pointer.digest) if is_needed else None

    def _list_stable_tasks(self, selector: VariantSelector) -> tuple[int, ...]:
        restored = self._restored_cameras - selector.task_indices
        if selector.task_indices:  # it has taken over the others
            restored = frozenset(index for index in restored if index < ALL_TASKS_CAMERA)
        return tuple(sorted(restored.union(selector.stable_cameras)))

    def is_optional(self, fetch: Fetch) -> bool:
        """Return whether `fetch` costs bytes that no camera needs now."""
        is_needed = fetch.file.variant == STABLE and bool(self.selector.stable_cameras)
        is_stored = any(file.digest == fetch.file.digest for file in self.files)
        return fetch.is_candidate and not (is_needed or is_stored)

    def is_worth_finishing(self, fetch: Fetch) -> bool:
        """Return whether `fetch` is an earlier version of the model that the box needs now."""
        planned, file = self.plan_fetch(), fetch.file
        if planned is None or self.pointer is None or planned.is_candidate or fetch.is_candidate:
            return False
        return (
            self.minimum_version <= file.version < planned.file.version
            and not self.is_withdrawn(file)
            and file.variant == planned.file.variant
            and file.variant in self.pointer.list_kept_variants(file.version)
            and self.pointer.models[file.variant].delta_base_digest is not None
        )

    def get_trial_files(self) -> tuple[ModelFile, ...]:
        """Return the files of the selector's trial, once all are here."""
        trial = self.selector.trial
        files = tuple(map(self.candidates.get, trial.variants if trial else ()))
        return () if None in files else tuple(filter(None, files))

    def start_turn(
        self, labels: WaitingLabels, round_number: int, onset_max_s: float, schedule: TurnSchedule
    ) -> None:
        if self.pointer is not None:
            variants = [key for key, item in self.pointer.models.items() if not item.canary]
            turn = choose_turn(labels, self.selector, variants, round_number, onset_max_s)
            self.turn = turn if schedule.admit_turn(self.selector, turn) else None

    def get_turn(self) -> tuple[LabelTurn, ModelFile] | None:
        """Return the turn and its base, once that is here, and unless a drift has begun since."""
        turn, installed = self.turn, self.installed
        if turn is None or installed is None or has_recent_drift(self.selector, turn.onset_max_s):
            return None
        base = installed if installed.variant == turn.variant else self.candidates.get(turn.variant)
        return None if base is None else (turn, base)

    def plan_fetch(self) -> Fetch | None:
        pointer, installed, selector = self.pointer, self.installed, self.selector
        if pointer is None or pointer.version < self.minimum_version:
            return None
        variant, version = (installed.variant, installed.version) if installed else (STABLE, 0)
        files = self._offered_files
        canary = _find_canary(pointer)
        target = canary or pointer.resolve_variant(variant, version)
        is_selected = canary is None and selector.version == version == pointer.version
        if is_selected and selector.requested_variant is not None:
            target = selector.requested_variant
        if (version, variant) != (pointer.version, target if target in files else STABLE):
            return Fetch(files.get(target, files[STABLE]), False)
        # A variant of scales harms other frames, so its drift must be able to end without coverage.
        lacks_stable = variant != STABLE and STABLE not in self.candidates
        needed = (
            [STABLE] if lacks_stable and (selector.stable_cameras or pointer.trains_scales) else []
        )
        needed += selector.trial.variants if selector.trial else ()
        needed += [self.turn.variant] if self.turn and self.turn.variant in files else []
        missing = (key for key in needed if key != variant and key not in self.candidates)
        return next((Fetch(files[key], True) for key in missing if is_selected), None)

    def remove_obsolete_files(self, targets: Collection[ModelFile] = ()) -> None:
        """Remove from `files` those to delete before `targets`, or one other file, are written.

        The installed file stays, because the server may not have read it yet, and so does its
        stable model. So does a file of the highest version, which bounds the version even if its
        content is corrupt.
        """
        has_variants = self.pointer is not None and len(self.pointer.models) > 1
        files = sorted(self.files - {*targets}, key=lambda file: (file == self.installed, file))
        kept_count = FILE_COUNT_MAX - max(len(targets), 1) if has_variants else 1
        self.files -= {*files[:-kept_count]} - {self.candidates.get(STABLE)}

    def finish_fetch(self, fetch: Fetch) -> None:
        """Call this once the file is verified and durable."""
        file = fetch.file
        self.files.add(file)
        held = [item for item in (*self.candidates.values(), self.installed, file) if item]
        if not fetch.is_candidate:
            if self.installed is None or file.variant != self.installed.variant:
                self._restored_cameras = frozenset()
            self.installed, self.minimum_version = file, file.version
        self.candidates = {
            item.variant: item
            for item in held
            if item.version == file.version and item != self.installed
        }

    def find_delta_chain(
        self, target: ModelFile, pointers: Mapping[int, ModelPointer]
    ) -> DeltaChain | int | None:
        """Return how to rebuild `target`, or `None` if it must be downloaded whole.

        An integer is a version whose pointer the caller must add to `pointers` first.
        """
        files = {file.digest: file for file in sorted(self.files) if file != target}
        digest, version = target.digest, target.version
        digests: list[str] = []
        while digest not in files:
            if not files or version <= max(0, target.version - DELTA_COUNT_MAX):
                return None
            if version not in pointers:
                return version
            bases = {
                item.digest: item.delta_base_digest for item in pointers[version].models.values()
            }
            # A model that nobody trained keeps its delta, whose base is in a still older version.
            if digest in bases:
                if (base_digest := bases[digest]) is None:
                    return None
                digests.append(digest)
                digest = base_digest
            version -= 1
        return DeltaChain(files[digest], tuple(reversed(digests)))


def _list_canaries(pointer: ModelPointer) -> list[VariantPointer]:
    """A gateway of 0.5.0 lists one with a high number in `further_variants`."""
    return [item for item in pointer.variants + pointer.further_variants if item.canary]


def _find_canary(pointer: ModelPointer) -> int | None:
    if pointer.assigned_variant is None:
        return None
    variants = [item.variant for item in _list_canaries(pointer)]
    return pointer.assigned_variant if pointer.assigned_variant in variants else None
