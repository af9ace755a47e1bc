"""A learner that trains with the task's gradient graph. docs/delivery.md has its format."""

import hashlib
from collections.abc import Collection, Iterable, Iterator, Mapping
from enum import IntEnum
from typing import Any, TypeVar

import numpy as np

from acfl._batch_learner import BatchLearner
from acfl._encoding import Parameters
from acfl._parameters import mark_read_only
from acfl._report import Metrics
from acfl._safetensors import Array
from acfl._signature import Reference, Signature

TENSOR_PREFIX, BATCH_PREFIX = "tensor.", "batch."
GRADIENT_PREFIX, METRIC_PREFIX = "gradient.", "metric."

_Value = TypeVar("_Value")


class Mode(IntEnum):
    """The values of the graph's input "mode". Every mode also computes the loss."""

    LOSS = 0
    GRADIENTS = 1
    METRICS = 2


class Graph:
    """A gradient graph in ONNX Runtime. Several learners can share one.

    Args:
        content: The result of Client.get_graph or acfl.torch.export_graph.
        thread_count: The threads that run an operator. The default, 0, is one for each core.
    """

    def __init__(self, content: bytes, *, thread_count: int = 0) -> None:
        import onnxruntime  # type: ignore[import-untyped]

        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = thread_count
        # Spinning threads would use processor time between the calls.
        options.add_session_config_entry("session.intra_op.allow_spinning", "0")
        # ONNX Runtime's exceptions have no common base class.
        try:
            self._session = onnxruntime.InferenceSession(content, options, ["CPUExecutionProvider"])
        except Exception as error:
            raise ValueError(f"ONNX Runtime cannot load the graph: {error}") from error
        inputs = {item.name: item for item in self._session.get_inputs()}
        self._tensor_names = select_prefix(inputs, TENSOR_PREFIX).keys()
        self._batch_keys = select_prefix(inputs, BATCH_PREFIX).keys()
        self._output_names = [item.name for item in self._session.get_outputs()]
        if "mode" not in inputs or "example_count" not in self._output_names:
            raise ValueError("the ONNX model is not a result of acfl.torch.export_graph")

    def run_inputs(self, mode: Mode, inputs: Mapping[str, Array]) -> dict[str, Array]:
        """Return all outputs of one run. inputs has the graph's names, apart from "mode"."""
        try:
            results = self._session.run(None, {"mode": np.array([mode], np.int64), **inputs})
        except Exception as error:
            raise ValueError(f"the graph cannot run on a batch: {error}") from error
        return dict(zip(self._output_names, results, strict=True))

    def run_batches(
        self, mode: Mode, parameters: Parameters, batches: Iterable[Any]
    ) -> Iterator[tuple[dict[str, Array], int]]:
        """Yield the outputs and the example count of each batch that has examples.

        The caller may replace arrays of parameters between two batches.
        """
        if names := self._tensor_names - parameters.keys():
            raise ValueError(f"the graph needs the tensors {sorted(names)}, which the task lacks")
        for batch in batches:
            items = {key: convert_input(values) for key, values in name_items(batch).items()}
            if items.keys() != self._batch_keys:
                raise ValueError(
                    f"a batch has the keys {list(items)}, expected {list(self._batch_keys)}"
                )
            if len(row_counts := {values.shape[:1] for values in items.values()}) > 1:
                shapes = {key: values.shape for key, values in items.items()}
                raise ValueError(f"a batch has the shapes {shapes}, expected equal row counts")
            if row_counts == {(0,)}:
                continue
            inputs = {BATCH_PREFIX + key: values for key, values in items.items()}
            for name in self._tensor_names:
                inputs[TENSOR_PREFIX + name] = convert_input(parameters[name])
            outputs = self.run_inputs(mode, inputs)
            if example_count := int(outputs["example_count"][0]):
                yield outputs, example_count


