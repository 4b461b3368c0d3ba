"""Metrics for Prometheus, gathered afresh each time from figures that are kept elsewhere."""

from collections.abc import Iterable

from prometheus_client import CollectorRegistry, Metric, generate_latest
from prometheus_client.registry import Collector


class Metrics(Collector):
    def __init__(self, prefix: str, **labels: str) -> None:
        self._prefix = prefix
        self._labels = labels
        self._families: dict[str, Metric] = {}

    def labelled(self, **labels: str) -> "Metrics":
        """Returns these same metrics, to which it adds with other labels."""
        view = Metrics(self._prefix, **self._labels | labels)
        view._families = self._families
        return view

    def gauge(self, name: str, words: str, value: float, **labels: str) -> None:
        family = self._family(name, words, "gauge")
        family.add_sample(family.name, self._labels | labels, value)

    def counter(self, name: str, words: str, value: float, **labels: str) -> None:
        family = self._family(name, words, "counter")
        family.add_sample(f"{family.name}_total", self._labels | labels, value)

    def collect(self) -> Iterable[Metric]:
        return self._families.values()

    def exposition(self) -> bytes:
        registry = CollectorRegistry()
        registry.register(self)
        return generate_latest(registry)

    def _family(self, name: str, words: str, kind: str) -> Metric:
        if name not in self._families:
            self._families[name] = Metric(f"{self._prefix}_{name}", f"{words}.", kind)
        return self._families[name]
