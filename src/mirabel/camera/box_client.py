"""Send frames to a box over HTTP. Each thread keeps a connection, and replaces one that fails."""

import http.client
import json
import select
import threading
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

import numpy as np

from mirabel.box.serving.outputs import ALL_TASKS
from mirabel.common.errors import InputError
from mirabel.learning.datasets.images import is_image_shape
from mirabel.security.tls import check_url, create_client_context

CONNECTION_ERRORS = (OSError, http.client.HTTPException)
_REPLY_BYTES_MAX = 16 << 20


class BoxClient:
    def __init__(self, url: str, ca_file: Path | None, model_name: str, timeout_s: float) -> None:
        try:
            check_url(url, allow_plaintext=True)
        except InputError:  # its message quotes the URL, which may be the camera's
            raise InputError("--box: expected http://HOST:PORT or https://HOST:PORT") from None
        self._url = urlsplit(url)
        if "@" in url:
            raise InputError("--box: the URL has a user name, but inference needs no credential")
        self._context = create_client_context(ca_file) if self._url.scheme == "https" else None
        self._model_name = model_name
        self._path = f"{quote(self._url.path.rstrip('/'))}/v2/models/{quote(model_name)}"
        self._timeout_s = timeout_s
        self._local = threading.local()
        self._tensor: dict[str, object] = {}

    def fetch_input_shape(self) -> tuple[int, ...]:
        """Call this before `send_frame`. Retry it after one of `CONNECTION_ERRORS`."""
        status, document = self._send_request("GET", self._path)
        if status >= 500:
            raise ConnectionError(document.get("error", f"status {status}"))
        if status != 200 or not document.get("inputs"):
            raise InputError(f"--box: {document.get('error', 'the reply is no model metadata')}")
        tensor = document["inputs"][0]
        shape = tuple(tensor["shape"][1:])
        if tensor["datatype"] != "UINT8" or not is_image_shape(shape) or shape[2:] == (4,):
            actual = f"{tensor['datatype']} {list(shape)}"
            raise InputError(f"the model's input is {actual}, expected a UINT8 grey or RGB image")
        self._tensor = tensor | {"shape": [1, *shape]}
        return shape

    def send_frame(
        self, pixels: bytes, request_id: str, parameters: dict[str, object]
    ) -> dict[str, Any]:
        """Return the fields of the frame's line that its answer or refusal determines."""
        tensor = self._tensor | {"parameters": {"binary_data_size": len(pixels)}}
        text = json.dumps({"id": request_id, "inputs": [tensor], "parameters": parameters}).encode()
        headers = {"Inference-Header-Content-Length": str(len(text))}
        try:
            status, document = self._send_request(
                "POST", f"{self._path}/infer", text + pixels, headers
            )
        except CONNECTION_ERRORS as error:
            return {"status": None, "refusal": f"unreachable: {describe_error(error)}"}
        if status != 200 or "outputs" not in document:
            return {"status": status, "refusal": document.get("error", "the reply is no answer")}
        answers: dict[str, dict[str, object]] = {}
        for output in document["outputs"]:
            task, name = self._model_name, output["name"]
            if task == ALL_TASKS:
                task, _, name = name.rpartition(".")
            rows = np.reshape(output["data"], output["shape"])
            answers.setdefault(task, {})[name] = rows[0].tolist()
        provenance = document["parameters"]
        return {
            "answers": answers,
            "version": int(document["model_version"]),
            "variant": provenance.pop("model_variant"),
            **provenance,
        }

    def _send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, dict[str, Any]]:
        connection = self._get_connection()
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            content = response.read(_REPLY_BYTES_MAX)
            if response.length:
                raise http.client.IncompleteRead(content)
        except CONNECTION_ERRORS:
            connection.close()
            raise
        try:
            document = json.loads(content)
        except ValueError:
            document = None
        if not isinstance(document, dict):
            document = {"error": f"the reply has status {response.status} and no JSON object"}
        return response.status, document

    def _get_connection(self) -> http.client.HTTPConnection:
        connection: http.client.HTTPConnection | None = getattr(self._local, "connection", None)
        if connection is None:
            address = (self._url.hostname or "", self._url.port)
            connection = self._local.connection = (
                http.client.HTTPSConnection(
                    *address, timeout=self._timeout_s, context=self._context
                )
                if self._context
                else http.client.HTTPConnection(*address, timeout=self._timeout_s)
            )
        elif connection.sock:
            poller = select.poll()
            poller.register(connection.sock, select.POLLIN)
            if poller.poll(0):
                connection.close()  # the box has closed it since, with a 503 that is for no request
        return connection


def describe_error(error: BaseException) -> str:
    return getattr(error, "strerror", None) or str(error) or type(error).__name__
