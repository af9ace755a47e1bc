"""A GraphLearner on an exported graph computes what TorchLearner does on the module."""

from importlib import metadata

import numpy as np
import pytest
import torch
from packaging.requirements import Requirement
from torch import nn
from torch.nn import functional

import acfl
from acfl.torch import TorchLearner, encode_task, export_graph

VOCABULARY_SIZE, WIDTH = 11, 4


class TiedLstm(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, WIDTH, padding_idx=0)
        self.lstm = nn.LSTM(WIDTH, WIDTH, batch_first=True)
        self.head, self.unused = nn.Linear(WIDTH, VOCABULARY_SIZE), nn.Linear(1, 1)
        self.head.weight = self.embedding.weight
        self.register_buffer("step_count", torch.tensor(3))
        self.register_buffer("offset", torch.randn(WIDTH), persistent=False)

    def forward(self, tokens):
        return self.head(self.lstm(self.embedding(tokens) + self.offset)[0]).flatten(0, 1)


class MergingLora(nn.Module):
    """Like loralib's layers, it adds its adapter to the frozen weight in eval()."""

    def __init__(self):
        super().__init__()
        self.base = nn.Linear(WIDTH, VOCABULARY_SIZE).requires_grad_(False)
        self.down = nn.Parameter(torch.randn(2, WIDTH))
        self.up = nn.Parameter(torch.zeros(VOCABULARY_SIZE, 2))
        self.is_merged = False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.base.weight.data += (-1 if mode else 1) * (self.up @ self.down).detach()
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        return self.base(inputs) + (0 if self.is_merged else inputs @ self.down.T @ self.up.T)


def create_convolutions():
    layers = nn.Conv2d(2, 4, 2), nn.MaxPool2d(2), nn.Conv2d(4, 2, 3, 2, padding=1, groups=2)
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(8, VOCABULARY_SIZE))


def create_tokens(row_count):
    tokens, labels = torch.randint(VOCABULARY_SIZE, (2, row_count, 2))
    labels[::2, 1] = -100
    return {"inputs": tokens, "labels": labels}


def create_rows(row_count, shape=(WIDTH,)):
    inputs, labels = torch.randn(row_count, *shape), torch.randint(VOCABULARY_SIZE, (row_count,))
    return {"inputs": inputs, "labels": labels}


def compute_losses(module, batch):
    labels = batch["labels"].flatten()
    return functional.cross_entropy(module(batch["inputs"]), labels, reduction="none")


def convert_batches(batches):
    return [{key: tensor.numpy() for key, tensor in batch.items()} for batch in batches]


def assert_learners_agree(actual, expected, reference):
    config = {"learning_rate": 0.3, "epoch_count": 2}
    signatures = [learner.compute_signature(reference, config) for learner in (actual, expected)]
    np.testing.assert_allclose(*signatures, atol=1e-4 * np.abs(signatures[1]).max())
    trained, example_count = actual.train(reference.parameters, config)
    expected_trained, expected_count = expected.train(reference.parameters, config)
    assert example_count == expected_count
    assert trained.keys() == expected_trained.keys()
    for name, values in trained.items():
        np.testing.assert_allclose(values, expected_trained[name], atol=1e-5, err_msg=name)
    for method in ("evaluate", "evaluate_all_data"):
        losses = [getattr(learner, method)(trained, config) for learner in (actual, expected)]
        assert losses[0] == pytest.approx(losses[1], rel=1e-5)


@pytest.fixture(scope="module")
def lora_graph():
    return export_graph(MergingLora().eval(), compute_losses, create_rows(1))


@pytest.mark.parametrize(
    ("create_module", "create_batch"),
    [
        (TiedLstm, create_tokens),
        (MergingLora, create_rows),
        (create_convolutions, lambda row_count: create_rows(row_count, (2, 9, 9))),
    ],
    ids=["lstm", "lora", "convolutions"],
)
def test_graph_learner_matches_torch_learner(cluster, create_module, create_batch):
    torch.manual_seed(0)
    module = create_module()
    content = export_graph(module, compute_losses, create_batch(4))
    cluster.create_task(encode_task(module, graph=content))
    training, held_out = [create_batch(count) for count in (4, 7, 1)], [create_batch(3)]
    expected = TorchLearner(module, compute_losses, training, held_out)
    actual = acfl.GraphLearner(
        acfl.Graph(acfl.Client(cluster, "device", None).get_graph()),
        convert_batches([*training, create_batch(0)]),
        convert_batches(held_out),
    )
    assert_learners_agree(actual, expected, cluster.get_reference())


