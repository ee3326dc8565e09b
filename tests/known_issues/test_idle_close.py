"""Requests that cross the close of an idle connection."""

import contextlib
import math

from mirabel.box.serving.http import encode_reply
from tests.box.serving.test_connection_isolation import REQUEST, LocalPool
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a connection that has carried only single requests is closed at once")
def test_first_pipeline_that_crosses_an_idle_close_gets_all_replies():
    with contextlib.closing(LocalPool(lambda: encode_reply("done"))) as local:
        client, connection = local.connect(REQUEST)
        connection.close_if_idle(math.inf)
        with contextlib.suppress(BrokenPipeError):
            client.sendall(REQUEST * 2)
        local.run_loop()
        assert client.recv(1 << 16).count(b"HTTP/1.1 503") == 2
