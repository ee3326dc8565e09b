"""Read Prometheus text."""

from prometheus_client.parser import text_string_to_metric_families


def parse_metrics(text, prefix=""):
    """Return each sample's value by its name, without `prefix`, and its label values."""
    return {
        (sample.name.removeprefix(prefix), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
