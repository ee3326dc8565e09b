"""Connections, TLS and large bodies, in the replica's own process or in worker processes.

Nothing here has protocol state or writes anything durable. See journal/worker-processes.md.
"""
