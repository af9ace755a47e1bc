"""The client protocol against real nodes."""

import os
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import closing

import httpx
import numpy as np
import pytest
import safetensors.numpy

import acfl
import mean_learner
from acfl._encoding import decode_values
from acfl._safetensors import decode_tensors
from mean_learner import TASK_FILE, MeanLearner

SIGNATURE = np.ones(16, dtype=np.float32)
TRAINED = {"mean": np.array([1, -1, 0.5, 0], dtype=np.float32)}


@pytest.fixture
def state_file(tmp_path):
    return tmp_path / "device" / "state.db"


@pytest.fixture
def client(cluster, proxy, state_file):
    cluster.create_task(TASK_FILE)
    with (
        acfl.Cluster(proxy.url, retry_timeout=5) as proxied_cluster,
        acfl.Client(proxied_cluster, "device", state_file) as client,
    ):
        yield client


def count_applied_updates(cluster):
    cluster.flush()
    status = cluster.get_status()
    assert status["accepted_update_count"] == status["applied_update_count"]
    return status["applied_update_count"]


def get_working_model(node_url, group):
    reply = httpx.get(f"{node_url}/v1/groups/{group}/working-model", follow_redirects=True)
    return safetensors.numpy.load(reply.raise_for_status().content)


def run_operation(node_url, **operation):
    httpx.post(f"{node_url}/v1/operations", json=operation, timeout=60).raise_for_status()


def create_problem_fault(status, code, **headers):
    headers["Content-Type"] = "application/problem+json"
    problem = {"status": status, "code": code, "detail": "test"}
    return lambda _: httpx.Response(status, headers=headers, json=problem)


def leave_update_in_outbox(client, proxy):
    assignment = client.check_in(SIGNATURE)
    proxy.faults = [create_problem_fault(503, "overloaded", **{"Retry-After": "3600"})]
    with pytest.raises(acfl.UnavailableError, match="overloaded"):
        client.upload(assignment, TRAINED, 1)
    return assignment


@pytest.mark.parametrize("is_accepted_before_kill", [True, False])
def test_client_killed_before_acknowledgment_contributes_once(
    cluster, proxy, state_file, is_accepted_before_kill
):
    cluster.create_task(TASK_FILE)
    command = [sys.executable, mean_learner.__file__, proxy.url, state_file]

    def kill_client(request):
        assert request.method == "PUT"
        if is_accepted_before_kill:
            proxy.drop_reply(request)
        process.kill()

    # The task, the ask, the reference and the check-in precede the upload.
    proxy.faults = [proxy.forward_request] * 4 + [kill_client]
    process = subprocess.Popen(command)
    assert process.wait() == -signal.SIGKILL
    assert count_applied_updates(cluster) == is_accepted_before_kill

    output = subprocess.check_output(command, text=True)
    assert output == f"sequence=1 duplicate={is_accepted_before_kill}\n"
    assert count_applied_updates(cluster) == 1
    # The query of an accepted upload returns its receipt.
    uploads = proxy.list_uploads()
    assert uploads == uploads[:1] * (1 if is_accepted_before_kill else 2) != []


def test_reinstalled_client_continues_its_sequence(cluster, state_file):
    cluster.create_task(TASK_FILE)
    for expected_sequence in (1, 2, 3):
        with acfl.Client(cluster, "device", state_file) as client:
            receipt = acfl.run_round(client, MeanLearner()).receipt
        assert (receipt.sequence, receipt.duplicate) == (expected_sequence, False)
        assert count_applied_updates(cluster) == expected_sequence
        state_file.unlink()


def test_sequence_taken_by_earlier_installation_is_renumbered(cluster, client):
    assignment = client.check_in(SIGNATURE)
    acfl.run_round(acfl.Client(cluster, "device", None), MeanLearner())
    assert client.upload(assignment, TRAINED, 1).sequence == 2
    assert count_applied_updates(cluster) == 2


