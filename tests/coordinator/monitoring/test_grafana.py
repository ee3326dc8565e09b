"""Every query of the Grafana dashboard gets data from a Prometheus that scrapes a real fleet."""

import contextlib
import json
import math
import re
import shutil
import time
import urllib.request
import uuid
from urllib.parse import urlencode, urlsplit

import pytest

from mirabel.box.config import BoxConfig
from mirabel.common.toml_files import read_toml
from mirabel.security.label_credentials import read_label_credential
from tests.support.deployments import DEPLOY_DIRECTORY, create_deployment

pytestmark = [
    pytest.mark.cluster,
    pytest.mark.untimed,
    pytest.mark.skipif(shutil.which("prometheus") is None, reason="prometheus is not on PATH"),
]

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def request_json(url, body=None, headers=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers or {})
    with OPENER.open(request, timeout=10) as response:
        return json.load(response)


def send_labelled_frame(config):
    url, request_id = f"http://127.0.0.1:{config.port}", str(uuid.uuid4())
    image = {"name": "image", "datatype": "UINT8", "shape": [1, 28, 28], "data": [0] * 784}
    request_json(f"{url}/v2/models/crowding/infer", {"id": request_id, "inputs": [image]})
    token = read_label_credential(config.server.label_credential_file)
    labels = [{"id": request_id, "task": "crowding", "label": 1}]
    request_json(f"{url}/v1/labels", {"labels": labels}, {"Authorization": f"Bearer {token}"})


def start_prometheus(fleet):
    """Use the shipped configuration, with the fleet's addresses. Return the server's URL."""
    directory, address = fleet.layout.ca_file.parent, f"127.0.0.1:{fleet.ports.reserve_port()}"
    text = (DEPLOY_DIRECTORY / "prometheus.yml").read_text().replace("15s", "1s")
    for node_id, url in fleet.urls.items():
        text = text.replace(f"{node_id[0]}{node_id[-1]}.example.net:8400", urlsplit(url).netloc)
    assert not re.search(r"example\.net", text)
    (directory / "prometheus.yml").write_text(text)
    (directory / "viewer-credential").write_text(fleet.operator.issue_viewer_credential())
    shutil.copy(DEPLOY_DIRECTORY / "alerts.yml", directory)
    fleet.start_process(
        *("prometheus", "prometheus", f"--config.file={directory / 'prometheus.yml'}"),
        *(f"--storage.tsdb.path={directory / 'tsdb'}", f"--web.listen-address={address}"),
    )
    return f"http://{address}"


def has_data(url, query):
    parameters = urlencode({"query": query.replace("$__rate_interval", "1m")})
    series = request_json(f"{url}/api/v1/query?{parameters}")["data"]["result"]
    return bool(series) and all(math.isfinite(float(item["value"][1])) for item in series)


def test_every_query_of_the_dashboard_gets_data(tmp_path):
    panels = json.loads((DEPLOY_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]
    queries = {target["expr"] for panel in panels for target in panel["targets"]}
    assert len(queries) >= len(panels) > 0
    with create_deployment(tmp_path, 1, coordinator_count=3, box_count=1) as fleet:
        fleet.start_nodes(*fleet.replicas, options=["--bootstrap"])
        fleet.start_nodes("gateway-0", "box-0000")
        fleet.wait_for_route(fleet.replicas)
        url, deadline_s = start_prometheus(fleet), time.monotonic() + 60
        box = read_toml(fleet.layout.get_config_file("box-0000"), BoxConfig)
        while queries and time.monotonic() < deadline_s:
            time.sleep(0.2)
            with contextlib.suppress(OSError):  # the box or Prometheus is starting
                send_labelled_frame(box)
                queries -= {query for query in queries if has_data(url, query)}
        assert queries == set()
        assert not has_data(url, "max(mirabel_absent_metric)")
