"""What a round stores of its local tensors, and what it shares with the application."""

import httpx
import numpy as np
import pytest

import acfl
from mean_learner import MeanLearner

LOCAL_NAMES = ["personal", "mask"]


class PersonalLearner(MeanLearner):
    def __init__(self, step=1):
        super().__init__(held_out_target=0)
        self.step = step

    def train(self, parameters, config):
        return {**parameters, "personal": parameters["personal"] + self.step}, 1


@pytest.fixture
def client(cluster, proxy):
    tensors = {"mean": np.zeros(4), "personal": np.zeros(2), "mask": np.array([0, -np.inf])}
    cluster.create_task(acfl.encode_task(tensors, frozen=LOCAL_NAMES, client_config={"a": [1]}))
    with acfl.Client(acfl.Cluster(proxy.url), "device", None) as client:
        acfl.run_round(client, PersonalLearner(), LOCAL_NAMES)
        yield client


@pytest.mark.parametrize("step", [np.nan, np.inf, 1e30])
def test_diverged_local_tensor_is_neither_stored_nor_deployed(client, proxy, step):
    learner = PersonalLearner(step)
    proxy.requests.clear()
    with pytest.raises(ValueError, match="diverged: tensor 'personal'"):
        acfl.run_round(client, learner, LOCAL_NAMES)
    assert learner.model is None
    assert all(request.method != "PUT" for request in proxy.requests)
    assert client.load_local_tensors()["personal"].tolist() == [1, 1]


def test_stored_nan_is_replaced_by_initial_values(client):
    client.save_local_tensors({"personal": np.array([1, np.nan])})
    acfl.run_round(client, PersonalLearner(2), LOCAL_NAMES)
    assert client.load_local_tensors()["personal"].tolist() == [2, 2]


def test_stored_nan_signature_is_computed_again(client):
    learner = PersonalLearner()
    learner.compute_fingerprint = lambda reference, config: "constant"
    client.save_signature("constant", np.full(client.cluster.get_task().signature_size, np.nan))
    assert acfl.run_round(client, learner).receipt.sequence == 2


@pytest.mark.parametrize("step", ["upload", "_write_local_tensors", "load_model"])
def test_failed_round_keeps_model_and_local_tensors(client, proxy, monkeypatch, step):
    def raise_error(_):
        raise acfl.AcflError("injected")

    def refuse_upload(request):
        return httpx.Response(413) if request.method == "PUT" else proxy.forward_request(request)

    learner = PersonalLearner()
    if step == "upload":
        proxy.faults = [refuse_upload] * 20
    else:
        monkeypatch.setattr(learner if step == "load_model" else client, step, raise_error)
    with pytest.raises(acfl.AcflError):
        acfl.run_round(client, learner, LOCAL_NAMES)
    assert learner.model is None
    assert client.load_local_tensors()["personal"].tolist() == [1, 1]


def test_each_call_of_learner_owns_its_config(client):
    learner, received_lists = PersonalLearner(), []

    def wrap_method(method):
        def modify_config(argument, config):
            received_lists.append(list(config["a"]))
            config["a"].append(2)
            return method(argument, config)

        return modify_config

    for name in ("compute_fingerprint", "compute_signature", "train", "evaluate"):
        setattr(learner, name, wrap_method(getattr(learner, name)))
    acfl.run_round(client, learner, LOCAL_NAMES)
    assert received_lists == [[1]] * max(8, len(received_lists))


def test_caller_owns_sketch_and_local_tensors(client):
    gradient = {"mean": np.arange(4)}
    reference = client.get_reference()
    expected = reference.compute_signature(gradient)
    for tensors in (reference.buckets, reference.weights, client.load_local_tensors()):
        for values in tensors.values():
            values.fill(0)
    np.testing.assert_array_equal(client.get_reference().compute_signature(gradient), expected)
    assert client.get_reference().weights["mean"].all()


