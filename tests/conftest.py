import gc
import os
import sys

import pytest

for variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
    os.environ.setdefault(variable, "1")
# No test trusts a public authority, and aiohttp parses them on import, for 60 ms in each process.
os.environ["SSL_CERT_FILE"] = os.devnull
# Tests fork servers, which never use grpcio. Its fork handlers deadlock in about one fork of 100.
os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"


def pytest_collection_finish():
    """As the product's processes do. A collection of every test module's objects would stop the
    event loop for longer than the shortest timeouts in the tests."""
    gc.collect()
    gc.freeze()
    gc.set_threshold(20_000, 20, 20)


@pytest.fixture(autouse=True)
def reset_torch_thread_count():
    """Serving with PyTorch raises it for the process. Its threads then spin against the other
    workers, which makes every later training step ten times slower."""
    yield
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)


def _fail_skip_in_ci(report):
    is_expected_failure = hasattr(report, "wasxfail")  # pytest reports it as skipped too
    if report.skipped and not is_expected_failure and os.environ.get("CI"):
        report.outcome = "failed"
        report.longrepr = f"a test may not be skipped in CI: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    return _fail_skip_in_ci((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return _fail_skip_in_ci((yield))
