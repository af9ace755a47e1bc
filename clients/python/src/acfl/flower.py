"""Runs an unchanged Flower ClientApp, Client or NumPyClient. The last needs no Flower package."""

import copy
import importlib
import inspect
import logging
import sys
import time
from abc import abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import Any, Protocol

import numpy as np

import acfl
from acfl._black_box import BlackBoxLearner
from acfl._object_state import inspect_state, preserve_gradients
from acfl._parameters import mark_read_only
from acfl._safetensors import Array

__all__ = ["ClientAppLearner", "FlowerLearner", "NumPyClient", "encode_task"]

_CLIENT_FN_RECORD_KEYS = {
    "train": ("fitins.parameters", "fitins.config"),
    "evaluate": ("evaluateins.parameters", "evaluateins.config"),
}
_MESSAGE_TTL_SECONDS = 12 * 3600.0
_FACTORY_ADVICE = "pass a function that creates a new client, such as lambda: MyClient(partition)"

_logger = logging.getLogger("acfl")


class NumPyClient(Protocol):
    """The methods of flwr.client.NumPyClient that FlowerLearner calls."""

    def fit(self, parameters: list[Array], config: Any, /) -> tuple[list[Array], int, Any]: ...

    def evaluate(self, parameters: list[Array], config: Any, /) -> tuple[float, int, Any]: ...


def encode_task(
    arrays: Sequence[Array] | Mapping[str, Any],
    *,
    frozen_indices: Collection[int] = (),
    statistics: Mapping[str, str] | None = None,
    signature_size: int = 256,
    client_config: Any = None,
) -> bytes:
    """Return the task file for Cluster.create_task.

    Args:
        arrays: The initial model: an ArrayRecord, whose keys name the tensors, or the list that
            NumPyClient.fit receives, whose tensors are named by their index, from "0".
        frozen_indices: Arrays that are left out of updates.
        statistics: Maps a tensor's name to "mean", "variance" or "none". Without an entry, the
            cluster averages every vector that can be a running statistic.
        signature_size: The length of a signature. Without PyTorch, each value costs one evaluation.
        client_config: The config that training and evaluation receive.
    """
    parameters = (
        _convert_record(arrays) if isinstance(arrays, Mapping) else _convert_to_parameters(arrays)
    )
    if not parameters:
        raise ValueError(
            "arrays is empty, as is the result of a get_parameters that is not overridden; "
            "pass the arrays of your strategy's initial_parameters"
        )
    names = list(parameters)
    for index in frozen_indices:
        if index not in range(len(names)):
            raise ValueError(f"array index {index} is outside [0, {len(names) - 1}]")
    return acfl.encode_task(
        parameters,
        frozen=[names[index] for index in frozen_indices],
        statistics=statistics,
        signature_size=signature_size,
        client_config=client_config,
    )


class _FlowerAdapter(BlackBoxLearner):
    """Loads a model by evaluating it, because Flower has no call that only sets parameters."""

    _is_isolated = False
    _loaded_model: acfl.Parameters | None = None

    @mark_read_only
    def evaluate(self, parameters: acfl.Parameters, config: Any) -> float | None:
        self._last_config = config
        loss, example_count, _ = self._run_evaluation(parameters, config)
        return float(loss) if example_count > 0 else None

    @mark_read_only
    def compute_metrics(
        self, parameters: acfl.Parameters, config: Any, names: Collection[str]
    ) -> acfl.Metrics:
        """Return the metrics of an evaluation that the task declares. Flower's are means."""
        _, count, means = self._run_evaluation(parameters, config)
        return {name: (float(means[name]) * count, count) for name in names if name in means}

    @abstractmethod
    def _run_evaluation(self, parameters: acfl.Parameters, config: Any) -> tuple[float, int, Any]:
        """Return the loss, the number of examples and the metrics."""

    def load_model(self, parameters: acfl.Parameters) -> None:
        config = {} if self._last_config is None else self._last_config
        if self.evaluate(parameters, config) is None:
            self._set_parameters(parameters)
        self._loaded_model = parameters

    @contextmanager
    def preserve_model(self) -> Iterator[None]:
        deployed_model = self._export_model() or self._loaded_model
        try:
            yield
        except BaseException:
            if deployed_model is not None:
                # A second failure of evaluate must not hide the first exception.
                with suppress(Exception):
                    self.load_model(deployed_model)
            raise

    @contextmanager
    def isolate_training(self) -> Iterator[None]:
        self._is_isolated = True
        try:
            yield
        finally:
            self._is_isolated = False

    def _set_parameters(self, parameters: acfl.Parameters) -> None:
        """Load a model into a client whose evaluation may not have done so."""

    def _export_model(self) -> acfl.Parameters | None:
        """Return the application's current model, or None if it offers none."""
        return None


