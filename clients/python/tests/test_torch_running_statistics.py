"""The running statistics that TorchLearner deploys with trained weights."""

import copy
import subprocess

import pytest
import torch
from torch import nn

import acfl
from acfl.torch import TorchLearner, encode_task

INPUT_MEAN = 5


def compute_losses(module, inputs):
    return (module(inputs) - 1).square().flatten()


def assert_trained_statistics(cluster, layer_type, batch_count, local_tensors=()):
    torch.manual_seed(0)
    batches = list(INPUT_MEAN + torch.randn(40, 8, 1, 4))

    def create_module():
        return nn.Sequential(layer_type(1, track_running_stats=True), nn.Linear(4, 1))

    def run_device(client_id, training_batches):
        module = create_module()
        learner = TorchLearner(module, compute_losses, training_batches)
        acfl.run_round(acfl.Client(cluster, client_id, None), learner)
        return module

    initial = create_module()
    cluster.create_task(encode_task(initial, local_tensors=local_tensors))
    for index in range(8):
        run_device(f"device-{index}", batches)
    cluster.flush()
    deployed = run_device("new-device", batches[:batch_count])
    assert not torch.equal(deployed[1].bias, initial[1].bias)
    mean = deployed[0].running_mean.item()
    assert mean > INPUT_MEAN / 2, f"the deployed running mean is {mean}, expected {INPUT_MEAN}"


@pytest.mark.parametrize(
    ("layer_type", "batch_count"), [(nn.BatchNorm1d, 0), (nn.InstanceNorm1d, 40)]
)
def test_new_device_gets_trained_running_statistics(cluster, layer_type, batch_count):
    assert_trained_statistics(cluster, layer_type, batch_count)


def test_device_estimates_frozen_instance_norm_statistics(cluster):
    assert_trained_statistics(cluster, nn.InstanceNorm1d, 1, ["*.running_*"])


@pytest.mark.parametrize("local_tensors", [[], ["running_*"]])
def test_device_without_data_warns_of_frozen_statistics(cluster, caplog, local_tensors):
    module = nn.BatchNorm1d(4)
    cluster.create_task(encode_task(module, local_tensors=local_tensors))
    acfl.run_round(acfl.Client(cluster, "device", None), TorchLearner(module, compute_losses, []))
    assert ("the task freezes ['running_mean']" in caplog.text) == bool(local_tensors)


def export_parameters(module):
    return {name: tensor.numpy().copy() for name, tensor in module.state_dict().items()}


@pytest.mark.filterwarnings("ignore:.*deprecated")
@pytest.mark.parametrize("is_reloaded", [False, True])
@pytest.mark.parametrize(
    ("layer_type", "momentum", "call_count"),
    [
        (nn.BatchNorm1d, 0.1, 1),
        (nn.BatchNorm1d, 0.01, 2),
        (nn.BatchNorm1d, None, 2),
        (nn.BatchNorm1d, 0.1, 0),
        (nn.InstanceNorm1d, 0.1, 1),
        (nn.InstanceNorm1d, 0.1, 2),
        (nn.InstanceNorm1d, 0.5, 3),
        (nn.InstanceNorm1d, 0.1, 0),
    ],
)
def test_scripted_layer_gets_statistics_of_eager_layer(
    tmp_path, layer_type, momentum, call_count, is_reloaded
):
    def compute_repeated_losses(module, inputs):
        return sum((compute_losses(module, inputs) for _ in range(call_count)), torch.ones(1))

    torch.manual_seed(0)
    batches = [index + torch.randn(8, 2, 4) for index in range(3)]
    eager = nn.Sequential(layer_type(2, momentum=momentum, affine=True, track_running_stats=True))
    scripted = torch.jit.script(copy.deepcopy(eager))
    if is_reloaded:
        scripted.save(tmp_path / "module.pt")
        scripted = torch.jit.load(tmp_path / "module.pt")
    task_files = [encode_task(module) for module in (eager, scripted)]
    for module in (eager, scripted):
        TorchLearner(module, compute_repeated_losses, batches).load_model(export_parameters(module))
    torch.testing.assert_close(scripted.state_dict(), eager.state_dict())
    assert task_files[0] == task_files[1]


def test_each_call_of_instance_norm_has_equal_weight():
    module = nn.InstanceNorm1d(1, track_running_stats=True)
    batches = torch.arange(24.0).square().reshape(3, 2, 1, 1, 4)
    learner = TorchLearner(module, lambda module, pair: sum(map(module, pair)).flatten(), batches)
    learner.load_model(export_parameters(module))
    assert module.running_mean.item() == pytest.approx(batches.mean().item())
    module(batches[0, 0])
    assert module.momentum == 0.1


@pytest.mark.parametrize("variant", ["evaluation_pass", "compiled", "direct_forward"])
def test_instance_norm_averages_calls_in_training_mode(variant):
    layer = nn.InstanceNorm1d(1, track_running_stats=True)
    module = nn.Sequential(layer)
    run_forward = layer.forward if variant == "direct_forward" else module
    if variant == "compiled":
        run_forward = torch.compile(lambda inputs: module(inputs), backend="eager", fullgraph=True)

    def compute_pair_losses(module, pair):
        if variant == "evaluation_pass":
            layer.eval()(pair[0])
            layer.train()
        return sum(map(run_forward, pair)).flatten()

    call_count = 1 if variant == "direct_forward" else 2
    batches = torch.arange(160.0).square().reshape(-1, call_count, 1, 1, 4)
    TorchLearner(module, compute_pair_losses, batches).load_model(export_parameters(module))
    assert layer.running_mean.item() == pytest.approx(batches.mean().item())


