"""Traces: when each client fetches a model and uploads its update."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

_SECONDS_PER_HOUR = 3600
_SECONDS_PER_DAY = 24 * _SECONDS_PER_HOUR
_EPOCH_SECONDS = 1200
_NIGHT_SECONDS = _STALE_SECONDS = 6 * _SECONDS_PER_HOUR
_STALE_UPDATE_SHARE = 1 / 3
_BUSY_CLIENT_SHARE, _BUSY_UPDATE_SHARE = 0.2, 0.7


@dataclass(frozen=True)
class Round:
    """A client's index, and the simulated times of one fetch and its upload."""

    client: int
    fetch_seconds: float
    upload_seconds: float


@dataclass(frozen=True)
class Epoch:
    """The rounds that fetch, and then those that upload, between two publications of models.

    hour is the simulated hour that it belongs to. duration_seconds includes idle time before it.
    """

    hour: int
    duration_seconds: int
    fetches: list[Round]
    uploads: list[Round]


Trace = list[list[Epoch]]
"""The epochs of each day. A day has as many uploads as there are clients."""


def _generate_even_rounds(
    regions: Sequence[str], day_count: int, generator: np.random.Generator
) -> Iterator[Round]:
    for day in range(day_count):
        for rank, client in enumerate(generator.permutation(len(regions))):
            seconds = (day + rank / len(regions)) * _SECONDS_PER_DAY
            yield Round(int(client), seconds, seconds)


def _generate_nightly_rounds(
    regions: Sequence[str], day_count: int, generator: np.random.Generator
) -> Iterator[Round]:
    night_starts = {
        region: generator.uniform(_STALE_SECONDS, _SECONDS_PER_DAY - _NIGHT_SECONDS)
        for region in sorted(set(regions))
    }
    is_busy = generator.permutation(len(regions)) < _BUSY_CLIENT_SHARE * len(regions)
    rates = np.where(
        is_busy,
        _BUSY_UPDATE_SHARE / _BUSY_CLIENT_SHARE,
        (1 - _BUSY_UPDATE_SHARE) / (1 - _BUSY_CLIENT_SHARE),
    )
    for day in range(day_count):
        for client in generator.choice(len(regions), len(regions), p=rates / rates.sum()):
            night_start = day * _SECONDS_PER_DAY + night_starts[regions[client]]
            upload_seconds = night_start + generator.uniform(0, _NIGHT_SECONDS)
            delay_seconds = _STALE_SECONDS if generator.random() < _STALE_UPDATE_SHARE else 0
            yield Round(int(client), upload_seconds - delay_seconds, upload_seconds)


TRAFFIC_GENERATORS = {"even": _generate_even_rounds, "nightly": _generate_nightly_rounds}


def generate_trace(traffic: str, regions: Sequence[str], day_count: int, seed: int) -> Trace:
    """Return a trace of day_count days. regions has each client's region."""
    fetches, uploads = defaultdict(list), defaultdict(list)
    for item in TRAFFIC_GENERATORS[traffic](regions, day_count, np.random.default_rng(seed)):
        fetches[int(item.fetch_seconds // _EPOCH_SECONDS)].append(item)
        uploads[int(item.upload_seconds // _EPOCH_SECONDS)].append(item)
    trace: Trace = [[] for _ in range(day_count)]
    previous_index = -1
    for index in sorted(fetches.keys() | uploads.keys()):
        start_seconds, duration = index * _EPOCH_SECONDS, (index - previous_index) * _EPOCH_SECONDS
        epoch = Epoch(start_seconds // _SECONDS_PER_HOUR, duration, fetches[index], uploads[index])
        trace[start_seconds // _SECONDS_PER_DAY].append(epoch)
        previous_index = index
    return trace
