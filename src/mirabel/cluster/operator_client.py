"""A blocking client of the operator's protocol (`mirabel.wire.operator`)."""

import contextlib
import http.client
import logging
import math
import queue
import secrets
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Annotated, NamedTuple, TypeVar
from urllib.parse import urlencode

import msgspec

from mirabel.cluster.change_records import ChangeRecords, WithdrawalIntent
from mirabel.cluster.coordinator_configs import read_coordinator_configs, sign_with_promoted_key
from mirabel.cluster.intents import Intent, IntentLog
from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import compute_digest
from mirabel.common.structs import IDENTIFIER_DESCRIPTION, Identifier, Settings
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.fleet.registry import BoxSnapshot
from mirabel.coordinator.rounds.commands import COMMAND_ID_BITS
from mirabel.learning.model.spec import TaskSpec
from mirabel.security.credentials import (
    VIEWER_NAME,
    Identity,
    issue_credential,
    read_credential,
    read_secret,
)
from mirabel.security.tls import check_url, create_client_context
from mirabel.wire.boxes import ErrorReply, ModelPointer
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import (
    BOX_PAGE_FORMAT,
    LEASE_BODY_PATH,
    LEASE_DURATION_S,
    LEASE_HEADER,
    LEASE_PATH,
    BoxExplanation,
    BoxPage,
    BoxSummary,
    Enrollment,
    FleetState,
    ReplicaStatus,
    SmallStepsState,
    parse_tags,
)
from mirabel.wire.publishing import Publication
from mirabel.wire.withdrawals import Withdrawals

logger = logging.getLogger(__name__)

T = TypeVar("T")

# A replica answers once it has run the gate on the model and stored it on a majority.
REPLY_TIMEOUT_S = 600.0
_HEDGE_DELAY_S = 0.1  # a read also goes to the next replica if no reply has begun by then
_RETRY_INTERVAL_S = 0.2
_READ_TIMEOUT_S = 3.0
_RENEWAL_INTERVAL_S = 1.0
_PART_BYTES_MIN, _PART_BYTES_MAX = 32 << 10, 32 << 20
_PART_GROWTH_MAX = 4.0
_PART_DURATION_S = 2.0  # in addition to the round trips


class OperatorConfig(Settings, frozen=True, kw_only=True):
    coordinator_urls: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    credential_file: Path
    ca_file: Path | None = None
    allow_plaintext: bool = False
    # The hosts of load balancers, which every replica's and gateway's certificate also names.
    public_names: tuple[str, ...] | None = None


class ReplicaUnavailableError(OperationError):
    """A replica failed or did not answer. Another replica, or a later attempt, may succeed."""

    def __init__(self, message: str, request_sent: bool) -> None:
        super().__init__(message)
        self.request_sent = request_sent


class CredentialRefusedError(ReplicaUnavailableError):
    """A replica answered 401. Unless a majority does, it may be one with another secret."""


class CommandNotSentError(OperationError):
    """The command failed before its first POST, so it cannot take effect."""


class RequestRefusedError(OperationError):
    """A replica answered with a status below 500, other than 401."""


class _Reply(NamedTuple):
    url: str
    body: bytes
    lease_id: str | None  # only the path of a command grants one


