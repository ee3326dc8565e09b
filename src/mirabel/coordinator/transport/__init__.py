"""Connections, TLS and large bodies, for a replica and for a gateway.

Nothing here has protocol state or writes anything durable. See journal/worker-processes.md.
"""