class FlowerLearner(_FlowerAdapter):
    """Adapts a NumPyClient, or a Client such as a client_fn returns.

    If it implements evaluate, that must be deterministic.

    Args:
        numpy_client: A function that creates the application's client. Its first result is the
            attribute client, which each round trains once. The trainings for the signature, the
            local model and fine_tune each use a new one. It can also be a client whose fit keeps
            nothing but the model; any other raises TypeError before an upload.
        adds_noise: Whether the training clips or adds noise for privacy. If so, the signature
            derives from a training's result, and also reflects the client's amount of data.
    """

    def __init__(self, numpy_client: Callable[[], Any] | NumPyClient, *, adds_noise: bool) -> None:
        super().__init__(adds_noise)
        source: Any = numpy_client
        is_client = hasattr(source, "fit") and not isinstance(source, type)
        self._create_client = (lambda: source) if is_client else source
        try:
            inspect.signature(self._create_client).bind()
        except TypeError as error:
            raise TypeError(
                f"numpy_client is a {type(source).__name__}, expected a client or a function "
                "without arguments; for a ClientApp use ClientAppLearner(app, context)"
            ) from error
        self.client: Any = self._create_client()
        self._numpy_client = _adapt_client(self.client)

    @contextmanager
    def _select_client(self, parameters: acfl.Parameters, config: Any) -> Iterator[Any]:
        """Yield the client for one training. An isolated one must leave self.client unchanged."""
        if not self._is_isolated:
            yield self._numpy_client
        elif _get_owner(client := self._create_client()) is not _get_owner(self.client):
            yield _adapt_client(client)
        else:
            digest, tensors = self._inspect_state(parameters, config)
            with preserve_gradients(tensors):
                yield self._numpy_client
            if self._inspect_state(parameters, config)[0] != digest:
                raise TypeError(
                    "fit or evaluate changes numpy_client beyond its model, so a round's extra "
                    f"trainings could advance that state, such as an optimizer; {_FACTORY_ADVICE}"
                )

    def _inspect_state(self, parameters: acfl.Parameters, config: Any) -> tuple[bytes, list[Any]]:
        """Load parameters first, so that the client's model does not count."""
        if self.evaluate(parameters, config) is None:
            self._set_parameters(parameters)
        try:
            return inspect_state(_get_owner(self.client))
        except Exception as error:
            raise TypeError(
                f"cannot check that fit leaves numpy_client unchanged: {error}; {_FACTORY_ADVICE}"
            ) from error

    def _export_model(self) -> acfl.Parameters | None:
        # The method is optional, and can raise before a model's first training.
        with suppress(Exception):
            return _convert_to_parameters(self._numpy_client.get_parameters({}))
        return None

    def _set_parameters(self, parameters: acfl.Parameters) -> None:
        # Flower does not define this method, but its examples give it to a NumPyClient.
        owner = _get_owner(self.client)
        try:
            if hasattr(owner, "set_parameters"):
                owner.set_parameters(_convert_to_arrays(parameters))
        except Exception as error:
            # The method can expect another type, such as a state_dict.
            _logger.warning("set_parameters(arrays) raised %r; load result.parameters", error)

    @mark_read_only
    def train(self, parameters: acfl.Parameters, config: Any) -> tuple[acfl.Parameters, int]:
        arrays = _convert_to_arrays(parameters)
        with self._select_client(parameters, config) as client, _prepare_torch_optimizers():
            arrays, example_count, _ = client.fit(arrays, copy.deepcopy(config))
            # The arrays can be views of the client's model, which the end of the block replaces.
            trained = _convert_to_parameters(arrays) if example_count else parameters
        if len(trained) != len(parameters):
            raise ValueError(f"fit returned {len(trained)} arrays, expected {len(parameters)}")
        return trained, example_count

    def _run_evaluation(self, parameters: acfl.Parameters, config: Any) -> tuple[float, int, Any]:
        loss, example_count, metrics = self._numpy_client.evaluate(
            _convert_to_arrays(parameters), copy.deepcopy(config)
        )
        return loss, example_count, metrics


