"""The test reads the configuration, since running it would query the machine's name servers."""

import re

from tests.support.deployments import DEPLOY_DIRECTORY
from tests.support.known_issues import mark_known_issue


@mark_known_issue("without `resolvers` and `init-addr`, HAProxy resolves a name once, at its start")
def test_haproxy_follows_a_replicas_new_address_and_starts_without_one():
    text = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text()
    options = " ".join(re.findall(r"^ +(?:default-)?server (.*)", text, re.MULTILINE))
    assert " resolvers " in options
    assert re.search(r" init-addr \S*none", options)
