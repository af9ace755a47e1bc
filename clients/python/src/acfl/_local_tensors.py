"""Tensors that are frozen in the task, trained on the device, and kept in its state file."""

import logging
from collections.abc import Collection, Iterator
from contextlib import contextmanager

import numpy as np

from acfl._client import Client
from acfl._encoding import Parameters
from acfl._safetensors import Array
from acfl._task import check_change

_logger = logging.getLogger("acfl")


class LocalTensors:
    """The local tensors of one round. values holds those that the round starts from."""

    def __init__(self, client: Client, names: Collection[str]) -> None:
        self._client = client
        reference = client._get_shared_reference().parameters if names else {}
        self._initial = {name: reference[name] for name in names}
        self._stored = client.load_local_tensors() if names else {}
        # Any local tensor can be a running statistic.
        self._limit = client.cluster.get_task().max_absolute_value ** 2
        tensors = {**self._initial, **self._stored}
        for name in names:
            if np.isnan(_compute_change(name, self._initial[name], tensors[name])).any():
                _logger.warning("discarding the stored local tensor %r, which has a NaN", name)
                tensors[name] = self._initial[name]
        # A view is not a shared array, so the learner gets a writable copy of it.
        self.values: Parameters = {name: tensors[name].view() for name in names}

    def reset_values(self) -> None:
        """Make the round start from the initial values."""
        self.values = {name: values.view() for name, values in self._initial.items()}

    def validate_values(self, model: Parameters) -> None:
        """Raise ValueError unless later rounds can start from the local tensors of model."""
        for name, start in self.values.items():
            if name not in model:
                raise ValueError(f"the local tensor {name!r} is missing")
            check_change(name, _compute_change(name, start, model[name]), self._limit)

    @contextmanager
    def replace_stored(self, model: Parameters | None) -> Iterator[None]:
        """Store the local tensors of model, if given. An exception of the block undoes that."""
        if model is None or not self._initial:
            yield
            return
        self._client._write_local_tensors({name: model[name] for name in self._initial})
        try:
            yield
        except BaseException:
            self._client._write_local_tensors(self._stored)
            raise


def _compute_change(name: str, start: Array, values: Array) -> Array:
    """Return values minus start, with 0 wherever the limit does not apply."""
    if not np.issubdtype(values.dtype, np.floating):
        return np.zeros(values.shape)
    start = start if values.shape == start.shape else np.zeros_like(values)
    # A value need not be finite, as in an attention mask.
    is_checked = ~np.isclose(values, start, rtol=0, atol=0, equal_nan=True)
    # Statistics have the scale of the data, and a quantization observer starts at infinity.
    if name.endswith(("running_mean", "running_var")):
        is_checked &= np.isnan(values)
    is_checked &= np.isfinite(start) | ~np.isfinite(values)
    with np.errstate(invalid="ignore"):
        return np.where(is_checked, np.subtract(values, start, dtype=np.float64), 0)
