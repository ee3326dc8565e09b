"""The boxes' side of the coordinators: reports, directives, downloads and the start of uploads.

A gateway stores nothing durable and has no key, so it may be killed at any time. It runs in a
replica's process, beside it, or on a machine of its own. See journal/gateways.md.
"""
