"""serve_mlserver.py PORT, tuned by BATCH_SIZE and WAIT_MS. Tracing and metrics are off."""

import json
import os
import sys
from pathlib import Path

import numpy as np
import workload
from mlserver import MLModel
from mlserver.codecs import NumpyCodec
from mlserver.types import InferenceResponse


class Classifier(MLModel):
    async def load(self):
        workload.tune_garbage_collector()
        return True

    async def predict(self, payload):
        result = workload.predict_rows(NumpyCodec.decode_input(payload.inputs[0]))
        outputs = [
            NumpyCodec.encode_output("label", np.array(result.labels)),
            NumpyCodec.encode_output("probabilities", result.probabilities),
        ]
        return InferenceResponse(model_name=self.name, outputs=outputs)


if __name__ == "__main__":
    settings = {
        "host": "127.0.0.1",
        "http_port": int(sys.argv[1]),
        "grpc_port": 0,
        "debug": False,
        "metrics_endpoint": None,
        "tracing_server": None,
        "gzip_enabled": False,
        "parallel_workers": 0,  # on one core, a worker process would only add copies
    }
    model_settings = {
        "name": workload.TASK_NAME,
        "implementation": "serve_mlserver.Classifier",
        "max_batch_size": int(os.environ["BATCH_SIZE"]),
        "max_batch_time": int(os.environ["WAIT_MS"]) / 1000,
    }
    Path("settings.json").write_text(json.dumps(settings))
    Path("model-settings.json").write_text(json.dumps(model_settings))
    command = Path(sys.executable).with_name("mlserver")
    os.execv(command, [command, "start", "."])
