import pytest

from tests.support.histories import HistoryBuilder


@pytest.fixture
def history(tmp_path):
    return HistoryBuilder(tmp_path)
