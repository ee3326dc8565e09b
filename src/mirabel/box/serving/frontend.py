"""The HTTP side of the server, as one object for its main loop."""

import functools
import math
import socket
import ssl

from mirabel.box.config import BoxConfig
from mirabel.box.serving.acceptor import Acceptor
from mirabel.box.serving.answers import AnswerSender
from mirabel.box.serving.arrival import ArrivalClock
from mirabel.box.serving.connection import ConnectionPool
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.http import HeadCache
from mirabel.box.serving.inference import InferenceEndpoint
from mirabel.box.serving.intake import Intake
from mirabel.box.serving.jobs import JobRunner
from mirabel.box.serving.label_queue import LabelQueue
from mirabel.box.serving.label_requests import LabelRequests
from mirabel.box.serving.labels import LabelEndpoint
from mirabel.box.serving.routes import Router
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.frames import FrameStore, remove_frames
from mirabel.box.storage.recent_answers import create_recent_answers
from mirabel.learning.model.model import Model
from mirabel.scheduling.settings import ServingSettings


class HttpFrontend:
    def __init__(
        self,
        config: BoxConfig,
        model: Model,
        shared_state: SharedState,
        engine: InferenceEngine,
        loop: EventLoop,
        clock: ArrivalClock,
        listener: socket.socket,
        tls_context: ssl.SSLContext | None,
        serving: ServingSettings,
    ) -> None:
        settings = config.server
        self._answers = answers = create_recent_answers(
            model, settings.label_store_bytes_max, settings.label_timeout_s
        )
        self._frames = frames = _open_frames(config, model, shared_state)
        deadline_s = config.fleet.deadline_ms / 1000
        engine.responder = AnswerSender(engine, answers, frames, settings.unique_request_ids)
        inference = InferenceEndpoint(
            model, engine, deadline_s, serving.batch_rows_max, serving.tasks
        )
        priorities = {name: task.priority for name, task in serving.tasks.items()}
        self.jobs = JobRunner(engine.get_slack_s, settings.buffered_bytes_max, priorities)
        label_queue = LabelQueue(config, model, shared_state)
        loop.register(label_queue.wake_descriptor, lambda _: None)  # `run_jobs` follows
        labels = LabelEndpoint(
            inference.get_tasks,
            inference.class_counts_min,
            answers,
            frames,
            shared_state,
            label_queue,
            settings.unique_request_ids,
        )
        self.label_requests = LabelRequests(labels, self.jobs, settings.buffered_bytes_max)
        router = Router(settings, listener, shared_state, engine, inference, self.label_requests)
        heads = HeadCache(router.route_request, settings.header_bytes_max)
        self.pool = ConnectionPool(loop, clock, heads, self.jobs, settings, tls_context)
        self.pool.refusal_counts = self.jobs.refusal_counts = engine.counters.refusals
        self.pool.on_late_refusal = functools.partial(engine.record_late_request, cause="refusal")
        if settings.grpc:
            from mirabel.box.serving.grpc.connection import NewConnection
            from mirabel.box.serving.grpc.streams import StreamTable

            self.pool.create_connection = functools.partial(NewConnection, engine, StreamTable())
        loop.take_events = Intake(self.pool, engine, inference.templates).read_requests
        self.acceptor = Acceptor(listener, self.pool, deadline_s)

    def run_jobs(self) -> float:
        """Advance the label requests and the jobs. Return when to call this again."""
        labels_at_s = self.label_requests.poll_requests()
        if not self.jobs.job_count:
            return labels_at_s
        jobs_at_s, job_count = self.jobs.run_jobs(), self.jobs.job_count
        labels_at_s = self.label_requests.poll_requests()
        return min(jobs_at_s, labels_at_s) if self.jobs.job_count == job_count else -math.inf

    def has_backlog(self) -> bool:
        """Return whether the input that is waiting needs a large part of a time slice, or more."""
        return self.jobs.has_backlog or self.pool.loop.has_backlog() or self.acceptor.has_backlog()

    def start_drain(self) -> None:
        self.acceptor.stop_listening()
        if self._frames:
            self._frames.start_drain()

    def has_unfinished_work(self) -> bool:
        """Return whether an exit now would lose a reply, a label or a stored frame."""
        is_writing = self.label_requests.is_busy or (self._frames and self._frames.is_busy)
        is_reading = self.jobs.job_count or self.acceptor.resume_at_s < math.inf
        return bool(self.pool.blocked_connections or is_reading or is_writing)

    def enforce_timeouts(self, now_s: float) -> None:
        self.pool.check_timeouts(now_s)
        self.acceptor.accept_connections()
        self._answers.evict_expired(now_s)
        if self._frames and not self._frames.is_busy:
            self._frames.delete_expired()


def _open_frames(config: BoxConfig, model: Model, shared_state: SharedState) -> FrameQueue | None:
    if (settings := config.server.stored_frames) is None:
        remove_frames(config.data_dir)
        return None
    arguments = (settings, model.spec.input_bytes, shared_state.read_coordinator_clock)
    create_store = functools.partial(FrameStore, config.data_dir, *arguments)
    return FrameQueue(create_store, shared_state.wake_server)
