"""Fault injection on a real cluster, with signals, disks, proxies and hooks."""
