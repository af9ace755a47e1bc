"""Packed updates and models, frozen tensors, and interrupted downloads, on a real node."""

import math

import httpx
import numpy as np
import pytest
import safetensors
import safetensors.numpy
import torch

import acfl
import acfl.torch
from acfl._packing import pack_unbiased, unpack_values
from acfl._safetensors import decode_tensors, encode_tensors

SHAPES = {"embedding": (5000, 96), "narrow": (1201, 7), "wide": (9, 1301), "flat": (8999,)}
SIGNATURE = np.ones(16)


def draw_rows(shape, deviation, seed):
    """Return values whose magnitude falls with their index, so that every limit occurs."""
    length = math.prod(shape)
    values = np.random.default_rng(seed).standard_normal(length) / (1 + np.arange(length) / 200)
    return (deviation * values).astype(np.float32).reshape(shape)


def round_trip(delta):
    tensors, _ = decode_tensors(encode_tensors(pack_unbiased({"w": delta})))
    return unpack_values("w", tensors, delta.size).reshape(delta.shape)


def list_targets(proxy):
    """Return and forget the requests other than those for the task's schema."""
    urls = [request.url for request in proxy.requests if request.url.path != "/v1/task"]
    proxy.requests.clear()
    return [(url.path.split("/")[2], *url.params.keys()) for url in urls]


@pytest.fixture
def initial_model(cluster):
    random = np.random.default_rng(0)
    model = {name: random.standard_normal(shape, np.float32) for name, shape in SHAPES.items()}
    cluster.create_task(acfl.encode_task(model, signature_size=len(SIGNATURE)), audit=True)
    return model


@pytest.fixture
def release_model(cluster, initial_model):
    """A function that releases a model."""
    random = np.random.default_rng(1)

    def release(deviation):
        for _ in range(8):
            client = acfl.Client(cluster, f"device-{random.integers(1 << 60)}", None)
            assignment = client.check_in(SIGNATURE)
            trained = {
                name: values + deviation * random.standard_normal(values.shape)
                for name, values in assignment.parameters.items()
            }
            client.upload(assignment, trained, 1)
        cluster.flush()

    return release


def check_in_after_restart(url, state_file, **options):
    with (
        acfl.Cluster(url) as cluster,
        acfl.Client(cluster, "phone", state_file, **options) as client,
    ):
        return client.check_in(SIGNATURE).parameters


def test_packed_vectors_decode_exactly(repository):
    base, difference, expected = (
        decode_tensors((repository / f"api/testdata/packed-{name}.safetensors").read_bytes())[0]
        for name in ("base", "difference", "offset")
    )
    length = expected["w"].size
    actual = unpack_values("w", difference, length, unpack_values("w", base, length))
    np.testing.assert_array_equal(actual, expected["w"].reshape(-1))


def test_packed_delta_is_unbiased():
    delta, sample_count = draw_rows((61, 47), 1e-3, 0), 1000
    delta[3], delta[:, 5] = 0, 0
    errors = np.array([round_trip(delta) - delta for _ in range(sample_count)])
    variance = np.sum(errors**2) / sample_count
    assert 0 < variance < 0.15 * np.sum(delta**2)
    assert np.sum(errors.mean(axis=0) ** 2) < 2 * variance / sample_count
    assert not errors[:, delta == 0].any()


@pytest.mark.parametrize("magnitude", [0, 1e-17, 9e5])
def test_packed_delta_handles_extreme_magnitudes(magnitude):
    delta = np.float32([magnitude, -magnitude] * 5000)
    assert np.mean((round_trip(delta) - np.float64(delta)) ** 2) <= 0.15 * magnitude**2


def test_node_applies_the_values_of_packed_update(cluster, node_url, proxy, initial_model):
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None)
    trained = {
        name: values + draw_rows(values.shape, 1, 0) for name, values in initial_model.items()
    }
    receipt = client.upload(client.check_in(SIGNATURE), trained, 1)
    cluster.flush()
    body = proxy.requests[-1].content
    assert len(body) < 60_000
    sent, _ = decode_tensors(body)
    assert set(sent["__limits__.embedding"]) == {0, 1, 2, 7, 127}
    reply = httpx.get(f"{node_url}/v1/groups/{receipt.group}/working-model", timeout=60)
    for name, working in safetensors.numpy.load(reply.content).items():
        change = (working - initial_model[name]).reshape(-1)
        expected = unpack_values(name, sent, change.size)
        assert np.corrcoef(change, expected)[0, 1] > 0.9999


def test_base_is_stored_and_updated_by_difference(proxy, release_model, tmp_path):
    release_model(0.5)
    release_model(0.01)
    check_in_after_restart(proxy.url, tmp_path / "state.db")
    assert list_targets(proxy) == [("clients",), ("models",), ("task", "form", "compression")]
    release_model(0.01)
    updated = check_in_after_restart(proxy.url, tmp_path / "state.db")
    assert list_targets(proxy) == [("clients",), ("models", "base")]
    restored = check_in_after_restart(proxy.url, tmp_path / "state.db")
    assert list_targets(proxy) == [("clients",)]
    expected = check_in_after_restart(proxy.url, None, use_model_urls=True)
    assert list_targets(proxy)[:3] == [("clients",), ("models", "base"), ("models",)]
    np.testing.assert_equal(updated, expected)
    np.testing.assert_equal(restored, expected)


def test_interrupted_model_resumes_and_expired_url_repeats_check_in(proxy, release_model, tmp_path):
    def send_prefix(request):
        reply = proxy.forward_request(request)
        return httpx.Response(reply.status_code, headers=reply.headers, content=reply.content[:100])

    def request_unknown_model(request):
        return proxy.forward_request(httpx.Request("GET", request.url.join("unknown")))

    release_model(0.5)
    expected = check_in_after_restart(proxy.url, tmp_path / "state.db")
    for last_fault, statuses in (
        (send_prefix, [200, 206, 206]),
        (request_unknown_model, [200, 404, 200]),
    ):
        proxy.statuses.clear()
        proxy.faults = [proxy.forward_request, send_prefix, last_fault]
        np.testing.assert_equal(check_in_after_restart(proxy.url, tmp_path / "state.db"), expected)
        assert proxy.statuses[1:] == statuses


def test_large_frozen_base_is_sent_once_in_its_dtype_and_shared(cluster, proxy, tmp_path):
    def create_module():
        layers = (torch.nn.Embedding(70_000, 256), torch.nn.Linear(256, 4), torch.nn.Linear(4, 1))
        layers[0].requires_grad_(False)
        return torch.nn.Sequential(*layers).to(torch.bfloat16)

    def compute_losses(module, batch):
        return module(batch).float().square().flatten()

    initial = create_module()
    cluster.create_task(acfl.torch.encode_task(initial, local_tensors=["2.*"]))
    for _ in range(2):
        module = create_module()
        learner = acfl.torch.TorchLearner(module, compute_losses, [torch.arange(8)])
        with acfl.Client(acfl.Cluster(proxy.url), "device", tmp_path / "state.db") as client:
            result = acfl.run_round(client, learner, ["2.*"])
            assert result.parameters["0.weight"] is client.get_reference().parameters["0.weight"]
            assert client.load_local_tensors()["2.bias"] != initial[2].bias.item()
        assert torch.equal(module[0].weight, initial[0].weight)
    (request,) = (request for request in proxy.requests if request.url.path.endswith("/frozen"))
    frozen = dict(safetensors.deserialize(proxy.forward_request(request).content))
    assert frozen["0.weight"]["dtype"] == "BF16"
    assert len(proxy.forward_request(proxy.requests[-2]).content) < 2000
