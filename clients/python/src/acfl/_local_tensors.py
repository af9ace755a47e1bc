"""Tensors that are frozen in the task, trained on the device, and kept in its state file."""

import logging
from collections.abc import Collection, Iterator
from contextlib import contextmanager

import numpy as np

from acfl._client import Client
from acfl._encoding import Parameters
from acfl._task import check_change

_logger = logging.getLogger("acfl")


class LocalTensors:
    """The local tensors of one round. values holds those that the round starts from."""

    def __init__(self, client: Client, names: Collection[str]) -> None:
        self._client = client
        reference = client.get_reference().parameters if names else {}
        self._initial = {name: reference[name] for name in names}
        self._stored = client.load_local_tensors() if names else {}
        tensors = {**self._initial, **self._stored}
        try:
            self.validate_values(tensors)
        except ValueError as error:
            # Release 0.3.0 could store diverged values, from which no training succeeds.
            _logger.warning("discarding the stored local tensors: %s", error)
            tensors = self._initial
        # A view is not a shared array, so the learner gets a writable copy of it.
        self.values: Parameters = {name: tensors[name].view() for name in names}

    def validate_values(self, model: Parameters) -> None:
        """Raise ValueError unless later rounds can start from the local tensors of model."""
        # Any local tensor can be a running statistic.
        limit = self._client.cluster.get_task().max_absolute_value ** 2
        for name, initial in self._initial.items():
            if name not in model:
                raise ValueError(f"the local tensor {name!r} is missing")
            values = model[name]
            if not np.issubdtype(values.dtype, np.floating):
                continue
            start = initial if values.shape == initial.shape else np.zeros_like(values)
            # An initial value need not be finite, as in an attention mask.
            is_checked = ~np.isclose(values, start, rtol=0, atol=0, equal_nan=True)
            # Statistics have the scale of the data, and a quantization observer starts at infinity.
            if name.endswith(("running_mean", "running_var")):
                is_checked &= np.isnan(values)
            is_checked &= np.isfinite(start) | ~np.isfinite(values)
            with np.errstate(invalid="ignore"):
                delta = np.subtract(values[is_checked], start[is_checked], dtype=np.float64)
            check_change(name, delta, limit)

    @contextmanager
    def replace_stored(self, model: Parameters | None) -> Iterator[None]:
        """Store the local tensors of model, if given. An exception of the block undoes that."""
        if model is None or not self._initial:
            yield
            return
        self._client.save_local_tensors({name: model[name] for name in self._initial})
        try:
            yield
        except BaseException:
            self._client.save_local_tensors(self._stored)
            raise
