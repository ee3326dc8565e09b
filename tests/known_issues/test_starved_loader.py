"""See journal/bug-real-time-loader-starves.md."""

import os
import threading
from unittest.mock import Mock

from mirabel.box.serving.models import ModelLoader
from mirabel.box.serving.priority import SERVER_REAL_TIME_PRIORITY
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until


@mark_known_issue("a lower real-time priority gets no CPU time while a higher one is runnable")
def test_real_time_loader_can_run_on_a_core_that_batches_fill(monkeypatch):
    """The scheduler is mocked, since a busy real-time thread would stall other tests."""
    thread = threading.local()

    def set_priority(pid, parameters):
        thread.priority = parameters.sched_priority

    def list_priorities(*_):
        return [getattr(thread, "priority", SERVER_REAL_TIME_PRIORITY)]

    monkeypatch.setattr(os, "sched_getscheduler", lambda _: os.SCHED_RR)
    monkeypatch.setattr(os, "sched_setparam", set_priority)
    monkeypatch.setattr(ModelLoader, "_read_models", list_priorities)
    shared_state = Mock(announcement_descriptor=os.eventfd(0))
    shared_state.get_announcement.return_value = Mock(version=1)
    loader = ModelLoader(Mock(), shared_state)
    assert wait_until(lambda: loader.poll_model(1.0)) == [SERVER_REAL_TIME_PRIORITY]
