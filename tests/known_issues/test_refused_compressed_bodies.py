"""A box neither decompresses nor parses the whole of a body that it refuses."""

import gzip

from tests.box.serving.test_refused_rows import DATA, count_refused_rows, encode_body
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a refusal searches only the start of a compressed body for `shape`")
def test_refusal_counts_the_rows_of_a_compressed_body_whose_shape_is_last():
    body = gzip.compress(encode_body(data=DATA, shape=[8, 28, 28]))
    assert count_refused_rows(body, is_compressed=True) == 8
