"""The signature of a Flower client that adds noise reveals only the result of its fit."""

import sys

import numpy as np
import pytest
import torch

import acfl
from acfl.flower import FlowerLearner, encode_task
from configurable_client import LEARNING_RATE, ConfigurableClient
from known_issue import expect_failure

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


class SeededGeneratorClient(OutputNoiseClient):
    def perturb_result(self, initial, trained):
        # The same noise in each call, as from a seed that is set for each round.
        random = np.random.default_rng(0)
        return [array + random.normal(0, NOISE_DEVIATION, array.shape) for array in trained]


class SeededClippingClient(ClippingClient, SeededGeneratorClient):
    pass


class GradientNoiseClient(RecordingClient):
    def take_step(self, optimizer, loss):
        loss.backward()
        for weight in self.module.parameters():
            weight.grad += NOISE_DEVIATION * torch.randn_like(weight)
        optimizer.step()


class WeightNoiseClient(RecordingClient):
    def take_step(self, optimizer, loss):
        super().take_step(optimizer, loss)
        with torch.no_grad():
            for weight in self.module.parameters():
                weight += NOISE_DEVIATION * torch.randn_like(weight)


class NoisyOptimizerClient(RecordingClient):
    def create_optimizer(self):
        class NoisyOptimizer(torch.optim.SGD):
            def step(self):
                super().step()
                for weight in self.param_groups[0]["params"]:
                    weight.data += NOISE_DEVIATION * torch.randn_like(weight)

        return NoisyOptimizer(self.module.parameters(), lr=LEARNING_RATE)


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

    def __init__(self, noise_deviation=0.0):
        super().__init__()
        self.noise_deviation = noise_deviation
        self.momenta = {
            weight: 0.1 * torch.randn_like(weight) for weight in self.module.parameters()
        }

    def take_step(self, optimizer, loss):
        loss.backward()
        with torch.no_grad():
            for weight, momentum in self.momenta.items():
                noise = self.noise_deviation * torch.randn_like(weight)
                momentum.mul_(0.9).add_(weight.grad + noise)
                weight -= LEARNING_RATE * (momentum + 0.1 * weight)


class NoisyMomentumClient(OwnMomentumClient):
    def __init__(self):
        super().__init__(noise_deviation=0.01)


class NormalizingClient(RecordingClient):
    """Divides by the norm of the gradient, so zero gradients make its result NaN."""

    def take_step(self, optimizer, loss):
        loss.backward()
        with torch.no_grad():
            for weight in self.module.parameters():
                weight -= LEARNING_RATE * weight.grad / weight.grad.norm()


class NormalizingNoiseClient(NormalizingClient, OutputNoiseClient):
    pass


class QuantizingClient(RecordingClient):
    def perturb_result(self, initial, trained):
        return [np.round(array * 64) / 64 for array in trained]


class StochasticRoundingClient(RecordingClient):
    def perturb_result(self, initial, trained):
        return [np.floor(array * 64 + torch.rand(array.shape).numpy()) / 64 for array in trained]


class ErrorFeedbackClient(RecordingClient):
    errors = (0, 0, 0, 0)

    def perturb_result(self, initial, trained):
        targets = [array + error for array, error in zip(trained, self.errors, strict=True)]
        result = [np.round(array * 64) / 64 for array in targets]
        self.errors = [target - array for target, array in zip(targets, result, strict=True)]
        return result


class DeltaClient(RecordingClient):
    """Passes the concatenated deltas of all arrays to transform_delta."""

    def perturb_result(self, initial, trained):
        start, end = (np.concatenate(arrays, axis=None) for arrays in (initial, trained))
        offsets = np.cumsum([array.size for array in initial])[:-1]
        parts = np.split(start + self.transform_delta(end - start), offsets)
        return [part.reshape(array.shape) for part, array in zip(parts, initial, strict=True)]


class OwnAdaptiveClient(RecordingClient):
    """Keeps the state of an RMSprop of its own, with L2 regularization."""

    def __init__(self):
        super().__init__()
        self.squares = {weight: torch.rand_like(weight) for weight in self.module.parameters()}

    def take_step(self, optimizer, loss):
        loss.backward()
        with torch.no_grad():
            for weight, square in self.squares.items():
                gradient = weight.grad + 0.1 * weight
                weight -= gradient / (square.lerp_(gradient.square(), 0.1).sqrt() + 1e-8)


