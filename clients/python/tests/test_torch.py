"""acfl.torch against a real node."""

from functools import partial

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from torch import nn

import acfl
from acfl.torch import TorchLearner, encode_task

LOCAL_TENSORS = ["personal.*"]


class Network(nn.Module):
    """Has a tensor of each kind that needs special handling."""

    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(20, 16)
        self.layer_norm = nn.LayerNorm(16)
        self.batch_norm = nn.BatchNorm1d(16)
        self.dropout = nn.Dropout(0.1)
        self.personal = nn.Linear(16, 16)
        self.pretrained = nn.Linear(16, 16).requires_grad_(False)
        self.unused = nn.Parameter(torch.ones(2))
        self.output = nn.Linear(16, 20)
        self.output.weight = self.embedding.weight
        self.register_buffer("permutation", torch.randperm(20))
        self.register_buffer("mask", torch.tensor([0.0] * 19 + [-torch.inf]))

    def forward(self, tokens):
        hidden = self.batch_norm(self.embedding(self.permutation[tokens]) + 5)
        hidden = self.layer_norm(self.pretrained(self.personal(self.dropout(hidden))))
        return self.output(hidden) + self.mask


def compute_losses(module, tokens):
    return nn.functional.cross_entropy(module(tokens), (tokens + 1) % 19, reduction="none")


def generate_batches(*sizes):
    return [torch.randint(20, (size,)) for size in sizes]


@pytest.fixture
def initial_module(cluster):
    torch.manual_seed(1)
    module = Network()
    public_batches = generate_batches(*[16] * 8)
    cluster.create_task(
        encode_task(module, compute_losses, public_batches, local_tensors=LOCAL_TENSORS)
    )
    return module


@pytest.fixture
def client(cluster, initial_module):
    return acfl.Client(cluster, "device", None)


def test_task_classifies_tensors(cluster, initial_module):
    schemas = {schema.name: schema for schema in cluster.get_task().tensors}
    assert {name for name, schema in schemas.items() if schema.trainable} == {
        *("embedding.weight", "output.bias", "unused"),
        *("layer_norm.weight", "layer_norm.bias", "batch_norm.weight", "batch_norm.bias"),
        *("batch_norm.running_mean", "batch_norm.running_var"),
    }
    assert schemas["embedding.weight"].aliases == ("output.weight",)
    parameters = cluster.get_reference().parameters
    assert parameters.keys() == initial_module.state_dict().keys()
    for name, tensor in initial_module.state_dict().items():
        np.testing.assert_array_equal(parameters[name], tensor.numpy(), strict=True)


def test_scales_are_largest_for_constant_gradients(cluster, initial_module):
    weights = cluster.get_reference().weights
    assert np.abs(weights["unused"]).min() > np.abs(weights["layer_norm.bias"]).max()


def test_signature_is_sketch_of_mean_gradient(cluster, initial_module):
    reference = cluster.get_reference()
    batches = generate_batches(30, 2, 7)
    compute_losses(initial_module.eval(), torch.cat(batches)).mean().backward()
    gradient = {
        name: torch.zeros_like(tensor) if tensor.grad is None else tensor.grad
        for name, tensor in initial_module.named_parameters()
    }
    expected = reference.compute_signature(gradient)
    for repetition_count in (1, 10):
        learner = TorchLearner(Network(), compute_losses, batches * repetition_count)
        np.testing.assert_allclose(learner.compute_signature(reference, {}), expected, atol=1e-4)


def test_rounds_train_group_model(cluster, initial_module):
    served_losses = []
    for index in range(40):
        module = Network()
        learner = TorchLearner(module, compute_losses, [torch.arange(20)] * 5, [torch.arange(20)])
        result = acfl.run_round(acfl.Client(cluster, str(index), None), learner, LOCAL_TENSORS)
        served_losses.append(result.losses["served"])
        if index % 5 == 4:
            cluster.flush()
    assert served_losses[-1] < served_losses[0] / 2
    assert module.output.weight is module.embedding.weight
    assert not module.training
    assert compute_losses(module, torch.arange(20)).mean().item() == pytest.approx(
        min(result.losses.values())
    )


