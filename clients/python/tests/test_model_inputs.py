"""Checkpoints as libraries save them, and every kind of state_dict entry."""

import json
import subprocess
from functools import partial

import ml_dtypes
import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

import acfl
import acfl.flower
from acfl._safetensors import decode_tensors
from acfl.torch import TorchLearner, encode_task
from mean_learner import MeanLearner

compile_module = partial(torch.compile, backend="eager")


def create_tied_module():
    module = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 8))
    module[1].weight = module[0].weight
    return module


def compute_losses(module, tokens):
    return nn.functional.cross_entropy(module(tokens), tokens, reduction="none")


def run_round(cluster, module, local_tensors=()):
    learner = TorchLearner(module, compute_losses, [torch.arange(8)], [torch.arange(8)])
    client = acfl.Client(cluster, "device", None)
    return acfl.run_round(client, learner, local_tensors)


def wrap_child(module):
    return nn.Sequential(module[0], compile_module(module[1]))


@pytest.mark.parametrize(
    "wrap_module",
    [compile_module, nn.DataParallel, wrap_child, lambda m: nn.DataParallel(compile_module(m))],
)
def test_checkpoint_of_wrapped_module_trains_under_any_wrapper(cluster, tmp_path, wrap_module):
    safetensors.torch.save_model(wrap_module(create_tied_module()), tmp_path / "model")
    cluster.create_task((tmp_path / "model").read_bytes())
    for wrap_device_module in (lambda module: module, compile_module, nn.DataParallel):
        result = run_round(cluster, wrap_device_module(create_tied_module()))
        assert result.losses["fine_tuned"] < result.losses["served"]


@pytest.mark.parametrize("omitted_name", ["0.weight", "1.weight"])
def test_shards_without_name_of_tied_weight_train_and_export(
    executable, node_url, cluster, tmp_path, omitted_name
):
    """save_pretrained omits one name of a tied weight, and records no tie."""
    initial = create_tied_module().state_dict()
    names = [name for name in initial if name != omitted_name]
    shards = {
        name: f"model-0000{index}-of-00002.safetensors" for index, name in enumerate(names, 1)
    }
    for name, shard in shards.items():
        safetensors.torch.save_file({name: initial[name]}, tmp_path / shard, {"format": "pt"})
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    subprocess.run([executable, "task", "create", tmp_path, "--endpoints", node_url], check=True)
    result = run_round(cluster, create_tied_module())
    assert result.losses["fine_tuned"] < result.losses["served"]

    path, module = tmp_path / "export", create_tied_module()
    command = [executable, "model", "export", str(result.group), path, "--endpoints", node_url]
    subprocess.run(command, check=True)
    assert safetensors.safe_open(path, "pt").metadata()["format"] == "pt"
    safetensors.torch.load_model(module, path)
    torch.testing.assert_close(module.state_dict(), initial)

    with pytest.raises(ValueError, match=f"differ in the tensors \\['{omitted_name}'\\]"):
        run_round(cluster, nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 8)))


class ExtraStateLayer(nn.Identity):
    def get_extra_state(self):
        return {"version": 1}


def create_holder(tensor):
    holder = nn.Identity()
    register = (
        holder.register_parameter if isinstance(tensor, nn.Parameter) else holder.register_buffer
    )
    register("value", tensor)
    return holder


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "create_layer",
    [
        ExtraStateLayer,
        lambda: nn.LazyLinear(8),
        lambda: nn.Linear(8, 8, device="meta"),
        lambda: torch.ao.quantization.quantize_dynamic(nn.Sequential(nn.Linear(8, 8))),
        lambda: create_holder(torch.quantize_per_tensor(torch.ones(2), 1, 0, torch.qint8)),
        lambda: create_holder(torch.eye(2).to_sparse()),
        lambda: create_holder(torch.eye(2).to_sparse_csr()),
        lambda: create_holder(torch.ones(2, dtype=torch.complex128)),
        lambda: create_holder(torch.ones(2, dtype=torch.complex32)),
        lambda: create_holder(nn.Parameter(torch.ones(2, dtype=torch.complex64))),
        lambda: create_holder(nn.Parameter(torch.tensor([0, -torch.inf]))),
    ],
)
def test_unsupported_entry_is_refused_by_name(create_layer):
    with pytest.raises(ValueError, match=r"'2\.[\w.]+'"):
        encode_task(create_tied_module().append(create_layer()))


def test_supported_entries_are_trained_or_frozen(cluster):
    dtypes = ["bool", "uint8", "uint16", "int64", "float16", "bfloat16", "float64", "float8_e4m3fn"]
    buffers = [torch.tensor([[1, 0, 4]]).to(getattr(torch, dtype)) for dtype in dtypes]
    buffers += [torch.tensor(3.0).bfloat16(), torch.tensor([1j]).conj(), torch.rand(2, 3).T]
    frozen = [*buffers, nn.Parameter(torch.ones(0, 2)), nn.Parameter(torch.ones(2), False)]
    local = nn.Parameter(torch.tensor([1j]))
    trained = [nn.Parameter(torch.tensor(2.0)), nn.Parameter(torch.ones(2, 1, 3).double())]
    module = create_tied_module().extend(map(create_holder, [local, *frozen, *trained]))
    batches = [torch.arange(4), torch.arange(4, 8)]
    task = cluster.create_task(
        encode_task(module, compute_losses, batches, local_tensors=["2.value"])
    )
    assert task.count_parameters() == 8 * 4 + 8 + 1 + 6
    expected = [tensor.detach().clone() for tensor in buffers]
    for tensor in buffers:
        tensor.copy_(torch.zeros(tensor.shape))
    assert run_round(cluster, module, ["2.value"]).receipt.sequence == 1
    assert [tensor.tolist() for tensor in buffers] == [tensor.tolist() for tensor in expected]


@pytest.mark.parametrize(
    "value",
    [
        np.ones(2, np.complex64),
        np.array(["a"]),
        {"kernel": np.ones(2)},
        nn.Parameter(torch.ones(2)),
    ],
)
def test_unsupported_array_is_refused_by_name(value):
    with pytest.raises(ValueError, match="tensor 'layer'"):
        acfl.encode_task({"layer": value})


@pytest.mark.parametrize("dtype_name", ["bfloat16", "float8_e4m3fn", "float8_e5m2"])
def test_arrays_of_jax_train(cluster, dtype_name):
    dtype = getattr(ml_dtypes, dtype_name)
    table = np.array([0.5, -3], dtype)
    arrays = {"mean": np.zeros(4, dtype), "table": table, "codes": np.array([-8], ml_dtypes.int4)}
    task = cluster.create_task(acfl.encode_task(arrays, frozen=["table"]))
    assert task.count_parameters() == 4
    learner = MeanLearner(held_out_target=1)
    learner.train = lambda parameters, _: ({**arrays, "mean": np.ones(4, dtype)}, 1)
    result = acfl.run_round(acfl.Client(cluster, "device", None), learner)
    np.testing.assert_equal(result.parameters, {"mean": [1] * 4, "table": [0.5, -3], "codes": [-8]})
    assert decode_tensors(acfl.flower.encode_task([table]))[0]["0"].tolist() == [0.5, -3]
