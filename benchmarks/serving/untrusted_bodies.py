"""A valid client at 250 requests/s, beside one that sends expensive bodies without pause.

    python -m benchmarks.serving.untrusted_bodies --work-dir DIR [--cores 0 1 2] [--checkout DIR]

The cores run the server, the valid client and the other client. The server's address space is
limited to 1 GiB. A case is a body of tests/support/untrusted_bodies.py, or `mixed` for all of them
in turn, and the number of connections that send it.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import resource
import threading
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from benchmarks.serving import processes, workload
from tests.support.serving import Client
from tests.support.untrusted_bodies import create_untrusted_requests

RATE_PER_S = 250
MEMORY_BYTES_MAX = 1 << 30
DEFAULT_CASES = (
    "string_and_zeros:1",
    "wrong_frame_size:1",
    "gzip_nested_arrays:1",
    "many_labels:70",
    "mixed:1",
    "mixed:70",
)


def send_forever(port, requests, reply_count):
    for request in itertools.cycle(requests):
        with contextlib.suppress(OSError), contextlib.closing(Client(port)) as client:
            for _ in range(4):
                if client.send_request(request) is None:
                    break
                reply_count.value += 1


def run_senders(port, core, requests, connection_count, reply_count):
    os.sched_setaffinity(0, {core})
    for index in range(connection_count):
        start = index % len(requests)
        arguments = (port, requests[start:] + requests[:start], reply_count)
        threading.Thread(target=send_forever, args=arguments).start()


def read_peak_megabytes(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1024 if "VmHWM" in status else None


def measure_case(arguments, generator, device, requests, connection_count):
    server_core, client_core, sender_core = arguments.cores
    directory, reply_count = arguments.work_dir, multiprocessing.RawValue("q")
    options = (server_core, directory, {"DEVICE": device}, arguments.checkout)
    with processes.run_server("serve_mirabel.py", *options) as (port, pid):
        resource.prlimit(pid, resource.RLIMIT_AS, (MEMORY_BYTES_MAX, MEMORY_BYTES_MAX))
        sender = multiprocessing.Process(
            target=run_senders, args=(port, sender_core, requests, connection_count, reply_count)
        )
        sender.start()
        try:
            load = (directory / "requests", RATE_PER_S, 128, 1, arguments.seconds)
            outcomes = processes.generate_load(generator, [client_core], port, *load)
        except ConnectionError:
            return "the server died"
        finally:
            sender.kill()
        total = outcomes["on_time"] + outcomes["refused"] + outcomes["late"]
        return (
            f"answered {100 * outcomes['on_time'] / total:5.1f}%, "
            f"late {round(outcomes['late'] * arguments.seconds):4}, "
            f"max {outcomes['max_ms']:4.0f} ms, server {read_peak_megabytes(pid)} MB, "
            f"other bodies {reply_count.value / (arguments.seconds + 0.7):5.0f}/s"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-dir", type=lambda text: Path(text).absolute(), required=True)
    parser.add_argument("--cores", type=int, nargs=3, default=sorted(os.sched_getaffinity(0))[:3])
    parser.add_argument("--checkout", type=Path, default=processes.CHECKOUT)
    parser.add_argument("--devices", nargs="+", default=["native", "metered"])
    parser.add_argument("--cases", nargs="+", default=DEFAULT_CASES)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    generator = processes.build_generator(arguments.work_dir)
    workload.write_requests(arguments.work_dir / "requests", row_count=1, is_binary=True)
    requests_by_name = create_untrusted_requests()
    for device, case in itertools.product(arguments.devices, arguments.cases):
        name, connection_count = case.split(":")
        requests = [*requests_by_name.values()] if name == "mixed" else [requests_by_name[name]]
        for _ in range(arguments.repeats):
            result = measure_case(arguments, generator, device, requests, int(connection_count))
            print(f"{device:8} {case:24} {result}", flush=True)


if __name__ == "__main__":
    main()
