"""Requests that are cheap to send, and that a careless parser spends much time or memory on."""

import gzip

from tests.support.serving import INFER_PATH, encode_request

LABELS_PATH = "/v1/labels"
_GZIP = ["Content-Encoding: gzip"]


def create_document(data=b"[0]", shape=b"[1,28,28]", fields=b""):
    tensor = b'{"name":"image","datatype":"UINT8","shape":%b,"data":%b}' % (shape, data)
    return b'{%b"inputs":[%b]}' % (fields, tensor)


def repeat_element(element, byte_count=2_000_000):
    return b"[%b]" % b",".join([element] * (byte_count // (len(element) + 1)))


def encode_chunked_request(path, chunk, count):
    head = encode_request(path, headers=["Transfer-Encoding: chunked"], method="POST")
    return head + b"%x\r\n%b\r\n" % (len(chunk), chunk) * count + b"0\r\n\r\n"


def create_untrusted_requests():
    """Return whole HTTP requests by name."""
    string_and_zeros = b'["%b"%b]' % (b"x" * 40_000, b",0" * 40_000)
    nested = repeat_element(b"[[[[]]]]")
    labels = b'{"labels":%b}' % repeat_element(b'{"token":"a","label":0}')
    ids = b",".join(b'{"id":"%032x","label":0}' % number for number in range(len(labels) // 52))
    bodies = {
        "string_and_zeros": create_document(string_and_zeros),
        "string_and_zeros_in_shape": create_document(string_and_zeros, b"[52,28,28]"),
        "wrong_frame_size": create_document(repeat_element(b"200", 4 * 360 * 400 * 3)),
        "last_value_invalid": create_document(b"[%b256]" % (b"1.0," * 200_703), b"[256,28,28]"),
        "long_shape": create_document(shape=repeat_element(b"1")),
        "many_outputs": create_document(fields=b'"outputs":%b,' % repeat_element(b'{"name":""}')),
    }
    requests = {name: encode_request(INFER_PATH, body) for name, body in bodies.items()}
    return requests | {
        "gzip_nested_arrays": encode_request(
            INFER_PATH, gzip.compress(create_document(nested, b"[256,28,28]")), _GZIP
        ),
        "gzip_past_the_limit": encode_request(INFER_PATH, gzip.compress(bytes(1 << 24)), _GZIP),
        "many_labels": encode_request(LABELS_PATH, labels),
        "many_label_ids": encode_request(LABELS_PATH, b'{"labels":[%b]}' % ids),
        "repeated_label_id": encode_request(
            LABELS_PATH, b'{"labels":%b}' % repeat_element(b'{"id":"answered","label":0}')
        ),
        "repeated_valid_label": encode_request(
            LABELS_PATH, b'{"labels":%b}' % repeat_element(b'{"id":"answered","label":[0,0]}')
        ),
        "gzip_many_labels": encode_request(LABELS_PATH, gzip.compress(labels), _GZIP),
        "nested_label": encode_request(
            LABELS_PATH, b'{"labels":[{"id":"answered","label":%b}]}' % nested
        ),
        "one_byte_chunks": encode_chunked_request(INFER_PATH, b"0", 300_000),
        "blank_lines_in_a_chunk": encode_chunked_request(LABELS_PATH, b"\r\n" * 100_000, 1),
    }
