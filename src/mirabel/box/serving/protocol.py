"""Inference requests of the Open Inference Protocol, with JSON or binary tensors."""

import math
import reprlib
from typing import Annotated, Any

import msgspec
import numpy as np

from mirabel.box.cameras import CameraTable
from mirabel.box.serving.detections import DetectionLayout
from mirabel.box.serving.http import Body, HttpError
from mirabel.box.serving.inputs import (
    JSON_STEP_BYTES,
    check_finite,
    check_inputs,
    convert_data,
    decode_json,
    predict_scan_duration,
    split_files,
)
from mirabel.box.serving.jobs import Steps
from mirabel.box.serving.outputs import ALL_TASKS, Layout, Output, list_outputs
from mirabel.common.structs import NonNegativeInt
from mirabel.learning.datasets.images import is_image_shape
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.variants.cameras import CAMERA_NAME_LENGTH_MAX
from mirabel.scheduling.settings import DEFAULT_PRIORITY

JSON_LENGTH_HEADER = b"inference-header-content-length"
ENCODED_INPUT = "encoded_image"
RequestId = Annotated[str, msgspec.Meta(max_length=1024)]
_CameraName = Annotated[
    str, msgspec.Meta(max_length=CAMERA_NAME_LENGTH_MAX, pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")
]
_ImageSide = Annotated[int, msgspec.Meta(ge=1, le=65_535)]

_LAYOUT_COUNT_MAX = 256
_TEMPLATE_COUNT_MAX, _SAME_SIZE_COUNT_MAX = 256, 64  # a template names one route and one camera
_CAMERA_RECORD_INTERVAL_S = 0.25  # the resolution of the time of a camera's last request
_NULL = msgspec.Raw(b"null")


class _InputParameters(msgspec.Struct, gc=False):
    binary_data_size: NonNegativeInt | None = None


class _Input(msgspec.Struct, gc=False):
    name: str
    shape: tuple[NonNegativeInt, ...]
    datatype: str
    parameters: _InputParameters | None = None
    data: msgspec.Raw = _NULL


class _OutputParameters(msgspec.Struct, frozen=True, gc=False):
    binary_data: bool | None = None
    classification: int = 0


class _Output(msgspec.Struct, frozen=True, gc=False):
    name: str
    parameters: _OutputParameters | None = None


class _RequestParameters(msgspec.Struct, frozen=True, gc=False):
    timeout: NonNegativeInt = 0  # microseconds; 0 selects the fleet's deadline
    priority: NonNegativeInt = 0  # 1 is the highest; 0 selects that of the request's tasks
    binary_data_output: bool = False
    camera: _CameraName | NonNegativeInt | None = None
    image_width: _ImageSide | None = None  # these two are the size before a client's resizing
    image_height: _ImageSide | None = None

    def __post_init__(self) -> None:
        if (self.image_width is None) != (self.image_height is None):
            raise ValueError("expected both image_width and image_height, or neither")


class Request(msgspec.Struct, gc=False):
    inputs: tuple[_Input]
    id: RequestId | None = None
    parameters: _RequestParameters | None = None
    outputs: tuple[_Output, ...] | None = None

    @property
    def timeout_s(self) -> float:
        return 1e-6 * (self.parameters.timeout or math.inf) if self.parameters else math.inf

    @property
    def priority(self) -> int:
        return self.parameters.priority if self.parameters else 0

    @property
    def camera_name(self) -> str:
        camera = self.parameters.camera if self.parameters else None
        return "" if camera is None else str(camera)

    @property
    def image_size(self) -> tuple[int, int] | None:
        if (given := self.parameters) and given.image_width and given.image_height:
            return given.image_width, given.image_height
        return None


class _RawInput(msgspec.Struct, gc=False):
    name: msgspec.Raw
    shape: msgspec.Raw
    datatype: msgspec.Raw
    parameters: msgspec.Raw = _NULL
    data: msgspec.Raw = _NULL


class _RawRequest(msgspec.Struct, gc=False):
    inputs: tuple[_RawInput]
    id: msgspec.Raw = _NULL
    parameters: msgspec.Raw = _NULL
    outputs: msgspec.Raw = _NULL


_REQUEST_DECODER = msgspec.json.Decoder(Request)
_RAW_REQUEST_DECODER = msgspec.json.Decoder(_RawRequest)
_decode_id = msgspec.json.Decoder(RequestId).decode


def accepts_encoded_images(spec: ModelSpec) -> bool:
    return spec.input_datatype == "UINT8" and is_image_shape(spec.input_shape)


def parse_request(text: memoryview) -> Steps[Request]:
    """Parse everything but the input's data, which stays a view of `text`."""
    if len(text) <= JSON_STEP_BYTES:
        return decode_json(_REQUEST_DECODER, text, "inference request")
    yield predict_scan_duration(len(text))
    raw = decode_json(_RAW_REQUEST_DECODER, text, "inference request")
    data, raw.inputs[0].data = raw.inputs[0].data, _NULL
    if len(envelope := msgspec.json.encode(raw)) > JSON_STEP_BYTES:
        raise HttpError(413, f"the JSON outside the input's data exceeds {JSON_STEP_BYTES} bytes")
    request = yield from parse_request(memoryview(envelope))
    request.inputs[0].data = data
    return request


class RequestKind(msgspec.Struct, gc=False):
    """Everything that a valid request states, but for its id and its rows."""

    layout: Layout
    timeout_s: float
    camera_name: str
    priority: int = DEFAULT_PRIORITY
    route: int | None = None  # as in `ReplayCore.submit_requests`
    source_camera: int = 0  # its index, once `record_camera` has succeeded
    camera: int = 0  # whose model answers it
    recorded_until_s: float = -math.inf  # a later request must call that
    image_sizes: tuple[tuple[int, int], ...] = ()  # by row; only for a detection task
    is_for_all_tasks: bool = False

    def record_camera(self, cameras: CameraTable, arrival_s: float) -> bool:
        """Return False if the camera is new, and every index is in use."""
        camera = cameras.record_request(
            self.camera_name, self.layout.task_indices, arrival_s, self.is_for_all_tasks
        )
        if camera is not None:
            self.source_camera = camera
            self.camera = cameras.select_answering_camera(camera, self.layout.task_indices)
            self.recorded_until_s = arrival_s + _CAMERA_RECORD_INTERVAL_S
        return camera is not None


class RequestTemplate(msgspec.Struct, gc=False):
    """A valid request with a binary tensor. A client's next one differs only in its id and rows."""

    kind: RequestKind
    prefix: bytes  # the text before the id, or all of it
    suffix: bytes
    id_start: int
    id_end: int
    json_bytes: int
    body_bytes: int
    float_dtype: np.dtype[Any] | None  # None if any bytes are valid rows

    def match_body(self, body: Body) -> tuple[str, Body] | None:
        """Return the id and the rows, or None unless `body` is such a request, and is valid."""
        if not (
            len(body) == self.body_bytes
            and body.startswith(self.suffix, self.id_end)
            and body.startswith(self.prefix)
        ):
            return None
        inputs, id_text = body[self.json_bytes :], body[self.id_start : self.id_end]
        try:
            if self.float_dtype is not None:
                inputs = check_finite(inputs, self.float_dtype)
            return _decode_id(id_text) if id_text else "", inputs
        except (ValueError, HttpError):
            return None


class TemplateTable:
    """The templates of the latest requests, with their HTTP heads, by their size."""

    def __init__(self) -> None:
        self.model: Model | None = None  # for which they are valid
        self.by_size: dict[int, list[RequestTemplate]] = {}

    def add_template(self, model: Model, template: RequestTemplate) -> None:
        if model is not self.model or sum(map(len, self.by_size.values())) >= _TEMPLATE_COUNT_MAX:
            self.model, self.by_size = model, {}
        templates = self.by_size.get(template.body_bytes, [])
        self.by_size[template.body_bytes] = [template, *templates[: _SAME_SIZE_COUNT_MAX - 1]]


class RequestDecoder:
    """Checks and decodes the requests for one model name. Every method may raise `HttpError`."""

    def __init__(self, model: Model, model_name: str, row_count_max: int) -> None:
        self.model = model
        self.model_name = model_name
        self._outputs = {output.name: output for output in list_outputs(model.spec, model_name)}
        self.task_indices = tuple(sorted({item.task_index for item in self._outputs.values()}))
        self.compressed_row_count = 1  # of the last compressed request; the caller sets it
        self._row_count_max = row_count_max
        self._layouts: dict[tuple[object, ...], Layout] = {}

    def create_raw_request(self, byte_count: int) -> Request:
        """Describe a body that is one row with no JSON."""
        spec, parameters = self.model.spec, _InputParameters(byte_count)
        tensor = _Input(spec.input_name, (1, *spec.input_shape), spec.input_datatype, parameters)
        return Request((tensor,), parameters=_RequestParameters(binary_data_output=True))

    def find_output_tasks(self, names: list[bytes]) -> tuple[int, ...]:
        """Return the tasks of those outputs that exist."""
        outputs = (self._outputs.get(name.decode(errors="replace")) for name in set(names))
        return tuple(sorted({item.task_index for item in outputs if item}))

    def selects_all_tasks(self, request: Request) -> bool:
        """Return whether `request` would also be for a task that is added later."""
        return self.model_name == ALL_TASKS and not request.outputs

    def get_layout(self, request: Request) -> Layout:
        tensor = request.inputs[0]
        is_binary = request.parameters is not None and request.parameters.binary_data_output
        key = (tensor.name, tensor.shape, tensor.datatype, request.outputs, is_binary)
        if (layout := self._layouts.get(key)) is None:
            self._check_tensor(tensor)
            if len(self._layouts) >= _LAYOUT_COUNT_MAX:
                self._layouts.clear()
            outputs = self._select_outputs(request.outputs or (), is_binary)
            has_boxes = any(output.task_index in self.model.detectors for output in outputs)
            layout = self._layouts[key] = (DetectionLayout if has_boxes else Layout)(
                self.model, self.model_name, tensor.shape[0], outputs
            )
        return layout

    def create_template(
        self, kind: RequestKind, request: Request, text: bytes, size: int
    ) -> RequestTemplate | None:
        """Of `size` bytes, `text` precedes the rows. Return None if the id cannot be located."""
        token = b"" if request.id is None else b'"%b"' % request.id.encode()
        start = text.rfind(token)
        if len(text) > JSON_STEP_BYTES or b"\\" in text or (token and text.find(token) != start):
            return None
        end, dtype = start + len(token), self.model.input_dtype
        float_dtype = dtype if dtype.kind == "f" else None
        offsets = (start, end, len(text), size)
        return RequestTemplate(kind, text[:start], text[end:], *offsets, float_dtype)

    def decode_inputs(self, request: Request, binary: Body) -> Steps[Body | list[bytes]]:
        """Return the rows, or the image files that hold them. `binary` follows the JSON."""
        tensor = request.inputs[0]
        binary_bytes = tensor.parameters.binary_data_size if tensor.parameters else None
        data = None if tensor.data == _NULL else tensor.data
        if (binary_bytes is None) == (data is None):
            raise HttpError(400, "the input needs either data or parameters.binary_data_size")
        if len(binary) != (binary_bytes or 0):
            raise HttpError(
                400, f"{len(binary)} bytes follow the JSON, but binary_data_size is {binary_bytes}"
            )
        if tensor.datatype == "BYTES":
            return (yield from split_files(data, binary, tensor.shape[0]))
        if data is None:
            return check_inputs(binary, tensor.shape, self.model.input_dtype)
        return (yield from convert_data(data, tensor.shape, self.model.input_dtype))

    def _check_tensor(self, tensor: _Input) -> None:
        spec = self.model.spec
        name, datatype, shape = spec.input_name, str(spec.input_datatype), spec.input_shape
        if tensor.name == ENCODED_INPUT and (tensor.datatype == "BYTES" or name != ENCODED_INPUT):
            if not accepts_encoded_images(spec):
                raise HttpError(400, f"{ENCODED_INPUT} needs a model whose input is a UINT8 image")
            name, datatype, shape = ENCODED_INPUT, "BYTES", (1,) * (len(tensor.shape) == 2)
        for field, actual, expected in (
            ("name", tensor.name, name),
            ("datatype", tensor.datatype, datatype),
        ):
            if actual != expected:
                raise HttpError(
                    400, f"input {field} is {reprlib.repr(actual)}, expected {expected!r}"
                )
        if tensor.shape[1:] != shape or tensor.shape[:1] in ((), (0,)):
            raise HttpError(
                400,
                f"input shape is {reprlib.repr(list(tensor.shape))}, "
                f"expected {[-1, *shape]} with at least one row",
            )
        if (row_count := tensor.shape[0]) > self._row_count_max:
            raise HttpError(413, f"{row_count} rows exceed batch_rows_max={self._row_count_max}")

    def _select_outputs(self, outputs: tuple[_Output, ...], is_binary: bool) -> dict[Output, bool]:
        """Return, for each requested output in order, whether it is binary."""
        selected: dict[Output, bool] = {}
        for requested in outputs:
            if (output := self._outputs.get(requested.name)) is None:
                name, names = reprlib.repr(requested.name), list(self._outputs)
                raise HttpError(400, f"unknown output {name}, expected one of {names}")
            if output in selected:
                raise HttpError(400, f"output {output.name!r} is requested twice")
            parameters = requested.parameters or _OutputParameters()
            if parameters.classification:
                raise HttpError(400, "the classification extension is not supported")
            is_overridden = parameters.binary_data is not None
            selected[output] = bool(parameters.binary_data) if is_overridden else is_binary
        return selected or dict.fromkeys(self._outputs.values(), is_binary)
