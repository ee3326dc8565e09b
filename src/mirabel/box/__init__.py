"""The software on one bus: inference server, synchronisation agent and trainer."""
