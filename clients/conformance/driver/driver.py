"""Runs the Python client for the conformance suite. ../doc.go describes the protocol."""

import sys
from functools import cached_property
from itertools import count
from pathlib import Path
from typing import Any, cast

import numpy as np

import acfl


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


class Driver:
    assignment: acfl.Assignment

    @cached_property
    def client(self) -> acfl.Client:
        endpoints, client_id, state_directory, ca_file, token_file = sys.argv[1:6]
        encoding = cast(Any, sys.argv[6])
        cluster = acfl.Cluster(
            endpoints,
            task=sys.argv[10],
            ca_file=ca_file,
            token=Path(token_file).read_text,
            request_timeout=int(sys.argv[7]) / 1000,
            retry_timeout=int(sys.argv[8]) / 1000,
        )
        return acfl.Client(
            cluster,
            client_id,
            Path(state_directory, "state"),
            upload_encoding=encoding,
            download_encoding=encoding,
            locale="de-CH",
            use_model_urls=sys.argv[9] == "true",
        )

    def run_command(self, name: str, *arguments: str) -> str:
        if name == "deployed":
            is_open, path = "client" in vars(self), Path(sys.argv[3], "state")
            stored = self.client.load_deployment() if is_open else acfl.load_deployment(path)
            return f"deployed {stored.parameters['w'].flat[0] if stored else 'none'}"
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
