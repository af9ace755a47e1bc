"""select_model against a static host, whose files the test writes."""

import hashlib
import json
import subprocess
import threading
from contextlib import closing
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest

import acfl
from acfl._external import describe_tensor
from acfl._safetensors import encode_tensors
from acfl._state import State
from mean_learner import TASK_FILE, MeanLearner


class RecordingHandler(SimpleHTTPRequestHandler):
    def log_request(self, *_):
        self.server.paths.append(self.path)

    def do_GET(self):
        if not self.path.startswith("/current/"):
            return super().do_GET()
        self.send_response(302)
        self.send_header("Location", self.path.replace("/current/", "/v1/"))
        return self.end_headers()


class Host(ThreadingHTTPServer):
    """Publishes models of one value, whose loss is 1 plus its distance from a device's target."""

    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), partial(RecordingHandler, directory=directory))
        self.directory, self.paths, self.sequence = directory / "published", [], 0
        self.url = f"http://127.0.0.1:{self.server_port}/published/"
        self.state_file = directory / "state"
        (self.directory / "models").mkdir(parents=True)

    def write_model(self, value):
        body = encode_tensors({"weight": np.array([value], np.float32)})
        digest = hashlib.sha256(body).hexdigest()
        (self.directory / f"models/{digest}.safetensors").write_bytes(body)
        return {"sha256": digest, "bytes": len(body)}

    def publish_models(self, values, **overrides):
        self.sequence += 1
        manifest = {
            "format_version": 1,
            "task_id": "first",
            "sequence": self.sequence,
            "tensors": [{"name": "weight", "dtype": "F32", "shape": [1], "trainable": True}],
            "initial": self.write_model(0),
            "groups": [
                {"id": group, "entry": f"{self.sequence:04}", "model": self.write_model(value)}
                for group, value in values.items()
            ],
            "successors": {},
            "locales": {"": list(values)},
            "withdrawals": [],
        }
        (self.directory / "manifest.json").write_text(json.dumps(manifest | overrides))

    def select_model(self, target=10, **options):
        def compute_loss(parameters):
            return None if target is None else 1 + abs(parameters["weight"][0] - target)

        self.paths.clear()
        model = acfl.select_model(
            self.url, self.state_file, compute_loss, retry_timeout=0, **options
        )
        return model.source, model.group, model.parameters["weight"][0]

    def load_value(self):
        return acfl.load_selected_model(self.state_file).parameters["weight"][0]


@pytest.fixture
def host(tmp_path):
    with Host(tmp_path) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def test_device_gets_the_model_that_a_cluster_published(host, executable, node_url, cluster):
    def run_command(*arguments):
        subprocess.run([executable, *arguments, "--endpoints", node_url], check=True)

    cluster.create_task(TASK_FILE)
    run_command("settings", "set", "grouping.min_publication_clients=1")
    clients = [acfl.Client(cluster, f"device-{index}", None) for index in range(8)]
    for _ in range(3):
        results = [acfl.run_round(client, MeanLearner()) for client in clients]
        cluster.flush()
    run_command("model", "publish", host.directory, "--encoding", "f32")
    learner = MeanLearner(held_out_target=(1, 2, 3, 4))
    model = acfl.select_model(host.url, host.state_file, partial(learner.evaluate, config={}))
    assert (model.source, model.group) == ("served", results[-1].group)
    client = acfl.Client(cluster, "reader", None, download_encoding="f32")
    expected = client.get_group_model(model.group).parameters
    np.testing.assert_array_equal(model.parameters["mean"], expected["mean"])


def test_best_candidate_is_stored_and_none_is_downloaded_twice(host):
    assert acfl.load_selected_model(host.state_file) is None
    host.publish_models({1: 3, 2: 9, 3: 30})
    assert host.select_model() == ("served", 2, 9)
    assert host.select_model() == ("incumbent", 2, 9)
    assert host.paths == ["/published/manifest.json"]
    host.publish_models({1: 4, 2: 9, 3: 30})
    assert host.select_model() == ("incumbent", 2, 9)
    assert len(host.paths) == 2
    assert host.load_value() == 9


def test_device_rule_keeps_the_incumbent_or_the_initial_model(host):
    host.publish_models({1: -5})
    assert host.select_model() == ("initial", 0, 0)
    host.publish_models({1: 9})
    assert host.select_model() == ("served", 1, 9)
    host.publish_models({1: 8})
    assert host.select_model() == ("incumbent", 1, 9)


def test_only_the_own_group_and_its_successor_get_the_tolerance(host):
    host.publish_models({1: 9})
    host.select_model()
    host.publish_models({1: 9, 2: 8.9921875})
    assert host.select_model()[1] == 1
    host.publish_models({3: 8.984375}, successors={"1": 3}, locales={"": []})
    assert host.select_model() == ("served", 3, 8.984375)
    # The tolerance of 1% does not compound.
    host.publish_models({3: 8.96875})
    assert host.select_model() == ("incumbent", 3, 8.984375)


@pytest.mark.parametrize(("locale", "group"), [("de_CH-1996", 2), ("de-AT", 3), ("fr", 1)])
def test_locale_selects_the_candidates(host, locale, group):
    host.publish_models({1: 7, 2: 8, 3: 9}, locales={"": [1, 3], "de": [3], "de-ch": [2, 3]})
    assert host.select_model(locale=locale, max_candidates=1)[1] == group


