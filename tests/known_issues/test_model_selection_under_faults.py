"""Combinations of faults under which a box still announces the wrong model."""

from tests.box.agent.conftest import box as box
from tests.box.agent.conftest import fleet as fleet