def _get_owner(client: Any) -> Any:
    """The result of NumPyClient.to_client holds the application's object in numpy_client."""
    return getattr(client, "numpy_client", client)


def _adapt_client(client: Any) -> Any:
    # A Client inherits from flwr's class of that name, and a NumPyClient does not.
    for base in type(client).__mro__:
        if base.__name__ == "Client" and base.__module__.startswith("flwr."):
            return _ClientAdapter(client)
    return client


class _ClientAdapter:
    """Gives a flwr.client.Client the methods of a NumPyClient."""

    def __init__(self, client: Any) -> None:
        self._flower = importlib.import_module("flwr.common")
        self._client = client

    def get_parameters(self, config: Any) -> list[Array]:
        reply = self._client.get_parameters(self._flower.GetParametersIns(config))
        return list(self._flower.parameters_to_ndarrays(reply.parameters))

    def fit(self, parameters: list[Array], config: Any) -> tuple[list[Array], int, Any]:
        flower = self._flower
        reply = self._client.fit(flower.FitIns(flower.ndarrays_to_parameters(parameters), config))
        if reply.status.code != flower.Code.OK:
            raise RuntimeError(f"fit replied with the status {reply.status}")
        return flower.parameters_to_ndarrays(reply.parameters), reply.num_examples, reply.metrics

    def evaluate(self, parameters: list[Array], config: Any) -> tuple[float, int, Any]:
        request = self._flower.EvaluateIns(self._flower.ndarrays_to_parameters(parameters), config)
        reply = self._client.evaluate(request)
        return reply.loss, reply.num_examples, reply.metrics


