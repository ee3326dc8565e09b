"""etcd's peer URLs, whose user name identifies a replica and one incarnation of its member.

A new member takes its id from the first peer that answers, by matching peer URLs. If the URL never
changed, a lagging peer could give it the id and the vote of its predecessor.
"""

from urllib.parse import urlsplit


def format_peer_url(replica_id: str, incarnation: str, address: str) -> str:
    return f"https://{replica_id}.{incarnation}@{address}"


def parse_replica_id(peer_url: str) -> str:
    return (urlsplit(peer_url).username or "").partition(".")[0]
