"""All methods on generated text, with a real cluster."""

import dataclasses
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
import torch

from neural_benchmark.__main__ import run_command
from neural_benchmark.corpora import Speaker, Utterance
from neural_benchmark.dataset import Dataset, pretrain_base, split_corpus, write_dataset
from neural_benchmark.model import MODEL_CLASSES, Architecture, compute_mean_loss, export_vector
from neural_benchmark.report import read_reports
from neural_benchmark.training import ClientLearner, ClientTraining

VOCABULARY_SIZE = 320
SPEAKER_COUNT = 60


@pytest.fixture(scope="module")
def dataset():
    """Two regions, each of which spells ten words with its own vowel."""
    torch.set_num_threads(1)
    generator = np.random.default_rng(1)
    speakers = []
    for index in range(SPEAKER_COUNT):
        vowel = "ao"[index % 2]
        utterances = [
            Utterance([stem + vowel for stem in stems], [stem + "e" for stem in stems])
            for stems in generator.choice(list("bdfgklmnps"), (60, 10))
        ]
        speakers.append(Speaker(str(index), vowel, utterances))
    clients, public = split_corpus(speakers, VOCABULARY_SIZE, max_clients_per_speaker=4)
    architecture = Architecture("lstm", VOCABULARY_SIZE)
    return Dataset(clients, public, architecture, pretrain_base(public, architecture))


@pytest.fixture(scope="module")
def executable(tmp_path_factory):
    path = tmp_path_factory.mktemp("bin") / "acfl"
    repository = Path(__file__).parents[3]
    subprocess.run(["go", "build", "-o", path, "./cmd/acfl"], cwd=repository, check=True)
    return path


@pytest.fixture
def run_method(dataset, executable, tmp_path):
    """A function that runs a subcommand, by default for two days, and returns the reports."""
    write_dataset(dataset, tmp_path)

    def run_subcommand(name, *flags):
        options = ["--seeds=1", "--days=2", "--workers=2", f"--executable={executable}"]
        run_command([name, str(tmp_path), *options, *flags])
        (directory,) = tmp_path.glob("*-sgd-1")
        return {report["method"]: report for report in read_reports(directory)}

    return run_subcommand


@pytest.mark.parametrize("name", MODEL_CLASSES)
def test_prediction_depends_on_earlier_tokens_only(name):
    model, tokens = Architecture(name, 50).create_model(), torch.arange(25).reshape(1, 25)
    is_changed = (model(tokens) != model(tokens.where(tokens != 22, 49))).any(dim=1)
    assert is_changed.nonzero().flatten().tolist() == [22, 23, 24]


@pytest.mark.parametrize("training", [ClientTraining("sgd", 1), ClientTraining("adam", 0.003)])
def test_rivals_and_acfl_train_clients_identically(dataset, training):
    data = dataclasses.replace(dataset.clients[0], training=dataset.public[:20])
    model = dataset.load_base()
    training.train_epoch(model, data.training)
    expected = dataset.architecture.name_parameters(export_vector(model))
    actual, _ = ClientLearner(model, data, training).train(
        dataset.architecture.name_parameters(dataset.base), {}
    )
    for name, values in expected.items():
        np.testing.assert_allclose(actual[name], values, atol=1e-4)


def test_grouped_rivals_beat_one_model(run_method, tmp_path, capsys):
    finals = {method: report["curve"][-1] for method, report in run_method("rivals").items()}
    assert finals["k-means"]["adjusted_rand_index"] == 1
    for method in ("regional", "k-means", "oracle", "centralized"):
        assert finals[method]["mean_loss"] < finals["fedadam"]["mean_loss"]
    run_command(["summarize", str(tmp_path)])
    assert f"| oracle | {finals['oracle']['mean_loss']:.3f} | 0.000 |" in capsys.readouterr().out


def test_acfl_learns_from_fresh_and_stale_updates(run_method, dataset):
    report = run_method("acfl", "--nodes=1", "--traffic=nightly", "--days=5")["acfl"]
    final = report["curve"][-1]
    assert final["update_count"] == 5 * len(dataset.clients)
    data = next(client for client in dataset.clients if client.region == "o")
    learner = ClientLearner(dataset.load_base(), data, ClientTraining("sgd", 1))
    base_loss = learner.compute_test_loss(
        dataset.architecture.name_parameters(dataset.base), should_fine_tune=False
    )
    assert report["fine_tuned"]["region_losses"]["o"] < final["region_losses"]["o"] < base_loss - 1
    hourly_losses = report["timelines"]["o"]["losses"]
    assert len(hourly_losses) > 24
    assert hourly_losses[0] == pytest.approx(base_loss, rel=0.1)
    assert hourly_losses[-1] == pytest.approx(final["region_losses"]["o"], rel=0.1)


def test_packed_encoding_learns_with_fewer_bytes_than_parameters(
    dataset, executable, tmp_path, capsys
):
    write_dataset(dataset, tmp_path)
    options = ["--seeds=1", "--hours=2", "--workers=1", f"--executable={executable}"]
    run_command(["encodings", str(tmp_path), *options, "--encodings", "packed", "packed"])
    *_, last_hour, total = (
        list(map(float, re.findall(r"[\d.]+", line)))
        for line in capsys.readouterr().out.splitlines()
    )
    _, _, loss, *_ = last_hour
    _, _, sent_bytes, received_bytes, reference_bytes = total
    test_sequences = np.concatenate([data.test[:1] for data in dataset.clients])
    assert loss < compute_mean_loss(dataset.load_base(), test_sequences) - 0.01
    assert 0 < sent_bytes < len(dataset.base)
    assert 0 < received_bytes < len(dataset.base) < reference_bytes


@pytest.mark.parametrize(
    ("command_line", "expected"),
    [(["acfl"], "dataset.npz"), (["summarize"], "has no reports")],
)
def test_missing_input_is_named(command_line, expected, tmp_path):
    with pytest.raises(SystemExit, match=expected):
        run_command([*command_line, str(tmp_path)])
