"""What TorchLearner and GraphLearner share."""

import math
from abc import abstractmethod
from collections.abc import Iterable, Iterator, Mapping
from numbers import Real
from typing import Any

from acfl._encoding import Parameters
from acfl._learner import Learner
from acfl._parameters import mark_read_only


class BatchLearner(Learner):
    """A learner whose data are training batches and held-out batches."""

    def __init__(
        self,
        training_batches: Iterable[Any],
        held_out_batches: Iterable[Any],
        learning_rate: float,
        epoch_count: int,
    ) -> None:
        if isinstance(training_batches, Iterator) or isinstance(held_out_batches, Iterator):
            raise TypeError("batches must be iterable repeatedly; pass a list, not an iterator")
        self._training_batches = training_batches
        self._held_out_batches = held_out_batches
        self._default_config = {"learning_rate": learning_rate, "epoch_count": epoch_count}

    @mark_read_only
    def evaluate(self, parameters: Parameters, config: Any) -> float | None:
        return self._compute_mean_losses(parameters, self._held_out_batches)[0]

    @mark_read_only
    def evaluate_all_data(self, parameters: Parameters, config: Any) -> float | None:
        return self._evaluate_both(parameters, config)[1]

    def _evaluate_both(
        self, parameters: Parameters, config: Any
    ) -> tuple[float | None, float | None]:
        held_out_loss, loss = self._compute_mean_losses(
            parameters, self._held_out_batches, self._training_batches
        )
        return held_out_loss, loss

    @abstractmethod
    def _compute_mean_losses(
        self, parameters: Parameters, *datasets: Iterable[Any]
    ) -> list[float | None]:
        """Return the mean loss over the first dataset, over the first two, and so on."""

    def _parse_training_config(self, config: Any) -> tuple[float, int]:
        """Return learning_rate and epoch_count. The keys of config override the constructor's."""
        settings = {**self._default_config, **(config if isinstance(config, Mapping) else {})}
        learning_rate, epoch_count = settings["learning_rate"], settings["epoch_count"]
        if not (isinstance(learning_rate, Real) and 0 <= float(learning_rate) < math.inf):
            raise ValueError(f"learning_rate is {learning_rate!r}, expected a non-negative number")
        if not (isinstance(epoch_count, Real) and float(epoch_count) >= 1 and epoch_count % 1 == 0):
            raise ValueError(f"epoch_count is {epoch_count!r}, expected a positive integer")
        return float(learning_rate), int(float(epoch_count))
