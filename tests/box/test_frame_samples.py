import numpy as np
import pytest

from mirabel.box.frame_samples import FrameSamples
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.variants.signatures import WINDOW_FRAME_COUNT, list_sample_indices


@pytest.mark.parametrize("datatype", ["UINT8", "FP32"])
@pytest.mark.parametrize("shape", [(28, 28), (64, 64, 3)])
def test_agent_gets_samples_of_the_first_rows_of_the_latest_requests(shape, datatype):
    model = Model(ModelSpec((TaskSpec("doors", 2),), input_shape=shape, input_datatype=datatype))
    requests = np.random.default_rng(0).integers(0, 256, (30, 2, np.prod(shape)))
    samples = FrameSamples(model)
    for time_s, rows in enumerate(requests.astype(model.input_dtype)):
        samples.add_frame((1,), rows.tobytes(), time_s)

    ((camera, actual),) = samples.take_samples()
    expected = requests[-WINDOW_FRAME_COUNT:, 0][:, list_sample_indices(shape)]
    assert camera == 1
    np.testing.assert_array_equal(actual, expected)