class RegularizingClient(RecordingClient):
    def create_optimizer(self):
        return torch.optim.Adam(self.module.parameters(), lr=LEARNING_RATE, weight_decay=0.1)


@pytest.fixture
def reference(cluster):
    cluster.create_task(encode_task(ConfigurableClient().initial_arrays))
    return cluster.get_reference()


def assert_signature_of_result(reference, client, adds_noise=None):
    results = []
    client.record_result = results.append
    signature = FlowerLearner(client, adds_noise=adds_noise).compute_signature(reference, {})
    sketch = reference.compute_signature(
        {name: reference.parameters[name] - results[-1][int(name)] for name in "0123"}
    )
    assert np.allclose(signature, sketch / np.linalg.norm(sketch), rtol=0, atol=1e-5), (
        f"the signature bypasses the noise of {type(client).__name__}"
    )


def test_signature_is_function_of_noisy_result(reference):
    for client_type in (
        *(OutputNoiseClient, ClippingClient, SeededClippingClient, GradientNoiseClient),
        *(WeightNoiseClient, NoisyOptimizerClient, NoisyMomentumClient, NormalizingNoiseClient),
    ):
        assert_signature_of_result(reference, client_type())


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


class SignNoiseClient(OutputNoiseClient):
    def perturb_result(self, initial, trained):
        noisy = super().perturb_result(initial, trained)
        return [
            start + np.float32(0.1) * np.sign(end - start)
            for start, end in zip(initial, noisy, strict=True)
        ]


class SeededOtherFrameworkClient(OtherFrameworkClient):
    def fit(self, arrays, config):
        torch.manual_seed(0)
        return super().fit(arrays, config)


class ClampedNoiseClient(DeltaClient):
    def transform_delta(self, delta):
        return np.clip(add_noise(delta), -NOISE_DEVIATION / 5, NOISE_DEVIATION / 5)


class TernaryNoiseClient(DeltaClient):
    def transform_delta(self, delta):
        noisy = add_noise(delta)
        scale = np.abs(noisy).max()
        return scale * np.floor(noisy / scale + torch.rand(delta.shape).numpy())


class RandomizedResponseClient(DeltaClient):
    def transform_delta(self, delta):
        return np.sign(delta + torch.rand(delta.shape).numpy() - 0.5)


class NonzeroDeltaNoiseClient(DeltaClient):
    def transform_delta(self, delta):
        return add_noise(delta) if delta.any() else delta


class SparsifiedNoiseClient(DeltaClient):
    def transform_delta(self, delta):
        noisy = add_noise(delta)
        return noisy * (np.abs(noisy) >= np.quantile(np.abs(noisy), 0.9))


class RoundScheduleClient(RecordingClient):
    round_count = 0

    def create_optimizer(self):
        self.round_count += 1
        rate = LEARNING_RATE * (2 + np.cos(self.round_count))
        return torch.optim.SGD(self.module.parameters(), rate, momentum=0.9, weight_decay=0.01)


class CounterSeedClient(RoundScheduleClient, DeltaClient):
    def transform_delta(self, delta):
        random = np.random.RandomState(self.round_count)
        return delta + np.float32(random.normal(0, NOISE_DEVIATION, delta.shape))


class EarlyStoppingClient(GradientNoiseClient):
    def perturb_result(self, initial, trained):
        gain = self.evaluate(initial, {})[0] - self.evaluate(trained, {})[0]
        return trained if gain > 1e-3 else initial


class RandomMaskClient(DeltaClient):
    def transform_delta(self, delta):
        return delta * (torch.rand(delta.shape).numpy() < 0.5)


class ConstantSeedClient(DeltaClient):
    def transform_delta(self, delta):
        return delta + np.random.RandomState(0).normal(0, NOISE_DEVIATION, delta.shape)


@pytest.mark.parametrize("client_type", [CounterSeedClient, EarlyStoppingClient])
def test_noise_is_detected_despite_schedule_or_early_stopping(reference, client_type):
    assert_signature_of_result(reference, client_type())


@pytest.mark.parametrize(
    "adds_noise", [True, pytest.param(None, marks=expect_failure("^the signature bypasses"))]
)
@pytest.mark.parametrize(
    "client_type",
    [
        *(ProportionalNoiseClient, SeededNoiseClient, OtherFrameworkClient, SignNoiseClient),
        *(SeededGeneratorClient, SeededOtherFrameworkClient, ClampedNoiseClient),
        *(TernaryNoiseClient, RandomizedResponseClient, NonzeroDeltaNoiseClient),
        *(SparsifiedNoiseClient, ConstantSeedClient),
    ],
)
def test_undetected_noise_is_not_bypassed(reference, client_type, adds_noise):
    assert_signature_of_result(reference, client_type(), adds_noise)


