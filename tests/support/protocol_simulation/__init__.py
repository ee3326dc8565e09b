"""Runs the coordinators' own protocol code on a simulated clock, disk, network and metadata store.

python -m tests.support.protocol_simulation --seeds 10000
"""
