"""Clients, public text and the base model, prepared once from a corpus."""

import json
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import astuple, dataclass, replace
from pathlib import Path

import numpy as np
import torch

from neural_benchmark.centralized import train_centrally
from neural_benchmark.corpora import Speaker
from neural_benchmark.languages import Page
from neural_benchmark.model import SEQUENCE_LENGTH, Architecture, Sequences, Vector, export_vector
from neural_benchmark.subwords import Tokenizer

_FILE_NAME = "dataset.npz"
_STANDARD_REGION = "standard"
_STANDARD_SPEAKER_SHARE = 0.1
_PUBLIC_UTTERANCE_SHARE = 0.2
_MIN_TRAINING_TOKENS, _MAX_TRAINING_TOKENS = 100, 1500
_TEST_SEQUENCE_COUNT = 8
_PRETRAINING_RATES = {"lstm": 0.01, "transformer": 0.003}
_LANGUAGE_CLIENT_COUNT = 2000
_MAIN_PUBLIC_TOKENS, _OTHER_PUBLIC_TOKENS = 200_000, 10_000
_PUBLIC_PAGE_SHARE = 0.25


@dataclass(frozen=True)
class ClientData:
    """One device's text. Only the oracle, the centralized rival and the scores use region."""

    speaker: str
    region: str
    training: Sequences
    validation: Sequences
    test: Sequences


@dataclass(frozen=True)
class Dataset:
    """The input of every method. base was trained on public alone."""

    clients: list[ClientData]
    public: Sequences
    architecture: Architecture
    base: Vector

    def load_base(self) -> torch.nn.Module:
        """Return this process's one model, with the parameters of base."""
        return self.architecture.load_model(self.base)

    def select_clients(self, region: str | None, client_count: int | None) -> "Dataset":
        """Return a fixed random subset of the clients of region. None selects all."""
        clients = [client for client in self.clients if region in (None, client.region)]
        if len(clients) < (client_count or 1):
            raise ValueError(
                f"--region {region} has {len(clients)} clients, expected {client_count or 'some'}"
            )
        indexes = np.random.default_rng(0).permutation(len(clients))[:client_count]
        return replace(self, clients=[clients[index] for index in sorted(indexes)])


def split_corpus(
    speakers: Sequence[Speaker], vocabulary_size: int, max_clients_per_speaker: int
) -> tuple[list[ClientData], Sequences]:
    """Return the clients and the public text, which share no utterance in either spelling."""
    generator = np.random.default_rng(0)
    boundaries = [
        round(len(speaker.utterances) * (1 - _PUBLIC_UTTERANCE_SHARE)) for speaker in speakers
    ]
    public_utterances = [
        utterance
        for speaker, boundary in zip(speakers, boundaries, strict=True)
        for utterance in speaker.utterances[boundary:]
    ]
    standard_words = [word for utterance in public_utterances for word in utterance.standard_words]
    dialect_words = [word for utterance in public_utterances for word in utterance.dialect_words]
    tokenizer = Tokenizer(standard_words + dialect_words, vocabulary_size)

    clients: list[ClientData] = []
    ranks = generator.permutation(len(speakers))
    for speaker, boundary, rank in zip(speakers, boundaries, ranks, strict=True):
        is_standard = rank < _STANDARD_SPEAKER_SHARE * len(speakers)
        tokens = tokenizer.encode_words(
            word
            for utterance in speaker.utterances[:boundary]
            for word in (utterance.standard_words if is_standard else utterance.dialect_words)
        )
        region = _STANDARD_REGION if is_standard else speaker.region
        for parts in _cut_clients(_cut_sequences(tokens), max_clients_per_speaker, generator):
            clients.append(ClientData(speaker.name, region, *parts))
    return clients, _cut_sequences(tokenizer.encode_words(standard_words))


