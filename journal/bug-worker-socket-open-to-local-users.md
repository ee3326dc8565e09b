# Any local user could exhaust a replica's descriptors

**Found by:** independent follow-up of suspected faults (a model).

**How it showed:** 1,500 idle connections of another user to the workers' socket stopped all rounds.

**Cause:** An abstract Unix socket has no permissions, and this one had no limit.

**Fix:** The socket uses the public port's accept loop, which closes a connection at once if
`SO_PEERCRED` names another user.

**Cost:** None.

**Test:**
`tests/coordinator/transport/test_connections.py::test_the_workers_socket_refuses_another_user`.