def test_device_without_data_gets_the_first_candidate_until_it_has_data(host):
    host.publish_models({1: 30, 2: 9})
    assert host.select_model(None) == ("served", 1, 30)
    assert host.select_model(None) == ("incumbent", 1, 30)
    assert host.select_model() == ("served", 2, 9)


def test_older_manifest_is_ignored(host):
    host.publish_models({1: 5}, sequence=7)
    host.select_model()
    host.publish_models({1: 10}, sequence=6, task_id="older")
    assert host.select_model() == ("incumbent", 1, 5)


def test_new_task_replaces_the_incumbent(host):
    host.publish_models({1: 9})
    host.select_model()
    host.publish_models({}, task_id="second", initial=host.write_model(1))
    assert host.select_model() == ("initial", 0, 1)
    assert host.load_value() == 1


def test_withdrawal_outlasts_a_damaged_download(host):
    host.publish_models({1: 9})
    host.select_model()
    host.publish_models({1: 5}, withdrawals=[{"after": "0000", "last": "0001"}])
    path = host.directory / f"models/{host.write_model(5)['sha256']}.safetensors"
    path.write_bytes(path.read_bytes()[:-1] + b"\1")
    with pytest.raises(acfl.AcflError, match="is damaged"):
        host.select_model()
    assert host.load_value() == 0
    host.write_model(5)
    assert host.select_model() == ("served", 1, 5)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"format_version": 2}, "upgrade the library"),
        ({"locales": {"": [9]}}, "KeyError"),
        ({"initial": {"sha256": "../manifest.json", "bytes": 1}}, "64 hexadecimal digits"),
        ({"initial": {"sha256": "0" * 64, "bytes": 1}}, "HTTP 404"),
        ({"tensors": [{"name": "weight", "shape": [2], "trainable": True}]}, "does not fit"),
    ],
)
def test_invalid_manifest_changes_nothing(host, overrides, message):
    host.publish_models({1: 9})
    host.select_model()
    host.publish_models({1: 10}, **overrides)
    with pytest.raises(acfl.AcflError, match=message):
        host.select_model()
    assert host.load_value() == 9


@pytest.mark.parametrize("name", ["initial", "incumbent"])
def test_damaged_stored_body_is_downloaded_again(host, name):
    host.publish_models({1: 9})
    host.select_model()
    state = State(host.state_file)
    with state._database as database:
        database.execute("UPDATE state SET checksum = 0 WHERE key = ?", (f"{name}.0",))
    state.close()
    assert host.select_model()[2] == host.load_value() == 9


def test_external_tensors_are_checked(host):
    base = np.arange(3)
    schemas = [
        {"name": "weight", "shape": [1], "trainable": True},
        {"name": "base", "trainable": False, **describe_tensor("base", base)},
    ]
    host.publish_models({1: 9}, tensors=schemas)
    with pytest.raises(acfl.AcflError, match="another base model"):
        host.select_model(external_tensors={"base": base + 1})
    host.select_model(external_tensors={"base": base})
    model = acfl.load_selected_model(host.state_file, external_tensors={"base": base})
    np.testing.assert_array_equal(model.parameters["base"], base)


def test_state_file_of_a_client_is_refused(host):
    state = State(host.state_file)
    state.set_values({"client_id": "device"})
    state.close()
    with pytest.raises(acfl.AcflError, match="belongs to client 'device'"):
        host.select_model()


def test_redirect_of_a_static_host_is_not_rewritten(host):
    host.publish_models({1: 9})
    host.directory.rename(host.directory.with_name("v1"))
    host.url = host.url.replace("/published/", "/current/")
    assert host.select_model() == ("served", 1, 9)


def test_state_with_a_damaged_header_is_replaced(host):
    host.publish_models({1: 9})
    host.select_model()
    content = host.state_file.read_bytes()
    schema_offset = content.index(b"CREATE TABLE state")
    for offset in (*range(100), *range(schema_offset - 20, schema_offset + 70)):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << offset % 3
        host.state_file.write_bytes(damaged)
        host.publish_models({1: 10})
        assert host.select_model() == ("served", 1, 10), f"offset {offset}"


def test_unrecognized_state_file_is_renamed_and_a_locked_one_is_kept(host):
    host.publish_models({1: 9})
    host.state_file.write_text("the file of another program")
    assert host.select_model() == ("served", 1, 9)
    assert host.state_file.with_name("state-damaged").read_text() == "the file of another program"
    with closing(State(host.state_file)), pytest.raises(acfl.AcflError, match="locked"):
        host.select_model()
    assert host.load_value() == 9


def test_device_without_data_keeps_the_model_that_the_previous_release_evaluated(host):
    host.publish_models({1: 3, 2: 9})
    host.select_model()
    with closing(State(host.state_file)) as state:
        state.set_values({"base_url": None})
    assert host.select_model(None) == ("incumbent", 2, 9)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a device without a finite loss of a stored model evaluates no candidate",
)
def test_only_candidate_with_a_finite_loss_is_selected(host):
    def compute_loss(parameters):
        return 1 if parameters["weight"][0] == 2 else np.inf

    host.publish_models({1: 1, 2: 2})
    for _ in range(3):
        model = acfl.select_model(host.url, host.state_file, compute_loss)
    assert model.group == 2
