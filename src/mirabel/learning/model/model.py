"""A backbone with one head per task."""

import functools
import math
from collections.abc import Callable
from mmap import mmap
from typing import NamedTuple

import msgspec
import numpy as np

from mirabel.common.cores import count_available_cores
from mirabel.common.errors import InputError
from mirabel.common.files import Bytes
from mirabel.learning.model import factories, low_rank, model_files, scales
from mirabel.learning.model.backbone import (
    Array,
    Backbone,
    CertifiableBackbone,
    FloatArray,
    PreparableBackbone,
    PreparedBackbone,
    SpatialBackbone,
)
from mirabel.learning.model.backbone import Weights as Weights
from mirabel.learning.model.heads import HEAD_BIAS as HEAD_BIAS
from mirabel.learning.model.heads import HEAD_WEIGHT as HEAD_WEIGHT
from mirabel.learning.model.heads import TaskHeads, create_slices
from mirabel.learning.model.model_files import InvalidModelError as InvalidModelError
from mirabel.learning.model.model_files import TensorType
from mirabel.learning.model.scales import Anchoring
from mirabel.learning.model.spec import FeatureMap, ModelSpec, TaskSpec, find_task_conflict

# More threads than this gain little on a batch of a few frames.
RUNTIME_THREAD_COUNT_MAX = 8
# Boxes download no file that exceeds version 1, in one unanchored file, by more than this.
MODEL_GROWTH_BYTES_MAX = 64 << 20

_BUILT_IN_FACTORY_PREFIX = "mirabel.learning.reference:"


class Prediction(NamedTuple):
    features: FloatArray  # [rows, feature_count]
    probabilities: FloatArray  # as in `TaskHeads`


