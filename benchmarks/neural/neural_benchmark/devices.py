"""The devices of one worker process, which reach the cluster through the public client."""

import functools

import acfl
from neural_benchmark.experiment import Experiment
from neural_benchmark.traffic import Round

_Update = tuple[acfl.Assignment, acfl.Parameters, int]


class Devices:
    """A client must always use the same process, which has its signature and delayed uploads.

    A round is acfl.run_round without its local model, which would double the cost and has no
    effect on the cluster's models.
    """

    def __init__(self, experiment: Experiment, endpoints: tuple[str, ...]) -> None:
        cluster = acfl.Cluster(endpoints)
        upload, download = experiment.encodings
        self._create_client = functools.partial(
            acfl.Client,
            cluster,
            state_file=None,
            upload_encoding=upload,
            download_encoding=download,
        )
        self._reports_losses = experiment.reports_losses
        self._reference = cluster.get_reference()
        self._learners = experiment.create_learners()
        self._test_losses: dict[tuple[int, str, bool], float] = {}
        # Unlike a real device, a busy client of a trace can have several rounds in progress.
        self._busy_clients: dict[int, tuple[acfl.Client, dict[Round, _Update]]] = {}

    def run_rounds(self, fetches: list[Round], uploads: list[Round]) -> None:
        """Check in and train for each of fetches, then send the update of each of uploads."""
        for item in fetches:
            if item.client not in self._busy_clients:
                self._busy_clients[item.client] = (self._create_client(str(item.client)), {})
            client, updates = self._busy_clients[item.client]
            learner = self._learners[item.client]
            evaluate = functools.partial(learner.evaluate, config={})
            signature = learner.compute_signature(self._reference, {})
            assignment = client.check_in(signature, evaluate if self._reports_losses else None)
            updates[item] = (assignment, *learner.train(assignment.training_parameters, {}))
        for item in uploads:
            client, updates = self._busy_clients[item.client]
            client.upload(*updates.pop(item))
            if not updates:
                self._busy_clients.pop(item.client)[0].close()

    def evaluate_clients(
        self, indexes: list[int], should_fine_tune: bool
    ) -> dict[int, tuple[int, float]]:
        """Check in without an upload. Return each client's group and test loss."""
        results = {}
        for index in indexes:
            learner = self._learners[index]
            with self._create_client(str(index)) as client:
                model = client.check_in(learner.compute_signature(self._reference, {}))
            if (key := (index, model.etag, should_fine_tune)) not in self._test_losses:
                self._test_losses[key] = learner.compute_test_loss(
                    model.parameters, should_fine_tune
                )
            results[index] = (model.group, self._test_losses[key])
        return results
