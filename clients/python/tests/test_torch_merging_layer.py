"""TorchLearner with a LoRA layer that adds its adapter to the frozen weight in eval()."""

import threading

import pytest
import torch
from safetensors.torch import load
from torch import nn
from torch.multiprocessing.reductions import StorageWeakRef
from torch.overrides import TorchFunctionMode

import acfl
from acfl._torch_adapters import set_mode_without_merging
from acfl.torch import TorchLearner, encode_task


class MergingLinear(nn.Linear):
    def __init__(self):
        super().__init__(4, 4)
        self.weight.requires_grad = False
        self.adapter = nn.Parameter(torch.ones(4, 4))
        self.is_merged = False

    def train(self, mode=True):
        if mode == self.is_merged:
            self.weight.data += (-1 if mode else 1) * self.adapter.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(inputs) + (0 if self.is_merged else inputs @ self.adapter.T)


def compute_losses(module, inputs):
    return module(inputs).square().mean(1)


def test_evaluation_includes_merged_adapter():
    torch.manual_seed(0)
    module, batch = MergingLinear(), torch.randn(32, 4)
    parameters = {name: tensor.numpy().copy() for name, tensor in module.state_dict().items()}
    expected = compute_losses(module, batch).mean().item()
    learner = TorchLearner(module, compute_losses, [batch], [batch])
    losses = [learner.evaluate(parameters, {}) for _ in range(2)]
    assert losses == pytest.approx([expected] * 2, rel=1e-4), f"the evaluations return {losses}"


def test_round_equals_that_of_layer_without_merging(cluster):
    class UnmergedLinear(MergingLinear):
        train = nn.Linear.train

    task_files, results = [], []
    for layer_type in (MergingLinear, UnmergedLinear):
        torch.manual_seed(0)
        module, batch = nn.Sequential(layer_type()).eval(), torch.randn(32, 4)
        task_files.append(encode_task(module))
        if not results:
            cluster.create_task(task_files[0])
        learner = TorchLearner(module, compute_losses, [batch], [batch])
        result = acfl.run_round(acfl.Client(cluster, layer_type.__name__, None), learner)
        outputs = module(batch).detach()
        signature = learner.compute_signature(cluster.get_reference(), {})
        results.append((result.losses, outputs, signature, load(task_files[-1])))
    torch.testing.assert_close(*results)


class DropoutNetwork(nn.Sequential):
    rate = 0.0

    def train(self, mode=True):
        self.rate = 0.5 if mode else 0.0
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(nn.functional.dropout(inputs, float(self.rate)))


class UncopyableNetwork(DropoutNetwork):
    def __init__(self, *layers):
        super().__init__(*layers)
        self.lock = threading.Lock()


class TensorRateNetwork(DropoutNetwork):
    def train(self, mode=True):
        super().train(mode)
        self.rate = torch.tensor(self.rate)
        return self


class ModeBufferNetwork(nn.Sequential):
    def __init__(self, *layers):
        super().__init__(*layers)
        self.register_buffer("mode", torch.ones(()), persistent=False)

    def train(self, mode=True):
        self.mode.fill_(mode)
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(nn.functional.dropout(inputs, 0.5, self.training))


class CachingLinear(nn.Linear):
    def __init__(self):
        super().__init__(4, 4)
        self.weight.requires_grad = False

    def train(self, mode=True):
        self.cached_bias = None if mode else self.bias.detach()
        return super().train(mode)

    def forward(self, inputs):
        return inputs @ self.weight.T + (self.bias if self.training else self.cached_bias)


class CachingDropoutLinear(CachingLinear):
    def forward(self, inputs):
        return super().forward(nn.functional.dropout(inputs, 0.5, self.training))


def create_frozen_layer():
    return nn.Linear(4, 4).requires_grad_(False)


@pytest.mark.parametrize(
    ("network_type", "create_layer"),
    [
        (DropoutNetwork, create_frozen_layer),
        (DropoutNetwork, MergingLinear),
        (DropoutNetwork, CachingLinear),
        (DropoutNetwork, CachingDropoutLinear),
        (UncopyableNetwork, create_frozen_layer),
    ],
)
def test_signature_calls_train_method_that_merges_nothing(cluster, network_type, create_layer):
    torch.manual_seed(0)
    module = network_type(create_layer(), nn.Linear(4, 4))
    cluster.create_task(encode_task(module))
    learner = TorchLearner(module, compute_losses, [torch.randn(32, 4)])
    first, second = (learner.compute_signature(cluster.get_reference(), {}) for _ in range(2))
    assert first.tolist() == second.tolist(), "the signatures of equal data differ"


@pytest.mark.parametrize("network_type", [TensorRateNetwork, ModeBufferNetwork])
def test_signature_calls_train_method_that_changes_tensor(cluster, network_type):
    test_signature_calls_train_method_that_merges_nothing(
        cluster, network_type, create_frozen_layer
    )


def test_signature_has_gradient_of_cached_weight(cluster):
    module = CachingLinear()
    cluster.create_task(encode_task(module))
    learner = TorchLearner(module, compute_losses, [torch.randn(32, 4)])
    assert learner.compute_signature(cluster.get_reference(), {}).any()


class MemoryTracker(TorchFunctionMode):
    """Records the peak size of the live storages of the tensors that PyTorch functions return."""

    def __init__(self):
        self.storage_bytes, self.peak_bytes = {}, 0

    def __torch_function__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        if isinstance(result, torch.Tensor):
            storage = result.untyped_storage()
            self.storage_bytes[StorageWeakRef(storage)] = storage.nbytes()
            live_bytes = sum(size for key, size in self.storage_bytes.items() if not key.expired())
            self.peak_bytes = max(self.peak_bytes, live_bytes)
        return result


def test_probe_of_mode_override_needs_at_most_one_copy_of_model():
    backbone = nn.Linear(4096, 2048).requires_grad_(False)
    module = DropoutNetwork(backbone, nn.Linear(2048, 1))
    with MemoryTracker() as tracker:
        set_mode_without_merging(module.train(), False)
    assert module.rate == 0
    assert tracker.peak_bytes < 1.2 * backbone.weight.nbytes
