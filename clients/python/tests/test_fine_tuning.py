"""Local fine-tuning with a NumPy learner."""

import numpy as np
import pytest

import acfl
from acfl._parameters import interpolate_parameters
from mean_learner import TASK_FILE, MeanLearner


@pytest.mark.parametrize(
    ("target", "held_out_target", "expected_mean", "expected_pass_count"),
    [
        pytest.param(8, 8, 7.5, 4, id="max_pass_count"),
        pytest.param(8, 6, 6, 2, id="later_passes_overfit"),
        pytest.param(8, 1, 1, 1, id="first_pass_overshoots"),
        pytest.param(8, -1, 0, 0, id="training_is_harmful"),
        pytest.param(np.nan, 8, 0, 0, id="training_diverges"),
        pytest.param(8, np.nan, 0, 0, id="loss_is_nan"),
        pytest.param(8, None, 0, 0, id="no_held_out_data"),
    ],
)
def test_held_out_loss_selects_personal_model(
    target, held_out_target, expected_mean, expected_pass_count
):
    learner = MeanLearner([target], held_out_target)
    parameters = {"mean": np.zeros(1), "mask": np.array([0, -np.inf])}
    personal = acfl.fine_tune(learner, parameters, max_pass_count=4)
    assert personal.pass_count == expected_pass_count
    for model in (personal.parameters, learner.model):
        np.testing.assert_equal(model, {"mean": [expected_mean], "mask": [0, -np.inf]})
    np.testing.assert_equal(personal.loss, learner.evaluate(personal.parameters, {}))


def test_personal_model_does_not_affect_uploads(cluster, proxy):
    cluster.create_task(TASK_FILE)
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None)
    learner = MeanLearner([8] * 4, 8)
    result = acfl.run_round(client, learner)
    assert acfl.fine_tune(learner, result.parameters).loss < min(result.losses.values())
    acfl.run_round(client, learner)
    first_upload, second_upload = (request for request in proxy.requests if request.method == "PUT")
    assert first_upload.content == second_upload.content


@pytest.mark.parametrize("initial_size", [0, 1])
def test_resized_tensor_is_not_interpolated(initial_size):
    start = {"weight": np.zeros(2), "scale": np.zeros(initial_size)}
    result = interpolate_parameters(start, {"weight": np.ones(2), "scale": np.ones(2)}, 0.5)
    assert (result["weight"].tolist(), result["scale"].tolist()) == ([0.5, 0.5], [1, 1])