def test_stored_signature_is_not_sent_once_noise_is_declared(reference):
    learners = (FlowerLearner(RecordingClient(), adds_noise=value) for value in (None, True, False))
    assert len({learner.compute_fingerprint(reference, {}) for learner in learners}) == 3


def test_dropout_and_augmentation_are_not_noise(reference):
    class AugmentingClient(RegularizingClient):
        def compute_logits(self, inputs):
            inputs = inputs + 0.01 * torch.randn_like(inputs)
            return self.module(torch.nn.functional.dropout(inputs, 0.01))

    expected = FlowerLearner(RecordingClient()).compute_signature(reference, {})
    actual = FlowerLearner(AugmentingClient()).compute_signature(reference, {})
    assert np.linalg.norm(actual - expected) < 0.1 * np.linalg.norm(expected)


@pytest.mark.parametrize("batch_count", [1, 240])
def test_weight_decay_and_momentum_are_not_noise(reference, batch_count):
    signatures = []
    for client in (RecordingClient(), DecayingClient(), RegularizingClient(), OwnMomentumClient()):
        client.batches = client.batches[:1] * batch_count
        signatures.append(FlowerLearner(client).compute_signature(reference, {}))
    np.testing.assert_allclose(signatures[1:], signatures[:1] * 3, atol=1e-6)


def test_signature_that_0_3_0_stored_is_not_sent(cluster, reference):
    learner, client = FlowerLearner(OutputNoiseClient()), acfl.Client(cluster, "device", None)
    losses = [learner.evaluate(reference.create_probe_model(seed), {}) for seed in range(2)]
    client.save_signature(repr(losses), np.ones(reference.signature_size))
    assert client.load_signature(learner.compute_fingerprint(reference, {})) is None


@pytest.mark.parametrize(
    "client_type",
    [
        NormalizingClient,
        QuantizingClient,
        StochasticRoundingClient,
        RandomMaskClient,
        RoundScheduleClient,
        ErrorFeedbackClient,
        OwnAdaptiveClient,
    ],
)
def test_compression_and_own_optimizers_are_not_noise(reference, client_type):
    expected = FlowerLearner(RecordingClient()).compute_signature(reference, {})
    actual = FlowerLearner(client_type()).compute_signature(reference, {})
    np.testing.assert_allclose(actual, expected, atol=1e-6)


@pytest.mark.parametrize("is_torch_imported", [False, True])
def test_random_minibatches_are_not_noise(reference, monkeypatch, is_torch_imported):
    random, batches = np.random.default_rng(0), []
    examples = random.normal(size=(100, *reference.parameters["0"].shape))

    class SamplingClient:
        def fit(self, arrays, config):
            batches.append(random.choice(examples, 4))
            return [arrays[0] + 0.1 * (batches[-1].mean(0) - arrays[0]), *arrays[1:]], 4, {}

        def evaluate(self, arrays, config):
            return np.mean((arrays[0] - examples) ** 2), len(examples), {}

    if not is_torch_imported:
        monkeypatch.delitem(sys.modules, "torch")
    expected = FlowerLearner(SamplingClient(), adds_noise=False).compute_signature(reference, {})
    batches.clear()
    actual = FlowerLearner(SamplingClient()).compute_signature(reference, {})
    np.testing.assert_array_equal(actual, expected)
    # One training shows that the client calls no backward.
    assert len(batches) == int(is_torch_imported)


class WeightRoundingClient(RecordingClient):
    def take_step(self, optimizer, loss):
        super().take_step(optimizer, loss)
        for weight in self.module.parameters():
            weight.data = (weight.data * 2**14 + torch.rand_like(weight)).floor() / 2**14


class GradientRoundingClient(RecordingClient):
    def take_step(self, optimizer, loss):
        loss.backward()
        for weight in self.module.parameters():
            weight.grad = (weight.grad * 2**10 + torch.rand_like(weight)).floor() / 2**10
        optimizer.step()


@pytest.mark.parametrize("client_type", [WeightRoundingClient, GradientRoundingClient])
def test_stochastic_rounding_in_each_step_is_not_noise(reference, client_type):
    expected = FlowerLearner(client_type(), adds_noise=False).compute_signature(reference, {})
    actual = FlowerLearner(client_type()).compute_signature(reference, {})
    assert np.allclose(actual, expected, rtol=0, atol=1e-3), "the rounding counts as noise"


