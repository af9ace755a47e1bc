"""The devices of one worker process, which reach the cluster through the public client."""

import functools
from collections.abc import Callable

import acfl
from neural_benchmark.experiment import Experiment
from neural_benchmark.traffic import Round

_Update = tuple[acfl.Assignment, acfl.Parameters, int]


class Devices:
    """A client must always use the same process, which has its signature, uploads and incumbent.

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
        self._clients: dict[int, acfl.Client] = {}
        # Unlike a real device, a busy client of a trace can have several rounds in progress.
        self._updates: dict[Round, _Update] = {}

    def run_rounds(self, fetches: list[Round], uploads: list[Round]) -> None:
        """Check in and train for each of fetches, then send the update of each of uploads."""
        for item in fetches:
            learner = self._learners[item.client]
            evaluate = functools.partial(learner.evaluate, config={})
            assignment, _ = self._check_in(item.client, evaluate if self._reports_losses else None)
            self._updates[item] = (assignment, *learner.train(assignment.training_parameters, {}))
        for item in uploads:
            self._clients[item.client].upload(*self._updates.pop(item))

    def evaluate_clients(
        self, indexes: list[int], should_fine_tune: bool
    ) -> dict[int, tuple[int, float]]:
        """Check in without an upload. Return each client's group and deployed test loss."""
        results = {}
        for index in indexes:
            assignment, deployed = self._check_in(index, None)
            loss = self._learners[index].compute_test_loss(deployed, should_fine_tune)
            results[index] = (assignment.group, loss)
        return results

    def _check_in(
        self, index: int, evaluate: Callable[[acfl.Parameters], float | None] | None
    ) -> tuple[acfl.Assignment, acfl.Parameters]:
        """Return the client's assignment, and the model that the device rule then deploys."""
        if index not in self._clients:
            self._clients[index] = self._create_client(str(index))
        client, learner = self._clients[index], self._learners[index]
        signature = learner.compute_signature(self._reference, {})
        assignment = client.check_in(signature, evaluate, is_deciding=True)
        evaluate_all_data = functools.partial(learner.evaluate_all_data, config={})
        return assignment, acfl.apply_device_rule(client, assignment, evaluate_all_data).parameters