def test_superseded_sequence_is_not_renumbered(cluster, client):
    assignment = client.check_in(SIGNATURE)
    other_installation = acfl.Client(cluster, "device", None)
    for _ in range(2):
        acfl.run_round(other_installation, MeanLearner())
    with pytest.raises(acfl.RefusedError, match="sequence_superseded"):
        client.upload(assignment, TRAINED, 1)
    assert not client.has_pending_upload()
    assert count_applied_updates(cluster) == 2


def test_lost_receipt_causes_no_second_upload(client, proxy):
    assignment = client.check_in(SIGNATURE)
    proxy.requests.clear()
    proxy.faults = [proxy.drop_reply]
    assert client.upload(assignment, TRAINED, 1).duplicate
    assert [bool(request.content) for request in proxy.requests] == [True, False]


def test_indefinite_replies_cause_unchanged_resends(cluster, client, proxy):
    assignment = client.check_in(SIGNATURE)
    proxy.requests.clear()
    proxy.faults = [
        proxy.drop_reply,
        lambda _: httpx.Response(200, text="<html>Sign in to this network</html>"),
        lambda _: httpx.Response(403, text="gateway policy"),
        create_problem_fault(408, "body_timeout"),
        create_problem_fault(400, "truncated_body"),
    ]
    assert client.upload(assignment, TRAINED, 1).duplicate
    # The PUT follows at once on the refused POST. The last query returns the receipt.
    methods = [request.method for request in proxy.requests]
    assert methods == ["PUT", "POST", "POST", "PUT", "POST", "POST"]
    assert len({request.url for request in proxy.requests}) == len(set(proxy.list_uploads())) == 1
    assert count_applied_updates(cluster) == 1


