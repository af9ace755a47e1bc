"""A FlowerLearner for a test that inspects one client object."""

from itertools import chain, repeat
from types import SimpleNamespace

from acfl.flower import FlowerLearner


def create_learner(client, adds_noise=True):
    """Every further client of the learner's factory forwards its training to client."""
    clients = chain([client], repeat(SimpleNamespace(fit=client.fit)))
    return FlowerLearner(lambda: next(clients), adds_noise=adds_noise)
