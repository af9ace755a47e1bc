"""The candidates of one check-in, and the durable choice among them."""

import logging
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from acfl._assignment import Assignment
from acfl._client import Client
from acfl._decision import ModelSource, select_source
from acfl._deployment import INITIAL_ENTRY, Deployment, copy_deployment
from acfl._encoding import Parameters
from acfl._errors import AcflError
from acfl._evaluation import EvaluateFunction, LossCache
from acfl._learner import estimate_evaluator_buffers, use_exact_models
from acfl._parameters import are_models_equal

AdaptFunction = Callable[[Parameters], Parameters]
"""Returns a model with the device's running statistics, or its argument if it has none."""

_logger = logging.getLogger("acfl")


@use_exact_models()
def apply_device_rule(
    client: Client, assignment: Assignment, evaluate_all_data: EvaluateFunction
) -> Deployment:
    """Apply the device rule to the result of check_in(is_deciding=True), and store the choice.

    run_round does this itself. evaluate_all_data returns a model's mean loss on the device's
    training and held-out data, or None if it has none.
    """

    def adapt_model(model: Parameters) -> Parameters:
        buffers = estimate_evaluator_buffers(model, assignment.task.tensors)
        return {**model, **buffers} if buffers else model

    # This evaluation shows whether evaluate_all_data calls a learner that estimates statistics.
    losses = LossCache(evaluate_all_data)
    losses.measure_loss(client._get_shared_reference().parameters)
    selection = Selection(client, assignment, losses, adapt_model, {})
    selection.add_candidate(selection.initial)
    return copy_deployment(selection.store_choice(selection.select_candidate()))


def read_incumbent(client: Client, adapt: AdaptFunction) -> Deployment | None:
    """Return the stored model. One of release 0.4.0 first gets the device's statistics."""
    incumbent = client._read_deployment()
    if incumbent is None or incumbent._is_exact:
        return incumbent
    if (parameters := adapt(incumbent.parameters)) is not incumbent.parameters:
        incumbent = replace(incumbent, parameters=parameters, _is_exact=True)
        with suppress(AcflError):
            client._save_deployment(incumbent)
    return incumbent


class Selection:
    """Each candidate has all tensors that it is evaluated with, and must not be modified.

    The incumbent keeps its own local tensors and statistics.
    """

    def __init__(
        self,
        client: Client,
        assignment: Assignment,
        all_data_losses: LossCache,
        adapt: AdaptFunction,
        local_tensors: Parameters,
    ) -> None:
        self._client = client
        self._needs_loss = assignment.task.needs_local_statistics and assignment.signature is None
        self._all_data_losses = all_data_losses
        self._candidates: dict[ModelSource, Deployment] = {}
        self.losses: dict[ModelSource, float | None] = {}
        incumbent = read_incumbent(client, adapt)
        self.initial = Deployment(
            "initial", INITIAL_ENTRY, client._get_shared_reference().parameters
        )
        self._excess = incumbent.excess if incumbent else 1.0
        if incumbent is not None:
            self.add_candidate(incumbent)
        models: list[tuple[ModelSource, str, Parameters | None]] = [
            ("served", assignment.entry, assignment.parameters),
            ("head", assignment._head_entry, client._download_head(assignment)),
            ("initial", INITIAL_ENTRY, self.initial.parameters),
        ]
        for source, entry, parameters in models:
            if parameters is not None:
                self.add_candidate(
                    Deployment(source, entry, adapt({**parameters, **local_tensors}))
                )

    def add_candidate(self, candidate: Deployment) -> None:
        """Add candidate, or let it replace one of its source that has a higher loss."""
        loss = self._all_data_losses.measure_loss(candidate.parameters)
        other_loss = self.losses.get(candidate.source)
        if other_loss is None or (loss is not None and not other_loss <= loss):
            self._candidates[candidate.source], self.losses[candidate.source] = candidate, loss

    def has_loss(self) -> bool:
        return any(loss is not None and math.isfinite(loss) for loss in self.losses.values())

    def select_candidate(self) -> Deployment:
        if self._needs_loss and not self.has_loss():
            return self.select_without_offer()
        source, excess = select_source(self.losses, self._excess)
        return replace(self._candidates[source], excess=excess)

    def select_without_offer(self) -> Deployment:
        return self._candidates.get("incumbent", self.initial)

    def store_choice(self, choice: Deployment) -> Deployment:
        """Return choice once it is durable, or else a model that needs no space in the file."""
        with self._client._schedule.record_refresh():
            return self._write_choice(choice)

    def _write_choice(self, choice: Deployment) -> Deployment:
        incumbent = self._candidates.get("incumbent")
        if (
            incumbent is not None
            and (incumbent.entry, incumbent.excess) == (choice.entry, choice.excess)
            and are_models_equal(incumbent.parameters, choice.parameters)
        ):
            return choice
        try:
            self._client._save_deployment(choice)
        except AcflError as error:
            _logger.warning("cannot deploy the %s model: %s", choice.source, error)
        else:
            return choice
        losses: dict[ModelSource, float | None] = {
            "incumbent": self.losses.get("incumbent"),
            "initial": self._all_data_losses.measure_loss(self.initial.parameters),
        }
        if incumbent is not None and select_source(losses, self._excess)[0] != "initial":
            return incumbent
        self._client._state.delete_model()
        return self.initial
