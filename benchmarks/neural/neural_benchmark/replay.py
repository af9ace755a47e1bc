"""The replay of a trace against a real acfl cluster."""

import functools
import logging
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from contextlib import ExitStack
from dataclasses import dataclass
from typing import TypeVar

import acfl
from neural_benchmark.cluster import run_cluster
from neural_benchmark.devices import Devices
from neural_benchmark.experiment import Experiment, start_workers
from neural_benchmark.report import Evaluation, score_clients, write_report
from neural_benchmark.timeline import select_probes, split_hours
from neural_benchmark.traffic import Epoch

_FLUSH_TIMEOUT_SECONDS = 120
_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)
_get_devices = functools.cache(Devices)


def run_acfl(
    experiment: Experiment, method: str, executable: str, node_count: int, worker_count: int
) -> None:
    """Replay the experiment on a new cluster, and write the report under the name method."""
    start_seconds = time.monotonic()
    with ExitStack() as stack:
        urls = stack.enter_context(run_cluster(executable, node_count, experiment.get_dataset()))
        workers = [stack.enter_context(start_workers(1)) for _ in range(worker_count)]
        cluster = stack.enter_context(acfl.Cluster(urls, request_timeout=_FLUSH_TIMEOUT_SECONDS))
        replay = _Replay(experiment, tuple(urls), workers, cluster, probe_losses=[])
        curve = [replay.replay_day(epochs) for epochs in experiment.generate_trace()]
        replay.check_applied_count()
        fine_tuned = replay.score_all_clients(should_fine_tune=True)
    settings = {"node_count": node_count, "wall_seconds": round(time.monotonic() - start_seconds)}
    write_report(experiment, method, settings, curve, fine_tuned, replay.probe_losses)


@dataclass
class _Replay:
    """Client i belongs to the worker i modulo the number of workers."""

    experiment: Experiment
    endpoints: tuple[str, ...]
    workers: Sequence[Executor]
    cluster: acfl.Cluster
    probe_losses: list[list[float]]
    update_count: int = 0

    def replay_day(self, epochs: Iterable[Epoch]) -> Evaluation:
        probes = select_probes(self.experiment.list_regions())
        for hour in split_hours(epochs):
            for epoch in hour:
                self._replay_epoch(epoch)
            self.probe_losses.append(self._evaluate_clients(probes, should_fine_tune=False)[1])
        evaluation = self.score_all_clients(should_fine_tune=False)
        _logger.info(
            "%(update_count)d updates: mean loss %(mean_loss).3f, %(group_count)d groups, "
            "adjusted Rand index %(adjusted_rand_index).2f",
            evaluation,
        )
        return evaluation

    def score_all_clients(self, should_fine_tune: bool) -> Evaluation:
        regions = self.experiment.list_regions()
        groups, losses = self._evaluate_clients(range(len(regions)), should_fine_tune)
        return score_clients(self.update_count, regions, groups, losses)

    def check_applied_count(self) -> None:
        count = sum(group["applied_update_count"] for group in self.cluster.list_groups())
        if count != self.update_count:
            raise RuntimeError(f"the cluster applied {count} updates, expected {self.update_count}")

    def _replay_epoch(self, epoch: Epoch) -> None:
        count = len(self.workers)
        self._run_actions(
            functools.partial(
                Devices.run_rounds,
                fetches=[item for item in epoch.fetches if item.client % count == worker],
                uploads=[item for item in epoch.uploads if item.client % count == worker],
            )
            for worker in range(count)
        )
        self.update_count += len(epoch.uploads)
        self.cluster.flush(epoch.duration_seconds)

    def _evaluate_clients(
        self, indexes: Sequence[int], should_fine_tune: bool
    ) -> tuple[list[int], list[float]]:
        """Return the groups and the test losses of the clients at indexes."""
        parts = self._run_actions(
            functools.partial(
                Devices.evaluate_clients,
                indexes=[index for index in indexes if index % len(self.workers) == worker],
                should_fine_tune=should_fine_tune,
            )
            for worker in range(len(self.workers))
        )
        results = [parts[index % len(parts)][index] for index in indexes]
        return [group for group, _ in results], [loss for _, loss in results]

    def _run_actions(self, actions: Iterable[Callable[[Devices], _Result]]) -> list[_Result]:
        """Run one action in each worker."""
        futures = [
            worker.submit(_run_action, self.experiment, self.endpoints, action)
            for worker, action in zip(self.workers, actions, strict=True)
        ]
        return [future.result() for future in futures]


def _run_action(
    experiment: Experiment, endpoints: tuple[str, ...], action: Callable[[Devices], _Result]
) -> _Result:
    return action(_get_devices(experiment, endpoints))
