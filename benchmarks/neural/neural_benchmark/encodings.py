"""The bytes and the loss of one pair of encodings, on a real node.

All clients send one signature, so they share one group, and runs differ only by their encodings.
The noise of group discovery would exceed that difference.
"""

import itertools
from collections import Counter

import httpx
import numpy as np
import torch

import acfl
from neural_benchmark.cluster import read_body_bytes, run_cluster
from neural_benchmark.experiment import Experiment
from neural_benchmark.model import compute_mean_loss
from neural_benchmark.training import ClientLearner

_UPLOADS_PER_EPOCH = 32
_EPOCHS_PER_HOUR = 20
_EPOCHS_PER_EVALUATION = 5


def measure_encodings(experiment: Experiment, executable: str) -> None:
    """Replay the uploads of the trace without staleness, and print one line for each hour."""
    trace = itertools.chain.from_iterable(experiment.generate_trace())
    uploads = [item.client for epoch in trace for item in epoch.uploads]
    epochs = np.array_split(uploads, max(1, len(uploads) // _UPLOADS_PER_EPOCH))
    if len(epochs) < _EPOCHS_PER_HOUR:
        raise ValueError(f"--days gives {len(epochs)} epochs, expected at least {_EPOCHS_PER_HOUR}")
    dataset, (upload_encoding, download_encoding) = experiment.get_dataset(), experiment.encodings
    torch.set_flush_denormal(True)
    model = dataset.load_base()
    learners = [ClientLearner(model, data, experiment.training) for data in dataset.clients]
    test_sequences = np.concatenate([data.test[:1] for data in dataset.clients])
    with (
        run_cluster(executable, 1, dataset) as (url,),
        acfl.Cluster(url) as cluster,
        httpx.Client(timeout=None, trust_env=False) as http,
    ):
        signature = np.ones(cluster.get_task().signature_size, np.float32)

        def create_client(name: str) -> acfl.Client:
            return acfl.Client(
                cluster,
                name,
                None,
                upload_encoding=upload_encoding,
                download_encoding=download_encoding,
            )

        # Unlike the other clients, this one keeps its base.
        phone, phone_bytes, losses = create_client("phone"), Counter[str](), []
        update_count = 0
        for epoch_number, epoch in enumerate(epochs, start=1):
            for index in epoch:
                with create_client(str(index)) as client:
                    assignment = client.check_in(signature)
                    client.upload(assignment, *learners[index].train(assignment.parameters, {}))
            update_count += len(epoch)
            cluster.flush(3600 / _EPOCHS_PER_HOUR)
            earlier_bytes = read_body_bytes(http, [url])
            learners[0].load_model(phone.check_in(signature).parameters)
            phone_bytes += read_body_bytes(http, [url]) - earlier_bytes
            if epoch_number % _EPOCHS_PER_EVALUATION == 0:
                losses.append(compute_mean_loss(model, test_sequences))
            if epoch_number % _EPOCHS_PER_HOUR == 0:
                print(
                    f"{update_count} updates: mean loss {np.mean(losses):.4f}; "
                    f"bytes of an upload {earlier_bytes['upload request'] // update_count}, "
                    f"of a model {phone_bytes['check_in reply'] // _EPOCHS_PER_HOUR}, "
                    f"of the hour's base {phone_bytes['get_model reply']}",
                    flush=True,
                )
                phone_bytes, losses = Counter(), []