class ClientAppLearner(_FlowerAdapter):
    """Adapts a ClientApp, by sending it the messages that Flower's FedAvg strategy sends.

    Args:
        app: Has a client_fn, or an @app.train() function and optionally an @app.evaluate() one.
            Evaluation must be deterministic.
        context: The flwr.app.Context that those functions receive. Each round trains it once, and
            its other trainings receive copies.
        array_names: The keys of the model's ArrayRecord, in order. A task does not store the order.
            None stands for a task that was made from a list of arrays.
        loss_metric: The metric of the evaluate function's reply that holds the loss.
        adds_noise: As for FlowerLearner.
    """

    def __init__(
        self,
        app: Callable[[Any, Any], Any],
        context: Any,
        array_names: Iterable[str] | None = None,
        *,
        loss_metric: str = "eval_loss",
        adds_noise: bool,
    ) -> None:
        super().__init__(adds_noise)
        self._flower = importlib.import_module("flwr.app")
        self._app = app
        self._context = context
        self._array_names = None if array_names is None else list(array_names)
        # ClientApp has no public attribute that shows a client_fn, whose records have other keys.
        self._has_client_fn = getattr(app, "_call", None) is not None
        self._loss_metric = "loss" if self._has_client_fn else loss_metric
        self._count_metric = "num_examples" if self._has_client_fn else "num-examples"

    def train(self, parameters: acfl.Parameters, config: Any) -> tuple[acfl.Parameters, int]:
        with _prepare_torch_optimizers():
            content = self._send_message("train", parameters, config)
        records = list(content.array_records.values())
        if len(records) != 1:
            raise ValueError(f"the train reply has {len(records)} ArrayRecords, expected 1")
        return _convert_record(records[0]), int(_get_metric(content, self._count_metric))

    def _run_evaluation(self, parameters: acfl.Parameters, config: Any) -> tuple[float, int, Any]:
        try:
            content = self._send_message("evaluate", parameters, config)
        except ValueError as error:
            # ClientApp has no public list of its functions.
            if str(error).startswith("No evaluate function registered"):
                return 0.0, 0, {}
            raise
        if (example_count := int(_get_metric(content, self._count_metric))) == 0:
            return 0.0, 0, {}
        return _get_metric(content, self._loss_metric), example_count, _merge_metrics(content)

    def _send_message(self, message_type: str, parameters: acfl.Parameters, config: Any) -> Any:
        """Call the app, and return the RecordDict of its reply."""
        array_names = self._array_names or [str(index) for index in range(len(parameters))]
        if names := parameters.keys() ^ array_names:
            raise ValueError(f"array_names and the task differ in the tensors {sorted(names)}")
        flower = self._flower
        arrays = {name: flower.Array(np.asarray(parameters[name])) for name in array_names}
        arrays_key, config_key = (
            _CLIENT_FN_RECORD_KEYS[message_type] if self._has_client_fn else ("arrays", "config")
        )
        records = {
            arrays_key: flower.ArrayRecord(arrays),
            config_key: flower.ConfigRecord({"server-round": 1, **copy.deepcopy(config)}),
        }
        # Without explicit metadata, Message reads its identifiers from Flower's own runtime.
        metadata = flower.Metadata(
            run_id=self._context.run_id,
            message_id="",
            src_node_id=0,
            dst_node_id=self._context.node_id,
            reply_to_message_id="",
            group_id="",
            created_at=time.time(),
            ttl=_MESSAGE_TTL_SECONDS,
            message_type=message_type,
        )
        message = flower.Message(content=flower.RecordDict(records), metadata=metadata)
        is_disposable = self._is_isolated and message_type == "train"
        reply = self._app(message, copy.deepcopy(self._context) if is_disposable else self._context)
        if reply.has_error():
            raise RuntimeError(
                f"the {message_type} function replied with the error {reply.error.reason!r}"
            )
        return reply.content


def _prepare_torch_optimizers() -> AbstractContextManager[None]:
    if "torch" not in sys.modules:
        return nullcontext()
    from acfl._torch_adam import prepare_optimizer
    from acfl._torch_steps import observe_steps

    return observe_steps("before", prepare_optimizer)


def _merge_metrics(content: Any) -> dict[str, Any]:
    return {
        key: value for record in content.metric_records.values() for key, value in record.items()
    }


def _get_metric(content: Any, name: str) -> float:
    if name not in (metrics := _merge_metrics(content)):
        raise ValueError(f"the reply has the metrics {sorted(metrics)}, expected {name!r}")
    return float(metrics[name])


def _convert_record(array_record: Mapping[str, Any]) -> dict[str, Array]:
    return {name: array.numpy() for name, array in array_record.items()}


# Both conversions copy, because a NumPyClient may modify its arguments and often returns views of
# its model's memory.
def _convert_to_parameters(arrays: Sequence[Array]) -> dict[str, Array]:
    return {str(index): np.array(array) for index, array in enumerate(arrays)}


def _convert_to_arrays(parameters: acfl.Parameters) -> list[Array]:
    return [np.array(parameters[str(index)]) for index in range(len(parameters))]
