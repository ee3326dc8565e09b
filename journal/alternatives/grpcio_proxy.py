"""Rejected: grpcio in a process of its own, which forwards ModelInfer to the box's HTTP port.

Run it with PYTHONPATH=benchmarks/serving. It times the proxy against the box's own gRPC, and then
pauses each while requests arrive. See journal/grpc.md.
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections import Counter

import grpc
import grpc_against_http as benchmark
import numpy as np
import tritonclient.grpc as triton
import uvloop
import workload

from mirabel.box.serving.grpc import translation
from mirabel.cluster.ports import PortReservation


def run_steps(steps):
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        return stop.value


async def serve_proxy(port, box_port):
    idle_connections = []

    async def forward_request(content, context):
        request = run_steps(translation.parse_message("ModelInfer", content))
        reader, writer = connection = (
            idle_connections.pop()
            if idle_connections
            else await asyncio.open_connection("127.0.0.1", box_port)
        )
        writer.write(b"".join(run_steps(translation.translate_request("ModelInfer", request))))
        head = await reader.readuntil(b"\r\n\r\n")
        body = await reader.readexactly(int(head.partition(b"\nContent-Length: ")[2].split()[0]))
        idle_connections.append(connection)
        return translation.translate_reply("ModelInfer", request.id, head + body)

    handlers = {"ModelInfer": grpc.unary_unary_rpc_method_handler(forward_request)}
    service = grpc.method_handlers_generic_handler("inference.GRPCInferenceService", handlers)
    server = grpc.aio.server(handlers=[service])
    server.add_insecure_port(f"127.0.0.1:{port}")
    await server.start()
    print("ready", flush=True)
    await server.wait_for_termination()


def count_outcomes_of_pause(port, pid):
    rows, outcomes = np.zeros((1, 28, 28), np.uint8), []
    inputs = [triton.InferInput("image", rows.shape, "UINT8").set_data_from_numpy(rows)]
    task = workload.MODEL.spec.task_names[0]
    with triton.InferenceServerClient(f"127.0.0.1:{port}") as client:
        client.infer(task, inputs)
        os.kill(pid, signal.SIGSTOP)
        for _ in range(50):
            client.async_infer(task, inputs, lambda result, error: outcomes.append(error is None))
        time.sleep(0.5)
        os.kill(pid, signal.SIGCONT)
        time.sleep(1.0)
    return dict(Counter("answered after 500 ms" if item else "refused" for item in outcomes))


def main():
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        box_port, pid = stack.enter_context(benchmark.run_server(cores[0], True))
        port = stack.enter_context(PortReservation()).reserve_port()
        os.sched_setaffinity(0, cores[:1])
        command = [sys.executable, __file__, str(port), str(box_port)]
        proxy = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(proxy.kill)
        os.sched_setaffinity(0, cores[1:])
        proxy.stdout.readline()
        benchmark.wait_until_ready(box_port)
        cases = {"h2": (triton, box_port, [pid]), "grpcio": (triton, port, [pid, proxy.pid])}
        benchmark.compare_cases(cases, cores, 3, 2000)
        print("grpcio", count_outcomes_of_pause(port, proxy.pid))
        print("h2", count_outcomes_of_pause(box_port, pid))


if __name__ == "__main__":
    if sys.argv[1:]:
        uvloop.run(serve_proxy(*map(int, sys.argv[1:])))
    else:
        main()