def test_batch_norm_statistics_come_from_device_data(client):
    module = Network()
    batches = generate_batches(32, 32)
    acfl.run_round(client, TorchLearner(module, compute_losses, batches))
    inputs = module.embedding(module.permutation[torch.cat(batches)]) + 5
    torch.testing.assert_close(module.batch_norm.running_mean, inputs.mean(0))
    assert module.batch_norm.momentum == 0.1


def test_local_tensors_survive_restart_and_are_not_uploaded(initial_module, proxy, tmp_path):
    with acfl.Client(acfl.Cluster(proxy.url), "device", tmp_path / "state.db") as client:
        learner = TorchLearner(Network(), compute_losses, generate_batches(32))
        acfl.run_round(client, learner, LOCAL_TENSORS)
        trained_weight = client.load_local_tensors()["personal.weight"]
    with acfl.Client(acfl.Cluster(proxy.url), "device", tmp_path / "state.db") as client:
        module = Network()
        result = acfl.run_round(client, TorchLearner(module, compute_losses, []), LOCAL_TENSORS)
    assert result.receipt is None
    np.testing.assert_array_equal(module.personal.weight.detach(), trained_weight)
    assert not torch.equal(module.personal.weight, initial_module.personal.weight)
    (upload,) = (request for request in proxy.requests if request.method == "PUT")
    uploaded_names = safetensors.numpy.load(upload.content)
    assert "output.bias" in uploaded_names
    assert not [name for name in uploaded_names if "personal" in name or "num_batches" in name]


def test_client_config_overrides_training_settings(cluster, initial_module):
    learner = TorchLearner(Network(), compute_losses, generate_batches(8, 4), epoch_count=2)
    parameters = cluster.get_reference().parameters
    for config, is_changed in (({}, True), ({"learning_rate": 0}, False)):
        trained, example_count = learner.train(parameters, config)
        assert example_count == 12
        assert np.any(trained["output.bias"] != parameters["output.bias"]) == is_changed


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_rounding_error_of_16_bit_module_is_not_training(client, dtype):
    module = Network().to(dtype)
    learner = TorchLearner(module, compute_losses, generate_batches(8))
    served = client.get_reference().parameters
    trained, _ = learner.train(served, {})
    for name, tensor in module.named_parameters():
        expected = tensor.detach().float() - torch.tensor(served[name]).to(dtype).float()
        np.testing.assert_allclose(trained[name] - served[name], expected, atol=1e-6)
    assert acfl.run_round(client, learner).receipt.sequence == 1


@pytest.mark.parametrize(
    "config",
    [{"learning_rate": "0.5"}, {"learning_rate": -1}, {"epoch_count": 1.5}, {"epoch_count": 0}],
)
def test_invalid_config_value_is_named(config):
    ((key, value),) = config.items()
    with pytest.raises(ValueError, match=f"{key} is {value!r}, expected"):
        TorchLearner(Network(), compute_losses, []).train({}, config)


@pytest.mark.parametrize("wrap_module", [partial(torch.compile, backend="eager"), nn.DataParallel])
def test_wrappers_do_not_change_tensor_names(client, initial_module, wrap_module):
    expected_task_file = encode_task(initial_module)
    initial_module.personal = wrap_module(initial_module.personal)
    module = wrap_module(initial_module)
    assert encode_task(module) == expected_task_file
    learner = TorchLearner(module, compute_losses, generate_batches(8))
    assert acfl.run_round(client, learner, LOCAL_TENSORS).receipt.sequence == 1


def test_task_with_wrapper_names_trains(cluster):
    module = nn.DataParallel(nn.Embedding(20, 20))
    cluster.create_task(safetensors.torch.save(module.state_dict()))
    learner = TorchLearner(module, compute_losses, generate_batches(8))
    assert acfl.run_round(acfl.Client(cluster, "device", None), learner).receipt.sequence == 1


