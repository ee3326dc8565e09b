"""The short path for repeated calls gives what the general translation gives."""

import random

import msgspec
import pytest
from tritonclient.grpc import service_pb2

from mirabel.box.serving.grpc import translation


def translate_in_steps(content):
    def generate_steps():
        request = yield from translation.parse_message("ModelInfer", content)
        return request.id, *(yield from translation.translate_request("ModelInfer", request))

    steps = generate_steps()
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            return stop.value


def split_body(request_id, head, body):
    json_bytes = int(head.split()[-1])
    return request_id, head, msgspec.json.decode(body[:json_bytes]), body[json_bytes:]


def draw_message(generator):
    def draw_text():
        return generator.choice(["", "doors", "%d%s", "a/b", '"\0\\', "é" * 20, "x" * 130])

    request = service_pb2.ModelInferRequest(model_name=draw_text(), id=draw_text())
    request.model_version = generator.choice(["", "", "7"])
    request.inputs.add(name=draw_text(), datatype="UINT8", shape=[1, generator.randrange(300)])
    for _ in range(generator.randrange(3)):
        request.parameters[draw_text()].string_param = draw_text()
        request.outputs.add(name=draw_text())
    request.raw_input_contents.append(generator.randbytes(generator.choice([0, 5, 784, 20_000])))
    content = bytearray(request.SerializeToString())
    for _ in range(generator.randrange(3)):
        content[generator.randrange(min(len(content), 60))] = generator.randrange(256)
    return content


@pytest.mark.parametrize("seed", range(3))
def test_repeated_request_is_translated_as_any_other(seed):
    generator, translated_count = random.Random(seed), 0
    for _ in range(3000):
        content = draw_message(generator)
        if result := translation.translate_repeated_request(content):
            assert split_body(*result) == split_body(*translate_in_steps(content))
            translated_count += 1
    assert translated_count > 300
