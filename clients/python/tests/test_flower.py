"""acfl.flower against a real node, with a client written as Flower's tutorials write one."""

import numpy as np
import pytest
import torch
from torch import nn

import acfl
from acfl._safetensors import decode_tensors
from acfl.flower import encode_task
from flower_factory import create_learner


def generate_examples(community, example_count):
    """Return inputs and labels. Each community labels by another set of features."""
    inputs = torch.randn(example_count, 12)
    return inputs, inputs[:, 4 * community : 4 * community + 4].argmax(1)


class TutorialClient:
    """Trains with AdamW, returns views of its tensors, and sums its loss over batches."""

    def __init__(self, training_examples, held_out_examples):
        self.module = nn.Sequential(nn.Linear(12, 16), nn.Tanh(), nn.Linear(16, 4))
        self.training_examples = training_examples
        self.held_out_examples = held_out_examples
        self.fit_count = 0

    def get_parameters(self, config):
        return [tensor.numpy() for tensor in self.module.state_dict().values()]

    def set_parameters(self, parameters):
        tensors = map(torch.from_numpy, parameters)
        self.module.load_state_dict(dict(zip(self.module.state_dict(), tensors, strict=True)))

    def compute_batch_losses(self, examples):
        for inputs, labels in zip(*(tensor.split(50) for tensor in examples), strict=True):
            yield nn.functional.cross_entropy(self.module(inputs), labels)

    def fit(self, parameters, config):
        self.fit_count += 1
        self.set_parameters(parameters)
        optimizer = torch.optim.AdamW(self.module.parameters(), lr=config["lr"], weight_decay=0.1)
        for loss in self.compute_batch_losses(self.training_examples):
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
        return self.get_parameters(config), len(self.training_examples[0]), {}

    def evaluate(self, parameters, config):
        self.set_parameters(parameters)
        with torch.no_grad():
            loss = sum(loss.item() for loss in self.compute_batch_losses(self.held_out_examples))
        return loss, len(self.held_out_examples[0]), {}


def create_client(community, example_count):
    return TutorialClient(*(generate_examples(community, example_count) for _ in range(2)))


@pytest.fixture
def reference(cluster):
    torch.manual_seed(1)
    arrays = create_client(0, 0).get_parameters({})
    cluster.create_task(encode_task(arrays, signature_size=64, client_config={"lr": 0.02}))
    return cluster.get_reference()


def compute_signature(numpy_client, reference):
    return create_learner(numpy_client, adds_noise=False).compute_signature(reference, {"lr": 0.02})


def compute_finite_differences(numpy_client, reference):
    """Compute the signature as if the client did not use PyTorch."""
    numpy_client.fit = lambda parameters, config: (parameters, 1, {})
    return compute_signature(numpy_client, reference)


def compute_exact_signature(numpy_client, examples, reference):
    numpy_client.set_parameters([values.copy() for values in reference.parameters.values()])
    numpy_client.module.zero_grad()
    sum(numpy_client.compute_batch_losses(examples)).log().backward()
    return reference.compute_signature(
        {str(index): tensor.grad for index, tensor in enumerate(numpy_client.module.parameters())}
    )


def test_signature_is_gradient_of_training_data(cluster):
    torch.manual_seed(1)
    numpy_client = TutorialClient(generate_examples(0, 500), generate_examples(1, 10))
    # The two LayerNorms have equal arrays.
    numpy_client.module[1] = nn.Sequential(nn.LayerNorm(16), nn.Tanh(), nn.LayerNorm(16))
    cluster.create_task(encode_task(numpy_client.get_parameters({})))
    reference = cluster.get_reference()
    signature = compute_signature(numpy_client, reference)
    expected = compute_exact_signature(numpy_client, numpy_client.training_examples, reference)
    assert np.linalg.norm(signature - expected) < 1e-3 * np.linalg.norm(expected)


def test_finite_differences_match_gradient_of_held_out_data(reference):
    numpy_client = create_client(0, 200)
    signature = compute_finite_differences(numpy_client, reference)
    expected = compute_exact_signature(numpy_client, numpy_client.held_out_examples, reference)
    assert np.linalg.norm(signature - expected) < 0.05 * np.linalg.norm(expected)


def test_finite_differences_keep_variance_positive(cluster):
    cluster.create_task(encode_task([np.zeros(32), np.repeat([1e-6, 1], 16)]))
    numpy_client = create_client(0, 0)
    numpy_client.evaluate = lambda arrays, config: (np.sqrt(arrays[1]).sum(), 1, {})
    assert 0 < np.abs(compute_finite_differences(numpy_client, cluster.get_reference())).sum() < 1


@pytest.mark.parametrize("method", [compute_signature, compute_finite_differences])
def test_signature_does_not_depend_on_amount_of_data(reference, method):
    def compute_mean_signature(community, client_count, example_count):
        clients = (create_client(community, example_count) for _ in range(client_count))
        return np.mean([method(client, reference) for client in clients], axis=0)

    small_clients = compute_mean_signature(0, 80, 50)
    large_clients = compute_mean_signature(0, 2, 2000)
    other_community = compute_mean_signature(1, 2, 2000)
    size_distance = np.linalg.norm(small_clients - large_clients)
    assert size_distance < 0.15 * np.linalg.norm(other_community - large_clients)