def test_local_statistics_are_frozen(cluster):
    task = cluster.create_task(encode_task(nn.BatchNorm1d(4), local_tensors=["running_*"]))
    assert {schema.name for schema in task.tensors if schema.trainable} == {"weight", "bias"}


@pytest.mark.parametrize("is_affine", [False, True])
@pytest.mark.parametrize("overrides_train", [False, True])
def test_statistics_are_frozen_if_train_keeps_evaluation_mode(cluster, is_affine, overrides_train):
    backbone = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4, affine=is_affine))
    backbone.requires_grad_(False).eval()
    if overrides_train:
        backbone.train = lambda mode: nn.Module.train(backbone, False)
    task = cluster.create_task(encode_task(nn.Sequential(backbone, nn.BatchNorm1d(4))))
    trainable = {schema.name for schema in task.tensors if schema.trainable}
    assert "1.running_mean" in trainable
    assert ("0.1.running_mean" not in trainable) == overrides_train


def test_device_without_data_gets_statistics_of_backbone_in_evaluation_mode(cluster):
    def create_frozen_layer(*arguments, **options):
        return nn.BatchNorm1d(*arguments, **options).requires_grad_(False).eval()

    assert_trained_statistics(cluster, create_frozen_layer, 0)


def test_statistics_after_exported_child_are_averaged(cluster):
    exported = torch.export.export(nn.Linear(4, 4), (torch.ones(1, 4),)).module()
    task = cluster.create_task(encode_task(nn.Sequential(exported, nn.BatchNorm1d(4).eval())))
    trainable = {schema.name for schema in task.tensors if schema.trainable}
    assert "1.running_mean" in trainable, "the task freezes 1.running_mean"


def test_statistics_of_traced_trainable_backbone_are_averaged(cluster):
    backbone = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4, affine=False))
    traced = torch.fx.symbolic_trace(nn.Sequential(backbone, nn.Linear(4, 1)).eval())
    task = cluster.create_task(encode_task(traced))
    trainable = {schema.name for schema in task.tensors if schema.trainable}
    assert "0.1.running_mean" in trainable, "the task freezes 0.1.running_mean"


def test_task_matches_existing_one_with_frozen_statistics(cluster):
    module = nn.BatchNorm1d(4)
    frozen = ["running_mean", "running_var", "num_batches_tracked"]
    existing = cluster.create_task(acfl.encode_task(export_parameters(module), frozen=frozen))
    assert cluster.create_task(encode_task(module)).task_id == existing.task_id


@pytest.mark.parametrize("flag", ["--privacy-clip-norm=1", "--frozen=running_mean,running_var"])
def test_command_line_flag_freezes_statistics(executable, node_url, cluster, tmp_path, flag):
    path = tmp_path / "task.safetensors"
    path.write_bytes(encode_task(nn.BatchNorm1d(4)))
    subprocess.run([executable, "task", "create", path, "--endpoints", node_url, flag], check=True)
    trainable = {schema.name for schema in cluster.get_task().tensors if schema.trainable}
    assert trainable == {"weight", "bias"}


def test_layer_that_never_trains_keeps_its_statistics():
    class PartlyFrozenNetwork(nn.Sequential):
        def train(self, mode=True):
            super().train(mode)
            self[1].eval()
            return self

    module = PartlyFrozenNetwork(nn.BatchNorm1d(4), nn.BatchNorm1d(4))
    module[1].running_mean.fill_(INPUT_MEAN)
    TorchLearner(module, compute_losses, [torch.eye(4)]).load_model(export_parameters(module))
    assert module[1].running_mean.tolist() == [INPUT_MEAN] * 4


@pytest.mark.parametrize(
    "apply_norm", [nn.utils.spectral_norm, nn.utils.parametrizations.spectral_norm]
)
def test_deployed_weight_has_spectral_norm_1(apply_norm):
    torch.manual_seed(0)
    module = apply_norm(nn.Linear(8, 8, bias=False))
    parameters = export_parameters(module)
    (weight_name,) = (name for name in parameters if "orig" in name)
    parameters[weight_name] = torch.randn(8, 8).numpy()
    TorchLearner(module, compute_losses, []).load_model(parameters)
    assert torch.linalg.matrix_norm(module(torch.eye(8)), 2).item() == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize(("dtype", "deviation"), [(torch.float32, 3e7), (torch.float16, 300)])
def test_variance_beyond_upload_limit_does_not_fail_round(cluster, dtype, deviation):
    torch.manual_seed(0)
    module = nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 1)).to(dtype)
    batches = list((deviation * torch.randn(2, 64, 4)).to(dtype))
    cluster.create_task(encode_task(module))
    learner = TorchLearner(module, lambda module, batch: module(batch).flatten().tanh(), batches)
    assert acfl.run_round(acfl.Client(cluster, "device", None), learner).receipt.sequence == 1
    assert module[0].running_var.min().item() > deviation**2 / 2
