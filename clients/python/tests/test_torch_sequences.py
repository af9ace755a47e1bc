"""acfl.torch with recurrent models and padded batches."""

import numpy as np
import pytest
import torch
from torch import nn

from acfl.torch import TorchLearner, encode_task

PADDING_LABEL = -100


class CudnnLikeLSTM(nn.LSTM):
    """Enforces on the CPU that cuDNN's backward pass requires training mode."""

    def forward(self, inputs):
        assert self.training or not torch.is_grad_enabled()
        return super().forward(inputs)


class LanguageModel(nn.Module):
    def __init__(self, lstm_class=nn.LSTM, dropout=0.0):
        super().__init__()
        self.embedding = nn.Embedding(20, 8)
        self.lstm = lstm_class(8, 8, num_layers=2, dropout=dropout, batch_first=True)
        self.output = nn.Linear(8, 20)

    def forward(self, tokens):
        return self.output(self.lstm(self.embedding(tokens))[0]).transpose(1, 2)


def compute_losses(module, batch):
    tokens, labels = batch
    return nn.functional.cross_entropy(module(tokens), labels, reduction="none")


def compute_masked_losses(module, batch):
    tokens, labels = batch
    return compute_losses(module, (tokens, labels.clamp(min=0))) * (labels != PADDING_LABEL)


@pytest.fixture
def reference(cluster):
    torch.manual_seed(1)
    cluster.create_task(encode_task(LanguageModel()))
    return cluster.get_reference()


@pytest.mark.parametrize("loss_function", [compute_losses, compute_masked_losses])
def test_padding_changes_no_result(reference, loss_function):
    tokens, labels = torch.randint(20, (2, 4, 6))
    padded_batches = [
        (
            nn.functional.pad(tokens, (0, 18)),
            nn.functional.pad(labels, (0, 18), value=PADDING_LABEL),
        ),
        (tokens, torch.full_like(labels, PADDING_LABEL)),
    ]

    def compute_results(batches):
        learner = TorchLearner(LanguageModel(), loss_function, batches, batches)
        trained, example_count = learner.train(reference.parameters, {})
        signature = learner.compute_signature(reference, {})
        return [example_count, signature, learner.evaluate(trained, {}), *trained.values()]

    expected_results = compute_results([(tokens, labels)])
    for actual, expected in zip(compute_results(padded_batches), expected_results, strict=True):
        np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize(
    "criterion", [nn.functional.multi_margin_loss, nn.functional.cross_entropy]
)
def test_example_with_zero_loss_is_not_padding(criterion):
    logits, labels = 50 * torch.eye(4), torch.tensor([0, 1, 2, 0])
    assert criterion(logits, labels, reduction="none").count_nonzero() == 1
    batches = [torch.arange(4)]
    learner = TorchLearner(
        nn.Embedding(4, 4),
        lambda module, batch: criterion(module(batch), labels, reduction="none"),
        batches,
        batches,
    )
    parameters = {"weight": logits.numpy()}
    assert learner.evaluate(parameters, {}) == pytest.approx(criterion(logits, labels).item())
    assert learner.train(parameters, {})[1] == 4


def test_recurrent_signature_uses_training_mode_without_dropout(reference):
    batches = [torch.randint(20, (2, 4, 6))]
    module = LanguageModel(CudnnLikeLSTM, dropout=0.5).eval()
    actual, expected = (
        TorchLearner(model, compute_losses, batches).compute_signature(reference, {})
        for model in (module, LanguageModel())
    )
    np.testing.assert_allclose(actual, expected, atol=1e-6)
    assert (module.lstm.training, module.lstm.dropout) == (False, 0.5)


@pytest.mark.parametrize(("max_norm", "get_labels"), [(1.0, dict.get), (None, dict.pop)])
def test_detection_of_padding_permits_in_place_operations(max_norm, get_labels):
    def compute_dictionary_losses(module, batch):
        return compute_losses(module, (batch["tokens"], get_labels(batch, "labels")))

    module = nn.Sequential(nn.Embedding(20, 8, max_norm=max_norm), nn.Linear(8, 20))
    module[1].weight = module[0].weight
    examples = [{"tokens": 1, "labels": label} for label in (2, 3, PADDING_LABEL)]
    batches = torch.utils.data.DataLoader(examples, len(examples))
    parameters = {name: tensor.numpy().copy() for name, tensor in module.state_dict().items()}
    assert TorchLearner(module, compute_dictionary_losses, batches).train(parameters, {})[1] == 2
