"""The replication protocol. Its only I/O is through `Disk`, `Peers` and `MetadataStore`."""
