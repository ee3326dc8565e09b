"""Requests that an idle server refuses."""

import pytest

from tests.box.serving.test_model_loading import SLOW_VERSION, VERSIONED_SPEC
from tests.support.known_issues import mark_known_issue
from tests.support.serving import create_images, encode_inference, run_server_process

REQUEST = encode_inference(create_images(1))


@pytest.mark.cluster
@mark_known_issue("a box refuses while it calibrates another precision", is_deterministic=False)
def test_box_answers_through_a_change_of_precision(tmp_path):
    with run_server_process(tmp_path, spec=VERSIONED_SPEC, deadline_ms=500) as server:
        client = server.connect()
        server.announce_model(SLOW_VERSION)
        while (reply := client.send_request(REQUEST).document).get("model_version") != "2":
            assert "no_model" not in reply.get("error", "")
