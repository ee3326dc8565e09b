"""Scenarios for tests, written as Python values."""

from mirabel.common.toml_files import convert_settings
from mirabel.harness.scenario import Scenario


def create_scenario(*events, **keys):
    document = {"name": "test", "duration_s": 400, "box_count": 10, "events": events} | keys
    return convert_settings(document, Scenario, "test")


def create_event(kind, start_s, duration_s, **keys):
    return {"kind": kind, "start_s": start_s, "duration_s": duration_s} | keys
