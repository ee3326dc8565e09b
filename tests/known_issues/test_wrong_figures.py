"""Counters, commands and checks that state something false."""

import gzip

from tests.box.serving.test_refused_rows import DATA, count_refused_rows, encode_body
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a refusal inflates only 32 KiB, and then takes an earlier request's row count")
def test_refusal_counts_the_rows_of_a_large_compressed_body_whose_shape_is_last():
    body = gzip.compress(encode_body(data=4 * DATA, shape=[32, 28, 28]))
    assert count_refused_rows(body, is_compressed=True) == 32