class OperatorClient:
    """Fails over between the replicas until `timeout_s` has passed."""

    def __init__(
        self, config_file: Path, timeout_s: float = 15.0, credential: str | None = None
    ) -> None:
        self.config_file = config_file
        self.config = read_toml(config_file, OperatorConfig)
        self._timeout_s = timeout_s
        self._layout = FleetLayout(config_file.absolute().parent.parent)
        self._records = ChangeRecords(config_file)
        self._intents = IntentLog(config_file)
        self._urls = list(self.config.coordinator_urls)  # the last one to answer is first
        for url in self.config.coordinator_urls:
            check_url(url, allow_plaintext=self.config.allow_plaintext)
        credential = credential or read_credential(self.config.credential_file)
        self._headers = {"Authorization": f"Bearer {credential}"}
        context = create_client_context(self.config.ca_file) if self.config.ca_file else None
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def get_replica_status(self, url: str) -> ReplicaStatus:
        return msgspec.json.decode(self.send_request(url, "GET", "/v1/status"), type=ReplicaStatus)

    def get_statuses(self) -> dict[str, ReplicaStatus | ReplicaUnavailableError]:
        """Ask every replica once, in parallel. The result is keyed by URL."""

        def get_status(url: str) -> ReplicaStatus | ReplicaUnavailableError:
            try:
                return self.get_replica_status(url)
            except ReplicaUnavailableError as error:
                return error

        urls = self.config.coordinator_urls
        with ThreadPoolExecutor(len(urls)) as executor:
            statuses = dict(zip(urls, executor.map(get_status, urls), strict=True))
        self._check_credential(statuses.values())
        return statuses

    def _check_credential(self, outcomes: Iterable[object]) -> None:
        """Raise if a majority has refused the credential. Each replica has at most one outcome."""
        refusals = [item for item in outcomes if isinstance(item, CredentialRefusedError)]
        if 2 * len(refusals) > len(self.config.coordinator_urls):
            raise OperationError(str(refusals[0]))

    def list_manifests(
        self, after_round: int | None = 0, limit: int = sys.maxsize, since_s: float | None = None
    ) -> list[Manifest]:
        """Return the first `limit` later rounds, from the first decided at or after `since_s`.

        With `after_round` as `None` and no `since_s`, return the newest `limit` rounds.
        """
        manifests: list[Manifest] = []
        query = f"after={after_round or 0}" + ("" if since_s is None else f"&since={since_s}")
        if after_round is None and since_s is None:
            query = f"newest={limit}"
        while remaining_count := limit - len(manifests):
            page = self._call(
                "GET", f"/v1/manifests?{query}&limit={remaining_count}", list[Manifest]
            )
            if not page:
                break
            manifests += page
            query = f"after={page[-1].round}"
        return manifests

    def download_model(self, version: int, variant: int = 0) -> bytes:
        """Return one ordinary model file. An anchored model is folded."""
        from mirabel.learning.model.base_weights import export_model

        pointer = self._call("GET", f"/v1/versions/{version}", ModelPointer)
        digests = {0: pointer.digest} | {item.variant: item.digest for item in pointer.variants}
        if (digest := digests.get(variant)) is None:
            numbers = ", ".join(map(str, digests))
            raise OperationError(f"version {version} has no variant {variant}; it has {numbers}")
        return export_model(self._download_file(digest), self._download_file)

    def _download_file(self, digest: str) -> bytes:
        content = self.send_with_failover("GET", f"/v1/models/{digest}")
        if compute_digest(content) != digest:
            raise OperationError(f"the download of model file {digest} does not match that digest")
        return content

    def explain_box(self, box_id: str, round_number: int | None = None) -> BoxExplanation:
        query = "" if round_number is None else f"?round={round_number}"
        return self._call("GET", f"/v1/boxes/{validate_box_id(box_id)}{query}", BoxExplanation)

    def list_boxes(
        self, tags: Sequence[str] = (), states: Sequence[str] = (), variants: Sequence[int] = ()
    ) -> list[BoxSummary]:
        """Return the boxes with all of `tags`, and one each of any `states` and `variants`."""
        parse_tags(tags)
        query = urlencode({"tag": tags, "state": states, "variant": variants}, doseq=True)
        return self._call("GET", f"/v1/boxes?format={BOX_PAGE_FORMAT}&{query}", BoxPage).boxes

    def issue_viewer_credential(self) -> str:
        return self.replace_credential(
            Intent("viewer", VIEWER_NAME),
            lambda: self._call("POST", "/v1/admin/viewer-credential", str),
        )

    def replace_credential(self, intent: Intent, run_command: Callable[[], str]) -> str:
        """Return the credential that `run_command` gets, and record its generation."""
        earlier_generation = 0
        with contextlib.suppress(InputError, OSError):  # the write repairs or reports it
            earlier_generation = self._records.read_generation(intent.role)

        def record_credential(credential: str) -> None:
            generation = int(credential.split(".")[-2])
            self._records.write_generation(intent.role, generation, earlier_generation)

        credential = self._run_with_intent(intent, run_command, record_credential)
        return sign_with_promoted_key(self._layout, credential)

    def _run_with_intent(
        self, intent: Intent, run_command: Callable[[], T], record_result: Callable[[T], None]
    ) -> T:
        """A directory that cannot be written must not prevent a revocation, so it only warns."""
        with contextlib.ExitStack() as stack:
            path, superseded_paths = None, list[Path]()
            try:
                superseded_paths = self._intents.list_revocations(intent)
                path = stack.enter_context(self._intents.record_intent(intent))
            except OSError as error:
                logger.warning("Cannot record the intent of `%s`: %s", intent.command, error)
            try:
                result = run_command()
            except CommandNotSentError:
                if path and not intent.is_revocation:  # a restore still applies a revocation
                    self._intents.remove_intent(path)
                raise
            with warn_if_unrecorded(intent.name):
                record_result(result)
                for item in (*superseded_paths, path) if path else ():
                    self._intents.remove_intent(item)
            return result

    def resolve_intents(self) -> None:
        """Cancel what remains of each interrupted command, and record the resulting state.

        A revocation that had no effect keeps its intent until the box is revoked or enrolled.
        """
        try:
            for path, intent in self._intents.read_abandoned_intents().items():
                if self._resolve_intent(intent):
                    self._intents.remove_intent(path)
        except (InputError, OperationError, OSError) as error:
            logger.warning("Cannot resolve an interrupted command: %s", error)

    def _resolve_intent(self, intent: Intent) -> bool:
        client = self
        if intent.role == "operator":
            client = create_replica_client(self._layout)
        reply = client._send_retried("POST", f"/v1/admin/cancel/{intent.role}/{intent.name}")
        if intent.role != "box":
            self._records.write_generation(intent.role, int(reply))
            return True
        snapshot = msgspec.json.decode(reply, type=BoxSnapshot)
        if snapshot.generation:
            self._records.write_box(intent.name, snapshot)
        if intent.is_revocation and not snapshot.entry.revoked:
            logger.warning("`%s` was interrupted, and the box is not revoked", intent.command)
            return False
        return True

    def freeze_fleet(self) -> FleetState:
        return self._change_frozen("freeze")

    def resume_fleet(self) -> FleetState:
        return self._change_frozen("resume")

    def _change_frozen(self, action: str) -> FleetState:
        revisions: list[int] = []
        reply = self._send_retried("POST", f"/v1/admin/{action}", on_revision=revisions.append)
        state = self.record_state(msgspec.json.decode(reply, type=FleetState))
        self._finish_command(*revisions)
        return state

    def _finish_command(self, revision: int) -> None:
        """A command has taken effect with `revision`, so no other that was sent with it can."""
        with contextlib.suppress(OSError, InputError):
            for name, intent in self._records.read_withdrawal_intents().items():
                if intent.revision == revision:
                    self._records.remove_withdrawal_intent(name)
        self.resolve_intents()

    def read_small_steps(self) -> SmallStepsState:
        return self._call("GET", "/v1/small-steps", SmallStepsState)

    def set_small_steps(self, is_shared: bool) -> SmallStepsState:
        """A restore repeats `off` even if the command fails, and never repeats `on`."""

        def record_setting() -> None:
            with warn_if_unrecorded("shares_small_steps"):
                self._records.write_small_steps(is_shared)

        if not is_shared:
            record_setting()
            return self._call("POST", "/v1/admin/small-steps/off", SmallStepsState)
        state = self._call("POST", "/v1/admin/small-steps/on", SmallStepsState)
        record_setting()
        return state

    def roll_back(
        self, version: int, accept_small_steps: bool = False, force: bool = False
    ) -> FleetState:
        query = ["accept_small_steps=true"] * accept_small_steps + ["force=true"] * force
        path = f"/v1/admin/rollback/{version}?{'&'.join(query)}".rstrip("?")
        with self._send_withdrawal(path, target_version=version) as reply:
            return self._record_own_withdrawal(msgspec.json.decode(reply, type=FleetState), version)

    def abort_rollout(self) -> FleetState:
        with self._send_withdrawal("/v1/admin/rollout/abort") as reply:
            return self._record_own_withdrawal(msgspec.json.decode(reply, type=FleetState))

    @contextlib.contextmanager
    def _send_withdrawal(
        self, path: str, body: bytes | None = None, target_version: int | None = None
    ) -> Iterator[bytes]:
        """Yield the reply, which the block records. With no reply, the command's intent remains."""
        names: list[str] = []
        revisions: list[int] = []

        def write_intent(revision: int) -> None:
            revisions.append(revision)
            intent = WithdrawalIntent(revision, target_version, time.time())
            with contextlib.suppress(OSError):  # the record of the reply warns
                names.append(self._records.write_withdrawal_intent(intent))

        try:
            reply = self._send_retried("POST", path, body, REPLY_TIMEOUT_S, None, write_intent)
        except RequestRefusedError:
            with contextlib.suppress(OSError):
                for name in names:
                    self._records.remove_withdrawal_intent(name)
            # An earlier attempt or command, or the dashboard, may have withdrawn the model.
            with contextlib.suppress(OperationError):
                self.record_statuses(self.get_statuses().values())
            raise
        yield reply
        self._finish_command(*revisions)

    def _record_own_withdrawal(
        self, state: FleetState, target_version: int | None = None
    ) -> FleetState:
        """A replica before 0.8.0 lists no withdrawal, so its reply's model stands for this one."""
        model, withdrawals = state.model, state.withdrawals
        if not withdrawals.instance_id:
            withdrawals = withdrawals.end_canaries(model.canary_version)
            if target_version:  # a round may have been committed before the reply
                version = model.command_version or model.version
                withdrawals = withdrawals.add_rollback(version, target_version)
        self.record_withdrawals(withdrawals, state.command_count)
        return state

    def record_state(self, state: FleetState) -> FleetState:
        """Return `state`, once its withdrawals are recorded."""
        self.record_withdrawals(state.withdrawals, state.command_count)
        return state

    def record_statuses(self, statuses: Iterable[ReplicaStatus | ReplicaUnavailableError]) -> None:
        replies = [item for item in statuses if isinstance(item, ReplicaStatus)]
        states = [item.fleet for item in replies if item.fleet]
        if not states:
            return
        state = max(states, key=lambda item: item.command_count)
        # A replica before 0.8.0 states neither a count nor an id.
        is_current = any(
            x.ready and x.fleet and (x.fleet.command_count or x.fleet.withdrawals.instance_id)
            for x in replies
            if not x.fault
        )
        self.record_withdrawals(state.withdrawals, state.command_count, is_current)

    def record_withdrawals(
        self, withdrawals: Withdrawals, command_count: int, is_current: bool = False
    ) -> None:
        """Copy the fleet's record, whoever made the withdrawals, and resolve the intents in it.

        `is_current` states that `command_count` is from a replica that has a majority.
        """
        with warn_if_unrecorded("the models"), contextlib.suppress(InputError):
            self._records.write_withdrawals(withdrawals)
            targets = {target for _, target in withdrawals.rollbacks}
            for name, intent in self._records.read_withdrawal_intents().items():
                # With no `instance_id`, an older replica may have run the command unlisted.
                is_listed = bool(withdrawals.instance_id) or intent.target_version in targets
                is_expired = is_current and time.time() > intent.time_s + REPLY_TIMEOUT_S
                if (command_count > intent.revision and is_listed) or (
                    command_count == intent.revision and is_expired
                ):
                    self._records.remove_withdrawal_intent(name)

    def enroll_box(self, box_id: str, tags: Sequence[str] = ()) -> Enrollment:
        """Each tag is `KEY=VALUE`. The box keeps its other tags."""
        reply = msgspec.json.decode(self._change_box("enroll", box_id, tags), type=Enrollment)
        return Enrollment(box_id, sign_with_promoted_key(self._layout, reply.credential))

    def tag_box(self, box_id: str, tags: Sequence[str]) -> dict[str, str]:
        """Like `enroll_box`, but the credential stays. Return all of the box's tags."""
        return msgspec.json.decode(self._change_box("tag", box_id, tags), type=dict[str, str])

    def was_box_enrolled(self, box_id: str) -> bool:
        record = self.read_box_snapshot(box_id)
        return record.generation != 0 and not record.entry.is_only_revoked

    def revoke_box(self, box_id: str) -> None:
        self._change_box("revoke", box_id, ())

    def publish_content(self, content: bytes, query: str) -> Publication:
        with self._send_withdrawal(f"/v1/admin/publish?record=true&{query}", content) as reply:
            result, tasks = msgspec.json.decode(
                reply, type=tuple[Publication, tuple[TaskSpec, ...]]
            )
            self._record_own_withdrawal(result.fleet)
        with warn_if_unrecorded("the tasks and classes"):
            self._records.write_tasks(tasks)
        return result

    def _change_box(self, action: str, box_id: str, tags: Sequence[str]) -> bytes:
        parse_tags(tags)
        query = urlencode({"record": "true", "tag": tags}, doseq=True)
        path = f"/v1/admin/{action}/{validate_box_id(box_id)}?{query}"

        def run_command() -> tuple[msgspec.Raw, BoxSnapshot]:
            return self._call("POST", path, tuple[msgspec.Raw, BoxSnapshot])

        def record_reply(reply: tuple[msgspec.Raw, BoxSnapshot]) -> None:
            self._records.write_box(box_id, reply[1])

        if action == "tag":
            reply = run_command()
            with warn_if_unrecorded(box_id):
                record_reply(reply)
        else:
            intent = Intent("box", box_id, is_revocation=action == "revoke")
            reply = self._run_with_intent(intent, run_command, record_reply)
        return bytes(reply[0])

    def read_box_snapshot(self, box_id: str) -> BoxSnapshot:
        path = f"/v1/admin/generation/{validate_box_id(box_id)}?entry=true"
        return self._call("GET", path, BoxSnapshot)

    def _call(self, method: str, path: str, reply_type: type[T]) -> T:
        return msgspec.json.decode(self.send_with_failover(method, path), type=reply_type)

    def send_with_failover(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        reply_timeout_s: float | None = None,
        retry_timeout_s: float | None = None,
    ) -> bytes:
        """Return the body of the first reply that is not a replica's failure.

        Every attempt of a POST carries one revision and command id. So the command takes effect at
        most once, and fails if a later one overtakes it while it waits for a paused replica.
        A POST that succeeds also resolves the intents of earlier commands.
        """
        reply = self._send_retried(method, path, body, reply_timeout_s, retry_timeout_s)
        if method == "POST":
            self.resolve_intents()
        return reply

    def _send_retried(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        reply_timeout_s: float | None = None,
        retry_timeout_s: float | None = None,
        on_revision: Callable[[int], None] | None = None,
    ) -> bytes:
        """`on_revision` is called before the first attempt of a POST."""
        timeout_s = self._timeout_s if retry_timeout_s is None else retry_timeout_s
        read_timeout_s = _READ_TIMEOUT_S / 2

        def read_reply(urls: list[str], errors: list[ReplicaUnavailableError]) -> _Reply:
            nonlocal read_timeout_s
            # A slow disk or a stalling link would fail every attempt with the same timeout.
            if method == "GET" and read_timeout_s < self._timeout_s:
                read_timeout_s *= 2
            return self._read_first_reply(path, urls, errors, max(read_timeout_s, _READ_TIMEOUT_S))

        if method == "GET":
            return self._retry_replicas(read_reply, timeout_s).body
        try:
            reply = self._retry_replicas(read_reply, timeout_s)
        except OperationError as error:
            raise CommandNotSentError(str(error)) from None
        if on_revision:
            on_revision(int(reply.body))
        query = f"revision={int(reply.body)}&command={secrets.randbits(COMMAND_ID_BITS)}"
        command_path = f"{path}{'&' if '?' in path else '?'}{query}"
        unused_replies = {reply.url: reply}

        def send_attempt(urls: list[str], _: list[ReplicaUnavailableError]) -> bytes:
            url = urls.pop(0)
            grant = unused_replies.pop(url, None) or self._read_first_reply(path, [url], [])
            return self._send_command(url, command_path, body, reply_timeout_s, grant.lease_id)

        return self._retry_replicas(send_attempt, timeout_s)

    def _send_command(
        self, url: str, path: str, body: bytes | None, timeout_s: float | None, lease_id: str | None
    ) -> bytes:
        """Renew the lease until the replica replies. Give up once the lease has expired."""
        outcome, deadline_s = Future[bytes](), time.monotonic() + LEASE_DURATION_S
        is_abandoned = threading.Event()

        def send_part(part_path: str, part: bytes | None) -> bytes:
            if is_abandoned.is_set():
                raise OperationError(f"{url}: the attempt was abandoned")
            return self.send_request(url, "POST", part_path, part, timeout_s, lease_id)

        def request_reply() -> None:
            nonlocal deadline_s
            try:
                remainder = body
                if body and len(body) > _PART_BYTES_MIN:
                    for part in _generate_parts(body):
                        send_part(LEASE_BODY_PATH, part)
                        deadline_s = time.monotonic() + LEASE_DURATION_S
                    remainder = b""
                outcome.set_result(send_part(path, remainder))
            except Exception as error:
                outcome.set_exception(error)

        def renew_lease() -> None:
            nonlocal deadline_s
            with contextlib.suppress(OperationError), _convert_errors(url):
                self._open_reply(url, "POST", LEASE_PATH, None, LEASE_DURATION_S, lease_id).close()
                deadline_s = time.monotonic() + LEASE_DURATION_S

        threading.Thread(target=request_reply, daemon=True).start()
        while wait([outcome], _RENEWAL_INTERVAL_S).not_done:
            if time.monotonic() >= deadline_s:
                is_abandoned.set()
                raise ReplicaUnavailableError(f"{url}: the command expired", request_sent=True)
            # Renewals overlap, because on a slow uplink each queues behind a part of the body.
            threading.Thread(target=renew_lease, daemon=True).start()
        return outcome.result()

    def _retry_replicas(
        self,
        send_attempt: Callable[[list[str], list[ReplicaUnavailableError]], T],
        timeout_s: float,
    ) -> T:
        """`send_attempt` consumes at least one URL, and raises the error of the last."""
        deadline = time.monotonic() + timeout_s
        while True:
            errors: list[ReplicaUnavailableError] = []
            urls = list(self._urls)
            while urls:
                try:
                    return send_attempt(urls, errors)
                except ReplicaUnavailableError as error:
                    errors.append(error)
                    self._check_credential(errors)
            if time.monotonic() > deadline or not any(error.request_sent for error in errors):
                raise OperationError(f"no coordinator succeeded: {'; '.join(map(str, errors))}")
            time.sleep(_RETRY_INTERVAL_S)

    def send_request(
        self,
        url: str,
        method: str,
        path: str,
        body: bytes | None = None,
        timeout_s: float | None = None,
        lease_id: str | None = None,
    ) -> bytes:
        """Send one request to one replica and return the body of its reply."""
        with (
            _convert_errors(url),
            self._open_reply(url, method, path, body, timeout_s, lease_id) as response,
        ):
            return response.read()

    def _read_first_reply(
        self,
        path: str,
        urls: list[str],
        errors: list[ReplicaUnavailableError],
        timeout_s: float | None = None,
    ) -> _Reply:
        """Send a hedged GET to `urls`, which it consumes. Only the first reply's body is read."""
        outcomes = queue.SimpleQueue[tuple[str, http.client.HTTPResponse | OperationError]]()
        first_reply_lock = threading.Lock()

        def request_reply(url: str) -> None:
            try:
                with _convert_errors(url):
                    response = self._open_reply(url, "GET", path, None, timeout_s)
            except OperationError as error:
                outcomes.put((url, error))
                return
            if first_reply_lock.acquire(blocking=False):
                outcomes.put((url, response))
            else:
                response.close()

        pending_count = 0
        while True:
            if urls:
                # An executor would make the command's exit wait for a hung replica.
                threading.Thread(target=request_reply, args=(urls.pop(0),), daemon=True).start()
                pending_count += 1
            try:
                url, outcome = outcomes.get(timeout=_HEDGE_DELAY_S)
            except queue.Empty:
                continue
            pending_count -= 1
            if not isinstance(outcome, OperationError):
                self._urls = [url, *(item for item in self._urls if item != url)]
                with _convert_errors(url), outcome:
                    return _Reply(url, outcome.read(), outcome.headers.get(LEASE_HEADER))
            if not isinstance(outcome, ReplicaUnavailableError) or not (urls or pending_count):
                raise outcome
            errors.append(outcome)
            self._check_credential(errors)

    def _open_reply(
        self,
        url: str,
        method: str,
        path: str,
        body: bytes | None = None,
        timeout_s: float | None = None,
        lease_id: str | None = None,
    ) -> http.client.HTTPResponse:
        headers = self._headers | ({LEASE_HEADER: lease_id} if lease_id else {})
        request = urllib.request.Request(url.rstrip("/") + path, body, headers, method=method)
        if method == "GET":
            timeout_s = min(timeout_s or _READ_TIMEOUT_S, self._timeout_s)
        timeout_s = timeout_s or self._timeout_s
        response: http.client.HTTPResponse = self._opener.open(request, timeout=timeout_s)
        return response


