"""The device rule: no deployed model is worse than the initial one, or over 1% than the last.

api/devicerule.go is the reference, and api/testdata/device-rule.json has its vectors.
"""

import math
from collections.abc import Mapping
from typing import Literal, get_args

ModelSource = Literal["fine_tuned", "local", "served", "head", "incumbent", "initial"]
"""The candidates, in the order of preference."""

_MAX_LOSS_RATIO = 1.01
_MIN_HEAD_RATIO = 1.05


def select_source(
    losses: Mapping[ModelSource, float | None], excess: float
) -> tuple[ModelSource, float]:
    """Return the first acceptable candidate and its excess, or "served" if no loss is finite.

    excess is the ratio of the incumbent's loss to the lowest one that the device has deployed. The
    bound applies to that ratio too, so that the 1% does not compound.
    """
    finite = {key: loss for key, loss in losses.items() if loss is not None and math.isfinite(loss)}
    if "head" in finite and any(
        _compute_ratio(loss, finite["head"]) < _MIN_HEAD_RATIO
        for rival, loss in finite.items()
        if rival in ("served", "initial")
    ):
        del finite["head"]
    for source in sorted(finite, key=get_args(ModelSource).index):
        if finite[source] > finite.get("initial", math.inf):
            continue
        next_excess = 1.0
        if "incumbent" in finite:
            ratio = _compute_ratio(finite[source], finite["incumbent"])
            next_excess = max(1.0, min(max(1.0, excess), _MAX_LOSS_RATIO) * ratio)
        if (
            max(next_excess, _compute_ratio(finite[source], min(finite.values())))
            <= _MAX_LOSS_RATIO
        ):
            return source, next_excess
    return "served", 1.0


def _compute_ratio(loss: float, base_loss: float) -> float:
    """Return a value above 1 if loss is the worse one, for losses of any sign."""
    if loss > 0 and base_loss > 0:
        return loss / base_loss
    if loss < 0 and base_loss < 0:
        return base_loss / loss
    return 1.0 if loss == base_loss else math.inf if loss > base_loss else 0.0
