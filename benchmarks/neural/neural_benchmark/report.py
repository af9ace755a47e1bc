"""The scores of one run, and their file."""

import json
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Sequence
from math import comb
from pathlib import Path
from statistics import fmean
from typing import TypedDict

from neural_benchmark.experiment import Experiment
from neural_benchmark.timeline import (
    RegionTimeline,
    compute_probe_losses,
    select_probes,
    summarize_losses,
)

_MIN_GROUP_CLIENT_COUNT = 3


class Evaluation(TypedDict):
    """Test losses after update_count uploads. mean_loss weighs every region equally.

    groups holds each group's client count by region. group_count omits groups of 1 or 2 clients.
    """

    update_count: int
    mean_loss: float
    region_losses: dict[str, float]
    group_count: int
    adjusted_rand_index: float
    groups: dict[str, dict[str, int]]


class Report(TypedDict):
    """curve scores the served models after each day, and fine_tuned the final personal models."""

    method: str
    seed: int
    settings: dict[str, object]
    curve: list[Evaluation]
    fine_tuned: Evaluation
    timelines: dict[str, RegionTimeline]


def average_regions(regions: Sequence[str], losses: Iterable[float]) -> dict[str, float]:
    """Return the mean of losses for each region. Both arguments have one element a client."""
    pairs = list(zip(regions, losses, strict=True))
    return {
        name: fmean(loss for region, loss in pairs if region == name)
        for name in sorted(set(regions))
    }


def compute_adjusted_rand_index(first: Sequence[Hashable], second: Sequence[Hashable]) -> float:
    """Return the agreement of two labelings: 1 for equal partitions, and 0 by chance."""

    def count_pairs(labels: Iterable[Hashable]) -> int:
        return sum(comb(count, 2) for count in Counter(labels).values())

    joint_count = count_pairs(zip(first, second, strict=True))
    first_count, second_count = count_pairs(first), count_pairs(second)
    if joint_count == first_count == second_count:
        return 1.0
    chance_count = first_count * second_count / comb(len(first), 2)
    return (joint_count - chance_count) / ((first_count + second_count) / 2 - chance_count)


def score_clients(
    update_count: int, regions: Sequence[str], groups: Sequence[int], losses: Iterable[float]
) -> Evaluation:
    """Summarize each client's region, group and test loss."""
    region_losses = average_regions(regions, losses)
    members: dict[str, dict[str, int]] = {}
    for (group, region), count in sorted(Counter(zip(groups, regions, strict=True)).items()):
        members.setdefault(str(group), {})[region] = count
    return Evaluation(
        update_count=update_count,
        mean_loss=fmean(region_losses.values()),
        region_losses=region_losses,
        group_count=sum(count >= _MIN_GROUP_CLIENT_COUNT for count in Counter(groups).values()),
        adjusted_rand_index=compute_adjusted_rand_index(regions, groups),
        groups=members,
    )


def write_report(
    experiment: Experiment,
    method: str,
    settings: Mapping[str, object],
    curve: list[Evaluation],
    fine_tuned: Evaluation,
    probe_losses: Iterable[Sequence[float]],
) -> None:
    """Write METHOD-SEED.json in the report directory. probe_losses has a row an hour."""
    dataset, regions = experiment.get_dataset(), experiment.list_regions()
    base_losses = compute_probe_losses(dataset, [dataset.base] * len(regions))
    probe_regions = [regions[index] for index in select_probes(regions)]
    hours = [average_regions(probe_regions, losses) for losses in (base_losses, *probe_losses)]
    report = Report(
        method=method,
        seed=experiment.seed,
        settings=dict(settings),
        curve=curve,
        fine_tuned=fine_tuned,
        timelines={name: summarize_losses([hour[name] for hour in hours]) for name in hours[0]},
    )
    write_json(experiment.get_report_directory() / f"{method}-{experiment.seed}.json", report)


def write_json(path: Path, document: object) -> None:
    """Write document, and create the directory of path if needed."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(document, indent=1) + "\n")


def read_reports(directory: Path) -> list[Report]:
    """Return all reports in directory."""
    return [json.loads(path.read_bytes()) for path in sorted(directory.glob("*.json"))]
