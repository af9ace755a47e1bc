"""The report at the end of a sampled round: the deployed model's metrics, or the failed step."""

import json
import logging
import math
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, Literal

from acfl._client import Client
from acfl._errors import RefusedError

Metrics = Mapping[str, tuple[float, int]]
"""The sum and the count of each metric, by name."""

_Step = Literal["signature", "download", "evaluation", "training", "storage", "upload"]

_logger = logging.getLogger("acfl")


class Report:
    """Collects the outcome of one round. None of its errors fails that round.

    Attributes:
        ticket: That of the cluster's latest reply, or "" if the round is not sampled.
        metrics_error: The error of the measurement, or the refusal of its result.
    """

    def __init__(self) -> None:
        self.ticket = ""
        self.metrics_error: Exception | None = None
        self._metrics: dict[str, Any] = {}
        self._failed_steps: dict[BaseException, _Step] = {}

    @contextmanager
    def enter_step(self, step: _Step) -> Iterator[None]:
        """Attribute an exception of the block to step, unless an inner block has a step."""
        try:
            yield
        except Exception as error:
            self._failed_steps.setdefault(error, step)
            raise

    def record_metrics(self, compute_metrics: Callable[[], Metrics]) -> None:
        self._metrics = {}
        try:
            metrics = {}
            for name, (total, count) in compute_metrics().items():
                if not math.isfinite(total):
                    raise ValueError(f"metric {name!r} has the sum {total}, expected a finite one")
                if not (count >= 0 and count == int(count)):
                    raise ValueError(f"metric {name!r} has the count {count}, expected an integer")
                metrics[str(name)] = {"sum": float(total), "count": int(count)}
            self._metrics = metrics
        except Exception as error:
            self._record_error(error)

    def send_outcome(self, client: Client, round_error: Exception | None = None) -> None:
        """Make one attempt to send the report of a round that ended with round_error."""
        if not self.ticket:
            return
        outcome: dict[str, Any] = {"metrics": self._metrics}
        if round_error is not None:
            outcome = {"failure": self._failed_steps.get(round_error, "storage")}
        try:
            client.cluster.connection.send_request(
                "POST",
                client._path + "/metrics",
                lambda reply: None,
                {"Content-Type": "application/json"},
                json.dumps({"ticket": self.ticket, **outcome}).encode(),
                max_attempt_count=1,
            )
        except Exception as error:
            if isinstance(error, RefusedError) and error.status in (413, 422):
                self._record_error(error)
            else:
                _logger.info("omitting the round's report: %s", error)

    def _record_error(self, error: Exception) -> None:
        _logger.warning("cannot report the metrics: %s", error)
        self.metrics_error = error
