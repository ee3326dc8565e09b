"""Fleet provisioning and the launcher that runs many nodes on one machine."""
