"""The record of a run: what clients sent and received, and what happened to the cluster.

    DIRECTORY/history/run.json        RunInfo, with the format version
    DIRECTORY/history/NAME.requests   one file per load generator shard
    DIRECTORY/history/NAME.events     one file per observer

Every time is relative to the start of traffic. No reader depends on the order of files or records,
so histories from several machines merge by copying files with distinct names into one directory.
All requests to one box must be timed on one clock.
"""
