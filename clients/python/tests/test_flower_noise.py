"""Unless a Flower client declares that it adds no noise, its signature reveals only a result."""

import numpy as np
import pytest
import torch

from acfl.flower import FlowerLearner, encode_task
from configurable_client import LEARNING_RATE, ConfigurableClient
from flower_factory import create_learner

NOISE_DEVIATION = 1e-3


def add_noise(array):
    return array + NOISE_DEVIATION * torch.randn(array.shape).numpy()


class RecordingClient(ConfigurableClient):
    """Passes each result of fit to record_result, and evaluates its training data without noise."""

    def create_optimizer(self):
        return torch.optim.SGD(self.module.parameters(), lr=LEARNING_RATE)

    def perturb_result(self, initial, trained):
        return trained

    def fit(self, arrays, config):
        trained, example_count, _ = super().fit(arrays, config)
        result = self.perturb_result(arrays, trained)
        self.record_result(result)
        return result, example_count, {}

    def record_result(self, result):
        pass

    def evaluate(self, arrays, config):
        tensors = dict(zip(self.module.state_dict(), map(torch.tensor, arrays), strict=True))
        inputs, labels = self.batches[0]
        logits = torch.func.functional_call(self.module, tensors, inputs)
        return torch.nn.functional.cross_entropy(logits, labels).item(), len(labels), {}


class OutputNoiseClient(RecordingClient):
    def perturb_result(self, initial, trained):
        return [add_noise(array) for array in trained]


class ClippingClient(OutputNoiseClient):
    def perturb_result(self, initial, trained):
        changes = [end - start for start, end in zip(initial, trained, strict=True)]
        factor = min(1, 0.01 / float(sum(np.sum(change**2) for change in changes)) ** 0.5)
        clipped = [start + factor * change for start, change in zip(initial, changes, strict=True)]
        return super().perturb_result(initial, clipped)


class GradientNoiseClient(RecordingClient):
    def take_step(self, optimizer, loss):
        loss.backward()
        for weight in self.module.parameters():
            weight.grad += NOISE_DEVIATION * torch.randn_like(weight)
        optimizer.step()


class ProportionalNoiseClient(RecordingClient):
    def take_step(self, optimizer, loss):
        loss.backward()
        for weight in self.module.parameters():
            weight.grad += weight.grad.norm() * torch.randn_like(weight)
        optimizer.step()


class SeededNoiseClient(OutputNoiseClient):
    def fit(self, arrays, config):
        torch.manual_seed(0)
        return super().fit(arrays, config)


class OtherFrameworkClient(RecordingClient):
    """Calls no backward, so its signature would be finite differences of evaluate."""

    def take_step(self, optimizer, loss):
        weights = list(self.module.parameters())
        for weight, gradient in zip(weights, torch.autograd.grad(loss, weights), strict=True):
            weight.data += 0.1 * torch.randn_like(weight) - LEARNING_RATE * gradient


class DecayingClient(RecordingClient):
    def take_step(self, optimizer, loss):
        loss.backward()
        with torch.no_grad():
            for weight in self.module.parameters():
                weight -= LEARNING_RATE * (weight.grad + 0.1 * weight)


class OwnMomentumClient(RecordingClient):
    """Has momentum from an earlier training in an optimizer of its own, as Keras does."""

    def __init__(self):
        super().__init__()
        self.momenta = {
            weight: 0.1 * torch.randn_like(weight) for weight in self.module.parameters()
        }

    def take_step(self, optimizer, loss):
        loss.backward()
        with torch.no_grad():
            for weight, momentum in self.momenta.items():
                momentum.mul_(0.9).add_(weight.grad)
                weight -= LEARNING_RATE * (momentum + 0.1 * weight)


class RegularizingClient(RecordingClient):
    def create_optimizer(self):
        return torch.optim.Adam(self.module.parameters(), lr=LEARNING_RATE, weight_decay=0.1)


class NormalizingClient(RecordingClient):
    """Divides by the norm of the gradient, so zero gradients make its result NaN."""

    def take_step(self, optimizer, loss):
        loss.backward()
        with torch.no_grad():
            for weight in self.module.parameters():
                weight -= LEARNING_RATE * weight.grad / weight.grad.norm()


@pytest.fixture
def reference(cluster):
    cluster.create_task(encode_task(ConfigurableClient().initial_arrays))
    return cluster.get_reference()


def test_signature_is_function_of_result_of_one_fit(reference):
    for client_type in (
        *(RecordingClient, OutputNoiseClient, ClippingClient, GradientNoiseClient),
        *(ProportionalNoiseClient, SeededNoiseClient, OtherFrameworkClient),
    ):
        client, results = client_type(), []
        client.record_result = results.append
        signature = create_learner(client).compute_signature(reference, {})
        (result,) = results
        sketch = reference.compute_signature(
            {name: reference.parameters[name] - result[int(name)] for name in "0123"}
        )
        np.testing.assert_allclose(signature, sketch / np.linalg.norm(sketch), rtol=0, atol=1e-5)


def test_stored_gradient_signature_is_not_sent_without_declaration(reference):
    learner = FlowerLearner(RecordingClient, adds_noise=True)
    losses = repr([learner.evaluate(reference.create_probe_model(seed), {}) for seed in range(2)])
    declared = FlowerLearner(RecordingClient, adds_noise=False).compute_fingerprint(reference, {})
    # Releases 0.3.0 and 0.3.1 stored signatures under the first two.
    assert learner.compute_fingerprint(reference, {}) not in (losses, f"2:{losses}", declared, None)


@pytest.mark.parametrize("batch_count", [1, 60])
def test_declared_signature_does_not_depend_on_optimizer(reference, batch_count):
    signatures = []
    for client_type in (
        *(RecordingClient, DecayingClient, RegularizingClient),
        *(OwnMomentumClient, NormalizingClient),
    ):
        learner = create_learner(client_type(), adds_noise=False)
        learner.client.batches = learner.client.batches[:1] * batch_count
        signatures.append(learner.compute_signature(reference, {}))
    np.testing.assert_allclose(signatures[1:], signatures[:1] * 4, atol=1e-6)