def test_signature_is_recomputed_only_for_new_data(cluster):
    torch.manual_seed(1)
    numpy_client = create_client(0, 50)
    # A model of zeros has the same loss on the old and the new data.
    arrays = [0 * array for array in numpy_client.get_parameters({})]
    cluster.create_task(encode_task(arrays, client_config={"lr": 0.02}))
    client = acfl.Client(cluster, "device", None)
    fit_counts = []
    for examples in [generate_examples(0, 50)] * 2 + [generate_examples(1, 50)]:
        numpy_client.held_out_examples, numpy_client.fit_count = examples, 0
        acfl.run_round(client, create_learner(numpy_client))
        fit_counts.append(numpy_client.fit_count)
    assert fit_counts == [3, 2, 3]


def test_client_without_evaluate_or_pytorch_trains(cluster, reference, monkeypatch):
    monkeypatch.setattr("acfl._torch_recorder.record_log_loss_gradient", lambda *_, **__: None)
    clients = [create_client(community, 500) for community in (0, 0, 1)] + [create_client(0, 0)]
    for numpy_client in clients:
        numpy_client.evaluate = lambda parameters, config: (0.0, 0, {})
    first, same, other, empty = (compute_signature(client, reference) for client in clients)
    assert np.linalg.norm(first - same) < np.linalg.norm(first - other) / 1.5
    assert empty is None
    result = acfl.run_round(acfl.Client(cluster, "device", None), create_learner(clients[0]))
    assert result.receipt.sequence == 1


def test_random_evaluation_is_rejected(reference):
    numpy_client = create_client(0, 50)
    numpy_client.module[1] = nn.Dropout()
    with pytest.raises(ValueError, match="turn off dropout"):
        compute_finite_differences(numpy_client, reference)


def test_adam_is_prepared_only_inside_learner(reference):
    numpy_client = create_client(0, 50)
    start = reference.parameters["0"].copy()
    trained, _ = create_learner(numpy_client).train(reference.parameters, {"lr": 0.02})
    plain, _, _ = numpy_client.fit(list(reference.parameters.values()), {"lr": 0.02})
    # The first step of plain Adam moves every element by the learning rate.
    assert np.abs(plain[0] - start).min() > 0.019
    assert 0.005 < np.median(np.abs(trained["0"] - start)) < 0.015


def test_round_uploads_result_of_fit(cluster, reference):
    learner = create_learner(create_client(0, 500))
    result = acfl.run_round(acfl.Client(cluster, "device", None), learner)
    assert result.receipt.sequence == 1
    assert result.losses["fine_tuned"] < result.losses["served"]
    assert learner.evaluate(result.parameters, {}) == min(result.losses.values())


@pytest.mark.parametrize(
    "arrays",
    [
        [np.ones(2), np.array([-0.7, 0.2]), np.array(0)],
        [np.ones(2), np.zeros(2), np.zeros(2), np.full(2, 0.25)],
    ],
    ids=["batch_norm_without_statistics", "weights_that_resemble_batch_norm"],
)
def test_weight_is_never_treated_as_variance(cluster, arrays):
    task = cluster.create_task(encode_task(arrays))
    name = [schema.name for schema in task.tensors if schema.trainable][-1]
    clients = [acfl.Client(cluster, str(index), None) for index in range(20)]
    signature = np.ones(task.signature_size)
    for _ in range(3):
        for client in clients:
            assignment = client.check_in(signature)
            client.upload(assignment, {**assignment.parameters, name: np.array([-0.8, 0.2])}, 1)
        cluster.flush()
    assert clients[0].check_in(signature).parameters[name][0] < -0.5


@pytest.mark.parametrize(
    "last_arrays", [[np.array(0)], [], [np.zeros(3)]], ids=["pytorch", "keras", "keras_with_prelu"]
)
def test_served_variance_stays_between_initial_and_reported_values(cluster, proxy, last_arrays):
    arrays = [tensor.numpy() for tensor in nn.BatchNorm1d(3).state_dict().values()]
    task = cluster.create_task(encode_task(arrays[:4] + last_arrays))
    signature = np.ones(task.signature_size)
    proxied_cluster = acfl.Cluster(proxy.url)
    clients = [acfl.Client(proxied_cluster, str(index), None) for index in range(20)]
    for _ in range(3):
        assignments = [client.check_in(signature) for client in clients]
        for client, assignment in zip(clients, assignments, strict=True):
            client.upload(assignment, {**assignment.parameters, "3": np.full(3, 0.05)}, 1)
        assert decode_tensors(proxy.requests[-1].content)[0]["3"].dtype == np.float32
        cluster.flush()
        variance = clients[0].check_in(signature).parameters["3"]
        assert np.all((variance > 0.049) & (variance < 1))
