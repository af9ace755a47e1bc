"""A client's part in the release check: held-out losses of the models that a check-in names."""

import json
import logging
import math
from collections.abc import Callable
from dataclasses import dataclass

import httpx

from acfl._autocast import disable_autocast_cache
from acfl._connection import Connection
from acfl._encoding import Parameters
from acfl._errors import RefusedError, UnavailableError
from acfl._models import parse_model_paths
from acfl._parameters import are_models_equal, isolate_parameters

EvaluateFunction = Callable[[Parameters], float | None]
"""Returns a model's mean loss on the device's held-out data, or None if it has none."""

_logger = logging.getLogger("acfl")

_MAX_MODEL_COUNT = 8


@dataclass(frozen=True)
class EvaluationRequest:
    """The cluster's request for the losses of the served model and of the models at model_paths."""

    ticket: str
    model_paths: list[str]

    @classmethod
    def from_reply(cls, reply: httpx.Response) -> "EvaluationRequest | None":
        """Return None if the check-in's reply asks for no report."""
        if not (ticket := reply.headers.get("Acfl-Evaluation-Ticket")):
            return None
        return cls(ticket, parse_model_paths(reply, "Acfl-Evaluation-Urls", _MAX_MODEL_COUNT))

    def send_report(
        self,
        connection: Connection,
        client_path: str,
        served_loss: float,
        get_model: Callable[[str], Parameters],
        evaluate: EvaluateFunction,
    ) -> None:
        """Evaluate one model at a time, and report. A failed request only omits the report."""
        try:
            losses = [compute_loss(evaluate, get_model(path)) for path in self.model_paths]
            report = {
                "ticket": self.ticket,
                "served_loss": served_loss,
                "losses": [
                    loss if loss is not None and math.isfinite(loss) else None for loss in losses
                ],
            }
            connection.send_request(
                "POST",
                client_path + "/evaluations",
                _require_no_content,
                {"Content-Type": "application/json"},
                json.dumps(report).encode(),
            )
        except (RefusedError, UnavailableError) as error:
            _logger.info("omitting the report of held-out losses: %s", error)


class LossCache:
    """Evaluates each distinct model once. It keeps the models, which must not be modified."""

    def __init__(self, evaluate: EvaluateFunction) -> None:
        self.evaluate = evaluate
        self._entries: list[tuple[Parameters, float | None]] = []

    def record_loss(self, parameters: Parameters, loss: float | None) -> None:
        self._entries.append((parameters, loss))

    def measure_loss(self, parameters: Parameters) -> float | None:
        for model, loss in self._entries:
            if are_models_equal(model, parameters):
                return loss
        self.record_loss(parameters, loss := compute_loss(self.evaluate, parameters))
        return loss


@disable_autocast_cache()
def compute_loss(evaluate: EvaluateFunction, parameters: Parameters) -> float | None:
    """Call evaluate so that it cannot modify parameters."""
    loss = evaluate(isolate_parameters(evaluate, parameters))
    return None if loss is None else float(loss)


def _require_no_content(reply: httpx.Response) -> None:
    if reply.status_code != httpx.codes.NO_CONTENT:
        raise ValueError(f"the reply has status {reply.status_code}, expected 204")
