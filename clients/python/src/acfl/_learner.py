"""The interface of a device's model and data, and the calls that isolate its memory."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from contextvars import ContextVar
from typing import Any

from acfl._autocast import disable_autocast_cache
from acfl._encoding import Parameters
from acfl._external import ExternalTensors
from acfl._parameters import isolate_parameters
from acfl._report import Metrics
from acfl._safetensors import convert_array
from acfl._schema import TensorSchema, list_external_names
from acfl._signature import Reference, Signature
from acfl._task import Task


class Learner(ABC):
    """A model, a loss and one device's data. config is the task's current client_config.

    Methods may modify the parameters that they receive, and return views of the model's memory.
    """

    # Whether load_model derives running statistics from the data, so that any value is legitimate.
    _estimates_statistics = False
    # The latest config, for a learner whose load_model needs one.
    _last_config: Any = None
    # The tensors that the task of the latest round freezes, apart from the local ones.
    _constant_names: Collection[str] = frozenset()
    # Those of them that the application ships.
    _external_names: Collection[str] = frozenset()

    @abstractmethod
    def compute_signature(self, reference: Reference, config: Any) -> Signature | None:
        """Return the signature of the device's data, or None if it has no data yet."""

    @abstractmethod
    def train(self, parameters: Parameters, config: Any) -> tuple[Parameters, int]:
        """Train from parameters. Return all tensors and the number of training examples."""

    def compute_fingerprint(self, reference: Reference, config: Any) -> str | None:
        """Return a value that changes whenever the result of compute_signature would.

        run_round reuses the stored signature while this value is unchanged, and never for None.
        """
        return None

    def evaluate(self, parameters: Parameters, config: Any) -> float | None:
        """Return the mean loss on held-out data, or None if the device has none.

        The cluster compares models by these losses, so every call must use the same examples.
        """
        return None

    def evaluate_all_data(self, parameters: Parameters, config: Any) -> float | None:
        """Return the mean loss on the training and held-out data, or None without data.

        It selects the model to deploy. The default has only the held-out data of evaluate.
        """
        return self.evaluate(parameters, config)

    def _evaluate_both(
        self, parameters: Parameters, config: Any
    ) -> tuple[float | None, float | None]:
        """Return the results of evaluate and evaluate_all_data. Both must be read-only."""
        raise NotImplementedError

    def compute_metrics(
        self, parameters: Parameters, config: Any, names: Collection[str]
    ) -> Metrics:
        """Return a sum and a count for any of the task's metrics, which names lists.

        A sampled round calls it with the deployed model. Use held-out data or live counters.
        """
        return {}

    def export_external_tensors(self, names: Collection[str]) -> ExternalTensors:
        """Return the named tensors of the base model, if the learner holds it.

        run_round calls it once, unless the Cluster has external_tensors. The arrays must not
        change afterwards.
        """
        return {}

    def preserve_model(self) -> AbstractContextManager[None]:
        """Return a context manager that restores the deployed model if its block raises.

        It encloses run_round and fine_tune. Override it if other methods overwrite that model.
        """
        return nullcontext()

    def isolate_training(self) -> AbstractContextManager[None]:
        """Return a context manager for trainings whose result is not uploaded.

        Override it if train keeps state, such as momentum, that these trainings must not change.
        """
        return nullcontext()

    def load_model(self, parameters: Parameters) -> None:  # noqa: B027
        """Receive the model that the device should use until the next round."""

    def _estimate_buffers(self, parameters: Parameters) -> Parameters:
        """Return the tensors that the learner derives from the others and from its data."""
        return {}

    def _needs_data_for_statistics(self, task: Task) -> bool:
        """Report whether a served model lacks running statistics that match its weights."""
        return False

    def _recall_external_tensors(self, task: Task) -> ExternalTensors:
        """Return the original values of the external tensors that a round has changed."""
        return {}

    def _retain_external_tensors(self, task: Task, originals: Parameters) -> None:  # noqa: B027
        """Keep the result of _recall_external_tensors, at the end of a round."""


exact_evaluators: ContextVar[dict[frozenset[str], Learner] | None] = ContextVar(
    "exact_evaluators", default=None
)
"""While it is set, a learner evaluates and loads the given tensors, and estimates none of them.

A learner that could estimate some adds itself, under the names of the given tensors.
"""


@contextmanager
def use_exact_models() -> Iterator[None]:
    """Make each loss that of the caller's tensors, also if another learner wraps the evaluator."""
    token = exact_evaluators.set({})
    try:
        yield
    finally:
        exact_evaluators.reset(token)


def resolve_delegate(learner: Learner, parameters: Parameters) -> Learner:
    """Return the learner that has evaluated such a model for learner, with the task's names set."""
    if learner._estimates_statistics:
        return learner
    delegate = (exact_evaluators.get() or {}).get(frozenset(parameters), learner)
    delegate._constant_names = learner._constant_names
    delegate._external_names = learner._external_names
    return delegate


def adapt_model(learner: Learner, parameters: Parameters) -> Parameters:
    """Return parameters with the device's own running statistics."""
    buffers = resolve_delegate(learner, parameters)._estimate_buffers(parameters)
    return {**parameters, **buffers} if buffers else parameters


def estimate_evaluator_buffers(
    parameters: Parameters, schemas: Iterable[TensorSchema]
) -> Parameters:
    """Return the device's running statistics, if a learner that estimates them has evaluated."""
    if (evaluator := (exact_evaluators.get() or {}).get(frozenset(parameters))) is None:
        return {}
    evaluator._external_names = list_external_names(schemas)
    return evaluator._estimate_buffers(parameters)


# A read-only flag would not replace these copies, because torch.from_numpy ignores it.
def train_copy(learner: Learner, parameters: Parameters, config: Any) -> tuple[Parameters, int]:
    """Call learner.train, and discard any change of an external tensor.

    Another frozen tensor can be a running statistic, without which the trained weights are useless.
    Neither parameters nor the result shares memory with learner.
    """
    trained, example_count = learner.train(isolate_parameters(learner.train, parameters), config)
    constants = {name: parameters[name] for name in parameters if name in learner._external_names}
    arrays = {name: convert_array(name, trained[name]) for name in trained if name not in constants}
    return {**isolate_parameters(learner.train, arrays), **constants}, example_count


@disable_autocast_cache()
def evaluate_copy(
    evaluate: Callable[[Parameters, Any], float | None], parameters: Parameters, config: Any
) -> float | None:
    """Call an evaluation method of a learner so that it cannot modify parameters."""
    loss = evaluate(isolate_parameters(evaluate, parameters), config)
    return None if loss is None else float(loss)
