"""Runs the Python client for the conformance suite. ../doc.go describes the protocol."""

import os
import sys
import time
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from functools import cached_property
from itertools import count
from pathlib import Path
from typing import Any, cast

import numpy as np
import safetensors.numpy

import acfl

ATTRIBUTES = {"app_version": "5.2.1", "device_class": "a+b%é"}


class ConstantLearner(acfl.Learner):
    def __init__(self, step: str = "0", size: str = "0") -> None:
        self.step, self.size = float(step), int(size)

    def compute_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature:
        if self.size and (reference.parameters["w"].size != self.size or "unsupported" in config):
            raise ValueError("unsupported task")
        return reference.compute_signature(reference.parameters)

    def train(self, parameters: acfl.Parameters, config: Any) -> tuple[acfl.Parameters, int]:
        parameters["w"].flat[0] += self.step
        return parameters, 1


class DistanceLearner(ConstantLearner):
    def __init__(self, target: str, step: str, held_out_target: str = "NaN") -> None:
        super().__init__(step)
        self.target, self.held_out_target = float(target), float(held_out_target)

    def evaluate(self, parameters: acfl.Parameters, config: Any) -> float:
        return 1 + abs(float(parameters["w"].flat[0]) - self.held_out_target)

    def evaluate_all_data(self, parameters: acfl.Parameters, config: Any) -> float:
        return 1 + abs(float(parameters["w"].flat[0]) - self.target)


class PacedLearner(DistanceLearner):
    # w[0] of the application's model, which outlasts each round.
    model_value = np.nan

    def __init__(self, failure: str, metric: str, total: str) -> None:
        super().__init__("0", "1", "0")
        self.failure, self.metrics = failure, {metric: (float(total), 4)}
        self.call_counts: Counter[str] = Counter()

    def record_call(self, name: str) -> None:
        self.call_counts[name] += 1
        first, _, last = self.failure.partition("-")
        if name == self.failure or (last and int(first) <= self.call_counts.total() <= int(last)):
            raise ValueError("injected")

    def load_model(self, parameters: acfl.Parameters) -> None:
        self.record_call("load")
        PacedLearner.model_value = parameters["w"].flat[0]

    @contextmanager
    def preserve_model(self) -> Iterator[None]:
        value = PacedLearner.model_value
        try:
            yield
        except BaseException:
            PacedLearner.model_value = value
            raise

    def compute_signature(self, reference: acfl.Reference, config: Any) -> Any:
        self.record_call("signature")
        return None if self.failure == "no_data" else super().compute_signature(reference, config)

    def train(self, parameters: acfl.Parameters, config: Any) -> tuple[acfl.Parameters, int]:
        self.record_call("training")
        return super().train(parameters, config)

    def evaluate(self, parameters: acfl.Parameters, config: Any) -> float:
        PacedLearner.model_value = parameters["w"].flat[0]
        self.record_call("evaluation")
        return super().evaluate(parameters, config)

    def compute_metrics(
        self, parameters: acfl.Parameters, config: Any, names: Collection[str]
    ) -> acfl.Metrics:
        self.record_call("metrics")
        return self.metrics


def read_external_tensors() -> acfl.Parameters:
    path = os.environ.get("EXTERNAL_TENSORS")
    return safetensors.numpy.load_file(path) if path else {}


def sum_frozen_bytes(parameters: acfl.Parameters) -> int:
    return sum(sum(values.tobytes()) for name, values in parameters.items() if name != "w")


def select_model(url: str = "", target: str = "", initial_factor: str = "1") -> str:
    """Run the commands select and selected."""
    losses: list[float] = []

    def compute_loss(parameters: acfl.Parameters) -> float:
        value = float(parameters["w"].flat[0])
        losses.append((1 + abs(value - float(target))) * (1 if value else float(initial_factor)))
        return losses[-1]

    path, tensors = Path(sys.argv[3], "published"), read_external_tensors()
    model = (
        acfl.select_model(
            url,
            path,
            compute_loss,
            locale="de-CH",
            external_tensors=tensors,
            ca_file=sys.argv[4],
            retry_timeout=0.5,
        )
        if url
        else acfl.load_selected_model(path, external_tensors=tensors)
    )
    if model is None:
        return "selected none"
    value, byte_sum = model.parameters["w"].flat[0], sum_frozen_bytes(model.parameters)
    return f"selected {model.source} {model.group} {value:.2f} {len(losses)} {byte_sum}"