@pytest.mark.parametrize(
    ("name", "initial", "trained"),
    [("max_val", -np.inf, 3.5), ("running_var", 1.0, np.inf), ("byte_count", 0, 10**15)],
)
def test_large_change_of_local_statistic_is_stored(cluster, name, initial, trained):
    cluster.create_task(
        acfl.encode_task({"mean": np.zeros(4), name: np.array([initial])}, frozen=[name])
    )
    learner, client = PersonalLearner(), acfl.Client(cluster, "device", None)
    learner.train = lambda parameters, config: ({**parameters, name: np.array([trained])}, 1)
    acfl.run_round(client, learner, [name])
    assert client.load_local_tensors()[name].tolist() == [trained]


@pytest.mark.parametrize(
    ("personal", "mean", "expected_personal"),
    [(100, 0, 1), (-1, 0, 1), (1.5, 0, 1.5), (1.5, 100, 1.5), (100, -100, 100)],
    ids=["diverged", "nan_loss", "slightly_worse", "shared_tensor_diverged", "jointly_better"],
)
def test_local_tensor_that_multiplies_held_out_loss_is_not_stored(
    client, personal, mean, expected_personal
):
    class DivergingLearner(PersonalLearner):
        def train(self, parameters, config):
            parameters["personal"][:], parameters["mean"][:] = personal, mean
            return parameters, 1

        def evaluate(self, parameters, config):
            value = parameters["personal"][0]
            return float(value + parameters["mean"][0]) if value >= 0 else np.nan

    acfl.run_round(client, DivergingLearner(), LOCAL_NAMES)
    assert client.load_local_tensors()["personal"].tolist() == [expected_personal] * 2


def test_diverged_local_tensor_is_not_stored_without_held_out_data(client):
    learner = PersonalLearner(1e6)
    learner.evaluate_all_data = lambda parameters, config: 9 + parameters["personal"].sum()
    learner.held_out_target = None
    acfl.run_round(client, learner, LOCAL_NAMES)
    assert client.load_local_tensors()["personal"].tolist() == [1, 1]


def test_diverged_local_tensor_is_not_stored_without_any_loss(client):
    learner = PersonalLearner(1e6)
    learner.held_out_target = None
    with pytest.raises(ValueError, match="local_tensors needs a loss"):
        acfl.run_round(client, learner, LOCAL_NAMES)
    assert client.load_local_tensors()["personal"].tolist() == [1, 1]


@pytest.mark.parametrize("mask", [-np.inf, np.finfo(np.float32).min])
def test_stored_mask_is_kept(client, mask):
    client.save_local_tensors({"personal": np.array([5, mask], np.float32)})
    learner = PersonalLearner(1)
    acfl.run_round(client, learner, LOCAL_NAMES)
    assert client.load_local_tensors()["personal"].tolist() == [6, mask]


class SensitiveLearner(PersonalLearner):
    """Its shared tensor diverges if the personal one is very large."""

    def train(self, parameters, config):
        trained, example_count = super().train(parameters, config)
        return {**trained, "mean": parameters["mean"] + parameters["personal"].max()}, example_count

    def evaluate(self, parameters, config):
        return 1 + float(np.abs(parameters["personal"]).max())


def test_device_recovers_from_stored_tensor_that_makes_training_diverge(client):
    client.save_local_tensors({"personal": np.array([5, 1e30], np.float32)})
    assert acfl.run_round(client, SensitiveLearner(2), LOCAL_NAMES).receipt.sequence == 2
    assert client.load_deployment().parameters["personal"].tolist() == [0, 0]
    assert client.load_local_tensors()["personal"].tolist() == [0, 0]


def test_stored_nan_resets_no_other_tensor(client):
    mask = np.array([7, -np.inf], np.float32)
    client.save_local_tensors({"personal": np.array([5, np.nan], np.float32), "mask": mask})
    acfl.run_round(client, PersonalLearner(2), LOCAL_NAMES)
    assert client.load_local_tensors()["mask"].tolist() == mask.tolist()


def test_stored_mask_is_kept_after_one_diverged_training(client):
    client.save_local_tensors({"personal": np.array([5, -np.inf], np.float32)})
    learner, steps = PersonalLearner(), iter([np.nan])
    learner.train = lambda *arguments: PersonalLearner(next(steps, 1)).train(*arguments)
    with pytest.raises(ValueError, match="diverged: tensor 'personal'"):
        acfl.run_round(client, learner, LOCAL_NAMES)
    assert client.load_local_tensors()["personal"].tolist() == [5, -np.inf]