def test_example_with_zero_loss_is_counted_but_padding_is_not(lora_graph):
    parameters = {name: tensor.numpy() for name, tensor in MergingLora().state_dict().items()}
    parameters["base.bias"][0] = 1000
    batch = {"inputs": np.zeros((3, WIDTH)), "labels": np.array([0, 0, -100])}
    padding = {"inputs": np.zeros((1, WIDTH)), "labels": np.array([-100])}
    learner = acfl.GraphLearner(acfl.Graph(lora_graph), [batch, padding], [padding])
    assert learner.train(parameters, {})[1] == 2
    assert learner.evaluate_all_data(parameters, {}) == 0
    assert learner.evaluate(parameters, {}) is None


def test_graph_is_valid_onnx_without_source_paths(lora_graph):
    # test_external_tensors.py imports this module in an environment without onnx.
    import onnx

    onnx.checker.check_model(lora_graph)
    assert b".py" not in lora_graph


@pytest.mark.parametrize(
    ("batch", "message"),
    [
        (np.zeros((1, WIDTH)), r"keys \['0'\], expected \['inputs', 'labels'\]"),
        ({"inputs": np.zeros((2, WIDTH)), "labels": [0]}, "expected equal row counts"),
        ({"inputs": np.zeros((1, 9)), "labels": [0]}, "dimensions for input: batch.inputs"),
        ({"inputs": np.zeros((1, WIDTH)), "labels": [0.5]}, "Unexpected input data type"),
    ],
)
def test_malformed_batch_is_refused(lora_graph, batch, message):
    parameters = {name: tensor.numpy() for name, tensor in MergingLora().state_dict().items()}
    with pytest.raises(ValueError, match=message):
        acfl.GraphLearner(acfl.Graph(lora_graph), [batch]).train(parameters, {})


@pytest.mark.parametrize(
    ("loss_function", "message"),
    [
        (lambda module, batch: module(batch).lgamma(), r"operator \w+\.lgamma"),
        (lambda module, batch: module(batch) if batch.sum() > 0 else 0, r"batch\.sum\(\) > 0"),
        (lambda module, batch: module(batch) * (2 if batch.shape[0] > 1 else 1), "of 1 rows"),
        (lambda module, batch: module(batch).mean(), "returned a scalar"),
    ],
    ids=["operator", "branch on values", "branch on rows", "scalar"],
)
def test_export_names_the_cause_of_a_failure(loss_function, message):
    with pytest.raises(ValueError, match=message):
        export_graph(nn.Linear(2, 1), loss_function, torch.randn(3, 2))


@pytest.mark.parametrize("error_type", [AttributeError, torch.onnx.OnnxExporterError])
def test_export_names_the_versions_of_a_broken_exporter(monkeypatch, error_type):
    def raise_error(*_, **__):
        raise error_type("module 'onnx_ir' has no attribute 'schemas'")

    monkeypatch.setattr(torch.onnx, "export", raise_error)
    with pytest.raises(ImportError, match=r"PyTorch \d.* onnxscript \d.* onnx-ir \d"):
        export_graph(nn.Linear(2, 1), lambda module, batch: module(batch), torch.randn(3, 2))


def test_export_extra_requires_the_tested_versions():
    names = []
    for requirement in map(Requirement, metadata.requires("acfl")):
        if requirement.marker and requirement.marker.evaluate({"extra": "export"}):
            names.append(requirement.name)
            # conda-forge's onnxscript has the suffix ".dev".
            version = metadata.version(requirement.name)
            assert requirement.specifier.contains(version, prereleases=True), requirement
    assert {"onnx-ir", "onnxscript", "torch"} <= set(names)


def test_export_refuses_running_statistics():
    module = nn.Sequential(nn.Linear(WIDTH, VOCABULARY_SIZE), nn.BatchNorm1d(VOCABULARY_SIZE))
    with pytest.raises(ValueError, match=r"running statistics of \['1'\]"):
        export_graph(module.eval(), compute_losses, create_rows(2))


def test_task_without_graph_is_an_error(cluster):
    cluster.create_task(encode_task(MergingLora()))
    with pytest.raises(acfl.AcflError, match="the task has no graph"):
        acfl.Client(cluster, "device", None).get_graph()
