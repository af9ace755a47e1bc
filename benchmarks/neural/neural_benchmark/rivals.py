"""The methods that acfl is compared with."""

import copy
from collections.abc import Collection, Sequence
from concurrent.futures import Executor, Future
from dataclasses import asdict, dataclass, replace
from functools import partial
from pathlib import Path
from statistics import fmean

import numpy as np
from numpy.typing import NDArray

import acfl
from neural_benchmark.centralized import train_centrally
from neural_benchmark.cluster import run_cluster
from neural_benchmark.dataset import ClientData
from neural_benchmark.experiment import Experiment
from neural_benchmark.fedadam import Federation, Settings
from neural_benchmark.kmeans import cluster_signatures
from neural_benchmark.model import Vector, compute_mean_loss
from neural_benchmark.report import Evaluation, average_regions, score_clients, write_report
from neural_benchmark.tuning import tune_settings

METHODS = ("regional", "fedadam", "oracle", "k-means", "centralized")
_INITIAL_SETTINGS = Settings(rate=0.01, buffer_size=32, epsilon=1e-5, momentum=0.9)
_INITIAL_REGIONAL_SETTINGS = replace(_INITIAL_SETTINGS, rate=0.005, buffer_size=8)
_POOLED_RATE = 0.01
_REGIONAL_RATE = 0.003


@dataclass(frozen=True)
class _WarmStart:
    """One FedAdam model and its scores so far, from which a grouped method continues."""

    federation: Federation
    curve: list[Evaluation]


def run_rivals(
    experiments: Sequence[Experiment], methods: Collection[str], executable: str, pool: Executor
) -> None:
    """Tune methods on the first experiment, and write their reports for each."""
    runs = []
    if "centralized" in methods:
        runs += [pool.submit(_run_centralized, experiment) for experiment in experiments]
    if "regional" in methods:
        starts = [_WarmStart(Federation(item, _INITIAL_SETTINGS), []) for item in experiments]
        settings = _tune_true_groups("regional", starts[0], _INITIAL_REGIONAL_SETTINGS, pool)
        groups = _list_true_groups(experiments[0])
        runs += [pool.submit(_run_grouped, "regional", start, groups, settings) for start in starts]
    if {"fedadam", "oracle", "k-means"}.intersection(methods):
        runs += _start_from_one_model(experiments, methods, executable, pool)
    for run in runs:
        run.result()


