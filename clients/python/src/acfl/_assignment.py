"""What a check-in returns."""

from dataclasses import dataclass, field
from functools import cached_property

from acfl._encoding import Parameters
from acfl._evaluation import EvaluateFunction, EvaluationRequest
from acfl._parameters import copy_parameters
from acfl._signature import Signature
from acfl._task import Task


@dataclass(frozen=True)
class Model:
    """A group's model. The caller owns parameters, and may train them in place."""

    group: int
    version: int
    etag: str
    parameters: Parameters = field(repr=False)


@dataclass(frozen=True)
class Assignment(Model):
    """The reply to a check-in. parameters is the served model; see apply_device_rule.

    Attributes:
        entry: The cluster's name of the served model.
        ticket: None if the check-in had no signature, or the client is not eligible.
        deferral: The reason for which the client should not train now, or None.
        next_upload_seconds: With a deferral, the time until the client's next round.
        skips_local: The round is not sampled for the local baseline, so it needs no local_loss.
        served_loss: The served model's held-out loss, or None if the check-in did not measure it.
    """

    entry: str
    ticket: str | None = field(repr=False)
    signature: Signature | None = field(repr=False)
    last_sequence: int
    deferral: str | None
    next_upload_seconds: int
    skips_local: bool
    task: Task = field(repr=False)
    _base_parameters: Parameters = field(repr=False)
    _training_path: str | None = field(repr=False)
    _evaluation_request: EvaluationRequest | None = field(repr=False)
    _head_path: str | None = field(repr=False)
    _head_entry: str = field(repr=False)
    _is_deciding: bool = field(repr=False)
    _metrics_ticket: str = field(repr=False)
    served_loss: float | None = None
    _evaluate: EvaluateFunction | None = field(default=None, repr=False)

    @cached_property
    def training_parameters(self) -> Parameters:
        """The model to train from, which the caller owns. upload subtracts its initial values.

        With evaluate or is_deciding it can be an unchecked candidate, so never deploy it.
        """
        return copy_parameters(self._base_parameters)
