import numpy as np
import pytest
import tomli_w


@pytest.fixture(scope="session")
def dataset_file(tmp_path_factory):
    """Two tasks on 8x8 images, which a small backbone learns in a fraction of a second."""
    generator = np.random.default_rng(0)
    classes = generator.integers(4, size=3000)
    images = generator.normal(128, 25, (4, 8, 8))[classes] + generator.normal(0, 25, (3000, 8, 8))
    path = tmp_path_factory.mktemp("data") / "patterns.npz"
    np.savez(path, images=images.clip(0, 255), labels_hot=classes, labels_cold=classes % 2)
    return path


@pytest.fixture
def write_scenario(tmp_path, dataset_file):
    def write_file(*events, **keys):
        document = {
            "name": "test",
            "duration_s": 40,
            "box_count": 8,
            "round_period_s": 10,
            "traffic": {"label_fraction": 0.3, "label_delay_s": 0.5},
            "data": {
                "source": str(dataset_file),
                "model": "mirabel.learning.reference:create_small_backbone",
            },
            "events": [{"start_s": 0, "duration_s": 40} | event for event in events],
        }
        path = tmp_path / "scenario.toml"
        path.write_text(tomli_w.dumps(document | keys))
        return path

    return write_file