class Model(TaskHeads):
    """The architecture. It is immutable and holds no weights.

    The backbone is created on first use. Until then only `spec`, `input_dtype` and the members of
    `TaskHeads` are available without running the user's code.

    The parameters are the tensors that rounds change. With `anchoring`, `backbone` takes the
    result of `fold_weights`.
    """

    def __init__(
        self,
        spec: ModelSpec,
        backbone_owner: "Model | None" = None,
        anchoring: Anchoring | None = None,
    ) -> None:
        super().__init__(spec.tasks)
        self.spec = spec
        self.input_dtype = np.dtype(factories.INPUT_DTYPES[spec.input_datatype])
        self.row_dtype = np.dtype((self.input_dtype, spec.input_shape))
        self._backbone_owner = backbone_owner
        self.anchoring = anchoring
        # The models that share the backbone, by their tasks and anchoring.
        self._models: dict[tuple[tuple[TaskSpec, ...], Anchoring | None], Model] = (
            {(spec.tasks, anchoring): self} if backbone_owner is None else backbone_owner._models
        )

    @property
    def trains_scales(self) -> bool:
        """Whether rounds leave the base weights unchanged."""
        return self.anchoring is not None and not self.anchoring.trains_base

    @functools.cached_property
    def _checked_backbone(self) -> factories.CheckedBackbone:
        if self._backbone_owner is not None:
            return self._backbone_owner._checked_backbone
        return factories.create_checked_backbone(self.spec)

    @functools.cached_property
    def backbone(self) -> Backbone:
        """With a detection task, its features end with that task's feature map."""
        backbone = self._checked_backbone.backbone
        if (feature_map := self.spec.feature_map) is None:
            return backbone
        return self._get_spatial_backbone().append_feature_map(feature_map)

    def _get_spatial_backbone(self) -> SpatialBackbone:
        if not isinstance(backbone := self._checked_backbone.backbone, SpatialBackbone):
            raise InputError(
                f"a detection task needs a TorchBackbone, and {self.spec.factory} is not one"
            )
        return backbone

    def choose_feature_map(self) -> "Model":
        """Return the model in which every detection task has a `feature_map`."""
        if all(task.feature_map or task.kind != "detection" for task in self.spec.tasks):
            return self
        feature_map = self.spec.feature_map or self._get_spatial_backbone().find_feature_map()
        if feature_map is None:
            raise InputError(
                f"model {self.spec.factory!r}: a detection task needs a submodule that runs once "
                "and returns [rows, channels, height, width], with a cell for every 16 pixels "
                "unless TorchBackbone's feature_map names it"
            )
        replace = functools.partial(msgspec.structs.replace, feature_map=feature_map)
        tasks = (replace(task) if task.kind == "detection" else task for task in self.spec.tasks)
        return self.replace_tasks(tuple(tasks))

    def measure_feature_map(self) -> FeatureMap | None:
        """Return `spec.feature_map` with the shape that the backbone gives it for this input."""
        if (stored := self.spec.feature_map) is None:
            return None
        actual: FeatureMap | None = self._get_spatial_backbone().find_feature_map(stored.module)
        if actual is None:
            raise InputError(
                f"model {self.spec.factory!r}: the submodule {stored.module[:80]!r} returns no "
                f"feature map for inputs of {list(self.spec.input_shape)}"
            )
        return actual

    @functools.cached_property
    def feature_count(self) -> int:
        """The inputs of the linear heads."""
        return self._checked_backbone.backbone.feature_count

    @functools.cached_property
    def backbone_shapes(self) -> dict[str, tuple[int, ...]]:
        """The backbone's trainable tensors, in the order of their definition."""
        types, buffer_names = self._checked_backbone.tensor_types, self.backbone.buffer_names
        return {name: types[name].shape for name in types if name not in buffer_names}

    @functools.cached_property
    def tensor_types(self) -> dict[str, TensorType]:
        column_count, float32 = sum(self.class_counts), np.dtype(np.float32)
        types = self._checked_backbone.tensor_types | {
            HEAD_WEIGHT: TensorType(float32, (self.feature_count, column_count)),
            HEAD_BIAS: TensorType(float32, (column_count,)),
        }
        for head in self.detectors.values():
            for name, head_shape in head.get_shapes(self.feature_count).items():
                types[name] = TensorType(float32, head_shape)
        if self.anchoring is None:
            return types
        for weight_name, bias_name, channel_count in self.anchoring.layers:
            weight, bias = types.get(weight_name), types.get(bias_name)
            if not (weight and bias and weight.shape[:1] == bias.shape == (channel_count,)):
                raise InvalidModelError(
                    f"the scaled layer {weight_name[:80]!r} is {weight} with the bias {bias}, "
                    f"expected {channel_count} channels"
                )
        if names := self.anchoring.kernel_names:
            shapes = {name: self.backbone_shapes.get(name, ()) for name in names}
            if low_rank.select_kernels(shapes) != names:
                raise InvalidModelError("its low-rank kernels are not kernels of the backbone")
            for name, shape in low_rank.get_tensor_shapes([*shapes.values()]).items():
                types[name] = TensorType(float32, shape)
        channels = TensorType(float32, (self.anchoring.channel_count,))
        labels = TensorType(np.dtype(np.int64), (self.task_count, scales.ANCHOR_ROW_COUNT))
        return (
            types
            | dict.fromkeys(scales.CHANNEL_TENSOR_NAMES, channels)
            | {scales.ANCHOR_LABELS: labels, scales.ANCHOR_VARIATION: TensorType(float32, (1,))}
        )

    @functools.cached_property
    def parameter_shapes(self) -> dict[str, tuple[int, ...]]:
        names = {HEAD_WEIGHT, HEAD_BIAS, *(scales.PARAMETER_NAMES if self.anchoring else ())}
        names |= {head.output_name for head in self.detectors.values()}
        if self.trains_scales:
            names |= self.tensor_types.keys() & {low_rank.COEFFICIENTS}
        else:
            names |= self.backbone_shapes.keys()
        return {name: self.tensor_types[name].shape for name in sorted(names)}

    @functools.cached_property
    def parameter_slices(self) -> dict[str, slice]:
        sizes = tuple(math.prod(shape) for shape in self.parameter_shapes.values())
        return dict(zip(self.parameter_shapes, create_slices(sizes), strict=True))

    @functools.cached_property
    def parameter_count(self) -> int:
        return sum(math.prod(shape) for shape in self.parameter_shapes.values())

    @functools.cached_property
    def file_bytes(self) -> int:
        """The size of one version's file, without the base file of a model that trains scales."""
        types = self.tensor_types.items()
        weights = {name: np.zeros(shape, dtype) for name, (dtype, shape) in types}
        if self.trains_scales:
            weights[model_files.BASE_DIGEST] = np.zeros(32, np.uint8)
        return len(self.serialize_version(weights))

    def initialize_weights(self, seed: int) -> Weights:
        column_count = sum(self.class_counts)
        generator = np.random.default_rng([seed, column_count])
        head = generator.standard_normal((self.feature_count, column_count), np.float32)
        weights = dict(self.backbone.initialize_weights(seed))
        for detector in self.detectors.values():
            weights |= detector.initialize_weights(self.feature_count, seed)
        return weights | {
            HEAD_WEIGHT: head / math.sqrt(self.feature_count),
            HEAD_BIAS: np.zeros(column_count, np.float32),
        }

    def fold_weights(self, weights: Weights) -> Weights:
        """Return the weights of `replace_anchoring(None)` that compute the same outputs."""
        return weights if self.anchoring is None else scales.fold_scales(self.anchoring, weights)

    def compute_features(self, weights: Weights, inputs: Array) -> FloatArray:
        compute = functools.partial(self.backbone.compute_features, self.fold_weights(weights))
        return self._isolate_rows(compute)(inputs)

    def predict(self, weights: Weights, inputs: Array, task_indices: Array) -> Prediction:
        """Answer row `i` of `inputs` for task `task_indices[i]`. `prepare` gives a faster way."""
        features = self.compute_features(weights, inputs)
        return Prediction(features, self.classify_features(weights, features, task_indices))

    def prepare(self, weights: Weights, thread_count: int | None = None) -> "PreparedModel":
        """Build what serves `weights` fastest, by default on the cores that this process has."""
        backbone, folded = self.backbone, self.fold_weights(weights)
        if isinstance(backbone, PreparableBackbone):
            thread_count = thread_count or count_runtime_threads()
            prepared = backbone.prepare(folded, thread_count)
        else:
            compute_features = functools.partial(backbone.compute_features, folded)
            prepared = PreparedBackbone(compute_features, "numpy")
        compute_rows = self._isolate_rows(prepared.compute_features)
        return PreparedModel(self, weights, prepared._replace(compute_features=compute_rows))

    def _isolate_rows(
        self, compute_features: Callable[[Array], FloatArray]
    ) -> Callable[[Array], FloatArray]:
        """A batch mixes clients, and no probe can show that a user's code keeps its rows apart."""
        is_built_in = self.spec.factory.startswith(_BUILT_IN_FACTORY_PREFIX)
        if is_built_in or isinstance(self.backbone, CertifiableBackbone):
            return compute_features
        return functools.partial(factories.compute_rows_separately, compute_features)

    def flatten_parameters(self, weights: Weights) -> FloatArray:
        """Copy the parameters into one vector, in the order of `parameter_slices`."""
        return np.concatenate([weights[name].ravel() for name in self.parameter_shapes])

    def view_parameters(self, vector: FloatArray) -> dict[str, FloatArray]:
        """Return the named tensors of `vector` as views."""
        return {
            name: vector[self.parameter_slices[name]].reshape(shape)
            for name, shape in self.parameter_shapes.items()
        }

    def view_head(self, vector: FloatArray, task_index: int) -> list[FloatArray]:
        """Return the parameters of `vector` that only that task's labels train, as views."""
        names, columns = (HEAD_WEIGHT, HEAD_BIAS), self.head_slices[task_index]
        slices, shapes = self.parameter_slices, self.parameter_shapes
        views = [vector[slices[name]].reshape(shapes[name])[..., columns] for name in names]
        if head := self.detectors.get(task_index):
            views.append(vector[slices[head.output_name]].reshape(shapes[head.output_name]))
        return views

    def replace_parameters(self, weights: Weights, vector: FloatArray) -> Weights:
        """Return the buffers of `weights` with views of `vector` as the parameters."""
        return {**weights, **self.view_parameters(vector)}

    def serialize(self, weights: Weights) -> bytes:
        """Encode `weights` as a model file. Equal weights give equal bytes."""
        return self._encode_file(weights, states_input=True)

    def serialize_version(self, weights: Weights) -> bytes:
        """As `serialize`, but format 1 omits the input, so every release gets the same digest."""
        return self._encode_file(weights, states_input=False)

    def _encode_file(self, weights: Weights, *, states_input: bool) -> bytes:
        if model_files.BASE_DIGEST in weights:
            names = (*self.parameter_shapes, model_files.BASE_DIGEST)
            weights = {name: weights[name] for name in names}
        return model_files.encode_model(
            self.spec, weights, self.anchoring, states_input=states_input
        )

    def deserialize(
        self, buffer: Bytes | mmap, read_base: Callable[[str], Bytes | mmap] | None = None
    ) -> Weights:
        """Return views of the model file in `buffer`, which must have this model's tasks.

        If the file names a base file, `read_base` gets the digest and returns the content.
        """
        try:
            actual = model_files.decode_description(buffer)
            expected = model_files.describe_model(self.spec, self.anchoring)
            if actual is None or actual.tasks != expected.tasks:
                raise InvalidModelError("it describes other tasks or classes")
            if actual.anchoring != expected.anchoring:
                raise InvalidModelError("it has other scaled layers")
            _, shape, datatype = actual.input or model_files.get_input_type(self.spec)
            if (shape, datatype) != (self.spec.input_shape, self.spec.input_datatype):
                raise InvalidModelError(
                    f"it is for inputs of {datatype} {list(shape)}, expected "
                    f"{self.spec.input_datatype} {list(self.spec.input_shape)}"
                )
            if actual.fourth_channel != expected.fourth_channel:
                raise InvalidModelError(
                    f"its fourth channel is {actual.fourth_channel}, "
                    f"expected {expected.fourth_channel}"
                )
            weights = model_files.decode_tensors(buffer)
            if (base_digest := model_files.get_base_digest(weights)) is not None:
                if read_base is None:
                    raise InvalidModelError("it lacks the base weights; use `mirabel export`")
                weights = model_files.decode_tensors(read_base(base_digest)) | weights
            if mismatch := model_files.find_tensor_mismatch(weights, self.tensor_types):
                raise InvalidModelError(mismatch)
        except InvalidModelError as error:
            raise InvalidModelError(
                f"the model file does not match {self.spec.factory} with tasks "
                f"{', '.join(self.spec.task_names)}: {error}"
            ) from None
        return weights

    def read_architecture(self, buffer: Bytes | mmap) -> "Model":
        """Return the model of the file in `buffer`, which may append tasks and classes."""
        description = model_files.decode_description(buffer)
        if description is None:
            raise InvalidModelError(
                "the file does not describe its tasks; create a model file with `mirabel fit`"
            )
        if conflict := find_task_conflict(self.spec.tasks, description.tasks):
            raise InvalidModelError(f"tasks and classes can only be appended: {conflict}")
        return self.replace_tasks(description.tasks).replace_anchoring(description.anchoring)

    def replace_tasks(self, tasks: tuple[TaskSpec, ...]) -> "Model":
        """Return a model that shares this one's backbone. Known tasks keep their importance."""
        importances = {task.name: task.importance for task in self.spec.tasks}
        tasks = tuple(
            msgspec.structs.replace(task, importance=importances.get(task.name, task.importance))
            for task in tasks
        )
        return self._get_related_model(tasks, self.anchoring)

    def replace_anchoring(self, anchoring: Anchoring | None) -> "Model":
        return self._get_related_model(self.spec.tasks, anchoring)

    def _get_related_model(
        self, tasks: tuple[TaskSpec, ...], anchoring: Anchoring | None
    ) -> "Model":
        if (tasks, anchoring) not in self._models:
            spec = msgspec.structs.replace(self.spec, tasks=tasks)
            self._models[tasks, anchoring] = Model(spec, self, anchoring)
        return self._models[tasks, anchoring]


