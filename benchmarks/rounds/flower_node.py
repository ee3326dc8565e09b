"""Flower's server or clients, for `versus_flower`. It runs in Flower's own environment.

This is Flower's fastest mode, `start_server` over gRPC. Nothing is written to disk. Each client is
a thread that returns a distinct 2 MB update as soon as it has the model.
"""

import json
import sys
import threading
import time

import numpy as np
from flwr.client import NumPyClient, start_client
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg

PARAMETER_COUNT = 500_000


class TimedFedAvg(FedAvg):
    """Starts each round when a line arrives on standard input, and prints its duration."""

    def configure_fit(self, server_round, parameters, client_manager):
        client_manager.wait_for(self.min_fit_clients)
        print("ready", flush=True)
        sys.stdin.readline()
        self._started_at = time.monotonic()
        return super().configure_fit(server_round, parameters, client_manager)

    def aggregate_fit(self, server_round, results, failures):
        parameters, metrics = super().aggregate_fit(server_round, results, failures)
        round_s = time.monotonic() - self._started_at
        expected = server_round * (self.min_fit_clients - 1) / 2
        if not np.allclose(parameters_to_ndarrays(parameters)[0], expected, rtol=1e-3):
            raise ValueError(f"the average is not {expected}; {len(failures)} clients failed")
        print(json.dumps({"counted": len(results), "round_s": round_s}), flush=True)
        return parameters, metrics


class OffsetClient(NumPyClient):
    def __init__(self, index):
        self._offset = np.float32(index)

    def fit(self, parameters, config):
        return [parameters[0] + self._offset], 1, {}


def run_server(address, client_count):
    strategy = TimedFedAvg(
        fraction_evaluate=0.0,
        min_fit_clients=client_count,
        min_available_clients=client_count,
        initial_parameters=ndarrays_to_parameters([np.zeros(PARAMETER_COUNT, np.float32)]),
    )
    start_server(server_address=address, config=ServerConfig(num_rounds=1000), strategy=strategy)


def run_clients(address, *index_range):
    for index in range(*index_range):
        options = {"server_address": address, "client": OffsetClient(index).to_client()}
        threading.Thread(target=start_client, kwargs=options | {"insecure": True}).start()
        time.sleep(0.01)


if __name__ == "__main__":
    role, address, *numbers = sys.argv[1:]
    (run_server if role == "server" else run_clients)(address, *map(int, numbers))