def test_task_from_state_dict_with_statistics_and_float8_trains(cluster, proxy):
    module = nn.Sequential(nn.Embedding(20, 20), nn.BatchNorm1d(20))
    module.register_buffer("table", torch.tensor([0.5, -3]).to(torch.float8_e4m3fn))
    cluster.create_task(safetensors.torch.save(module.state_dict()))
    expected_mean = module[0].weight.detach().mean(0)
    module.table.zero_()
    client = acfl.Client(
        acfl.Cluster(proxy.url, retry_timeout=5),
        "device",
        None,
        upload_encoding="f32",
        download_encoding="f32",
    )
    acfl.run_round(client, TorchLearner(module, compute_losses, [torch.arange(20)]))
    update = safetensors.numpy.load(proxy.list_uploads()[-1])
    np.testing.assert_allclose(update["1.running_mean"], expected_mean, atol=1e-6)
    assert module.table.float().tolist() == [0.5, -3]


def test_module_without_tie_of_task_is_rejected(client):
    module = Network()
    module.output.weight = nn.Parameter(module.output.weight.clone())
    with pytest.raises(ValueError, match=r"'output\.weight' is tied to 'embedding\.weight'"):
        acfl.run_round(client, TorchLearner(module, compute_losses, generate_batches(8)))


def test_fingerprint_follows_examples_and_loss_function(cluster):
    module = nn.Embedding.from_pretrained(torch.zeros(20, 20), freeze=False)
    cluster.create_task(encode_task(module))
    labels = torch.arange(20)

    def compute_indexed_losses(module, indices):
        return nn.functional.cross_entropy(module(indices), labels[indices], reduction="none")

    def compute_fingerprint(batches, loss_function=compute_indexed_losses):
        learner = TorchLearner(module, loss_function, batches)
        return learner.compute_fingerprint(cluster.get_reference(), {})

    batches = [torch.arange(20)]
    fingerprint = compute_fingerprint(batches)
    assert compute_fingerprint(torch.randperm(20).split(5)) == fingerprint
    assert compute_fingerprint([torch.arange(19)]) != fingerprint
    assert compute_fingerprint(batches, compute_losses) != fingerprint
    labels[3] = 4
    assert compute_fingerprint(batches) != fingerprint
    module.bfloat16()
    assert compute_fingerprint(batches) is None


def test_misuse_is_reported(client):
    learner = TorchLearner(Network(), lambda *a: compute_losses(*a).mean(), generate_batches(8))
    with pytest.raises(ValueError, match="one loss per example"):
        acfl.run_round(client, learner)
    with pytest.raises(ValueError, match=r"'output\.bias' is trainable in the task"):
        acfl.run_round(client, learner, ["output.bias"])
    with pytest.raises(ValueError, match="'personnel' matches none"):
        encode_task(Network(), local_tensors=["personnel"])
    with pytest.raises(TypeError, match="not an iterator"):
        TorchLearner(Network(), compute_losses, iter([]))


def test_fine_tuning_leaves_personal_model_in_module(client):
    module = Network()
    learner = TorchLearner(module, compute_losses, [torch.arange(20)] * 2, [torch.arange(20)])
    result = acfl.run_round(client, learner)
    personal = acfl.fine_tune(learner, result.parameters)
    assert personal.loss < min(result.losses.values()) / 2
    assert compute_losses(module, torch.arange(20)).mean().item() == pytest.approx(personal.loss)


@pytest.mark.parametrize("is_nested", [False, True])
def test_exported_module_has_task_of_eager_module(is_nested):
    eager = torch.nn.Linear(4, 2)
    exported = torch.export.export(eager, (torch.ones(1, 4),)).module()
    if is_nested:
        eager, exported = torch.nn.Sequential(eager), torch.nn.Sequential().eval().append(exported)
    is_training = exported.training
    assert acfl.torch.encode_task(exported) == acfl.torch.encode_task(eager)
    assert exported.training == is_training


def test_encode_task_accepts_train_method_without_mode_parameter():
    class Layer(torch.nn.LayerNorm):
        def train(self):
            return super().train()

    assert acfl.torch.encode_task(Layer(4)) == acfl.torch.encode_task(torch.nn.LayerNorm(4))
