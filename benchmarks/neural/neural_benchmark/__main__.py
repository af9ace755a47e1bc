"""The command line."""

import argparse
import logging
import math
import os
import sys
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import get_args

import acfl
from neural_benchmark import corpora, dataset, languages
from neural_benchmark.encodings import measure_encodings
from neural_benchmark.experiment import Experiment, start_workers
from neural_benchmark.model import MODEL_CLASSES, Architecture, Sequences
from neural_benchmark.replay import run_acfl
from neural_benchmark.report import read_reports
from neural_benchmark.rivals import METHODS, run_rivals
from neural_benchmark.summary import format_summary
from neural_benchmark.traffic import TRAFFIC_GENERATORS
from neural_benchmark.training import OPTIMIZERS, ClientTraining

_DEFAULT_VOCABULARY_SIZES = {"lstm": 4000, "transformer": 2048}
_DEFAULT_SGD_RATES = {"lstm": 1.0, "transformer": 0.2}
_DEFAULT_ADAM_RATE = 0.001
# Worker processes inherit these. glibc would otherwise map and unmap each batch's logits.
_WORKER_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "MALLOC_MMAP_THRESHOLD_": str(1 << 30),
    "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
}


def _prepare_norwegian(arguments: argparse.Namespace) -> None:
    speakers = corpora.read_norwegian(arguments.corpus, corpora.read_regions(arguments.regions))
    _prepare_speakers(arguments, speakers, max_clients_per_speaker=4)


def _prepare_archimob(arguments: argparse.Namespace) -> None:
    _prepare_speakers(
        arguments, corpora.read_archimob(arguments.corpus), max_clients_per_speaker=30
    )


def _prepare_speakers(
    arguments: argparse.Namespace, speakers: list[corpora.Speaker], max_clients_per_speaker: int
) -> None:
    if not speakers:
        raise ValueError(f"--corpus {arguments.corpus} has no speaker of a known region")
    clients, public = dataset.split_corpus(
        speakers, _get_vocabulary_size(arguments), max_clients_per_speaker
    )
    _write_dataset(arguments, clients, public)


def _prepare_help(arguments: argparse.Namespace) -> None:
    _prepare_languages(arguments, languages.read_libreoffice_help(arguments.corpus))


def _prepare_manuals(arguments: argparse.Namespace) -> None:
    _prepare_languages(arguments, languages.read_manual_pages(arguments.corpus))


def _prepare_languages(
    arguments: argparse.Namespace, pages: dict[str, list[languages.Page]]
) -> None:
    if not pages:
        raise ValueError(f"--corpus {arguments.corpus} has no page of a known language")
    _write_dataset(arguments, *dataset.split_languages(pages, _get_vocabulary_size(arguments)))


def _get_vocabulary_size(arguments: argparse.Namespace) -> int:
    return arguments.vocabulary_size or _DEFAULT_VOCABULARY_SIZES[arguments.model]


def _write_dataset(
    arguments: argparse.Namespace, clients: list[dataset.ClientData], public: Sequences
) -> None:
    print(f"{public.size} public tokens; clients:", dict(Counter(data.region for data in clients)))
    architecture = Architecture(arguments.model, _get_vocabulary_size(arguments))
    result = dataset.Dataset(
        clients, public, architecture, dataset.pretrain_base(public, architecture)
    )
    dataset.write_dataset(result, arguments.output_directory)


def _list_experiments(arguments: argparse.Namespace) -> list[Experiment]:
    model = dataset.read_dataset(arguments.output_directory).architecture.name
    optimizer = arguments.client_optimizer
    default_rate = _DEFAULT_SGD_RATES[model] if optimizer == "sgd" else _DEFAULT_ADAM_RATE
    training = ClientTraining(optimizer, arguments.client_rate or default_rate)
    return [
        Experiment(
            arguments.output_directory,
            training,
            arguments.traffic,
            arguments.days,
            seed,
            arguments.region,
            arguments.clients,
        )
        for seed in arguments.seeds
    ]


def _run_rivals(arguments: argparse.Namespace) -> None:
    with start_workers(arguments.workers) as pool:
        run_rivals(_list_experiments(arguments), arguments.methods, arguments.executable, pool)


def _run_acfl(arguments: argparse.Namespace) -> None:
    for experiment in _list_experiments(arguments):
        run_acfl(
            replace(
                experiment,
                encodings=tuple(arguments.encodings),
                reports_losses=not arguments.no_losses,
            ),
            arguments.name,
            arguments.executable,
            arguments.nodes,
            arguments.workers,
        )