def create_replica_client(layout: FleetLayout) -> OperatorClient:
    """Return a client with a replica's credential, which cannot be revoked."""
    config = next(iter(read_coordinator_configs(layout).values()))
    credential = issue_credential(read_secret(config.secret_file), Identity("replica", config.id))
    return OperatorClient(layout.operator_config_file, credential=credential)


def _generate_parts(body: bytes) -> Iterator[bytes]:
    """Size each part by the time that the caller took to send the previous one.

    One part at a time cannot fill the uplink's queue, in which the renewals would wait.
    """
    offset, size, duration_min_s = 0, _PART_BYTES_MIN, math.inf
    while offset < len(body):
        start_s = time.monotonic()
        yield body[offset : offset + size]
        duration_s = time.monotonic() - start_s
        offset, duration_min_s = offset + size, min(duration_min_s, duration_s)
        factor = min(_PART_GROWTH_MAX, (duration_min_s + _PART_DURATION_S) / duration_s)
        size = min(max(int(size * factor), _PART_BYTES_MIN), _PART_BYTES_MAX)


@contextlib.contextmanager
def _convert_errors(url: str) -> Iterator[None]:
    try:
        yield
    except urllib.error.HTTPError as error:
        message = f"{url}: {_describe_failure(error)}"
        if error.code == http.client.UNAUTHORIZED:
            raise CredentialRefusedError(message, request_sent=True) from None
        if error.code < 500:
            raise RequestRefusedError(message) from None
        raise ReplicaUnavailableError(message, request_sent=True) from None
    except urllib.error.URLError as error:
        # Unlike a refusal, a timeout may come from a link that stalls, so it is retried.
        is_timeout = isinstance(error.reason, TimeoutError)
        raise ReplicaUnavailableError(f"{url}: {error.reason}", request_sent=is_timeout) from None
    except (OSError, http.client.HTTPException) as error:
        raise ReplicaUnavailableError(f"{url}: {error}", request_sent=True) from None


@contextlib.contextmanager
def warn_if_unrecorded(subject: str) -> Iterator[None]:
    """The change has already succeeded, so a failure to record it does not fail the command."""
    try:
        yield
    except (OperationError, OSError) as error:
        logger.warning("A restore will not repeat this change of %s: %s", subject, error)


def validate_box_id(box_id: str) -> str:
    try:
        return str(msgspec.convert(box_id, Identifier))
    except msgspec.ValidationError:
        raise InputError(f"box id {box_id!r} must be {IDENTIFIER_DESCRIPTION}") from None


def _describe_failure(error: urllib.error.HTTPError) -> str:
    try:
        with error:
            return msgspec.json.decode(error.read(), type=ErrorReply).error
    except (msgspec.DecodeError, OSError, http.client.HTTPException):
        return f"HTTP {error.code} {error.reason}"