class Driver:
    assignment: acfl.Assignment
    clock_offset = 0

    @cached_property
    def cluster(self) -> acfl.Cluster:
        return acfl.Cluster(
            sys.argv[1],
            task=sys.argv[10],
            ca_file=sys.argv[4],
            token=Path(sys.argv[5]).read_text,
            request_timeout=int(sys.argv[7]) / 1000,
            retry_timeout=int(sys.argv[8]) / 1000,
            external_tensors=read_external_tensors(),
        )

    @cached_property
    def client(self) -> acfl.Client:
        encoding = cast(Any, sys.argv[6])
        return acfl.Client(
            self.cluster,
            sys.argv[2],
            Path(sys.argv[3], "state"),
            upload_encoding=encoding,
            download_encoding=encoding,
            locale="de-CH",
            use_model_urls=sys.argv[9] == "true",
            attributes=ATTRIBUTES,
            clock=lambda: time.time() + self.clock_offset,
        )

    def run_command(self, name: str, *arguments: str) -> str:
        if name == "deployed":
            is_open, path = "client" in vars(self), Path(sys.argv[3], "state")
            stored = self.client.load_deployment() if is_open else acfl.load_deployment(path)
            return f"deployed {stored.parameters['w'].flat[0] if stored else 'none'}"
        if name == "learner":
            return f"learner {PacedLearner.model_value}"
        if name == "ask":
            self.client.ask_to_train()
            return "ok"
        if name == "reopen":
            vars(self).pop("client").close()
            return "ok"
        if name in ("select", "selected"):
            return select_model(*arguments)
        if name == "frozen":
            return f"frozen {sum_frozen_bytes(self.client.get_reference().parameters)}"
        if name == "graph":
            return f"graph {sum(self.client.get_graph())}"
        if name == "clock":
            self.clock_offset = int(arguments[0])
            return "ok"
        if name == "tasks":
            tasks = self.cluster.list_client_tasks(sys.argv[2], ATTRIBUTES)
            return " ".join(["tasks", *(task["name"] for task in tasks)])
        if name == "paced":
            result = acfl.run_round(self.client, learner := PacedLearner(*arguments))
            counts = (str(learner.call_counts[key]) for key in ("signature", "training", "metrics"))
            return (
                f"paced {result.receipt.sequence if result.receipt else 0} "
                f"{result.next_upload_seconds} {result.deferral or 'none'} {result.best_source} "
                f"{' '.join(counts)}; {result.metrics_error or ''}"
            )
        if name == "decide":
            result = acfl.run_round(self.client, DistanceLearner(*arguments))
            return f"deployed {result.best_source} {result.parameters['w'].flat[0]}"
        reference = self.client.get_reference()
        signature = reference.compute_signature(reference.parameters)
        if name == "evaluate":
            call_indices = count()

            def evaluate_model(parameters: acfl.Parameters) -> float:
                is_finite = next(call_indices) != int(arguments[0])
                loss = float(parameters["w"].flat[0]) if is_finite else np.nan
                parameters["w"].fill(0)
                return loss

            self.assignment = self.client.check_in(signature, evaluate_model)
            return f"training {self.assignment.training_parameters['w'].flat[0]}"
        if name == "check_in":
            self.assignment = self.client.check_in(signature)
        if name in ("check_in", "served"):
            magnitude_sum = np.abs(self.assignment.parameters["w"]).sum(dtype=np.float64)
            return f"model {self.assignment.version} {magnitude_sum}"
        if name == "round":
            result = acfl.run_round(self.client, ConstantLearner(*arguments))
            sequence = result.receipt.sequence if result.receipt else 0
            return f"round {sequence} {result.next_upload_seconds}"
        if name == "resume":
            receipt = self.client.resume_upload()
        else:
            step, loss = map(float, arguments)
            trained = self.assignment.training_parameters
            trained["w"][...] += step
            receipt = self.client.upload(self.assignment, trained, 1, served_loss=loss)
        return "empty" if receipt is None else f"receipt {receipt.sequence}"


if __name__ == "__main__":
    driver = Driver()
    for line in sys.stdin:
        try:
            print(driver.run_command(*line.split()), flush=True)
        except (acfl.AcflError, ValueError) as error:
            seconds = error.next_upload_seconds if isinstance(error, acfl.RefusedError) else 0
            print(f"deferred {seconds}" if seconds else f"error {error!r}", flush=True)
