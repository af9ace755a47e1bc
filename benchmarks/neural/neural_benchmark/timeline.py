"""The hourly served loss of each region, and its worst values."""

import itertools
from collections.abc import Iterable, Sequence
from typing import TypedDict

import numpy as np

from neural_benchmark.dataset import Dataset
from neural_benchmark.model import Vector, compute_mean_loss
from neural_benchmark.traffic import Epoch

_PROBES_PER_REGION = 8


class RegionTimeline(TypedDict):
    """The mean test loss of a region's probes: under the base, then after each hour with traffic.

    above_best is the largest excess of a loss over an earlier one, and above_base over the first.
    """

    losses: list[float]
    above_best: float
    above_base: float


def summarize_losses(losses: Sequence[float]) -> RegionTimeline:
    """Return the timeline of losses, whose first element is the base model's."""
    values = np.array(losses)
    return RegionTimeline(
        losses=values.round(4).tolist(),
        above_best=float((values - np.minimum.accumulate(values)).max()),
        above_base=float(values.max() - values[0]),
    )


def select_probes(regions: Sequence[str]) -> list[int]:
    """Return the indexes of evenly spaced clients of each region."""
    probes: list[int] = []
    for name in sorted(set(regions)):
        members = [index for index, region in enumerate(regions) if region == name]
        probes += members[:: max(1, len(members) // _PROBES_PER_REGION)][:_PROBES_PER_REGION]
    return probes


def compute_probe_losses(dataset: Dataset, vectors: Sequence[Vector]) -> list[float]:
    """Return the test loss of each probe. vectors has the model of every client."""
    return [
        compute_mean_loss(
            dataset.architecture.load_model(vectors[index]), dataset.clients[index].test
        )
        for index in select_probes([client.region for client in dataset.clients])
    ]


def split_hours(epochs: Iterable[Epoch]) -> list[list[Epoch]]:
    """Return the epochs of each hour that has any."""
    return [list(group) for _, group in itertools.groupby(epochs, lambda epoch: epoch.hour)]
