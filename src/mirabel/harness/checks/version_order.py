"""P3: a box never serves an older version after a newer one.

Replies on different connections may reach the client in any order, so their order proves nothing.
Real-time order does: the promise is broken if a request that was sent after the client had received
version `n` from a box is answered by that box with a lower version. Two times per box and version
decide that, whatever the order of the records.

This includes each connection's own order, because the load generator sends a connection's next
request only after its last reply. tools/promise_check pipelines, and compares those replies too.
"""

import numpy as np
from numpy.typing import NDArray

from mirabel.harness.checks.findings import Finding, collect_violations, format_count
from mirabel.harness.history.requests import STATUS_ANSWERED, Requests
from mirabel.harness.history.run import RunInfo

_NEVER_US = np.iinfo(np.int64).max


class VersionOrderChecker:
    def __init__(self, run: RunInfo) -> None:
        self._run = run
        # Each maps a version to an array indexed by box.
        self._first_received_us: dict[int, NDArray[np.int64]] = {}
        self._last_sent_us: dict[int, NDArray[np.int64]] = {}

    def observe_requests(self, requests: Requests) -> None:
        versions = np.where(requests["status"] == STATUS_ANSWERED, requests["version"], 0)
        boxes = requests["box_index"].astype(np.intp)
        sent_us = requests["scheduled_us"] + requests["send_lag_us"]
        received_us = requests["scheduled_us"] + requests["latency_us"]
        for version in set(np.unique(versions).tolist()) - {0}:
            if version not in self._last_sent_us:
                self._first_received_us[version] = np.full(self._run.box_count, _NEVER_US)
                self._last_sent_us[version] = np.full(self._run.box_count, -1, np.int64)
            mask = versions == version
            np.minimum.at(self._first_received_us[version], boxes[mask], received_us[mask])
            np.maximum.at(self._last_sent_us[version], boxes[mask], sent_us[mask])

    def build_finding(self) -> Finding:
        cases = []
        swap_count = 0
        newer_received_us = np.full(self._run.box_count, _NEVER_US)
        for version, sent_us in sorted(self._last_sent_us.items(), reverse=True):
            swap_count += int(np.count_nonzero((sent_us >= 0) & (newer_received_us < _NEVER_US)))
            cases += [
                (
                    "version_decreased",
                    f"{self._run.box_ids[box]} answered a request sent at {sent_us[box] / 1e6:.3f}"
                    f" s with version {version}, after a newer version had been received at "
                    f"{newer_received_us[box] / 1e6:.3f} s",
                )
                for box in np.flatnonzero(sent_us > newer_received_us)
            ]
            newer_received_us = np.minimum(newer_received_us, self._first_received_us[version])
        evidence = format_count(swap_count, "model swap")
        return Finding("P3", evidence, collect_violations("P3", cases), bool(swap_count))
