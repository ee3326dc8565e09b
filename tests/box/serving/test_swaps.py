"""The order of versions, and pinned requests, while a real server swaps its model."""

from mirabel.scheduling.plan import Plan
from tests.support.serving import (
    create_images,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import wait_until

IMAGE = create_images(1)
LONG_BATCH = create_images(200)  # 0.6 s on the metered device
DOORS_PATH = "/v2/models/doors/infer"


def run_metered_server(directory):
    return run_server_process(directory, device="metered", deadline_ms=20_000)


def announce_variant(server, stable_cameras):
    path = server.directory / "variant.safetensors"
    path.write_bytes(server.model.serialize(server.model.initialize_weights(7)))
    stable_path = server.directory / "1.safetensors"
    server.shared_state.announce_model(1, path, 1, stable_path, stable_cameras)


def read_versions_around_swap(server):
    """Queue a short and a long request, and announce version 2 when the first of them starts."""
    blocker, client = server.connect(), server.connect()
    blocker.socket.sendall(encode_inference(LONG_BATCH))
    wait_until(lambda: server.shared_state.offered[0] >= len(LONG_BATCH))
    client.socket.sendall(encode_inference(IMAGE) + encode_inference(LONG_BATCH, DOORS_PATH))
    assert blocker.read_reply().status == 200
    server.serve_model(2)
    return [client.read_reply().document["model_version"] for _ in range(2)]


def test_versions_do_not_fall_when_the_stable_model_answers_a_later_request_first(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("mirabel.scheduling.core._TWO_MODEL_UTILIZATION_MAX", float("inf"))
    with run_metered_server(tmp_path) as server:
        announce_variant(server, (1,))
        wait_until(lambda: server.shared_state.list_swaps()[-1].variant == 1)
        versions = read_versions_around_swap(server)
        assert versions == sorted(versions)


def test_versions_do_not_fall_when_a_repaired_plan_runs_the_oldest_request_last(
    tmp_path, monkeypatch
):
    def add_entry_first(plan, entry, batch, due_s, second_pass_s=0.0):
        plan.batches.insert(0, type(batch)([entry], entry.row_count, due_s=due_s))

    monkeypatch.setattr(Plan, "add_entry", add_entry_first)
    with run_metered_server(tmp_path) as server:
        versions = read_versions_around_swap(server)
        assert versions == sorted(versions)


def test_metadata_does_not_name_an_older_version_than_the_answer_before_it(tmp_path):
    with run_metered_server(tmp_path) as server:
        server.connect().socket.sendall(encode_inference(LONG_BATCH))
        wait_until(lambda: server.shared_state.offered[0])
        client = server.connect()
        client.socket.sendall(
            encode_inference(IMAGE, DOORS_PATH) + encode_request("/v2/models/doors")
        )
        wait_until(lambda: server.shared_state.offered[1])
        server.serve_model(2)
        answer, metadata = client.read_reply().document, client.read_reply().document
        assert answer["model_version"] <= metadata["versions"][0]


def test_pipeline_that_always_holds_a_reply_cannot_prevent_a_swap(tmp_path):
    requests = encode_inference(create_images(40)) + encode_request("/v2/models/doors")
    with run_metered_server(tmp_path) as server:
        client, versions = server.connect(), []
        client.socket.sendall(requests * 5)
        server.announce_model(2)
        while "2" not in versions:
            assert len(versions) < 400
            client.socket.sendall(requests)
            answer, metadata = client.read_reply(), client.read_reply()
            if answer.status == 200:
                versions += [answer.document["model_version"], *metadata.document["versions"]]
        assert versions == sorted(versions)


def test_current_version_can_be_pinned_during_a_swap_between_its_variants(tmp_path):
    with run_metered_server(tmp_path) as server:
        server.connect().socket.sendall(encode_inference(LONG_BATCH))
        wait_until(lambda: server.shared_state.offered[0])
        announce_variant(server, ())
        client = server.connect()
        while server.shared_state.list_swaps()[-1].variant != 1:
            assert (
                client.send_request(encode_request("/v2/models/doors/versions/1/ready")).status
                == 200
            )
        request = encode_inference(IMAGE, "/v2/models/doors/versions/1/infer")
        assert client.send_request(request).status == 200


def test_stable_task_of_a_named_camera_gets_the_stable_model(tmp_path):
    with run_metered_server(tmp_path) as server:
        server.shared_state.cameras.set_stable_tasks([1])
        announce_variant(server, (1,))
        wait_until(lambda: server.shared_state.list_swaps()[-1].variant == 1)
        options = {"parameters": {"camera": "front"}}
        requests = [encode_inference(IMAGE, *path, **options) for path in ((), (DOORS_PATH,))]
        replies = [server.send_request(item).document for item in requests]
        assert [item["parameters"]["model_variant"] for item in replies] == [1, 0]
        assert [item.name for item in server.shared_state.cameras.list_cameras()] == ["front"]
