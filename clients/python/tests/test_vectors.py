"""The test vectors in api/testdata, which the Go client is tested against too."""

import json
from dataclasses import replace

import numpy as np
import pytest
import safetensors.numpy

import acfl
from acfl._compression import expand_reference
from acfl._manifest import format_locale_key
from acfl._safetensors import decode_tensors


@pytest.fixture
def read_vector(repository):
    return lambda name: (repository / "api" / "testdata" / name).read_bytes()


@pytest.fixture
def task(read_vector):
    return acfl.Task.from_json(json.loads(read_vector("task.json")))


@pytest.fixture
def reference(task, read_vector):
    return acfl.Reference(task, read_vector("reference.safetensors"))


def test_compressed_reference_expands_to_vector(task, reference, read_vector):
    body = expand_reference(task, read_vector("reference-compressed.safetensors"))
    frozen, _ = decode_tensors(read_vector("frozen.safetensors"))
    actual = acfl.Reference(task, body, frozen)
    for field in ("parameters", "buckets", "weights"):
        np.testing.assert_equal(getattr(actual, field), getattr(reference, field))


def test_signature_matches_vector(reference, read_vector):
    gradient = safetensors.numpy.load(read_vector("gradient.safetensors"))
    expected = safetensors.numpy.load(read_vector("signature.safetensors"))["__signature__"]
    np.testing.assert_allclose(reference.compute_signature(gradient), expected, rtol=0, atol=1e-5)


@pytest.mark.parametrize(
    ("encoding", "tolerance"), [("f16", 2**-11), ("bf16", 2**-8), ("i8", 1 / 254)]
)
def test_reduced_model_decodes_to_initial_model(task, reference, read_vector, encoding, tolerance):
    parameters = task.decode_model(decode_tensors(read_vector(f"model-{encoding}.safetensors"))[0])
    assert parameters["output.weight"] is parameters["embedding.weight"]
    for schema in task.tensors:
        expected = reference.parameters[schema.name]
        max_error = tolerance * np.abs(expected).max() if schema.trainable else 0
        actual = parameters[schema.name]
        assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
        np.testing.assert_allclose(actual, expected, rtol=0, atol=max_error)


def test_encoded_task_has_model_id_of_vector(cluster, task, read_vector):
    tensors, metadata = decode_tensors(read_vector("task.safetensors"))
    prefix = "__signature_scale__."
    scale_names = [name for name in tensors if name.startswith(prefix)]
    scales = {name.removeprefix(prefix): tensors.pop(name) for name in scale_names}
    task_file = acfl.encode_task(tensors, signature_scales=scales, **json.loads(metadata["acfl"]))
    cluster.create_task(task_file)
    assert [listed["model_id"] for listed in cluster.list_client_tasks("phone")] == [task.task_id]


@pytest.mark.parametrize("encoding", ["f32", "f16", "bf16", "i8"])
def test_official_library_accepts_update(task, reference, encoding):
    trained = {name: values + 1 for name, values in reference.parameters.items()}
    signature = np.ones(task.signature_size, dtype=np.float32)
    body = task.encode_update(reference.parameters, trained, signature, {"local_loss": 1}, encoding)
    dtypes = {name: tensor["dtype"] for name, tensor in safetensors.deserialize(body)}
    assert dtypes["embedding.weight"] == encoding.upper()
    assert "mask" not in dtypes


def test_signature_scales_follow_variance():
    gradients = [{"a": np.array([1, 5]), "b": np.array(x)} for x in (-3, 3)]
    scales = acfl.compute_signature_scales(gradients)
    np.testing.assert_allclose(scales["a"], [30**-0.5] * 2)
    np.testing.assert_allclose(scales["b"], 39**-0.5)
    with pytest.raises(ValueError, match="at least 2 chunks"):
        acfl.compute_signature_scales(gradients[:1])


def test_signature_covers_every_element_of_large_tensor(cluster):
    gradient = np.random.default_rng(1).standard_normal((7, 10_001))
    cluster.create_task(acfl.encode_task({"weight": gradient}))
    reference = cluster.get_reference()
    expected = np.zeros(reference.signature_size)
    np.add.at(expected, reference.buckets["weight"], reference.weights["weight"] * gradient)
    np.testing.assert_allclose(
        reference.compute_signature({"weight": gradient}), expected, atol=1e-5
    )


def test_running_statistic_has_optional_gradient_and_exact_delta(task, reference, read_vector):
    name = "embedding.weight"
    schemas = [
        replace(schema, statistic="mean") if schema.name == name else schema
        for schema in task.tensors
    ]
    marked_task = replace(task, tensors=tuple(schemas))
    marked_reference = acfl.Reference(marked_task, reference.body)
    gradient = safetensors.numpy.load(read_vector("gradient.safetensors"))
    expected = reference.compute_signature(gradient)
    np.testing.assert_array_equal(marked_reference.compute_signature(gradient), expected)
    expected = reference.compute_signature({**gradient, name: 0 * gradient.pop(name)})
    np.testing.assert_array_equal(marked_reference.compute_signature(gradient), expected)
    body = marked_task.encode_update(reference.parameters, reference.parameters, expected, {}, "i8")
    assert decode_tensors(body)[0][name].dtype == np.float32


def test_locale_keys(repository):
    vectors = json.loads((repository / "api/testdata/locales.json").read_text())
    assert {hint: format_locale_key(hint) for hint in vectors} == vectors
