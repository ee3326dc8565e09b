"""Keeps the server on the newest committed version, and never on an older one than before (P3).

A box cannot tell a current disk from an old copy. After a boot, nothing is announced until the box
holds a version that is at least as new as every version that it has ever served. The proof is a
linearizable read, since only committed versions are served, or else the version floor. The order is
always: verify, fsync the model, fsync the selection, fsync the floor, announce.
"""

import asyncio
import contextlib
import errno
import logging
import random
import time
from collections.abc import Callable, Collection, Mapping

from msgspec.structs import replace

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.concurrency import Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.downloader import ModelDownloader, ModelWithdrawnError
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.agent.load_failures import LoadMonitor
from mirabel.box.agent.model_planner import Fetch, ModelPlanner
from mirabel.box.shared_state import Announcement
from mirabel.box.storage.models import (
    ModelFile,
    ModelSource,
    ModelStore,
    Selection,
    VersionFloor,
    read_base_digest,
)
from mirabel.box.storage.space_reserve import SpaceReserve
from mirabel.box.storage.swap_log import read_periods
from mirabel.box.storage.task_history import TaskHistory, read_task_history, write_task_history
from mirabel.common.allocator import release_free_memory
from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import Bytes
from mirabel.learning.exchange.variants import STABLE, ModelPointer
from mirabel.learning.model.model import InvalidModelError
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.variants.cameras import NAMED_CAMERAS
from mirabel.learning.variants.selection import VariantSelector
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.wire.boxes import LoadFailure
from mirabel.wire.client import RefusedError, UnavailableError

logger = logging.getLogger(__name__)

# An install that only changes the version's number waits for a random part of an early round,
# of which at most `_DEFERRAL_WINDOW_MAX_S` counts.
_DEFERRAL_FRACTIONS = (0.25, 0.85)
_DEFERRAL_WINDOW_MAX_S = 15.0


class _BudgetError(Exception):
    """`monthly_bytes_max` does not allow a download yet."""


def _log_fetch(file: ModelFile) -> None:
    logger.info("model_fetched", extra={"version": file.version, "variant": file.variant})


