# Three minor faults of a box

**Found by.** An independent test of suspected faults (a model).

**Symptom.** A gzip body of two members got 400. A box on `host = "::"` refused IPv4 clients. EIO while
reading the configuration gave exit status 2, after which systemd does not restart a node.

**Cause.** Decompression stopped at the first member's end, `socket.create_server` sets `IPV6_V6ONLY` by
default, and every `OSError` of a TOML file was an `InputError`.

**Fix.** Decompression continues with the next member, `::` listens on both families, and transient errors
exit with 1. Line breaks after a body are skipped too; they used to start a request that ended in an
unsolicited 408.

**Cost.** A box on `host = "::"` is now reachable over IPv4.

**Test.** `tests/box/serving/test_request_framing.py`;
`tests/common/test_toml_files.py::test_failed_read_is_not_reported_as_invalid_input`.
