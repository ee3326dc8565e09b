"""Prometheus metrics with one label."""

from collections.abc import Iterable

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric


def create_family(
    name: str, documentation: str, label: str, values: Iterable[tuple[str, float]]
) -> Metric:
    """Create `mirabel_<name>`: a counter if `name` ends in `_total`, and a gauge otherwise."""
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(f"mirabel_{name}", documentation, labels=[label])
    for label_value, value in values:
        family.add_metric([label_value], value)
    return family