def _start_from_one_model(
    experiments: Sequence[Experiment], methods: Collection[str], executable: str, pool: Executor
) -> list[Future[None]]:
    """Run fedadam, and start those of methods that continue from it."""
    first = experiments[0]
    settings = tune_settings(
        _INITIAL_SETTINGS,
        partial(_run_global_trial, first),
        pool,
        _get_trial_file(first, "fedadam"),
    )
    starts = list(pool.map(partial(_run_global, settings=settings), experiments))
    true_groups = _list_true_groups(first)
    groupings = [("oracle", start, true_groups) for start in starts if "oracle" in methods]
    if "k-means" in methods:
        signatures = pool.submit(_compute_signatures, first, executable).result()
        groupings += [
            ("k-means", start, cluster_signatures(signatures, len(set(true_groups)), item.seed))
            for item, start in zip(experiments, starts, strict=True)
        ]
    if groupings:
        buffer_size = max(1, settings.buffer_size // 2)
        halved = replace(settings, rate=settings.rate / 2, buffer_size=buffer_size)
        settings = _tune_true_groups("oracle", starts[0], halved, pool)
    return [pool.submit(_run_grouped, *grouping, settings) for grouping in groupings]


def _tune_true_groups(
    method: str, start: _WarmStart, initial: Settings, pool: Executor
) -> Settings:
    trial_file = _get_trial_file(start.federation.experiment, method)
    return tune_settings(initial, partial(_run_grouped_trial, start.federation), pool, trial_file)


def _get_trial_file(experiment: Experiment, method: str) -> Path:
    return experiment.get_report_directory() / "tuning" / f"{method}.json"


def _list_true_groups(experiment: Experiment) -> list[int]:
    return [int(group) for group in np.unique(experiment.list_regions(), return_inverse=True)[1]]


def _compute_signatures(experiment: Experiment, executable: str) -> NDArray[np.float32]:
    with (
        run_cluster(executable, 1, experiment.get_dataset()) as endpoints,
        acfl.Cluster(endpoints) as cluster,
    ):
        reference = cluster.get_reference()
    learners = experiment.create_learners()
    return np.array([learner.compute_signature(reference, {}) for learner in learners])


def _run_global_trial(experiment: Experiment, settings: Settings) -> float:
    return _finish_trial(Federation(experiment, settings))


def _run_grouped_trial(federation: Federation, settings: Settings) -> float:
    groups = _list_true_groups(federation.experiment)
    return _finish_trial(federation.split_groups(groups, settings))


def _finish_trial(federation: Federation) -> float:
    """Return the mean validation loss of the regions at the end of the trace."""
    experiment = federation.experiment
    while federation.remaining_days:
        federation.replay_day(should_probe=False)
    load_model = experiment.get_dataset().architecture.load_model
    pairs = zip(federation.list_served_vectors(), experiment.get_dataset().clients, strict=True)
    losses = (compute_mean_loss(load_model(vector), data.validation) for vector, data in pairs)
    return fmean(average_regions(experiment.list_regions(), losses).values())


def _run_global(experiment: Experiment, settings: Settings) -> _WarmStart:
    federation = Federation(experiment, settings)
    curve = _replay_days(federation, experiment.day_count // 2)
    warm_start = _WarmStart(copy.deepcopy(federation), curve)
    _finish_run("fedadam", federation, settings, curve)
    return warm_start


def _run_grouped(method: str, start: _WarmStart, groups: list[int], settings: Settings) -> None:
    _finish_run(method, start.federation.split_groups(groups, settings), settings, start.curve)


def _replay_days(federation: Federation, day_count: int) -> list[Evaluation]:
    curve = []
    for _ in range(day_count):
        federation.replay_day(should_probe=True)
        curve.append(_evaluate_federation(federation, should_fine_tune=False))
    return curve


def _finish_run(
    method: str, federation: Federation, settings: Settings, curve: list[Evaluation]
) -> None:
    curve = curve + _replay_days(federation, len(federation.remaining_days))
    fine_tuned = _evaluate_federation(federation, should_fine_tune=True)
    write_report(
        federation.experiment, method, asdict(settings), curve, fine_tuned, federation.probe_losses
    )


def _evaluate_federation(federation: Federation, should_fine_tune: bool) -> Evaluation:
    experiment = federation.experiment
    losses = _compute_test_losses(experiment, federation.list_served_vectors(), should_fine_tune)
    regions = experiment.list_regions()
    return score_clients(federation.update_count, regions, federation.groups, losses)


def _compute_test_losses(
    experiment: Experiment, vectors: Sequence[Vector], should_fine_tune: bool
) -> list[float]:
    name_parameters = experiment.get_dataset().architecture.name_parameters
    return [
        learner.compute_test_loss(name_parameters(vector), should_fine_tune)
        for learner, vector in zip(experiment.create_learners(), vectors, strict=True)
    ]


def _run_centralized(experiment: Experiment) -> None:
    architecture = experiment.get_dataset().architecture

    def train_on_clients(starts: list[Vector], clients: list[ClientData], rate: float) -> Vector:
        training = np.concatenate([client.training for client in clients])
        validation = np.concatenate([client.validation for client in clients])
        start = min(
            starts,
            key=lambda vector: compute_mean_loss(architecture.load_model(vector), validation),
        )
        return train_centrally(architecture, start, training, validation, rate, experiment.seed)

    dataset, regions = experiment.get_dataset(), experiment.list_regions()
    pooled = train_on_clients([dataset.base], dataset.clients, _POOLED_RATE)
    models = {}
    for region in set(regions):
        members = [client for client in dataset.clients if client.region == region]
        models[region] = train_on_clients([pooled, dataset.base], members, _REGIONAL_RATE)
    vectors, groups = [models[region] for region in regions], _list_true_groups(experiment)
    served, fine_tuned = (
        score_clients(0, regions, groups, _compute_test_losses(experiment, vectors, should_tune))
        for should_tune in (False, True)
    )
    settings = {"pooled_rate": _POOLED_RATE, "regional_rate": _REGIONAL_RATE}
    write_report(experiment, "centralized", settings, [served], fine_tuned, [])
