"""An exported graph equals PyTorch on batches unlike the example, or its export is refused."""

from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

import acfl
from acfl import _torch_decompositions
from acfl._graph import Mode
from acfl._torch_losses import compute_losses
from acfl.torch import export_graph

WIDTH = 6


class Affine(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight, self.bias = nn.Parameter(torch.ones(WIDTH)), nn.Parameter(torch.zeros(WIDTH))

    def forward(self, x):
        return x * self.weight + self.bias


def normalize_rows(x):
    centered = x - x.mean(-1, keepdim=True)
    return centered / (centered.pow(2).mean(-1, keepdim=True) + 1e-5).sqrt()


def assign_selection(module, x):
    values, is_selected = module(x).flatten(), x.flatten() > 0
    values[is_selected] = values[is_selected].tanh()
    return values.view_as(x)


def pool_after_padding(module, x):
    padded = functional.pad(module(x).view(-1, 1, 2, 3), (0, 1, 0, 1))
    return functional.max_pool2d(padded, 2, 1).flatten(1)


def add_mean_entropy(module, x):
    labels = torch.where(x[:, 0] > 0, 1, -100)
    return x + functional.cross_entropy(module(x), labels, torch.linspace(1, 2, WIDTH))


# Each function is exported with positive values, and then gets the batch beside it.
CASES = {
    "layer_norm": (
        lambda module, x: functional.layer_norm(module(x), (WIDTH,)),
        [9900, 9902, 9898, 9901, 9897, 9902],
    ),
    "written_layer_norm": (
        lambda module, x: module(normalize_rows(x)),
        [9900, 9902, 9898, 9901, 9897, 9902],
    ),
    "atan2": (lambda module, x: module(torch.atan2(x, x.flip(1))), [0, -0.0, 0, 0, -2, -1]),
    "assignment": (assign_selection, [1, 0, 2, -1, 0, 3]),
    "mean_entropy": (add_mean_entropy, [1, 0, 2, -1, 0, 3]),
    "casts": (lambda module, x: module(x) * x.int().bool(), [0.5, -0.5, 1, 0, 2, 0.9]),
    "pooling": (pool_after_padding, [-1, -2, -3, -4, -5, -6]),
}


def export_case(name):
    def compute_row_losses(module, x):
        return (CASES[name][0](module, x) * torch.linspace(0.5, 2, WIDTH)).sum(1) + 1

    torch.manual_seed(0)
    module = Affine()
    content = export_graph(module, compute_row_losses, torch.rand(4, WIDTH) + 1)
    return module, compute_row_losses, content


def assert_graph_matches(module, loss_function, content, batch):
    ((losses, example_count),) = compute_losses(module, loss_function, [batch])
    names, tensors = zip(*module.named_parameters(), strict=True)
    parameters = {name: tensor.numpy() for name, tensor in module.state_dict().items()}
    for mode in (Mode.LOSS, Mode.GRADIENTS):
        ((outputs, count),) = acfl.Graph(content).run_batches(mode, parameters, [batch.numpy()])
        assert count == example_count
        assert outputs["loss_sum"] == pytest.approx(losses.sum().item(), rel=2e-3), mode
    for name, expected in zip(names, torch.autograd.grad(losses.sum(), tensors), strict=True):
        tolerance = 2e-3 * expected.abs().max().item() + 1e-4
        np.testing.assert_allclose(outputs[f"gradient.{name}"], expected, atol=tolerance)


@pytest.mark.parametrize("name", CASES)
def test_graph_matches_on_batch_unlike_the_example(name):
    assert_graph_matches(*export_case(name), torch.tensor([CASES[name][1]], dtype=torch.float32))


@pytest.mark.parametrize(
    ("name", "operator", "message"),
    [
        ("layer_norm", "native_layer_norm", "operator aten.native_layer_norm"),
        ("atan2", "atan2", "operator aten.atan2"),
        ("assignment", "index_put", "cannot run on a batch"),
        ("pooling", "max_pool2d", "differs from PyTorch's"),
    ],
)
def test_check_detects_a_missing_rewrite(monkeypatch, name, operator, message):
    table = _torch_decompositions.get_decompositions()
    reduced = {key: item for key, item in table.items() if operator not in str(key)}
    reduced |= {key: item for key, item in table.items() if "backward" in str(key)}
    monkeypatch.setattr("acfl._torch_onnx.get_decompositions", lambda: reduced)
    with pytest.raises(ValueError, match=message):
        export_case(name)


def test_padding_with_undefined_loss_under_constant_parameters_is_not_counted():
    def compute_masked_losses(module, x):
        return (module(x)[:, 0] / (module.weight[0] - module.weight[1])).square() * (x[:, 0] != 0)

    module = Affine()
    module.weight.data[0] = 2
    content = export_graph(module, compute_masked_losses, torch.ones(2, WIDTH))
    parameters = {name: tensor.numpy() for name, tensor in module.state_dict().items()}
    batch = np.float32([[1] * WIDTH, [0] * WIDTH])
    assert next(acfl.Graph(content).run_batches(Mode.LOSS, parameters, [batch]))[1] == 1


@pytest.mark.parametrize(
    ("function", "row_count"),
    [(lambda x: x + x[:16].mean(0), 17), (lambda x: x * x.roll(-3, 0), 2)],
    ids=["slice", "roll"],
)
def test_export_refuses_what_differs_for_another_row_count(function, row_count):
    torch.manual_seed(0)
    with pytest.raises(ValueError, match=f"for a batch of {row_count} rows"):
        export_graph(Affine(), lambda module, x: function(module(x)).sum(1), torch.randn(4, WIDTH))


@pytest.mark.parametrize(
    "reference", ["partial", "penalty", "view", "hook", "tie", "buffer", "numpy"]
)
def test_export_refuses_parameter_use_that_the_trace_misses(reference):
    module = Affine()
    scale, decayed = partial(torch.mul, module.weight), [module.weight]
    view = module.weight.detach()[1:]
    if reference == "numpy":
        view = torch.from_numpy(view.numpy())
    if reference == "hook":
        module.weight.register_hook(lambda gradient: 0 * gradient)
    if reference == "tie":
        module.tied = nn.Parameter(view)
    if reference == "buffer":
        module.register_buffer("tied", module.weight.detach()[::2], persistent=False)
    function = {
        "partial": lambda x: scale(x),
        "penalty": lambda x: x + 1e-9 * decayed[0].square().sum(),
        "view": lambda x: x[:, 1:] * view,
        "numpy": lambda x: x[:, 1:] * view,
        "hook": lambda x: x,
        "buffer": lambda x: x[:, ::2] * module.tied,
        "tie": lambda x: x[:, 1:] * module.tied,
    }[reference]
    with pytest.raises(ValueError, match="'weight'"):
        export_graph(module, lambda module, x: function(module(x)).sum(1), torch.ones(2, WIDTH))


def test_interleaved_and_frozen_tensors_are_exported():
    module, table, scale = Affine(), torch.linspace(1, 2, 2 * WIDTH), torch.linspace(2, 3, WIDTH)
    module.weight, module.bias = nn.Parameter(table[::2]), nn.Parameter(table[1::2])
    module.register_buffer("scale", scale)
    batch, compute_row_losses = torch.ones(2, WIDTH), lambda module, x: (scale * module(x)).sum(1)
    content = export_graph(module, compute_row_losses, batch)
    assert_graph_matches(module, compute_row_losses, content, batch)


def test_normalization_of_many_values_is_exported():
    def compute_row_losses(module, x):
        return module(x).relu().mean((1, 2))

    torch.manual_seed(0)
    module, batch = nn.GroupNorm(1, 128), torch.randn(2, 128, 2000)
    content = export_graph(module, compute_row_losses, batch)
    assert_graph_matches(module, compute_row_losses, content, batch)


def test_metric_with_ties_on_padding_is_exported():
    def compute_logits(module, tokens):
        return module(tokens[:, :-1]).flatten(0, 1), tokens[:, 1:].flatten()

    def compute_token_losses(module, tokens):
        return functional.cross_entropy(*compute_logits(module, tokens), reduction="none")

    def compute_metrics(module, tokens):
        logits, labels = compute_logits(module, tokens)
        return {"top3": (logits.topk(3).indices == labels[:, None]).any(1)}

    torch.manual_seed(0)
    embedding = nn.Embedding(20, 32, padding_idx=0).requires_grad_(False)
    module = nn.Sequential(embedding, nn.Linear(32, 20, bias=False))
    batch = torch.randint(1, 20, (4, 33))
    content = export_graph(module, compute_token_losses, batch, compute_metrics)
    parameters = {name: tensor.numpy() for name, tensor in module.state_dict().items()}
    outputs, _ = next(acfl.Graph(content).run_batches(Mode.METRICS, parameters, [batch.numpy()]))
    assert outputs["metric.top3"][0] == compute_metrics(module, batch)["top3"].sum()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check draws no such value")
@pytest.mark.parametrize(
    ("function", "row"),
    [
        (lambda x: x.amax(1).nan_to_num(0), [1, float("nan"), 2, 3, 4, 5]),
        (lambda x: (x[:, 0].erfc() + 1e-12).log(), [4] * WIDTH),
        (lambda x: x[x > 0].mean().nan_to_num(3).expand(x.shape[0]), [-1] * WIDTH),
    ],
    ids=["NaN", "tail", "empty mean"],
)
def test_graph_matches_where_a_value_is_undefined_or_below_the_precision(function, row):
    def compute_row_losses(module, x):
        return module(x.nan_to_num(0)).sum(1) + function(x)

    module = Affine()
    content = export_graph(module, compute_row_losses, torch.full((2, WIDTH), 0.5))
    batch = torch.tensor([row], dtype=torch.float32)
    assert_graph_matches(module, compute_row_losses, content, batch)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the runtime sums sequentially")
def test_deviation_over_a_long_inner_axis_matches_far_from_zero():
    def compute_row_losses(module, x):
        return module(x.std(1)).square().sum(1)

    torch.manual_seed(0)
    module, example = Affine(), torch.randn(2, 30000, WIDTH)
    content = export_graph(module, compute_row_losses, example)
    assert_graph_matches(module, compute_row_losses, content, 1013.25 + 0.1 * example)