def compress_to_sign(delta):
    return np.sign(delta) * np.abs(delta).mean()


def compress_to_two_bits(delta):
    scale = np.ptp(delta) / 3
    return delta.min() + scale * np.round((delta - delta.min()) / scale)


def compress_to_low_rank(delta):
    left, singular_values, right = np.linalg.svd(delta.reshape(12, -1))
    return (left[:, :2] * singular_values[:2] @ right[:2]).ravel()


def compress_first_matrix_by_power_iteration(delta):
    matrix = delta[: 16 * 12].reshape(16, 12)
    basis, _ = np.linalg.qr(matrix @ torch.randn(12, 2).numpy())
    return np.concatenate([basis @ basis.T @ matrix, delta[matrix.size :]], axis=None)


@pytest.mark.parametrize("position", ["before", "after", "other_tensors"])
def test_noise_is_detected_despite_low_rank_compression(reference, position):
    class NoisyResidualClient(DeltaClient):
        residual = np.random.default_rng(0).normal(0, NOISE_DEVIATION, 276)

        def transform_delta(self, delta):
            target = self.residual + (add_noise(delta) if position == "before" else delta)
            compressed = compress_first_matrix_by_power_iteration(target)
            self.residual = target - compressed
            if position == "other_tensors":
                compressed[16 * 12 :] += 0.01 * add_noise(np.zeros(276 - 16 * 12))
            return add_noise(compressed) if position == "after" else compressed

    assert_signature_of_result(reference, NoisyResidualClient())


def test_noise_before_svd_with_error_feedback_is_detected(reference):
    random = np.random.default_rng(0)

    class NoisyResidualClient(DeltaClient):
        # The residual of many earlier rounds is much larger than the noise of one.
        residual = random.normal(0, 100 * NOISE_DEVIATION, 276)

        def transform_delta(self, delta):
            target = self.residual + delta + random.normal(0, NOISE_DEVIATION / 10, delta.shape)
            compressed = compress_to_low_rank(target)
            self.residual = target - compressed
            return compressed

    assert_signature_of_result(reference, NoisyResidualClient())


@pytest.mark.parametrize(
    ("compress_delta", "adds_noise"),
    [
        (compress_to_sign, None),
        (compress_to_two_bits, None),
        (compress_to_low_rank, False),
        pytest.param(compress_to_low_rank, None, marks=expect_failure("^the residual counts")),
    ],
)
def test_residual_of_error_feedback_is_not_noise(reference, compress_delta, adds_noise):
    class ResidualClient(DeltaClient):
        residual = None

        def transform_delta(self, delta):
            # The initial residual stands for that of earlier rounds.
            target = add_noise(delta) if self.residual is None else delta + self.residual
            compressed = compress_delta(target)
            self.residual = target - compressed
            return compressed

    expected = FlowerLearner(RecordingClient()).compute_signature(reference, {})
    actual = FlowerLearner(ResidualClient(), adds_noise=adds_noise).compute_signature(reference, {})
    assert np.allclose(actual, expected, rtol=0, atol=1e-6), "the residual counts as noise"


def test_residual_outside_client_is_not_noise(reference):
    residuals = [0]

    class ResidualClient(DeltaClient):
        def transform_delta(self, delta):
            compressed = compress_to_sign(delta + residuals[0])
            residuals[0] += delta - compressed
            return compressed

    expected = FlowerLearner(RecordingClient()).compute_signature(reference, {})
    client = ResidualClient()
    client.fit(client.initial_arrays, {})
    actual = FlowerLearner(client).compute_signature(reference, {})
    assert np.allclose(actual, expected, rtol=0, atol=1e-6), "the residual counts as noise"


def test_detection_does_not_train_personal_weight_that_fit_saves(reference):
    storage = [torch.ones(4)]

    class PersonalClient(RecordingClient):
        def create_optimizer(self):
            self.bias = torch.nn.Parameter(storage[-1].clone())
            return torch.optim.AdamW([*self.module.parameters(), self.bias], LEARNING_RATE)

        def compute_logits(self, inputs):
            return self.module(inputs) + self.bias

        def record_result(self, result):
            storage.append(self.bias.detach().clone())

    FlowerLearner(PersonalClient()).compute_signature(reference, {})
    assert storage[-1].tolist() == [1] * 4
