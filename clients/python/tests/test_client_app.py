"""ClientApp and Client against a real node, with a fake of the part of flwr that acfl uses."""

import sys
from collections import namedtuple
from types import SimpleNamespace

import numpy as np
import pytest

import acfl
from acfl.flower import ClientAppLearner, FlowerLearner, encode_task

# Not in alphabetical order, which is the task's.
ARRAY_NAMES = ["weight", "bias"]


class Array:
    def __init__(self, values):
        assert isinstance(values, np.ndarray)
        self.numpy = values.copy().copy


class ArrayRecord(dict):
    pass


class MetricRecord(dict):
    pass


class RecordDict(dict):
    def __init__(self, records):
        super().__init__(records)
        self.array_records, self.metric_records = (
            {key: record for key, record in records.items() if isinstance(record, record_class)}
            for record_class in (ArrayRecord, MetricRecord)
        )


class Message(SimpleNamespace):
    def has_error(self):
        return hasattr(self, "error")


Instructions = namedtuple("Instructions", ["parameters", "config"])


class Client:
    """Fits each array to its index."""

    __module__ = "flwr.client"

    def fit(self, instructions):
        arrays = [
            Array(array.numpy() + instructions.config["lr"] * (index - array.numpy()))
            for index, array in enumerate(instructions.parameters)
        ]
        status = SimpleNamespace(code=0)
        return SimpleNamespace(status=status, parameters=arrays, num_examples=7, metrics={})

    def evaluate(self, instructions):
        values = np.concatenate([array.numpy() for array in instructions.parameters])
        loss = float(np.sum((values - np.arange(len(values))) ** 2))
        return SimpleNamespace(loss=loss, num_examples=7, metrics={})


class ClientFnApp:
    def _call(self, message, context):
        method = "fit" if message.metadata.message_type == "train" else "evaluate"
        arrays, config = (message.content[f"{method}ins.{key}"] for key in Instructions._fields)
        result = getattr(Client(), method)(Instructions(arrays.values(), config))
        records = {"num_examples": MetricRecord(num_examples=result.num_examples)}
        if method == "fit":
            records["parameters"] = ArrayRecord(zip(arrays, result.parameters, strict=True))
        else:
            records["loss"] = MetricRecord(loss=result.loss)
        return Message(content=RecordDict({f"{method}res.{key}": records[key] for key in records}))

    __call__ = _call


def run_app(message, context):
    """Fits each array to the target with the same index."""
    arrays = {name: array.numpy() for name, array in message.content["arrays"].items()}
    residuals = np.array(list(arrays.values())) - context.node_config["targets"]
    records = {"metrics": MetricRecord({"num-examples": 7})}
    if message.metadata.message_type == "train":
        steps = dict(zip(arrays, message.content["config"]["lr"] * residuals, strict=True))
        records["model"] = ArrayRecord({name: Array(arrays[name] - steps[name]) for name in arrays})
    else:
        records["metrics"]["eval_loss"] = float(np.sum(residuals**2))
    return Message(content=RecordDict(records))


@pytest.fixture
def fake_flower(monkeypatch):
    flower = SimpleNamespace(
        **{item.__name__: item for item in (Array, ArrayRecord, RecordDict, Message)},
        ConfigRecord=dict,
        Metadata=SimpleNamespace,
        FitIns=Instructions,
        EvaluateIns=Instructions,
        Code=SimpleNamespace(OK=0),
        ndarrays_to_parameters=lambda arrays: [Array(values) for values in arrays],
        parameters_to_ndarrays=lambda arrays: [array.numpy() for array in arrays],
    )
    monkeypatch.setitem(sys.modules, "flwr.app", flower)
    monkeypatch.setitem(sys.modules, "flwr.common", flower)


@pytest.fixture
def run_app_round(cluster, fake_flower):
    arrays = ArrayRecord({name: Array(np.zeros(1)) for name in ARRAY_NAMES})
    cluster.create_task(encode_task(arrays, client_config={"lr": 0.5}))
    context = SimpleNamespace(run_id=1, node_id=2, node_config={"targets": [[2], [4]]}, state={})
    client = acfl.Client(cluster, "device", None)
    return lambda app=run_app, array_names=ARRAY_NAMES, **options: acfl.run_round(
        client, ClientAppLearner(app, context, array_names, adds_noise=True, **options)
    )


def test_round_trains_and_evaluates_app(run_app_round):
    result = run_app_round()
    assert result.receipt.sequence == 1
    assert result.losses == {"served": 20, "fine_tuned": 5, "local": 5}
    np.testing.assert_equal(result.parameters, {"weight": [1], "bias": [2]})


def test_app_without_evaluate_function_trains(run_app_round):
    def run_training_app(message, context):
        if message.metadata.message_type == "evaluate":
            raise ValueError("No evaluate function registered with name 'default'")
        return run_app(message, context)

    result = run_app_round(run_training_app)
    assert (result.receipt.sequence, result.losses) == (1, {})


def test_misuse_is_reported(run_app_round):
    with pytest.raises(ValueError, match=r"\['eval_loss', 'num-examples'\], expected 'loss'"):
        run_app_round(loss_metric="loss")
    with pytest.raises(ValueError, match=r"differ in the tensors \['bias'\]"):
        run_app_round(array_names=["weight"])
    with pytest.raises(RuntimeError, match="out of memory"):
        run_app_round(lambda *_: Message(error=SimpleNamespace(reason="out of memory")))
    with pytest.raises(TypeError, match=r"use ClientAppLearner\(app, context\)"):
        FlowerLearner(ClientFnApp(), adds_noise=True)
    with pytest.raises(ValueError, match="get_parameters that is not overridden"):
        encode_task([])


def test_round_runs_client_fn_app_and_its_client(cluster, fake_flower):
    # The task orders the name "10" before "2".
    cluster.create_task(encode_task([np.zeros(1)] * 11, client_config={"lr": 0.5}))
    context = SimpleNamespace(run_id=1, node_id=2)
    for learner in (
        ClientAppLearner(ClientFnApp(), context, adds_noise=True),
        FlowerLearner(Client, adds_noise=True),
    ):
        result = acfl.run_round(acfl.Client(cluster, type(learner).__name__, None), learner)
        assert result.receipt.sequence == 1
        assert result.losses["local"] == sum(index**2 for index in range(11)) / 4


def test_round_leaves_context_state_of_one_training(run_app_round):
    states = []

    def run_counting_app(message, context):
        if message.metadata.message_type == "train":
            context.state.setdefault("counters", MetricRecord(trainings=0))["trainings"] += 1
        states.append(context.state)
        return run_app(message, context)

    for _ in range(2):
        run_app_round(run_counting_app)
    assert states[-1] == {"counters": {"trainings": 2}}
