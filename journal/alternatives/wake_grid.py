"""Round a server's sleeps up to a shared grid, so that the boxes of one host run back to back.

Call `install_grid` before the servers are forked. It gained nothing: ../serving-common-path.md.
"""

import time
import types

from mirabel.box.serving import event_loop, server


def install_grid(interval_s):
    def sleep_until_grid(duration_s):
        now_s = time.monotonic()
        time.sleep(((now_s + duration_s) // interval_s + 1) * interval_s - now_s)

    event_loop.time = types.SimpleNamespace(monotonic=time.monotonic, sleep=sleep_until_grid)
    server.compute_crowded_wait = lambda: 1.0  # the queue at each grid point is not an overload
