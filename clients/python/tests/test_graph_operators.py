"""An exported graph computes and fails as PyTorch does, far from the example batch's values."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

import acfl
from acfl._graph import Mode
from acfl.torch import export_graph

LOWEST, HIGHEST = -(2**63), 2**63 - 1
LOGITS = [-1e4, -200, -80, -30, -18, -15, -1, -1e-9, 0, 1e-9, 1, 15, 18, 30, 80]
INTEGERS = [LOWEST, -(2**53) - 1, -(2**32) + 5, -7, -1, 1, 2**24 + 1, 2**31 + 5, 2**53 + 1, HIGHEST]

GRU = nn.GRU(3, 3).requires_grad_(False)

FLOAT_FUNCTIONS = {
    "logits": lambda x: functional.binary_cross_entropy_with_logits(x, x * 0, reduction="none"),
    "probabilities": lambda x: functional.binary_cross_entropy(
        x.sigmoid(), torch.ones_like(x), reduction="none"
    ),
    "logsigmoid": functional.logsigmoid,
    "softplus": functional.softplus,
    "logaddexp": lambda x: torch.logaddexp(2 * x, x),
    "log1p": lambda x: x.abs().log1p(),
    "epsilon": lambda x: (x.abs() + 1e-12).log(),
    "expm1": torch.expm1,
    "floor_divide": lambda x: x // 0.1,
    "remainder": lambda x: x % 0.3,
}
INTEGER_FUNCTIONS = {
    "floor": lambda x, y: torch.div(x, 3600, rounding_mode="floor"),
    "trunc": lambda x, y: torch.div(x.clamp(min=LOWEST + 1), y, rounding_mode="trunc"),
    "floor_divide": lambda x, y: x.clamp(min=LOWEST + 1) // y,
    "fmod": lambda x, y: x.fmod(1000003),
    "clamp": lambda x, y: x.clone().clamp_(0, 2**33),
    "minimum": torch.minimum,
    "sign": lambda x, y: x.sign(),
    "amax": lambda x, y: torch.stack([x, y], 1).amax(1),
}


class Scale(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(()))


def run_graph(graph, mode, module, *items):
    parameters = {name: tensor.numpy() for name, tensor in module.state_dict().items()}
    return next(graph.run_batches(mode, parameters, [[item.numpy() for item in items]]))[0]


def test_saturated_and_tiny_floats_keep_their_relative_precision():
    def compute_metrics(module, batch):
        return {name: function(batch) for name, function in FLOAT_FUNCTIONS.items()}

    def compute_losses(module, batch):
        return FLOAT_FUNCTIONS["logits"](batch * module.weight) + 1

    module = Scale()
    example = torch.tensor([0.5, -1])
    graph = acfl.Graph(export_graph(module, compute_losses, example, compute_metrics))
    for batch in torch.tensor(LOGITS)[:, None]:
        outputs = run_graph(graph, Mode.METRICS, module, batch)
        for name, function in FLOAT_FUNCTIONS.items():
            # PyTorch's own loss from logits has an absolute error.
            tolerances = {
                "rel": 1e-4,
                "abs": 1e-5 if name in ("logits", "probabilities") else 1e-36,
            }
            expected = pytest.approx(function(batch).item(), **tolerances)
            assert outputs[f"metric.{name}"][0] == expected, (name, batch)
        (expected,) = torch.autograd.grad(compute_losses(module, batch).sum(), module.weight)
        gradient = run_graph(graph, Mode.GRADIENTS, module, batch)["gradient.weight"]
        assert gradient == pytest.approx(expected.item(), rel=1e-4, abs=1e-30), batch


def test_integers_are_exact_over_their_whole_range():
    def compute_metrics(module, batch):
        x, y, expected = batch
        results = enumerate(INTEGER_FUNCTIONS.items())
        return {name: function(x, y) == expected[:, index] for index, (name, function) in results}

    def create_batch(values):
        x, y = torch.cartesian_prod(torch.tensor(values), torch.tensor(values)).T
        return x, y, torch.stack([function(x, y) for function in INTEGER_FUNCTIONS.values()], 1)

    module = Scale()
    content = export_graph(
        module,
        lambda module, batch: batch[0] * module.weight,
        create_batch([1, 2]),
        compute_metrics,
    )
    outputs = run_graph(acfl.Graph(content), Mode.METRICS, module, *create_batch(INTEGERS))
    for name in INTEGER_FUNCTIONS:
        np.testing.assert_array_equal(outputs[f"metric.{name}"], len(INTEGERS) ** 2, err_msg=name)


def test_graph_fails_where_pytorch_fails():
    def compute_losses(module, batch):
        token, label, column, category, divisor, probability, wrapped = batch.unbind(1)
        logits = module(token) + functional.one_hot(category, 3) + module.weight[wrapped]
        losses = functional.cross_entropy(logits, label, reduction="none") + 6 // divisor
        losses = losses + logits.gather(1, column[:, None])[:, 0]
        targets = torch.ones_like(losses)
        return losses + functional.binary_cross_entropy(probability / 2, targets, reduction="none")

    module, valid = nn.Embedding(5, 3), torch.tensor([[1, 1, 1, 1, 1, 1, -1]])
    graph = acfl.Graph(export_graph(module, compute_losses, valid))
    for index, value in [
        (0, -1),
        (0, 5),
        (1, -1),
        (1, 3),
        (2, -1),
        (3, -1),
        (3, 3),
        (4, 0),
        (5, 3),
    ]:
        batch = valid.clone()
        batch[0, index] = value
        with pytest.raises((IndexError, RuntimeError)):
            compute_losses(module, batch)
        with pytest.raises(ValueError, match="cannot run on a batch"):
            run_graph(graph, Mode.LOSS, module, batch)


def compute_packed_losses(module, batch):
    lengths = (batch != 0).sum(1)
    packed = nn.utils.rnn.pack_padded_sequence(module(batch), lengths, True, enforce_sorted=False)
    return GRU(packed)[1]


@pytest.mark.parametrize(
    ("options", "loss_function", "message"),
    [
        ({}, lambda module, batch: module(batch).logcumsumexp(1), "operator aten.logcumsumexp"),
        ({}, lambda module, batch: module(batch) * (2**batch)[..., None], "operator aten.pow"),
        ({"max_norm": 100}, lambda module, batch: module(batch), "operator aten.embedding_renorm"),
        ({}, lambda module, batch: module(batch) * (2 if batch.shape[0] > 50 else 1), "of 51 rows"),
        ({}, compute_packed_losses, r"rnn\.py.* cannot be traced"),
    ],
    ids=["float", "integer", "max_norm", "large batch", "packed sequence"],
)
def test_export_refuses_what_differs_beyond_the_example(options, loss_function, message):
    with pytest.raises(ValueError, match=message):
        export_graph(nn.Embedding(5, 3, **options), loss_function, torch.tensor([[1, 2], [3, 4]]))


def test_layer_with_two_names_is_exported_and_left_unchanged():
    layer = nn.Linear(2, 2)
    module, weight, batch = nn.Sequential(layer, nn.Tanh(), layer), layer.weight, torch.ones(3, 2)
    content = export_graph(module, lambda module, batch: module(batch).square().sum(1), batch)
    assert layer.weight is weight
    loss = run_graph(acfl.Graph(content), Mode.LOSS, module, batch)["loss_sum"]
    assert loss == pytest.approx(module(batch).square().sum().item(), rel=1e-5)


def compute_gelu_losses(module, batch):
    return (
        functional.gelu(module(batch)) + functional.gelu(module(batch), approximate="tanh")
    ).sum(2)


def compute_transposed_losses(module, batch):
    channels = module(batch).transpose(1, 2)
    normalized = functional.batch_norm(channels, torch.zeros(128), torch.ones(128)).transpose(1, 2)
    return module(normalized).square().sum(2)


@pytest.mark.parametrize("loss_function", [compute_gelu_losses, compute_transposed_losses])
def test_check_of_the_operators_accepts_models_of_realistic_size(loss_function):
    torch.manual_seed(0)
    module, batch = nn.Linear(128, 128), torch.randn(32, 64, 128)
    content = export_graph(module, loss_function, batch)
    loss = run_graph(acfl.Graph(content), Mode.LOSS, module, batch)["loss_sum"]
    assert loss == pytest.approx(loss_function(module, batch).sum().item(), rel=1e-4)


def test_check_of_the_operators_accepts_a_constant_result():
    module, batch = nn.Linear(512, 100), torch.randn(16, 512)
    content = export_graph(
        module,
        lambda module, batch: module(batch).logsumexp(1),
        batch,
        lambda module, batch: {"top": module(batch).amax(1)},
    )
    loss = run_graph(acfl.Graph(content), Mode.LOSS, module, batch)["loss_sum"]
    assert loss == pytest.approx(module(batch).logsumexp(1).sum().item(), rel=1e-4)
