import socket

from mirabel.cluster import ports


def test_ports_are_outside_the_ephemeral_range_and_usable(tmp_path, monkeypatch):
    range_file = tmp_path / "ip_local_port_range"
    range_file.write_text("12000\t65535\n")
    monkeypatch.setattr(ports, "_EPHEMERAL_RANGE_FILE", range_file)
    with ports.PortReservation() as first, ports.PortReservation() as second:
        reserved = [item.reserve_port() for item in (first, second) for _ in range(50)]
        assert len(set(reserved)) == 100
        assert max(reserved) < 12_000
        socket.create_server(("127.0.0.1", reserved[0])).close()
