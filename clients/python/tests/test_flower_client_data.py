"""A round keeps the changes that a Flower client's fit makes to its own data."""

import queue
import random

import numpy as np
import pytest
import torch

import acfl
from acfl.flower import FlowerLearner, encode_task
from configurable_client import LEARNING_RATE, ConfigurableClient

# The size of the model's first matrix, so that the labels resemble an optimizer's state.
ROW_COUNT = 12 * 16


class DataClient(ConfigurableClient):
    """Each fit calls update_data. The input and the label of each example are equal."""

    def __init__(self):
        super().__init__()
        self.learning_rate = LEARNING_RATE
        self.labels = np.arange(ROW_COUNT)
        self.inputs = np.stack([self.labels] * 2, axis=1)
        self.pending_labels = queue.Queue()
        for label in range(ROW_COUNT):
            self.pending_labels.put(label)

    def list_examples(self):
        return list(zip(self.inputs[:, 0], self.labels, strict=True))

    def create_optimizer(self):
        self.update_data()
        return torch.optim.SGD(self.module.parameters(), self.learning_rate)


class InPlaceShuffleClient(DataClient):
    def update_data(self):
        order = np.random.permutation(ROW_COUNT)
        self.inputs[:], self.labels[:] = self.inputs[order], self.labels[order]


class TextShuffleClient(DataClient):
    def __init__(self):
        super().__init__()
        self.texts = [str(label) for label in self.labels]

    def update_data(self):
        order = np.random.permutation(ROW_COUNT)
        self.texts, self.labels = [self.texts[index] for index in order], self.labels[order]
        self.learning_rate *= 0.99

    def list_examples(self):
        return list(zip(map(int, self.texts), self.labels, strict=True))


class SequenceShuffleClient(DataClient):
    def __init__(self):
        super().__init__()
        self.examples = [(np.full(2 + label % 3, label), label) for label in range(ROW_COUNT)]

    def update_data(self):
        random.shuffle(self.examples)
        self.learning_rate *= 0.99

    def list_examples(self):
        return [(sequence[0], label) for sequence, label in self.examples]


class ReplayBufferClient(DataClient):
    def __init__(self):
        super().__init__()
        self.buffer, self.row_count = np.zeros((1000, 2), int), 0

    def update_data(self):
        while not self.pending_labels.empty():
            self.buffer[self.row_count] = self.pending_labels.get()
            self.row_count += 1

    def list_examples(self):
        return list(map(tuple, self.buffer[: self.row_count]))


class RatingDictionaryClient(DataClient):
    def __init__(self):
        super().__init__()
        self.ratings = {}

    def update_data(self):
        while not self.pending_labels.empty():
            label = self.pending_labels.get()
            self.ratings[label] = label

    def list_examples(self):
        return list(self.ratings.items())


def run_rounds(cluster, app):
    cluster.create_task(encode_task(app.initial_arrays))
    client = acfl.Client(cluster, "device", None)
    for _ in range(2):
        acfl.run_round(client, FlowerLearner(app))


@pytest.mark.parametrize("client_type", DataClient.__subclasses__())
def test_round_keeps_data_that_fit_changes(cluster, client_type):
    app = client_type()
    run_rounds(cluster, app)
    assert sorted(app.list_examples()) == [(label, label) for label in range(ROW_COUNT)]


def test_round_repeats_no_value_of_fit_counter(cluster):
    fit_indices = []

    class CountingClient(DataClient):
        fit_count = 0

        def update_data(self):
            fit_indices.append(self.fit_count)
            self.fit_count += 1

    run_rounds(cluster, CountingClient())
    assert len(set(fit_indices)) == len(fit_indices) > 2