def split_languages(
    languages: Mapping[str, Sequence[Page]], vocabulary_size: int
) -> tuple[list[ClientData], Sequences]:
    """Return the clients and the public text, which share no page of a language.

    The languages' client counts follow Zipf's law, and most public text is in the first language.
    """
    generator = np.random.default_rng(0)
    public_words, private_words = {}, {}
    for language, pages in languages.items():
        shuffled = [pages[index] for index in generator.permutation(len(pages))]
        boundary = math.ceil(_PUBLIC_PAGE_SHARE * len(pages))
        public_words[language] = _join_pages(shuffled[:boundary])
        private_words[language] = _join_pages(shuffled[boundary:])
    tokenizer = Tokenizer(_join_pages(public_words.values()), vocabulary_size)

    clients, public = [], []
    harmonic_sum = sum(1 / rank for rank in range(1, len(languages) + 1))
    for rank, language in enumerate(languages, start=1):
        token_count = _MAIN_PUBLIC_TOKENS if rank == 1 else _OTHER_PUBLIC_TOKENS
        public.append(_cut_sequences(tokenizer.encode_words(public_words[language])[:token_count]))
        sequences = _cut_sequences(tokenizer.encode_words(private_words[language]))
        client_count = round(_LANGUAGE_CLIENT_COUNT / rank / harmonic_sum)
        for parts in _cut_clients(sequences, client_count, generator):
            clients.append(ClientData(language, language, *parts))
    return clients, np.concatenate(public)


def pretrain_base(public: Sequences, architecture: Architecture) -> Vector:
    """Train a model on public, of which every twentieth sequence is validation data."""
    torch.manual_seed(0)
    vector = export_vector(architecture.create_model())
    training = np.delete(public, np.s_[::20], axis=0)
    rate = _PRETRAINING_RATES[architecture.name]
    return train_centrally(architecture, vector, training, public[::20], rate, seed=0)


def write_dataset(dataset: Dataset, directory: Path) -> None:
    """Write dataset as one file in directory."""
    directory.mkdir(parents=True, exist_ok=True)
    parts = [
        part
        for client in dataset.clients
        for part in (client.training, client.validation, client.test)
    ]
    np.savez(
        directory / _FILE_NAME,
        labels=json.dumps([(client.speaker, client.region) for client in dataset.clients]),
        sequences=np.concatenate(parts),
        offsets=np.cumsum([len(part) for part in parts]),
        public=dataset.public,
        architecture=json.dumps(astuple(dataset.architecture)),
        base=dataset.base,
    )


def read_dataset(directory: Path) -> Dataset:
    """Read the file of write_dataset."""
    with np.load(directory / _FILE_NAME) as arrays:
        parts = np.split(arrays["sequences"], arrays["offsets"])
        clients = [
            ClientData(speaker, region, *parts[3 * index : 3 * index + 3])
            for index, (speaker, region) in enumerate(json.loads(arrays["labels"].item()))
        ]
        architecture = Architecture(*json.loads(arrays["architecture"].item()))
        return Dataset(clients, arrays["public"], architecture, arrays["base"])


def _join_pages(pages: Iterable[Page]) -> list[str]:
    return [word for page in pages for word in page]


def _cut_sequences(tokens: list[int]) -> Sequences:
    row_length = SEQUENCE_LENGTH + 1
    token_count = len(tokens) - len(tokens) % row_length
    return np.array(tokens[:token_count], dtype=np.int64).reshape(-1, row_length)


def _cut_clients(
    sequences: Sequences, max_client_count: int, generator: np.random.Generator
) -> Iterator[list[Sequences]]:
    """Yield consecutive training, validation and test sequences. Sizes are log-uniform."""
    for _ in range(max_client_count):
        token_count = math.exp(
            generator.uniform(math.log(_MIN_TRAINING_TOKENS), math.log(_MAX_TRAINING_TOKENS))
        )
        training_count = round(token_count / SEQUENCE_LENGTH)
        offsets = np.cumsum([training_count, max(2, training_count // 5), _TEST_SEQUENCE_COUNT])
        if offsets[-1] <= len(sequences):
            *parts, sequences = np.split(sequences, offsets)
            yield parts