class GraphLearner(BatchLearner):
    """Trains with plain SGD on one device's data, without PyTorch. Deploy RoundResult.parameters.

    Args:
        graph: The task's gradient graph.
        training_batches: A list, or another iterable that can be iterated repeatedly. Each batch is
            an array, or a tuple, list or mapping of arrays, as the exported one was.
        held_out_batches: Batches that select the best model and are never trained on.
        learning_rate: Used unless the task's client_config has the key "learning_rate".
        epoch_count: Used unless the task's client_config has the key "epoch_count".
    """

    def __init__(
        self,
        graph: Graph,
        training_batches: Iterable[Any],
        held_out_batches: Iterable[Any] = (),
        *,
        learning_rate: float = 0.1,
        epoch_count: int = 1,
    ) -> None:
        super().__init__(training_batches, held_out_batches, learning_rate, epoch_count)
        self._graph = graph

    @mark_read_only
    def compute_fingerprint(self, reference: Reference, config: Any) -> str | None:
        """Return a digest of the training batches. A task's graph never changes."""
        digest = hashlib.sha256()
        for batch in self._training_batches:
            for key, item in name_items(batch).items():
                values = convert_input(item)
                digest.update(repr((key, values.dtype, values.shape)).encode())
                digest.update(values.tobytes())
        return digest.hexdigest()

    @mark_read_only
    def compute_signature(self, reference: Reference, config: Any) -> Signature | None:
        sums, total_count = self._sum_outputs(
            Mode.GRADIENTS, GRADIENT_PREFIX, reference.parameters, self._training_batches
        )
        if total_count == 0:
            return None
        if names := reference._buckets.keys() - sums.keys():
            raise ValueError(f"the graph has no gradient for the tensors {sorted(names)}")
        return reference.compute_signature(sums) / np.float32(total_count)

    @mark_read_only
    def train(self, parameters: Parameters, config: Any) -> tuple[Parameters, int]:
        learning_rate, epoch_count = self._parse_training_config(config)
        trained, total_count = dict(parameters), 0
        for _ in range(epoch_count):
            total_count = 0
            for outputs, example_count in self._graph.run_batches(
                Mode.GRADIENTS, trained, self._training_batches
            ):
                # The gradient's array becomes the new tensor, so a step allocates nothing.
                for name, values in select_prefix(outputs, GRADIENT_PREFIX).items():
                    if name not in self._constant_names:
                        values *= np.float32(-learning_rate / example_count)
                        values += trained[name]
                        trained[name] = values
                total_count += example_count
        # The names of a tied weight share one array.
        replacements = {
            id(parameters[name]): values
            for name, values in trained.items()
            if values is not parameters[name]
        }
        tied = {name: replacements.get(id(values), values) for name, values in trained.items()}
        return tied, total_count

    @mark_read_only
    def compute_metrics(
        self, parameters: Parameters, config: Any, names: Collection[str]
    ) -> Metrics:
        sums, _ = self._sum_outputs(Mode.METRICS, METRIC_PREFIX, parameters, self._held_out_batches)
        return {name: (float(sums[name][0]), int(sums[name][1])) for name in names if name in sums}

    @mark_read_only
    def load_model(self, parameters: Parameters) -> None:
        pass

    def _sum_outputs(
        self, mode: Mode, prefix: str, parameters: Parameters, batches: Iterable[Any]
    ) -> tuple[dict[str, Array], int]:
        """Return the sum over batches of each output that has prefix, and the example count."""
        sums: dict[str, Array] = {}
        total_count = 0
        for outputs, example_count in self._graph.run_batches(mode, parameters, batches):
            for name, values in select_prefix(outputs, prefix).items():
                sums[name] = np.add(sums[name], values, out=sums[name]) if total_count else values
            total_count += example_count
        return sums, total_count

    def _compute_mean_losses(
        self, parameters: Parameters, *datasets: Iterable[Any]
    ) -> list[float | None]:
        total_loss, total_count, means = 0.0, 0, []
        for batches in datasets:
            for outputs, example_count in self._graph.run_batches(Mode.LOSS, parameters, batches):
                total_loss += float(outputs["loss_sum"][0])
                total_count += example_count
            means.append(total_loss / total_count if total_count else None)
        return means


def name_items(batch: Any) -> dict[str, Any]:
    """Return the arrays of batch by their keys in the graph."""
    if isinstance(batch, Mapping):
        return {str(key): item for key, item in batch.items()}
    items = batch if isinstance(batch, tuple | list) else [batch]
    return {str(index): item for index, item in enumerate(items)}


def convert_input(item: Any) -> Array:
    """Return item as an array. Any floating-point type becomes float32."""
    values = np.asarray(item)
    return values.astype(np.float32, copy=False) if values.dtype.kind == "f" else values


def select_prefix(values: Mapping[str, _Value], prefix: str) -> dict[str, _Value]:
    """Return the entries whose key has prefix, without that prefix."""
    return {key[len(prefix) :]: value for key, value in values.items() if key.startswith(prefix)}