def _measure_encodings(arguments: argparse.Namespace) -> None:
    for experiment in _list_experiments(arguments):
        measure_encodings(
            replace(experiment, encodings=tuple(arguments.encodings)),
            arguments.executable,
            arguments.hours,
            arguments.workers,
        )


def _print_summaries(arguments: argparse.Namespace) -> None:
    directories = sorted({path.parent for path in arguments.output_directory.glob("*/*.json")})
    if not directories:
        raise ValueError(f"{arguments.output_directory} has no reports")
    for directory in directories:
        print(f"## {directory.name}\n\n{format_summary(read_reports(directory))}\n")


def _build_parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("output_directory", type=Path, help="holds one dataset and its reports")
    preparation = argparse.ArgumentParser(add_help=False, parents=[common])
    preparation.add_argument("--corpus", type=Path, required=True, help="the corpus's directory")
    preparation.add_argument(
        "--vocabulary-size", type=int, help=f"default: {_DEFAULT_VOCABULARY_SIZES}"
    )
    preparation.add_argument("--model", choices=MODEL_CLASSES, default="lstm")
    run = argparse.ArgumentParser(add_help=False, parents=[common])
    run.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    run.add_argument("--traffic", choices=TRAFFIC_GENERATORS, default="even")
    run.add_argument("--days", type=int, default=8, help="mean uploads of a client")
    run.add_argument("--region", help="use only the clients of this region")
    run.add_argument("--clients", type=int, help="use a random subset of this size")
    run.add_argument("--client-optimizer", choices=OPTIMIZERS, default="sgd")
    run.add_argument(
        "--client-rate",
        type=float,
        help=f"default: {_DEFAULT_SGD_RATES} for sgd, else {_DEFAULT_ADAM_RATE}",
    )
    run.add_argument("--workers", type=int, default=os.cpu_count(), help="process count")
    run.add_argument("--executable", default="acfl", help="the acfl binary")

    parser = argparse.ArgumentParser("python -m neural_benchmark")
    subparsers = parser.add_subparsers(required=True)
    for name, handler, parent, description in (
        ("prepare-norwegian", _prepare_norwegian, preparation, "build the Norwegian dataset"),
        ("prepare-archimob", _prepare_archimob, preparation, "build the Swiss German dataset"),
        ("prepare-help", _prepare_help, preparation, "build the LibreOffice help dataset"),
        ("prepare-manuals", _prepare_manuals, preparation, "build the manual pages dataset"),
        ("rivals", _run_rivals, run, "tune and run the other methods"),
        ("acfl", _run_acfl, run, "run acfl on a local cluster"),
        ("encodings", _measure_encodings, run, "print the bytes and the loss of one group"),
        ("summarize", _print_summaries, common, "print tables of all reports"),
    ):
        command = subparsers.add_parser(name, parents=[parent], help=description)
        command.set_defaults(handler=handler)
    subparsers.choices["prepare-norwegian"].add_argument(
        "--regions", type=Path, required=True, help="JSON object of each region's locations"
    )
    subparsers.choices["rivals"].add_argument(
        "--methods", nargs="+", choices=METHODS, default=METHODS
    )
    subparsers.choices["acfl"].add_argument(
        "--no-losses", action="store_true", help="clients report no held-out losses"
    )
    subparsers.choices["acfl"].add_argument("--nodes", type=int, default=3)
    subparsers.choices["acfl"].add_argument("--name", default="acfl", help="name in the reports")
    subparsers.choices["encodings"].add_argument("--hours", type=int, default=6, help="task time")
    for name in ("acfl", "encodings"):
        subparsers.choices[name].add_argument(
            "--encodings",
            nargs=2,
            default=[None, None],
            choices=get_args(acfl.Encoding),
            metavar=("UPLOAD", "DOWNLOAD"),
        )
    return parser


def run_command(command_line: Sequence[str]) -> None:
    """Run one subcommand."""
    parser = _build_parser()
    arguments = parser.parse_args(command_line)
    for name in ("days", "hours", "clients", "client_rate", "workers", "nodes", "vocabulary_size"):
        if (value := getattr(arguments, name, None)) is not None and not 0 < value < math.inf:
            parser.error(f"--{name.replace('_', '-')} is {value}, expected a positive number")
    try:
        arguments.handler(arguments)
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    os.environ.update(_WORKER_ENVIRONMENT)
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("neural_benchmark").setLevel(logging.INFO)
    run_command(sys.argv[1:])
