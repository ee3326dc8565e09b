"""A detection model whose stored feature map is that of another image size."""

import asyncio
import contextlib

from msgspec.structs import replace

from mirabel.cluster.publishing import publish_model
from mirabel.common.errors import InputError, OperationError
from mirabel.learning.model.model import load_model
from tests.support.coordinators import run_embedded_replica
from tests.support.detection import HEIGHT, SPEC, WIDTH
from tests.support.known_issues import mark_known_issue


@mark_known_issue("only the reader of `fit` measures a model file's feature map again")
async def test_publish_refuses_a_feature_map_of_another_image_size(tmp_path):
    """The file is what `fit --image-size` of 0.5.0 wrote."""
    shape, publication = (WIDTH, HEIGHT, 3), None
    stale = load_model(replace(load_model(SPEC).spec, input_shape=shape))
    (path := tmp_path / "model").write_bytes(stale.serialize(stale.initialize_weights(1)))
    spec = replace(SPEC, input_shape=shape, tasks=SPEC.tasks[:1])
    async with run_embedded_replica(tmp_path, spec=spec) as replica:
        with contextlib.suppress(InputError, OperationError):
            publication = await asyncio.to_thread(publish_model, replica.operator, path)
    assert publication is None
