"""Local fine-tuning of a group's model, with early stopping on held-out data."""

import math
from dataclasses import dataclass, field
from typing import Any

from acfl._autocast import disable_autocast_cache
from acfl._encoding import Parameters
from acfl._learner import Learner, adapt_model, evaluate_copy, train_copy, use_exact_models
from acfl._parameters import copy_parameters, interpolate_parameters

# A learning rate that suits the mean of many updates can overfit one device in a single pass.
_STEP_FRACTIONS = (1, 1 / 2, 1 / 4, 1 / 8, 1 / 16)
_LOSS_TOLERANCE = 0.01


@dataclass(frozen=True)
class PersonalModel:
    """The outcome of fine_tune.

    Attributes:
        loss: The held-out loss of parameters, or None without held-out data.
        pass_count: The number of training passes that parameters includes.
        parameters: The tensors of the model.
    """

    loss: float | None
    pass_count: int
    parameters: Parameters = field(repr=False)


@disable_autocast_cache()
@use_exact_models()
def fine_tune(
    learner: Learner, parameters: Parameters, config: Any = None, *, max_pass_count: int = 10
) -> PersonalModel:
    """Train a personal model from parameters, and give it to learner. Nothing is uploaded.

    Each pass calls learner.train once, and a backtracking line search on the held-out loss selects
    the fraction of its change to keep. The first pass that cannot lower that loss ends the search,
    so the result's is never above that of parameters. Without held-out data nothing is trained.

    Args:
        learner: The device's model and data.
        parameters: The initial model, such as RoundResult.parameters.
        config: The config argument of learner's methods. None stands for an empty dictionary.
        max_pass_count: The maximum number of calls of learner.train.
    """
    if max_pass_count < 0:
        raise ValueError(f"max_pass_count is {max_pass_count}, expected at least 0")
    config = {} if config is None else config
    with learner.preserve_model():
        loss = evaluate_copy(learner.evaluate, parameters, config)
        model = PersonalModel(loss, 0, copy_parameters(parameters))
        with learner.isolate_training():
            while model.loss is not None and model.pass_count < max_pass_count:
                next_model = _run_pass(learner, model, config)
                if next_model is model:
                    break
                model = next_model
        if model.loss is not None and math.isfinite(model.loss):
            loss = evaluate_copy(learner.evaluate, model.parameters, config)
            if loss is not None and not loss <= model.loss + _LOSS_TOLERANCE * abs(model.loss):
                raise ValueError(
                    f"a rejected pass raised the loss of the result from {model.loss} to {loss}; "
                    "include all trained layers in the parameters"
                )
        learner.load_model(copy_parameters(model.parameters))
    return model


def _run_pass(learner: Learner, start: PersonalModel, config: Any) -> PersonalModel:
    """Return the best model between start and the result of training it, or start itself."""
    trained = {**start.parameters, **train_copy(learner, start.parameters, config)[0]}
    best = start
    best_loss = start.loss if start.loss is not None and math.isfinite(start.loss) else math.inf
    for fraction in _STEP_FRACTIONS:
        candidate: Parameters = trained
        if fraction < 1:
            candidate = interpolate_parameters(start.parameters, trained, fraction)
        candidate = adapt_model(learner, candidate)
        loss = evaluate_copy(learner.evaluate, candidate, config)
        if loss is not None and -math.inf < loss < best_loss:
            best, best_loss = PersonalModel(loss, start.pass_count + 1, candidate), loss
        elif best is not start:
            break
    return best
