"""run_round's part in the release check, against a real node."""

import numpy as np
import pytest
import torch

import acfl
import acfl.torch
from mean_learner import MeanLearner

# This many values are packed.
LENGTH = 8192
MAX_ROUND_COUNT = 30


def generate_rounds(cluster, held_out_target, encoding):
    """Yield the last client and its result in each round. Training moves the model from 0 to 1."""
    cluster.create_task(acfl.encode_task({"mean": np.zeros(LENGTH)}, signature_size=16))
    learner = MeanLearner(np.ones(LENGTH), held_out_target)
    clients = [
        acfl.Client(cluster, str(index), None, download_encoding=encoding) for index in range(12)
    ]
    for _ in range(MAX_ROUND_COUNT):
        results = [acfl.run_round(client, learner) for client in clients]
        cluster.flush()
        yield clients[-1], results[-1]
    pytest.fail(f"the expected state was not reached in {MAX_ROUND_COUNT} rounds")


def get_release(cluster, group):
    return next(item["release"] for item in cluster.list_groups() if item["id"] == group)


@pytest.mark.parametrize("encoding", ["i8", "packed"])
@pytest.mark.parametrize("held_out_target", [1, -1])
def test_reports_release_only_a_better_model(cluster, held_out_target, encoding):
    for client, result in generate_rounds(cluster, held_out_target, encoding):
        if get_release(cluster, result.group).get("last_trial"):
            served = client.get_group_model(result.group).parameters["mean"]
            assert served.any() == (held_out_target == 1)
            break


def test_round_trains_from_candidate_and_deploys_served_model(cluster):
    for _, result in generate_rounds(cluster, -1, "i8"):
        assert not result.parameters["mean"].any()
        if result.losses["fine_tuned"] > result.losses["local"]:
            break


def test_upload_requires_training_parameters(cluster):
    for _ in generate_rounds(cluster, -1, "i8"):
        client = acfl.Client(cluster, "device", None)
        signature = MeanLearner(np.ones(LENGTH)).compute_signature(client.get_reference(), {})
        assignment = client.check_in(signature, lambda parameters: None)
        if assignment._training_path:
            break
    with pytest.raises(ValueError, match="training_parameters"):
        client.upload(assignment, assignment.parameters, 1)


def test_torch_learner_evaluates_every_model_on_the_same_random_examples():
    learner = acfl.torch.TorchLearner(
        torch.nn.Linear(1, 1), lambda module, count: module(torch.rand(count, 1)), [], [8]
    )
    random_state = torch.get_rng_state()
    parameters = {"weight": np.ones((1, 1)), "bias": np.ones(1)}
    loss = learner.evaluate(parameters, {})
    assert torch.equal(torch.get_rng_state(), random_state)
    torch.rand(1)
    assert learner.evaluate(parameters, {}) == loss
