"""The update that a box uploads: what it trained on, and the change in its parameters.

Layout: a 4-byte magic number, a little-endian uint32 header length, a MessagePack header padded
with zeros to a multiple of 64 bytes, and the body. The body is either little-endian float32 values
in the order of `Model.parameter_slices`, or a `QuantizedVector` in MessagePack.
"""

import math
import struct
from typing import Annotated

import msgspec
import numpy as np

from mirabel.common.files import Bytes
from mirabel.common.structs import Fraction, Message, NonNegativeInt
from mirabel.learning.exchange.column_norms import encode_column_norms
from mirabel.learning.exchange.quantization import (
    QuantizedVector,
    dequantize_vector,
    quantize_vector,
)
from mirabel.learning.exchange.sketches import encode_sketch, find_input_layer
from mirabel.learning.exchange.variants import STABLE, VARIANT_COUNT_MAX
from mirabel.learning.model.backbone import FloatArray
from mirabel.learning.model.model import Model
from mirabel.learning.model.scales import STATISTIC_LIMITS
from mirabel.scheduling.cohorts import Probability
from mirabel.scheduling.detection import ALARM_SCORE, SCORE_MAX

_MAGIC = b"MRU1"  # the digit is the format version
_PREFIX = struct.Struct("<4sI")
_ALIGNMENT = 64
_HEADER_BYTES_MAX = 4096
_FIELD_COUNT_OF_0_4_0 = 9  # in a `TrainingRecord`

Count = Annotated[int, msgspec.Meta(ge=0, le=2**40)]
# The random id of a segment of a box's label log, and an offset up to which its labels are used.
LabelMark = tuple[Annotated[int, msgspec.Meta(ge=0, lt=2**48)], Count]
LABEL_MARK_COUNT_MAX = 8
_LabelMarks = Annotated[tuple[LabelMark, ...], msgspec.Meta(max_length=LABEL_MARK_COUNT_MAX)]


class InvalidUpdateError(Exception):
    """An update is malformed, does not fit the model, or is not finite."""


class TrainingRecord(Message, frozen=True, array_like=True):
    """What a box claims about its round. Tuples have one element per task."""

    example_counts: tuple[Count, ...]  # of the labels that the update has trained on and uses up
    wrong_counts: tuple[Count, ...]
    task_weights: tuple[Fraction, ...]  # the mean of the fleet's weights over the box's steps
    step_count: Count
    # This makes the updates of different rounds differ, even if they are zero.
    base_version: NonNegativeInt = 0
    variant: Annotated[int, msgspec.Meta(ge=0, le=VARIANT_COUNT_MAX)] = STABLE  # its base
    # The `ErrorDetector.score` of that variant on the box, or empty if it has no detectors.
    drift_scores: tuple[Annotated[int, msgspec.Meta(ge=0, le=int(SCORE_MAX))], ...] = ()
    label_fractions: tuple[Fraction, ...] = ()  # as in `TaskGuidance`
    variant_task_indices: tuple[Count, ...] = ()  # the tasks for which the box needs its variant
    unlabelled_count: Count = 0  # the frames without a label that the update learned from
    # Of the frames that it learned from, if they have drifted; see `learning.variants.signatures`.
    signature: Annotated[bytes, msgspec.Meta(max_length=256)] = b""
    is_late: bool = False  # its labels are for a drift that has ended on this box
    invitation_probability: Probability = 1  # see `scheduling.cohorts`; an integer takes one byte
    is_pooled: bool = False  # see `learning.training.pooled_steps`
    revoked_variant: Count = STABLE  # it matches the box's inputs, but lost to the stable model
    # Of the labels since the last counted update, if it lacked the compute to use them all up.
    arrival_counts: tuple[Count, ...] = ()
    # The manifest keeps them for the box, in case it returns with an old disk.
    label_marks: _LabelMarks = ()

    @property
    def weight_counts(self) -> tuple[int, ...]:
        """The labels that stand for the box's requests, and so set its weight."""
        return tuple(map(max, self.example_counts, self.arrival_counts)) or self.example_counts

    @property
    def is_novel(self) -> bool:
        """Whether the box sees something that its variant was not trained for."""
        return max(self.drift_scores, default=0) >= ALARM_SCORE


class UpdateSummary(Message, frozen=True, array_like=True):
    record: TrainingRecord
    norm: float  # measured by the coordinator, not claimed
    sketch: bytes = b""  # only of a novel update, or a variant's
    statistics_norm: float = 0.0  # of an anchored model's running statistics, which `norm` omits
    keeps_labels: bool = True  # its box does if it is rejected, unless that runs release 0.4.0
    head_norms: tuple[float, ...] = ()  # by task; a node of release 0.5.0 measures none
    column_norms: bytes = b""  # from `encode_column_norms`; a node before 0.8.0 measures none


class _Header(Message, frozen=True, array_like=True):
    record: TrainingRecord
    quantized: bool


_decode_header = msgspec.msgpack.Decoder(_Header).decode
_decode_quantized = msgspec.msgpack.Decoder(QuantizedVector).decode


def get_update_bytes_max(model: Model) -> int:
    return _HEADER_BYTES_MAX + 4 * model.parameter_count + 16 * len(model.parameter_slices)


def estimate_update_bytes(model: Model, bits: float) -> float:
    return model.parameter_count * bits / 8


def encode_update(
    model: Model, record: TrainingRecord, delta: FloatArray, bits: float | None = None
) -> bytes:
    """Encode `delta` in about `bits` per parameter, or as float32 if `bits` is `None`."""
    prefix = _encode_header(_Header(record, bits is not None))
    if bits is None:
        return prefix + np.ascontiguousarray(delta, "<f4").data
    return prefix + msgspec.msgpack.encode(quantize_vector(model, delta, bits))


