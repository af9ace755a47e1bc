"""The bytes and the loss of one pair of encodings, on a real node.

The clients check in at the intervals of 2 million phones that send 667 updates a second,
and the model can be released once a minute, like each of that fleet's groups. All clients send one
signature, so they share one group. The noise of group discovery would exceed an encoding's effect.
"""

import functools
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import acfl
from neural_benchmark.cluster import run_cluster
from neural_benchmark.experiment import Experiment, start_workers
from neural_benchmark.model import compute_mean_loss
from neural_benchmark.relay import Relay

_MINUTES_PER_HOUR = 60
_MEAN_INTERVAL_MINUTES = 2_000_000 / (667 * 60)
_BUSY_CLIENT_STRIDE, _BUSY_UPDATE_SHARE = 5, 0.7
# A measured client has a state file, which holds the reference. The strides are coprime.
_MEASURED_CLIENT_STRIDE = 9
# The fleet's task samples one check-in in 40 for the release check, but this small one samples
# every offer. The other clients supply about as many reports as one of the fleet's groups gets.
_MEASURED_EVALUATION_STRIDE, _OTHER_EVALUATION_STRIDE = 40, 2
_MINUTES_PER_LOSS = 20

_get_learners = functools.cache(Experiment.create_learners)
_get_cluster = functools.cache(acfl.Cluster)
_get_relay = functools.cache(Relay)


@dataclass(frozen=True)
class _CheckIn:
    client: int
    is_measured: bool
    is_evaluator: bool


@dataclass(frozen=True)
class _Transfer:
    """The TCP payload of one round. reference_bytes is not part of received_bytes."""

    sent_bytes: int
    received_bytes: int
    reference_bytes: int


def measure_encodings(
    experiment: Experiment, executable: str, hour_count: int, worker_count: int
) -> None:
    """Print one line for each hour of task time, and one for the whole run."""
    dataset = experiment.get_dataset()
    minutes = _generate_minutes(len(dataset.clients), experiment.seed)
    with (
        run_cluster(executable, 1, dataset) as (url,),
        acfl.Cluster(url) as cluster,
        tempfile.TemporaryDirectory() as state_directory,
        start_workers(worker_count) as pool,
    ):
        run_round = functools.partial(_run_round, experiment, url, Path(state_directory))
        compute_loss = functools.partial(_compute_served_loss, experiment, url)
        all_transfers: list[_Transfer] = []
        for hour in range(1, hour_count + 1):
            transfers: list[_Transfer] = []
            losses, etags = [], {_get_served_model(url, "f32").etag}
            for minute in range(1, _MINUTES_PER_HOUR + 1):
                transfers += filter(None, pool.map(run_round, next(minutes)))
                cluster.flush(60)
                etags.add(_get_served_model(url, "f32").etag)
                if minute % _MINUTES_PER_LOSS == 0:
                    losses.append(list(pool.map(compute_loss, (experiment.encodings[1], "f32"))))
            loss, exact_loss = np.mean(losses, axis=0)
            print(
                f"hour {hour}: {len(etags) - 1} releases, mean loss {loss:.4f} "
                f"({exact_loss:.4f} in f32); {_format_transfers(transfers)}",
                flush=True,
            )
            all_transfers += transfers
    reference_bytes = max((item.reference_bytes for item in all_transfers), default=0)
    print(f"total: {_format_transfers(all_transfers)}; reference {reference_bytes} bytes")


def _generate_minutes(client_count: int, seed: int) -> Iterator[list[_CheckIn]]:
    """Yield the check-ins of each minute. A client's intervals are geometrically distributed."""
    generator, busy_share = np.random.default_rng(seed), 1 / _BUSY_CLIENT_STRIDE
    relative_rates = np.where(
        np.arange(client_count) % _BUSY_CLIENT_STRIDE == 0,
        _BUSY_UPDATE_SHARE / busy_share,
        (1 - _BUSY_UPDATE_SHARE) / (1 - busy_share),
    )
    counts = {True: 0, False: 0}
    while True:
        is_due = generator.random(client_count) < relative_rates / _MEAN_INTERVAL_MINUTES
        check_ins = []
        for client in generator.permutation(np.flatnonzero(is_due)).tolist():
            is_measured = client % _MEASURED_CLIENT_STRIDE == 0
            counts[is_measured] += 1
            stride = _MEASURED_EVALUATION_STRIDE if is_measured else _OTHER_EVALUATION_STRIDE
            check_ins.append(_CheckIn(client, is_measured, counts[is_measured] % stride == 0))
        yield check_ins


def _format_transfers(transfers: Sequence[_Transfer]) -> str:
    count = max(len(transfers), 1)
    sent_bytes = sum(item.sent_bytes for item in transfers) // count
    received_bytes = sum(item.received_bytes for item in transfers) // count
    return (
        f"{len(transfers)} check-ins of {sent_bytes + received_bytes} bytes "
        f"({sent_bytes} sent, {received_bytes} received)"
    )


def _run_round(
    experiment: Experiment, url: str, state_directory: Path, check_in: _CheckIn
) -> _Transfer | None:
    """A measured client keeps only its state file between rounds, like an app that is restarted."""
    client_id = str(check_in.client)
    if not check_in.is_measured:
        with _create_client(experiment, _get_cluster(url), client_id, None) as client:
            _train_client(experiment, client, check_in)
        return None
    relay = _get_relay(url)
    relay.sent_bytes = relay.received_bytes = 0
    with (
        acfl.Cluster(relay.url) as cluster,
        _create_client(experiment, cluster, client_id, state_directory / client_id) as client,
    ):
        task_bytes = relay.received_bytes
        client.get_reference()
        reference_bytes = relay.received_bytes - task_bytes
        _train_client(experiment, client, check_in)
    return _Transfer(relay.sent_bytes, relay.received_bytes - reference_bytes, reference_bytes)


def _create_client(
    experiment: Experiment, cluster: acfl.Cluster, client_id: str, state_file: Path | None
) -> acfl.Client:
    upload, download = experiment.encodings
    return acfl.Client(
        cluster, client_id, state_file, upload_encoding=upload, download_encoding=download
    )


def _create_signature(cluster: acfl.Cluster) -> acfl.Signature:
    return np.ones(cluster.get_task().signature_size, np.float32)


def _train_client(experiment: Experiment, client: acfl.Client, check_in: _CheckIn) -> None:
    learner = _get_learners(experiment)[check_in.client]
    evaluate = functools.partial(learner.evaluate, config={}) if check_in.is_evaluator else None
    assignment = client.check_in(_create_signature(client.cluster), evaluate)
    client.upload(assignment, *learner.train(assignment.training_parameters, {}))


def _get_served_model(url: str, encoding: acfl.Encoding | None) -> acfl.Model:
    with acfl.Client(_get_cluster(url), "observer", None, download_encoding=encoding) as client:
        return client.check_in(_create_signature(client.cluster))


def _compute_served_loss(experiment: Experiment, url: str, encoding: acfl.Encoding | None) -> float:
    dataset, learner = experiment.get_dataset(), _get_learners(experiment)[0]
    model = dataset.load_base()
    learner.load_model(_get_served_model(url, encoding).parameters)
    return compute_mean_loss(model, np.concatenate([data.test[:1] for data in dataset.clients]))
