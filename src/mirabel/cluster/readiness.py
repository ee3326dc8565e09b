"""The readiness probe of a node in a local cluster."""

import http.client
from contextlib import closing
from urllib.parse import urlsplit

from mirabel.cluster.layout import BoxNode, FleetLayout, Node
from mirabel.security.tls import create_client_context

_TIMEOUT_S = 1.0


def check_node_ready(layout: FleetLayout, node: Node) -> bool:
    url = urlsplit(node.url)
    connection = http.client.HTTPConnection(url.netloc, timeout=_TIMEOUT_S)
    if url.scheme == "https":
        context = create_client_context(layout.ca_file)
        connection = http.client.HTTPSConnection(url.netloc, timeout=_TIMEOUT_S, context=context)
    try:
        with closing(connection):
            path = "/v2/health/ready" if isinstance(node, BoxNode) else "/v1/health"
            connection.request("GET", path)
            return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