def read_record(payload: Bytes) -> TrainingRecord:
    """`payload` must be one that `encode_update` made."""
    return _split_payload(payload)[0].record


def replace_record(payload: Bytes, **changes: object) -> bytes:
    """Return `payload`, which `encode_update` made, with `changes` to the fields of its record."""
    header, body = _split_payload(payload)
    record = msgspec.structs.replace(header.record, **changes)
    return _encode_header(_Header(record, header.quantized)) + body


def decode_update(model: Model, payload: Bytes) -> tuple[TrainingRecord, FloatArray]:
    """Return the record and the delta, which may be a view of `payload` and may not be finite."""
    try:
        header, body = _split_payload(payload)
        _check_record(model, header.record)
        if header.quantized:
            return header.record, dequantize_vector(model, _decode_quantized(body))
        if len(body) != 4 * model.parameter_count:
            raise ValueError(
                f"the body has {len(body)} bytes, expected {4 * model.parameter_count}"
            )
        return header.record, np.frombuffer(body, "<f4")
    except (struct.error, msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InvalidUpdateError(str(error)) from None


def inspect_update(model: Model, payload: Bytes) -> UpdateSummary:
    """Validate `payload`. If this returns, aggregation accepts the payload."""
    record, delta = decode_update(model, payload)
    parameters, statistics_norm = _separate_statistics(model, delta)
    with np.errstate(over="ignore", invalid="ignore"):
        squared_norm = float(parameters @ parameters)
    if not math.isfinite(squared_norm):
        raise InvalidUpdateError(f"the squared norm is {squared_norm}, expected a finite value")
    # Running means tell two drifts apart in their first round, and later show only noise.
    has_drift = record.is_novel or (record.variant != STABLE and not model.trains_scales)
    sketch = encode_sketch(delta[find_input_layer(model)]) if has_drift else b""
    keeps_labels = _count_record_fields(payload) > _FIELD_COUNT_OF_0_4_0
    heads = (model.view_head(delta, task) for task in range(model.task_count))
    head_norms = tuple(math.hypot(*map(np.linalg.norm, views)) for views in heads)
    norm = math.sqrt(squared_norm)
    columns = encode_column_norms(model, delta, norm)
    return UpdateSummary(record, norm, sketch, statistics_norm, keeps_labels, head_norms, columns)


def scale_update(model: Model, payload: Bytes, factor: float) -> bytes:
    """Return `payload` uncompressed and multiplied by `factor`, for fault injection."""
    record, delta = decode_update(model, payload)
    return encode_update(model, record, delta if factor == 1 else delta * np.float32(factor))


def create_random_update(
    model: Model, seed: int, bits: float | None = None, deviation: float = 1e-4
) -> bytes:
    """Return a valid update of Gaussian noise, for load generators and tests."""
    count = model.task_count
    record = TrainingRecord((100,) * count, (10,) * count, (1 / count,) * count, 10)
    delta = np.random.default_rng(seed).standard_normal(model.parameter_count, np.float32)
    return encode_update(model, record, deviation * delta, bits)


def _separate_statistics(model: Model, delta: FloatArray) -> tuple[FloatArray, float]:
    """Return `delta` with zeros for the running statistics, and their norm."""
    if model.anchoring is None:
        return delta, 0.0
    parameters, squared_norm = delta.copy(), 0.0
    for name, limit in STATISTIC_LIMITS.items():
        values = parameters[model.parameter_slices[name]]
        # From one limit to the other, with room for quantisation.
        if not (largest := np.abs(values).max(initial=0)) <= 3 * limit:
            raise InvalidUpdateError(
                f"{name} changes by {largest}, expected at most {3 * limit:.1f}"
            )
        squared_norm += float(values @ values)
        values[:] = 0
    return parameters, math.sqrt(squared_norm)


def _encode_header(header: _Header) -> bytes:
    return _pack_header(msgspec.structs.astuple(header.record), header.quantized)


def _pack_header(values: tuple[object, ...], is_quantized: bool) -> bytes:
    for _ in range(2):  # so that more headers fit in one block
        values = values[:-1] if values[-1] == () else values
    content = msgspec.msgpack.encode((values, is_quantized))
    prefix = _PREFIX.pack(_MAGIC, len(content)) + content
    return prefix + bytes(-len(prefix) % _ALIGNMENT)


def _split_payload(payload: Bytes) -> tuple[_Header, memoryview]:
    view = memoryview(payload)
    magic, header_length = _PREFIX.unpack_from(view)
    if magic != _MAGIC:
        raise ValueError(f"the magic number is {magic!r}, expected {_MAGIC!r}")
    header_end = _PREFIX.size + header_length
    if header_end > _HEADER_BYTES_MAX:
        raise ValueError(f"the header has {header_end} bytes, at most {_HEADER_BYTES_MAX}")
    header = _decode_header(view[_PREFIX.size : header_end])
    return header, view[header_end + -header_end % _ALIGNMENT :]


def _count_record_fields(payload: Bytes) -> int:
    header = memoryview(payload)[_PREFIX.size :][: _PREFIX.unpack_from(payload)[1]]
    record = msgspec.msgpack.decode(header, type=list[msgspec.Raw])[0]
    return len(msgspec.msgpack.decode(record, type=list[msgspec.Raw]))


def _check_record(model: Model, record: TrainingRecord) -> None:
    for name in ("example_counts", "wrong_counts", "task_weights"):
        if (length := len(getattr(record, name))) != model.task_count:
            raise ValueError(f"{name} has {length} elements, expected {model.task_count}")
    for name in ("drift_scores", "arrival_counts"):
        if (length := len(getattr(record, name))) not in (0, model.task_count):
            raise ValueError(f"{name} has {length} elements, expected 0 or {model.task_count}")