def test_persistent_failure_logs_one_warning(proxy, caplog, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    with acfl.Cluster(proxy.url) as cluster:
        for failure_count, expected_warning_count in ((2, 0), (9, 1)):
            proxy.faults += [lambda _: httpx.Response(400, text="use TLS")] * failure_count
            cluster.get_status()
            warnings = [record for record in caplog.records if record.levelname == "WARNING"]
            assert len(warnings) == expected_warning_count
    assert "HTTP 400 b'use TLS'" in warnings[0].getMessage()


def test_retry_waits_for_retry_after(client, proxy):
    proxy.faults = [create_problem_fault(429, "rate_limited", **{"Retry-After": "1"})]
    start_time = time.monotonic()
    client.check_in(SIGNATURE)
    assert time.monotonic() - start_time >= 1


def test_outbox_is_kept_until_a_definite_reply(cluster, client, proxy, state_file):
    assignment = leave_update_in_outbox(client, proxy)
    with pytest.raises(acfl.AcflError, match="call resume_upload"):
        client.upload(assignment, TRAINED, 1)
    proxy.faults = [create_problem_fault(401, "unauthenticated")]
    with pytest.raises(acfl.RefusedError, match="unauthenticated"):
        acfl.run_round(client, MeanLearner())
    assert assignment.ticket.encode() in state_file.read_bytes()

    assert client.resume_upload().sequence == 1
    assert client.resume_upload() is None
    assert count_applied_updates(cluster) == 1
    for path in state_file.parent.iterdir():
        assert assignment.ticket.encode() not in path.read_bytes()


def test_body_that_proxy_refuses_as_too_large_is_dropped(client, proxy):
    assignment = client.check_in(SIGNATURE)
    proxy.faults = [lambda _: httpx.Response(413, text="gateway policy")]
    with pytest.raises(acfl.RefusedError, match=r"body_too_large.*gateway policy"):
        client.upload(assignment, TRAINED, 1)
    assert not client.has_pending_upload()


@pytest.mark.parametrize("length", [4, 20, -1])
def test_truncated_task_file_is_not_retried(proxy, length):
    with pytest.raises(acfl.RefusedError, match="truncated_body"):
        acfl.Cluster(proxy.url, retry_timeout=1).create_task(TASK_FILE[:length])
    assert len(proxy.requests) == 1


def test_unsupported_dtype_is_not_retried(cluster, proxy):
    task_file = acfl.encode_task({"mean": np.zeros(4), "packed": np.zeros(0, dtype=np.uint8)})
    cluster.create_task(task_file.replace(b'"U8"', b'"F4"'))
    with pytest.raises(acfl.AcflError, match=r"^tensor 'packed' has the unsupported dtype F4"):
        acfl.Cluster(proxy.url, retry_timeout=1).get_reference()
    assert len(proxy.requests) == 2


@pytest.mark.parametrize(("code", "expected"), [("unavailable", False), ("outcome_unknown", True)])
def test_unavailable_error_reports_unknown_outcome_of_any_attempt(client, proxy, code, expected):
    assignment = client.check_in(SIGNATURE)
    proxy.faults = [
        create_problem_fault(503, code),
        create_problem_fault(503, "overloaded", **{"Retry-After": "3600"}),
    ]
    with pytest.raises(acfl.UnavailableError) as failure:
        client.upload(assignment, TRAINED, 1)
    assert failure.value.is_outcome_unknown == expected
    assert client.resume_upload().sequence == 1


def test_round_replaces_update_with_expired_ticket(cluster, client, proxy):
    leave_update_in_outbox(client, proxy)
    proxy.faults = [create_problem_fault(410, "ticket_expired")]
    assert acfl.run_round(client, MeanLearner()).receipt.sequence == 2
    assert count_applied_updates(cluster) == 1


def test_uploads_fail_over_from_killed_leader(start_cluster):
    nodes = start_cluster(3)["nodes"]
    endpoints = [node["url"] for node in nodes]
    # Each connection starts at a random node, so some of the 20 use the one that is killed.
    clusters = [acfl.Cluster(endpoints) for _ in range(20)]
    clusters[0].create_task(TASK_FILE)
    clients = [acfl.Client(cluster, str(index), None) for index, cluster in enumerate(clusters)]
    assignments = [client.check_in(SIGNATURE) for client in clients]
    leader_id = clusters[0].get_status()["leader_id"]
    os.kill(next(node["pid"] for node in nodes if node["id"] == leader_id), signal.SIGKILL)
    for client, assignment in zip(clients, assignments, strict=True):
        client.upload(assignment, TRAINED, 1)
    assert count_applied_updates(clusters[0]) == len(clients)


def test_older_model_is_discarded_after_restart(cluster, client, proxy, state_file):
    old_version = client.check_in(SIGNATURE).version
    old_reply = proxy.forward_request(proxy.requests[-1])
    old_reply.headers["Acfl-Version"] = str(old_version)
    acfl.run_round(client, MeanLearner())
    cluster.flush()
    new_version = client.check_in(SIGNATURE).version
    assert new_version > old_version
    client.close()

    with acfl.Client(client.cluster, "device", state_file) as restarted_client:
        proxy.faults = [lambda _: old_reply]
        assert restarted_client.check_in(SIGNATURE).version >= new_version


def test_unchanged_model_is_not_downloaded_again(client, proxy):
    first = client.check_in(SIGNATURE)
    first.parameters["mean"][:] = 1
    second = client.check_in(SIGNATURE)
    assert proxy.statuses[-2:] == [200, 204]
    np.testing.assert_array_equal(second.parameters["mean"], [0] * 4)
    assert second.ticket is not None


def test_merged_group_redirects_to_successor(cluster, client, node_url):
    group, successor = (group["id"] for group in cluster.list_groups()[:2])
    run_operation(node_url, type="merge", group=group, successor=successor)
    assert client.get_group_model(group).group == successor


def test_round_uses_changed_client_config(client, node_url):
    learner = MeanLearner()
    acfl.run_round(client, learner)
    assert learner.config == {}
    run_operation(node_url, type="settings", settings={"client_config": {"epoch_count": 3}})
    acfl.run_round(client, learner)
    assert learner.config == {"epoch_count": 3}


@pytest.mark.parametrize(
    ("encoding", "tolerance"), [("f32", 1e-6), ("f16", 1e-3), ("bf16", 5e-3), ("i8", 1e-2)]
)
def test_encoding_preserves_values_in_both_directions(cluster, node_url, encoding, tolerance):
    random = np.random.default_rng(1)
    shapes = {"matrix": (3, 40), "vector": (50,), "scalar": ()}
    initial = {name: random.uniform(-1, 1, shape) for name, shape in shapes.items()}
    deltas = {name: random.uniform(-1, 1, shape) for name, shape in shapes.items()}
    deltas["matrix"][0] = 0
    cluster.create_task(acfl.encode_task(initial, signature_size=16), audit=True)
    client = acfl.Client(cluster, "a", None, upload_encoding=encoding, download_encoding=encoding)
    assignment = client.check_in(SIGNATURE)
    served = assignment.parameters
    receipt = client.upload(assignment, {name: served[name] + deltas[name] for name in shapes}, 1)
    cluster.flush()

    working = get_working_model(node_url, receipt.group)
    steps = {name: working[name] - initial[name] for name in shapes}
    coefficient = steps["vector"] @ deltas["vector"] / (deltas["vector"] @ deltas["vector"])
    assert coefficient > 0.01
    for name in shapes:
        np.testing.assert_allclose(served[name], initial[name], atol=tolerance)
        np.testing.assert_allclose(steps[name], coefficient * deltas[name], atol=tolerance)


@pytest.mark.parametrize(
    ("options", "first_value", "other_value", "expected_dtype"),
    [
        ({}, 100, -1, np.int8),
        ({}, 100, 0, np.int8),
        ({}, 0, 0, np.int8),
        ({}, -300, 1, np.float32),
        ({"upload_encoding": "f32"}, 100, -1, np.float32),
    ],
)
def test_signature_is_quantized_unless_outliers_set_its_scale(
    cluster, proxy, options, first_value, other_value, expected_dtype
):
    cluster.create_task(TASK_FILE)
    signature = np.float32([first_value] + [other_value] * 15)
    with acfl.Cluster(proxy.url) as proxied_cluster:
        client = acfl.Client(proxied_cluster, "a", None, **options)
        assignment = client.check_in(signature)
        client.upload(assignment, assignment.parameters, 1)
    check_in_body, upload_body = (request.content for request in proxy.requests if request.content)
    for body in (check_in_body, upload_body):
        tensors, _ = decode_tensors(body)
        assert tensors["__signature__"].dtype == expected_dtype
        np.testing.assert_allclose(decode_values("__signature__", tensors), signature, atol=0.4)


def test_quantization_does_not_hide_nan_in_signature(cluster):
    cluster.create_task(TASK_FILE)
    with pytest.raises(acfl.RefusedError, match="NaN"):
        acfl.Client(cluster, "a", None).check_in(SIGNATURE * np.nan)


@pytest.mark.parametrize(
    ("held_out_target", "expected_source", "expected_model"),
    [(0, "served", 0), (2, "fine_tuned", 1)],
)
def test_round_keeps_best_model_and_reports_losses(
    proxy, client, held_out_target, expected_source, expected_model
):
    learner = MeanLearner([2] * 4, held_out_target)
    result = acfl.run_round(client, learner)
    assert result.best_source == expected_source
    np.testing.assert_array_equal(learner.model["mean"], [expected_model] * 4)
    upload = next(request for request in proxy.requests if request.method == "PUT")
    losses = {key: float(text) for key, text in decode_tensors(upload.content)[1].items()}
    assert losses == pytest.approx({"served_loss": 2 * held_out_target**2, "local_loss": 2})


def test_round_keeps_local_model_when_group_model_is_harmful(cluster, client):
    for index in range(5):
        other_client = acfl.Client(cluster, f"other-{index}", None)
        signature = MeanLearner([2] * 4).compute_signature(cluster.get_reference(), {})
        other_client.upload(other_client.check_in(signature), {"mean": np.full(4, -9)}, 1)
    cluster.flush()
    result = acfl.run_round(client, MeanLearner([2] * 4, 2))
    assert result.losses["local"] < result.losses["fine_tuned"] < result.losses["served"]
    np.testing.assert_array_equal(result.parameters["mean"], [1] * 4)


@pytest.mark.parametrize(
    ("trained", "example_count", "message"),
    [
        ({}, 1, "'mean' is missing"),
        ({"mean": np.zeros(1)}, 1, r"'mean' has shape \(1,\)"),
        ({"mean": np.array([0, np.nan, 0, 0])}, 1, "'mean' changed by nan"),
        ({"mean": np.full(4, -1e30)}, 1, "diverged"),
        (TRAINED, 0, "example_count is 0"),
    ],
)
def test_invalid_update_is_not_stored(client, trained, example_count, message):
    with pytest.raises(ValueError, match=message):
        client.upload(client.check_in(SIGNATURE), trained, example_count)
    assert not client.has_pending_upload()


def test_client_id_may_contain_url_delimiters(cluster):
    cluster.create_task(TASK_FILE)
    for client_id in ("a", "a/b", "a?b", "a#b", "a%2Fb"):
        client = acfl.Client(cluster, client_id, None)
        assert acfl.run_round(client, MeanLearner()).receipt.sequence == 1


def test_state_file_has_one_owner_and_a_version(cluster, client, state_file):
    with pytest.raises(acfl.AcflError, match="locked"):
        acfl.Client(cluster, "device", state_file)
    client.close()
    with pytest.raises(acfl.AcflError, match="belongs to client 'device'"):
        acfl.Client(cluster, "other", state_file)
    with closing(sqlite3.connect(state_file)) as database:
        database.execute("PRAGMA user_version = 3")
    with pytest.raises(acfl.AcflError, match="format version is 3"):
        acfl.Client(cluster, "device", state_file)


def test_state_of_version_1_keeps_outbox_and_drops_cache(cluster, client, proxy, state_file):
    leave_update_in_outbox(client, proxy)
    client.save_local_tensors({"personal": np.ones(2)})
    client.save_signature("fingerprint", np.ones(16))
    client.close()
    with closing(sqlite3.connect(state_file)) as database:
        database.executescript("ALTER TABLE state DROP COLUMN checksum; PRAGMA user_version = 1")
    with acfl.Client(cluster, "device", state_file) as upgraded:
        assert upgraded.resume_upload().sequence == 1
        np.testing.assert_equal(upgraded.load_local_tensors(), {"personal": [1, 1]})
        assert upgraded.load_signature("fingerprint") is None


def test_new_task_discards_outbox_of_old_task(client, proxy, start_cluster, state_file):
    leave_update_in_outbox(client, proxy)
    client.close()
    with acfl.Cluster(start_cluster()["nodes"][0]["url"]) as new_cluster:
        new_cluster.create_task(acfl.encode_task({"mean": np.ones(4)}))
        with acfl.Client(new_cluster, "device", state_file) as new_client:
            assert not new_client.has_pending_upload()


@pytest.mark.parametrize(
    ("endpoints", "message"),
    [([], "empty"), ("localhost:7400", "must have the form"), ("http://a.invalid", "unencrypted")],
)
def test_invalid_endpoints_are_rejected_before_connecting(endpoints, message):
    with pytest.raises(ValueError, match=message):
        acfl.Cluster(endpoints, token="secret")


def test_secure_cluster_accepts_only_the_clients_own_token(secure_node):
    secure_node.create_task(TASK_FILE)
    cluster = secure_node.connect_device(secure_node.url)
    assert acfl.run_round(acfl.Client(cluster, "device", None), MeanLearner()).receipt.sequence == 1
    with pytest.raises(acfl.RefusedError, match="forbidden"):
        acfl.run_round(acfl.Client(cluster, "other", None), MeanLearner())
    with pytest.raises(acfl.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        acfl.Cluster(secure_node.url, retry_timeout=0).get_task()
