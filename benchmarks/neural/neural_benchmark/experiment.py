"""What all methods have in common, and the processes that run them."""

import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import torch

import acfl
from neural_benchmark.dataset import Dataset, read_dataset
from neural_benchmark.traffic import Trace, generate_trace
from neural_benchmark.training import ClientLearner, ClientTraining


@functools.cache
def _read_subset(directory: Path, region: str | None, client_count: int | None) -> Dataset:
    return read_dataset(directory).select_clients(region, client_count)


@dataclass(frozen=True)
class Experiment:
    """The clients, their training and the traffic. The seed selects the trace."""

    output_directory: Path
    training: ClientTraining
    traffic: str
    day_count: int
    seed: int
    region: str | None = None
    client_count: int | None = None
    reports_losses: bool = True
    encodings: tuple[acfl.Encoding | None, acfl.Encoding | None] = (None, None)
    """The encodings of acfl's uploads and downloads. None is the client's default."""

    def get_dataset(self) -> Dataset:
        """Return the dataset, which each process reads once."""
        return _read_subset(self.output_directory, self.region, self.client_count)

    def list_regions(self) -> list[str]:
        """Return each client's region."""
        return [client.region for client in self.get_dataset().clients]

    def create_learners(self) -> list[ClientLearner]:
        """Return each client's learner."""
        dataset = self.get_dataset()
        model = dataset.load_base()
        return [ClientLearner(model, data, self.training) for data in dataset.clients]

    def generate_trace(self) -> Trace:
        """Return the trace."""
        return generate_trace(self.traffic, self.list_regions(), self.day_count, self.seed)

    def get_report_directory(self) -> Path:
        """Return the directory of the reports that are comparable with this experiment's."""
        training = f"{self.training.optimizer}-{self.training.rate:g}"
        parts = (self.traffic, self.day_count, training, self.region, self.client_count)
        return self.output_directory / "-".join(str(part) for part in parts if part)


def start_workers(worker_count: int) -> ProcessPoolExecutor:
    """Return a pool of processes with one thread each."""
    context = multiprocessing.get_context("spawn")
    return ProcessPoolExecutor(worker_count, context, initializer=_configure_worker)


def _configure_worker() -> None:
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
