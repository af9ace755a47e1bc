"""In a task that freezes running statistics, a device deploys statistics that match its weights."""

import pytest

import acfl
from acfl.torch import TorchLearner, encode_task
from test_torch_deployed_tensors import (
    assert_equal_models,
    compute_losses,
    create_batches,
    create_module,
    measure_loss,
)


class DelegatingLearner(acfl.Learner):
    def __init__(self, delegate):
        self.delegate = delegate

    def compute_signature(self, reference, config):
        return self.delegate.compute_signature(reference, config)

    def train(self, parameters, config):
        return self.delegate.train(parameters, config)

    def evaluate(self, parameters, config):
        return self.delegate.evaluate(parameters, config)

    def evaluate_all_data(self, parameters, config):
        return self.delegate.evaluate_all_data(parameters, config)

    def load_model(self, parameters):
        self.delegate.load_model(parameters)


class CustomLearner(DelegatingLearner):
    """Like a Flower client, it has running statistics only from its training."""

    def evaluate(self, parameters, config):
        return measure_loss(create_module(), parameters, create_batches(8, 3))

    evaluate_all_data = evaluate


@pytest.fixture
def client(cluster):
    cluster.create_task(encode_task(create_module(), local_tensors=["*.running_*"]))
    return acfl.Client(cluster, "device", None, download_encoding="f32")


def test_custom_learner_deploys_the_statistics_of_its_training(client):
    learner = CustomLearner(TorchLearner(create_module(), compute_losses, create_batches(7, 3)))
    learner.load_model = lambda _: None
    initial, result = client.get_reference().parameters, acfl.run_round(client, learner)
    for model in (result, acfl.fine_tune(learner, initial)):
        assert abs(model.parameters["1.running_mean"]).max() > 0.5
        assert learner.evaluate(model.parameters, {}) < learner.evaluate(initial, {})


def test_delegating_learner_evaluates_the_offer_with_the_statistics_of_its_delegate(client):
    module, held_out = create_module(), create_batches(8, 3)
    delegate = TorchLearner(module, compute_losses, create_batches(7, 3), held_out)
    expected_loss = delegate.evaluate(client.get_reference().parameters, {})
    result = acfl.run_round(client, DelegatingLearner(delegate))
    assert result.losses["served"] == pytest.approx(expected_loss)
    assert abs(result.parameters["1.running_mean"]).max() > 0.5
    loss = measure_loss(module, result.parameters, held_out)
    assert result.losses[result.best_source] == pytest.approx(loss)
    assert_equal_models(client.load_deployment().parameters, result.parameters)
    assert_equal_models(module.state_dict(), result.parameters)


def test_delegating_learner_without_data_takes_no_offer(client):
    learner = DelegatingLearner(TorchLearner(create_module(), compute_losses, []))
    assert acfl.run_round(client, learner).best_source == "initial"