class ModelInstaller:
    def __init__(self, context: AgentContext, on_fetched: Callable[[], None]) -> None:
        config = context.config
        self._context = context
        self._on_fetched = on_fetched
        self._store = ModelStore(config.data_dir)
        self._reserve = SpaceReserve(config.data_dir)
        self._floor = config.version_floor_file and VersionFloor(
            config.version_floor_file, config.fleet.fleet_id
        )
        self._signal, self._choice_signal = Signal(), Signal()
        self._announcement_lock = asyncio.Lock()
        self._choice: tuple[object, object, bool] = (
            None,
            (None, (), ()),
            False,
        )  # at the last `review_choice`
        self._selected, files = self._store.read_selection(), self._store.list_models()
        newest_version = max((file.version for file in files), default=0)
        self.planner = ModelPlanner(
            files,
            self._find_intact_file(files, newest_version),
            VariantSelector(context.model.task_count),
        )
        self._restore_selection()
        self._downloader = ModelDownloader(context, self._store, self.planner)
        self._unfinished: tuple[Fetch, ModelPointer] | None = None
        self._deferral_end_s = 0.0
        self._has_write_failed = False
        self._has_floor_failed = False  # for the installed version, which is not announced
        self._has_stored_version = False  # since the last `_repair_files`, which it makes needless
        self._invalid_model: LoadFailure | None = None  # until a later fetch succeeds
        self._loads = LoadMonitor(context.shared_state)
        self._read_failure_count = 0  # of the server and the trainer
        self._is_damage_suspected = False
        self._has_read_current_version = False
        self._last_served_version: int | None = None  # by an earlier boot, once it was needed
        # The announcement outlives an agent, so a restarted agent needs no new proof.
        proof = self._get_announced_version() or (self._floor and self._floor.read_version())
        self.planner.minimum_version = max(proof or 0, newest_version)
        self._is_minimum_proven = bool(proof)  # the box has served no higher version

    def find_load_failure(self) -> LoadFailure | None:
        failure = self._loads.find_failure(time.monotonic())
        return self._invalid_model if self._invalid_model and self.planner.plan_fetch() else failure

    def review_plan(self) -> None:
        """Call this after a directive. A waiting retry then starts at once."""
        self._downloader.end_withdrawn_transfer()
        self._record_withdrawal()
        if not self._is_minimum_proven or self.planner.plan_fetch():
            self._signal.notify()

    def _record_withdrawal(self) -> None:
        """Call this after each new pointer or selection, which the server may have yet to load."""
        if file := self._selected and self._selected.file:
            is_withdrawn = self.planner.is_withdrawn(file)
            self._context.shared_state.record_withdrawal(file.version, file.variant, is_withdrawn)

    def defer_unchanged_model(self, early_round_s: float) -> None:
        """Let boxes with a drift install first, in case they share this one's machine.

        Call this as a round begins, with its remaining time if it is early, and otherwise with 0.
        """
        delay_s = random.uniform(*_DEFERRAL_FRACTIONS) * min(early_round_s, _DEFERRAL_WINDOW_MAX_S)
        self._deferral_end_s = time.monotonic() + delay_s

    def review_choice(self) -> None:
        """Call this after the selector has acted. A failed fetch keeps its backoff."""
        if (choice := self._get_choice()) != self._choice:
            if choice[1] != self._choice[1]:
                self._choice_signal.notify()
            self._choice = choice
            self._signal.notify()

    def _get_choice(self) -> tuple[object, object, bool]:
        planner = self.planner
        cameras = (*planner.get_stable_cameras(), planner.selector.new_routes)
        return planner.plan_fetch(), cameras, planner.selector.has_drift

    def offer_newer_pointer(self, pointer: ModelPointer) -> None:
        """Accept the version of a directive whose round is stale. It is committed all the same."""
        if self.planner.pointer is None or pointer.version > self.planner.pointer.version:
            self.planner.offer_pointer(pointer)
            self.review_plan()

    def review_read_failures(self) -> None:
        """Call this regularly. It starts a repair if another process could not read a file."""
        state = self._context.shared_state
        count = state.server_read_failure_count[0] + state.trainer_read_failure_count[0]
        if count != self._read_failure_count and not self._is_damage_suspected:
            self._read_failure_count, self._is_damage_suspected = count, True
            self._store.expire_verifications()
            self._signal.notify()

    async def run(self) -> None:
        tasks = [asyncio.create_task(x) for x in (self._run_fetches(), self._run_announcements())]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _run_announcements(self) -> None:
        """A camera changes its model also while a download lasts, fails or waits for the budget."""
        while True:
            await self._choice_signal.wait()
            async with self._announcement_lock:
                installed = self.planner.installed
                if installed and installed.version == self._get_announced_version():
                    await self._store_and_announce_selection()
                elif self._has_floor_failed:
                    self._route_served_version()

    async def _run_fetches(self) -> None:
        failures = FailureLog("model_install")
        round_period_s = self._context.config.fleet.round_period_s
        retry_max_s = get_report_interval_s(round_period_s)
        while True:
            for backoff_s in generate_backoffs(0.1, retry_max_s):
                try:
                    await self._install_models()
                    await self._repair_files()
                    await self._allocate_reserve()
                    break
                except ModelWithdrawnError:
                    logger.info("model_fetch_withdrawn")
                except (
                    UnavailableError,
                    RefusedError,
                    InvalidModelError,
                    OSError,
                    _BudgetError,
                ) as error:
                    failures.record_failure(error)
                    await self._signal.wait(backoff_s)
                    await self._wait_for_budget(retry_max_s)
            failures.record_success()
            self._context.budget.save_for_download(0)
            await self._signal.wait(round_period_s)  # the timeout is for `_repair_files`

    def _find_intact_file(self, files: list[ModelFile], version: int | None) -> ModelFile | None:
        """Prefer the variant that was served last, and then the stable model."""
        selected = self._selected.file if self._selected else None
        variant = selected.variant if selected else None
        files = [file for file in files if file.version == version]
        files.sort(key=lambda file: (file != selected, file.variant != variant, file.variant))
        return next(filter(self._store.is_intact, files), None)

    def _restore_selection(self) -> None:
        selected = self._selected
        if selected is None or selected.file != self.planner.installed:
            return
        if selected.pointer:
            self.planner.offer_pointer(selected.pointer)
        if selected.stable and self._store.is_intact(selected.stable):
            get_name, names = self._context.shared_state.cameras.get_name, selected.camera_names
            cameras = (x for x in selected.stable_task_indices if get_name(x) == names.get(x, ""))
            self.planner.restore_stable_cameras(selected.stable, cameras)

    async def _install_models(self) -> None:
        context = self._context
        await self._announce_installed_model()
        if not self._get_announced_version():
            await self._read_current_version()
            await self._announce_installed_model()
        while (fetch := self.planner.plan_fetch()) and (pointer := self.planner.pointer):
            if (delay_s := self._get_deferral_s(fetch.file)) > 0:
                await self._signal.wait(delay_s)
                continue
            is_affordable = context.budget.allows_transfer(
                Priority.UPLOAD, context.budget.model_bytes
            )
            if not is_affordable and self.planner.is_optional(fetch):
                return
            is_newer = fetch.file.version > self._get_announced_version()
            if is_newer and not (context.budget.allows_new_version() or self._is_budget_waived()):
                raise _BudgetError(
                    f"monthly_bytes_max does not allow version {fetch.file.version} yet"
                )
            # On a slow link, a download that started again at each version would never finish.
            unfinished = self._unfinished if self._downloader.has_progress() else None
            if unfinished and self.planner.is_worth_finishing(unfinished[0]):
                fetch, pointer = unfinished
            self._unfinished = None
            try:
                await self._store_file(fetch, pointer)
            except UnavailableError:
                self._unfinished = (fetch, pointer)
                raise
            except InvalidModelError as error:
                version, variant, _ = fetch.file
                self._invalid_model = LoadFailure.from_error(version, variant, str(error))
                raise
            self._invalid_model = None
            self.planner.review_choice(time.monotonic())
            self._choice = self._get_choice()  # this loop acts on it
            await self._announce_installed_model()
            self._on_fetched()

    def _get_deferral_s(self, file: ModelFile) -> float:
        installed, has_drift = self.planner.installed, self.planner.selector.has_drift
        is_served = installed is not None and installed.version == self._get_announced_version()
        is_unchanged = installed is not None and installed.digest == file.digest
        may_wait = is_served and is_unchanged and not has_drift
        return self._deferral_end_s - time.monotonic() if may_wait else 0.0

    async def _repair_files(self) -> None:
        """Replace the damaged files of the installed version. No new version may come."""
        planner, disk = self.planner, self._context.disk
        was_stored, self._has_stored_version = self._has_stored_version, False
        if was_stored and not self._is_damage_suspected:
            return
        for file in sorted(planner.files & {planner.installed, *planner.candidates.values()}):
            if self._is_damage_suspected or await disk.run(self._store.is_incomplete, file):
                self._downloader.select_target(file)
                if await self._store_contents({file: await self._fetch_unless_intact(file)}):
                    self._context.shared_state.record_repair()
        self._is_damage_suspected = False

    async def _allocate_reserve(self) -> None:
        """Keep room for a model like the installed one, and for its base file."""
        context, file = self._context, self.planner.installed
        if file is not None:
            has_base = self._store.is_known_to_name_base(file)
            byte_count = context.budget.model_bytes + has_base * context.model.file_bytes
            if not self._reserve.has_capacity(byte_count):
                await context.disk.run(self._reserve.allocate_space, byte_count)

    async def _store_file(self, fetch: Fetch, pointer: ModelPointer) -> None:
        """Store `fetch` together with the stable model that its clean cameras need, or neither."""
        file, planner = fetch.file, self.planner
        was_stored = file in planner.files
        self._downloader.select_target(file)
        sources = {file: await self._fetch_source(file)}
        contents = {} if sources[file] else {file: await self._fetch_unless_intact(file)}
        if stable := planner.find_stable_file(fetch, pointer, time.monotonic()):
            sources[stable] = None if contents else await self._fetch_source(stable)
        if not await self._derive_files(sources):
            for item in sorted(sources.keys() - contents.keys(), reverse=True):
                contents[item] = await self._fetch_unless_intact(item)
            _log_fetch(file)
            if await self._store_contents(contents) and was_stored:
                self._context.shared_state.record_repair()
            contents.clear()
            release_free_memory()
        if planner.is_withdrawn(file):  # a boot without coverage would serve the newest file
            await self._context.disk.run(self._store.delete_models, sources.keys() - planner.files)
            raise ModelWithdrawnError
        planner.finish_fetch(fetch)
        self._has_stored_version |= not (fetch.is_candidate or was_stored)
        if stable:
            # `review_choice` would not do this for a version that is no longer the newest.
            planner.selector.start_model(pointer, file.variant, time.monotonic())
            planner.finish_fetch(Fetch(stable, True))

    async def _fetch_source(self, file: ModelFile) -> ModelSource | None:
        if file in self.planner.files or self._has_write_failed:
            return None
        return await self._downloader.fetch_source(file)

    async def _derive_files(self, fetched: Mapping[ModelFile, ModelSource | None]) -> bool:
        """Write the files from stored ones, with no model in memory. This is the usual install.

        Return False after any failure: `_store_contents` then repairs or reports its cause.
        """
        sources = {file: source for file, source in fetched.items() if source}
        if not sources or fetched.keys() - sources.keys() - {self.planner.installed}:
            return False
        planner, bases = self.planner, {source.base for source in sources.values()}
        is_unchanged = all(source == (planner.installed, []) for source in sources.values())
        planner.remove_obsolete_files(sources)
        obsolete_bases = bases - planner.files
        planner.files |= bases
        arguments = (sources, {*planner.files}, obsolete_bases, is_unchanged)
        try:
            await self._context.disk.run(self._write_derived_files, *arguments)
        except (OSError, InvalidModelError):
            return False
        planner.files -= obsolete_bases
        self._downloader.discard_downloads()
        return True

    def _write_derived_files(
        self,
        sources: Mapping[ModelFile, ModelSource],
        kept_files: set[ModelFile],
        obsolete_bases: Collection[ModelFile],
        is_unchanged: bool,
    ) -> None:
        store, model, file = self._store, self._context.model, max(sources)
        if any(store.lacks_base(source.base) for source in sources.values()):
            raise OSError(f"a base file of version {file.version} is missing")
        if not is_unchanged:
            _log_fetch(file)
            history = self._read_task_history()
            tasks = store.read_architecture(model, sources[file].base).spec.tasks
            if self._extend_history(history, file, tasks) != history:
                raise InvalidModelError(f"version {file.version} changes the meaning of a task")
            write_task_history(self._context.config.data_dir, history)
        store.delete_models({*store.list_models()} - kept_files)
        store.derive_models(model, sources)
        store.delete_models(obsolete_bases)

    async def _fetch_unless_intact(self, file: ModelFile) -> Bytes | None:
        context = self._context
        if file in self.planner.files:
            content = await context.disk.run(self._store.read_model, file)
            if content is not None:
                return None
        await self._check_disk(context.budget.model_bytes)
        return await self._downloader.fetch_model(file)

    async def _store_contents(self, contents: Mapping[ModelFile, Bytes | None]) -> bool:
        """Write `contents` and their missing bases, and return whether there was any to write.

        A content of `None` is intact on the disk.
        """
        disk, store = self._context.disk, self._store
        digests = {
            read_base_digest(content) if content else await disk.run(store.find_base_digest, file)
            for file, content in contents.items()
        }
        bases = {
            digest: await self._fetch_base(digest)
            for digest in digests
            if digest and not await disk.run(store.has_base, digest)
        }
        models = {file: content for file, content in contents.items() if content}
        if models or bases:
            self.planner.remove_obsolete_files(contents)
            kept = self.planner.files | contents.keys()
            is_urgent = self.planner.is_replacement_urgent()
            await disk.run(self._write_files, models, bases, kept, digests, is_urgent)
        self._downloader.discard_downloads()
        return bool(models or bases)

    async def _fetch_base(self, digest: str) -> Bytes:
        context = self._context
        base_bytes = context.model.file_bytes  # the whole of version 1 is about as large
        if context.shared_state.get_serving_version() and not self._is_budget_waived():
            remaining_bytes = base_bytes - self._downloader.count_received_bytes(digest)
            needed_bytes = remaining_bytes + context.budget.model_bytes
            if not context.budget.allows_transfer(Priority.DOWNLOAD, needed_bytes):
                context.budget.save_for_download(remaining_bytes)
                raise _BudgetError(
                    f"monthly_bytes_max does not allow {remaining_bytes} more bytes yet, "
                    f"for base file {digest}"
                )
        await self._check_disk(base_bytes)
        return await self._downloader.fetch_base(digest)

    async def _check_disk(self, byte_count: int) -> None:
        """After a failed write, download nothing until the disk can take `byte_count` bytes."""
        if not self._has_write_failed:
            return
        disk = self._context.disk
        try:
            await disk.run(self._store.check_writable, byte_count)
        except OSError as error:
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            may_use_reserve = is_full and self.planner.is_replacement_urgent()
            if not (may_use_reserve and await disk.run(self._reserve.read_size) > 0):
                raise

    def _write_files(
        self,
        models: Mapping[ModelFile, Bytes],
        bases: Mapping[str, Bytes],
        kept_files: set[ModelFile],
        base_digests: set[str | None],
        uses_reserve: bool,
    ) -> None:
        store = self._store
        try:
            history = self._read_task_history()
            if uses_reserve:
                self._reserve.release_space()
            store.delete_models({*store.list_models()} - kept_files)
            if bases:  # until then, a rollback or the end of a canary needs no download of one
                store.delete_unused_bases(base_digests)
            for digest, base in bases.items():
                store.write_base(digest, base)
            for file in sorted(models):
                content = models[file]
                # The server must be able to load it.
                model = self._context.model.read_architecture(content)
                model.deserialize(content, store.read_base)
                history = self._extend_history(history, file, model.spec.tasks)
                write_task_history(self._context.config.data_dir, history)
                store.write_model(file, content)
        except (OSError, InvalidModelError) as error:
            self._has_write_failed = isinstance(error, OSError)
            store.expire_verifications()  # a damaged base may be the cause
            if self._has_write_failed:  # the disk may be full
                store.delete_unused_bases(base_digests)
            raise
        self._has_write_failed = False

    def _extend_history(
        self, history: TaskHistory, file: ModelFile, tasks: tuple[TaskSpec, ...]
    ) -> TaskHistory:
        pointer = self.planner.pointer
        if pointer and (version := pointer.restored_version) and version <= file.version:
            # After a later command, only the classes that every version has are known to be kept.
            is_restored = pointer.command_version == version and file.variant == STABLE
            kept_tasks = tasks if is_restored else self._context.model.spec.tasks
            history = history.add_restore(version, kept_tasks)
        return history.add_version(file.version, tasks, file.digest)

    def _read_task_history(self) -> TaskHistory:
        """Without its file, as after an upgrade, the history starts with the stored models."""
        history = read_task_history(self._context.config.data_dir)
        for file in () if history.tasks else self._store.list_models():
            if content := self._store.read_model(file):
                with contextlib.suppress(InvalidModelError):
                    tasks = self._context.model.read_architecture(content).spec.tasks
                    history = history.add_version(file.version, tasks)
        return history

    async def _read_current_version(self) -> None:
        pointer, planner = await self._context.client.read_current_model(), self.planner
        if pointer.version < planner.minimum_version:
            logger.error(
                "coordinator_version_behind",
                extra={"coordinator_version": pointer.version, "version": planner.minimum_version},
            )
        if not self._has_read_current_version:  # the first read bounds all earlier boots' answers
            planner.minimum_version = max(planner.minimum_version, pointer.version)
        planner.offer_pointer(pointer)
        self._is_minimum_proven = self._has_read_current_version = True

    async def _announce_installed_model(self) -> None:
        async with self._announcement_lock:
            await self._store_and_announce_selection()

    async def _store_and_announce_selection(self) -> None:
        file = self.planner.installed
        if not (file and self._is_minimum_proven and file.version >= self.planner.minimum_version):
            return
        with contextlib.suppress(OSError):
            self._context.budget.model_bytes = self._store.get_path(file).stat().st_size
        stable, tasks = self.planner.get_stable_cameras()
        if not self.planner.is_on_canary:  # after a boot, a camera may come to need it
            stable = self.planner.candidates.get(STABLE)
        get_name = self._context.shared_state.cameras.get_name
        names = {index: name for index in tasks if (name := get_name(index))}
        selection = Selection(1, file, stable, tasks, self.planner.create_stored_pointer(), names)
        if self._floor and file.version > self._get_announced_version():
            previous = self._selected
            # The model may have taken the last space, which `selection.json` needs.
            if self._has_floor_failed and previous and self.planner.is_withdrawn(previous.file):
                await self._context.disk.run(self._reserve.release_space)
            try:
                await self._context.disk.run(self._raise_floor, self._floor, selection)
            except OSError:
                if not self._get_announced_version():
                    version = self._floor.read_version()
                    # A version that was served has raised the floor, which is now unreadable.
                    if version is None and self._has_read_current_version:
                        was_served = await self._context.disk.run(self._was_served, file.version)
                        version = file.version if was_served else None
                    self._announce_floor_version(version)
                else:
                    self._route_served_version()
                self._has_floor_failed = True
                raise
        elif selection != self._selected:
            await self._context.disk.run(self._store.write_selection, selection)
        self._selected, self._has_floor_failed = selection, False
        self._record_withdrawal()
        served = self._context.shared_state.get_announcement()
        is_swap = served and (served.version, served.variant) != (file.version, file.variant)
        if not (is_swap and self.planner.is_withdrawn(file)):
            self._announce_selection(selection)

    def _route_served_version(self) -> None:
        """Apply the choices for the installed version to the older one that the box still serves.

        If the two have different variants, the stable model answers every camera.
        """
        served, planner = self._selected, self.planner
        if served is None or served.stable is None or planner.pointer is None:
            return
        version, variant, _ = served.file
        is_kept = variant == planner.selector.variant
        is_kept &= variant in planner.pointer.list_kept_variants(version)
        cameras = planner.selector.stable_cameras if is_kept else tuple(range(NAMED_CAMERAS.stop))
        if version == self._get_announced_version():
            self._announce_selection(replace(served, stable_task_indices=cameras))

    def _raise_floor(self, floor: VersionFloor, selection: Selection) -> None:
        """Write both records, so that `_announce_floor_version` can trust the selection."""
        # Until the floor has risen, a boot without coverage needs the stored selection.
        may_delete = floor.read_version() == selection.file.version
        if selection != self._selected and not self._store.write_selection(selection, may_delete):
            raise OSError(f"selection.json cannot record version {selection.file.version}")
        try:
            floor.write_version(selection.file.version)
        except OSError:
            if self._selected is not None and self._selected != selection:
                self._store.write_selection(self._selected)
            raise

    def _was_served(self, version: int) -> bool:
        if self._last_served_version is None:
            periods = read_periods(self._context.config.data_dir, time.time())
            self._last_served_version = periods[-1].version if periods else 0
        return version == self._last_served_version

    def _announce_floor_version(self, version: int | None) -> None:
        """Serve the version of a floor that cannot be raised, if no newer one was ever announced.

        The floor alone does not prove that, since its storage may be an old copy.
        """
        selected = self._selected
        if selected is None or selected.file.version != version:
            return
        file = self._find_intact_file(self._store.list_models(), version)
        if file == selected.file and selected.stable and self._store.is_intact(selected.stable):
            self._announce_selection(selected)
        elif file is not None:
            self._announce_selection(Selection(1, file))

    def _announce_selection(self, selection: Selection) -> None:
        file = selection.file
        announcement = Announcement(file.version, self._store.get_path(file), file.variant)
        if (
            selection.stable_task_indices
            and selection.stable
            and selection.stable.version == file.version
        ):
            cameras = {*selection.stable_task_indices, *self.planner.selector.new_routes}
            announcement = announcement._replace(
                stable_path=self._store.get_path(selection.stable),
                stable_cameras=tuple(sorted(cameras)),
            )
        if self._context.shared_state.get_announcement() != announcement:
            self._context.shared_state.announce_model(*announcement)
            logger.info("model_announced", extra=file._asdict())

    def _get_announced_version(self) -> int:
        announcement = self._context.shared_state.get_announcement()
        return announcement.version if announcement else 0

    def _is_budget_waived(self) -> bool:
        """A box with no model is of no use, and one with a withdrawn model answers wrongly."""
        return not self._get_announced_version() or self.planner.is_replacement_urgent()

    async def _wait_for_budget(self, interval_s: float) -> None:
        """Keep retries within the budget."""
        budget = self._context.budget
        while not (budget.allows_transfer(Priority.DOWNLOAD, 0) or self._is_budget_waived()):
            await asyncio.sleep(interval_s)