class PreparedModel:
    """One version, ready to serve. Several threads may use it at once."""

    def __init__(self, model: Model, weights: Weights, backbone: PreparedBackbone) -> None:
        self.model = model
        self.weights = weights
        self.compute_features, self.runtime, self.precision = backbone

    def predict(self, inputs: Array, task_indices: Array, rows: Array | None = None) -> FloatArray:
        """Return the probabilities of `inputs[rows[i]]` for `task_indices[i]`, from one pass.

        By default each input has one task.
        """
        features = self.compute_features(inputs)
        if rows is not None:
            features = features[rows]
        return self.model.classify_features(self.weights, features, task_indices)

    def replace_heads(self, heads: Weights) -> "PreparedModel":
        backbone = PreparedBackbone(self.compute_features, self.runtime, self.precision)
        return PreparedModel(self.model, {**self.weights, **heads}, backbone)

    def predict_all(self, inputs: Array) -> FloatArray:
        """Return probabilities as `[rows, task_count, class_count_max]`."""
        shape = (len(inputs), self.model.task_count)
        rows, task_indices = np.indices(shape).reshape(2, -1)
        return self.predict(inputs, task_indices, rows).reshape(*shape, -1)


def count_runtime_threads() -> int:
    return min(count_available_cores(), RUNTIME_THREAD_COUNT_MAX)


@functools.cache
def _get_model(spec: ModelSpec) -> Model:
    return Model(spec)


def load_model(spec: ModelSpec) -> Model:
    """Import `spec.factory`, call it, and check the backbone that it returns."""
    model = _get_model(spec).choose_feature_map()
    _ = model.parameter_slices
    return model


def preload_model(spec: ModelSpec) -> Model:
    """For a process that will fork: import `spec.factory`, and leave calling it to each child.

    The children share the imported libraries, and inherit no thread pool of the user's model.
    """
    if spec.factory.startswith(_BUILT_IN_FACTORY_PREFIX):
        return load_model(spec)
    factories.import_factory_before_fork(spec.factory)
    return _get_model(spec)
