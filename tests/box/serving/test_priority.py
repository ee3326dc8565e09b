"""Memory locks of a real server."""

import re
from pathlib import Path

import psutil
import pytest

from tests.support.serving import run_server_process


def test_library_code_is_resident_before_the_first_request(tmp_path):
    with run_server_process(tmp_path) as server:
        status = Path(f"/proc/{server.pid}/status").read_text()
        mappings = psutil.Process(server.pid).memory_maps(grouped=False)
    if int(re.search(r"VmLck:\s*(\d+)", status)[1]) < 64 << 10:
        pytest.skip("RLIMIT_MEMLOCK does not permit mlockall")
    code = [item for item in mappings if item.perms == "r-xp" and "_multiarray" in item.path]
    assert code
    assert all(item.rss == item.size for item in code)
