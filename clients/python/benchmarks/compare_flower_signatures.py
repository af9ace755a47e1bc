"""Compares ways to get a signature from a NumPyClient, for journal/flower-signature.md.

Prints the distance between the mean signatures of one community's small and large clients,
divided by the distance between two communities. A good signature gives a value near 0.
It imports a test module, so run it with PYTHONPATH=clients/python/tests.
"""

import copy

import numpy as np
import torch

import acfl
from acfl._safetensors import encode_tensors
from acfl.flower import FlowerLearner
from test_flower import compute_finite_differences, create_client

SIGNATURE_SIZE = 64
CONFIG = {"lr": 0.02}


def create_reference(arrays):
    random = np.random.default_rng(1)
    tensors, schemas = {}, []
    for index, array in enumerate(arrays):
        schemas.append(acfl.TensorSchema(str(index), array.shape, True, ()))
        tensors[str(index)] = array
        tensors[f"__bucket__.{index}"] = random.integers(SIGNATURE_SIZE, size=array.shape)
        tensors[f"__weight__.{index}"] = random.choice(np.float32([-1, 1]), array.shape)
    task = acfl.Task("", tuple(schemas), SIGNATURE_SIZE, 1e6, {}, 0)
    return acfl.Reference(task, encode_tensors(tensors))


def compute_signatures(reference, numpy_client):
    learner = FlowerLearner(lambda: copy.copy(numpy_client), adds_noise=False)
    trained, example_count = learner.train(reference.parameters, CONFIG)
    delta = reference.compute_signature(
        {name: values - reference.parameters[name] for name, values in trained.items()}
    )
    recorded_gradient = learner.compute_signature(reference, CONFIG)
    relative_derivatives = compute_finite_differences(numpy_client, reference)
    loss = learner.evaluate(reference.parameters, CONFIG)
    direction = delta / np.linalg.norm(delta)
    return {
        "delta of fit": delta,
        "delta per example": delta / example_count,
        "delta of unit length": direction,
        "delta per square root of examples": delta / example_count**0.5,
        "direction times held-out slope": direction * (direction @ relative_derivatives),
        "finite differences of the loss": relative_derivatives * loss,
        "finite differences of its logarithm": relative_derivatives,
        "gradient recorded during fit": recorded_gradient,
    }


def compute_means(reference, community, client_count, example_count):
    clients = (create_client(community, example_count) for _ in range(client_count))
    samples = [compute_signatures(reference, client) for client in clients]
    return {name: np.mean([sample[name] for sample in samples], axis=0) for name in samples[0]}


if __name__ == "__main__":
    torch.manual_seed(1)
    reference = create_reference(create_client(0, 0).get_parameters({}))
    small = compute_means(reference, 0, 800, 50)
    large = compute_means(reference, 0, 20, 2000)
    other = compute_means(reference, 1, 20, 2000)
    for name in small:
        size_distance = np.linalg.norm(small[name] - large[name])
        print(f"{name:36} {size_distance / np.linalg.norm(other[name] - large[name]):.2f}")
