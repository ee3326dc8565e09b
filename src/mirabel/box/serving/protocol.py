"""Inference requests of the Open Inference Protocol, with JSON or binary tensors."""

import reprlib
from typing import Annotated

import msgspec

from mirabel.box.serving.http import Body, HttpError
from mirabel.box.serving.inputs import (
    JSON_STEP_BYTES,
    check_inputs,
    convert_data,
    decode_json,
    predict_scan_duration,
    split_files,
)
from mirabel.box.serving.jobs import Steps
from mirabel.box.serving.outputs import Layout, Output, list_outputs
from mirabel.common.structs import NonNegativeInt
from mirabel.learning.datasets.images import is_image_shape
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec

JSON_LENGTH_HEADER = b"inference-header-content-length"
ENCODED_INPUT = "encoded_image"
RequestId = Annotated[str, msgspec.Meta(max_length=1024)]

_LAYOUT_COUNT_MAX = 256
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
    binary_data_output: bool = False


class Request(msgspec.Struct, gc=False):
    inputs: tuple[_Input]
    id: RequestId | None = None
    parameters: _RequestParameters | None = None
    outputs: tuple[_Output, ...] | None = None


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


def accepts_encoded_images(spec: ModelSpec) -> bool:
    return spec.input_datatype == "UINT8" and is_image_shape(spec.input_shape)


def parse_short_request(text: Body) -> Request:
    return decode_json(_REQUEST_DECODER, text, "inference request")


def parse_request(text: memoryview) -> Steps[Request]:
    """Parse everything but the input's data, which stays a view of `text`."""
    yield predict_scan_duration(len(text))
    raw = decode_json(_RAW_REQUEST_DECODER, text, "inference request")
    data, raw.inputs[0].data = raw.inputs[0].data, _NULL
    if len(envelope := msgspec.json.encode(raw)) > JSON_STEP_BYTES:
        raise HttpError(413, f"the JSON outside the input's data exceeds {JSON_STEP_BYTES} bytes")
    request = parse_short_request(envelope)
    request.inputs[0].data = data
    return request


class RequestDecoder:
    """Checks and decodes the requests for one model name. Every method may raise `HttpError`."""

    def __init__(self, model: Model, model_name: str, row_count_max: int) -> None:
        self.model = model
        self.model_name = model_name
        self._outputs = {output.name: output for output in list_outputs(model.spec, model_name)}
        self.task_indices = tuple(sorted({item.task_index for item in self._outputs.values()}))
        self._row_count_max = row_count_max
        self._integer_row_bytes = model.spec.input_bytes if model.input_dtype.kind == "u" else -1
        self._layouts: dict[tuple[object, ...], Layout] = {}

    def create_raw_request(self, byte_count: int) -> Request:
        """Describe a body that is one row with no JSON."""
        spec, parameters = self.model.spec, _InputParameters(byte_count)
        tensor = _Input(spec.input_name, (1, *spec.input_shape), spec.input_datatype, parameters)
        return Request((tensor,), parameters=_RequestParameters(binary_data_output=True))

    def get_layout(self, request: Request) -> Layout:
        tensor = request.inputs[0]
        is_binary = request.parameters is not None and request.parameters.binary_data_output
        key = (tensor.name, tensor.shape, tensor.datatype, request.outputs, is_binary)
        if (layout := self._layouts.get(key)) is None:
            self._check_tensor(tensor)
            if len(self._layouts) >= _LAYOUT_COUNT_MAX:
                self._layouts.clear()
            outputs = self._select_outputs(request.outputs or (), is_binary)
            layout = self._layouts[key] = Layout(self.model_name, tensor.shape[0], outputs)
        return layout

    def get_binary_inputs(self, request: Request, binary: Body) -> Body | None:
        """Return the rows in `binary`, which follows the JSON, or None if they need decoding."""
        tensor = request.inputs[0]
        binary_bytes = tensor.parameters.binary_data_size if tensor.parameters else None
        is_whole = binary_bytes == len(binary) == tensor.shape[0] * self._integer_row_bytes
        if is_whole and tensor.data is _NULL and tensor.datatype == "UINT8":
            return binary
        if (binary_bytes is None) == (tensor.data == _NULL):
            raise HttpError(400, "the input needs either data or parameters.binary_data_size")
        if len(binary) != (binary_bytes or 0):
            raise HttpError(
                400, f"{len(binary)} bytes follow the JSON, but binary_data_size is {binary_bytes}"
            )
        if binary_bytes is None or tensor.datatype == "BYTES":
            return None
        return check_inputs(binary, tensor.shape, self.model.input_dtype)

    def decode_inputs(self, request: Request, binary: Body) -> Steps[Body | list[bytes]]:
        """Return the rows, or the image files that hold them."""
        if (inputs := self.get_binary_inputs(request, binary)) is not None:
            return inputs
        tensor = request.inputs[0]
        if tensor.datatype == "BYTES":
            data = None if tensor.data == _NULL else tensor.data
            return (yield from split_files(data, binary, tensor.shape[0]))
        return (yield from convert_data(tensor.data, tensor.shape, self.model.input_dtype))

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
