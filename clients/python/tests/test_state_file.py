"""A state file on a full disk, and one that SQLite cannot write."""

import errno
import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

import acfl
from acfl._cache import Cache
from acfl._state import State

# The byte of a SQLite header above whose value 2 the database is read-only.
WRITE_VERSION_OFFSET = 18


class FullDiskConnection:
    """Fails a commit if the files of directory then hold more bytes than they do now."""

    def __init__(self, connection, directory):
        self.connection, self.directory = connection, directory
        self.capacity_bytes = self.count_used_bytes()

    def count_used_bytes(self):
        return sum(path.stat().st_size for path in self.directory.iterdir())

    def __getattr__(self, name):
        return getattr(self.connection, name)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        if self.count_used_bytes() > self.capacity_bytes:
            self.connection.rollback()
            raise sqlite3.OperationalError("database or disk is full")
        return self.connection.__exit__(*exception)


def test_outbox_is_emptied_on_full_disk(cluster, proxy, tmp_path):
    cluster.create_task(acfl.encode_task({"weight": np.zeros(200_000)}, signature_size=16))
    state_file = tmp_path / "state.db"
    with acfl.Client(acfl.Cluster(proxy.url), "a", state_file, upload_encoding="f32") as client:

        def fill_disk(request):
            client._state._database = FullDiskConnection(client._state._database, tmp_path)
            return proxy.forward_request(request)

        assignment = client.check_in(np.ones(16))
        proxy.faults = [fill_disk]
        assert client.upload(assignment, {"weight": np.ones(200_000)}, 1).sequence == 1
        assert not client.has_pending_upload()
        with pytest.raises(acfl.AcflError, match=f"{state_file}: database or disk is full"):
            client.save_local_tensors({"personal": np.ones(1_000_000)})


def test_check_in_with_empty_outbox_succeeds_on_full_disk(cluster, tmp_path):
    cluster.create_task(acfl.encode_task({"weight": np.zeros(16)}, signature_size=16))
    with acfl.Client(cluster, "a", tmp_path / "state.db") as client:
        assignment = client.check_in(np.ones(16))
        client.upload(assignment, {"weight": np.ones(16)}, 1)
        cluster.flush()
        client._state._database = FullDiskConnection(client._state._database, tmp_path)
        version = client.check_in(np.ones(16)).version
        assert client._state.get_value("min_version") == version > assignment.version
        client._state._database = client._state._database.connection
        client.check_in(np.ones(16))
    with closing(State(tmp_path / "state.db")) as state:
        assert state.get_value("min_version") >= version


@pytest.mark.parametrize("max_file_bytes", [0, 600, 9000])
def test_new_state_on_full_disk_is_created_by_a_later_write(tmp_path, max_file_bytes):
    # The limit would also apply to the files of pytest.
    program = f"""
import resource, sys
from acfl._state import State
resource.setrlimit(resource.RLIMIT_FSIZE, ({max_file_bytes}, resource.RLIM_INFINITY))
state = State(sys.argv[1])
state.update_values({{"min_version": 7}})
assert state.get_value("received") is None
resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
state.set_values({{"received": "token"}})
"""
    environment = {"PYTHONPATH": str(Path(acfl.__file__).parents[1])}
    subprocess.run(
        [sys.executable, "-Bc", program, tmp_path / "state"], env=environment, check=True
    )
    with closing(State(tmp_path / "state")) as state:
        assert (state.get_value("min_version"), state.get_value("received")) == (7, "token")


def test_upload_succeeds_without_space_for_reserve(cluster, tmp_path, monkeypatch):
    def fail_write(path, content):
        path.write_text("partial")
        raise OSError(errno.ENOSPC, "No space left on device")

    cluster.create_task(acfl.encode_task({"weight": np.zeros(16)}, signature_size=16))
    with acfl.Client(cluster, "a", tmp_path / "state.db") as client:
        monkeypatch.setattr(Path, "write_bytes", fail_write)
        assert client.upload(client.check_in(np.ones(16)), {"weight": np.ones(16)}, 1).sequence == 1
        client._state.reserve_space(1)
    assert not (tmp_path / "state.db-reserve").exists()


def test_outbox_without_reserve_is_emptied_on_full_disk(tmp_path):
    with closing(State(tmp_path / "state.db")) as state:
        # Release 0.3.0 did not call reserve_space.
        state.set_values({"outbox.body": bytes(1000)})
        state._database = FullDiskConnection(state._database, tmp_path)
        state.delete_values(["outbox.body"])
        assert state.get_value("outbox.body") is None


def test_next_write_stores_postponed_deletion(tmp_path):
    with closing(State(tmp_path / "state.db")) as state:
        state.set_values({"outbox.body": bytes(1000), "outbox.sequence": 1})
        state._database = FullDiskConnection(state._database, tmp_path)
        state.delete_values(["outbox.body", "outbox.sequence"])
        state._database = state._database.connection
        state.set_values({"outbox.sequence": 2})
    with closing(State(tmp_path / "state.db")) as state:
        assert (state.get_value("outbox.body"), state.get_value("outbox.sequence")) == (None, 2)


@pytest.mark.parametrize("name", ["frozen", "reference", "base"])
def test_unverified_body_is_replaced_without_space_for_second_copy(tmp_path, name):
    body = b"new" * 1_000_000
    with closing(State(tmp_path / "state.db")) as state:
        state.set_values({f"{name}.0": b"old" * 1_000_000, f"{name}.key": "task/"})
        state._database = FullDiskConnection(state._database, tmp_path)
        state._database.capacity_bytes += 100 << 10
        cache = Cache(state, "task")
        cache.save_body(name, body)
        assert cache.load_body(name) == body


def test_damaged_write_version_is_named(tmp_path):
    state_file = tmp_path / "state.db"
    State(state_file).close()
    content = bytearray(state_file.read_bytes())
    content[WRITE_VERSION_OFFSET] ^= 2
    state_file.write_bytes(content)
    with pytest.raises(acfl.AcflError, match=str(state_file)):
        State(state_file).set_values({"min_version": 1})


def test_unusable_path_is_named(tmp_path):
    with pytest.raises(acfl.AcflError, match=f"cannot open state_file {tmp_path}"):
        State(tmp_path)


def test_commit_whose_sync_failed_is_synced_before_it_is_read(tmp_path, monkeypatch):
    class UnsyncedConnection(FullDiskConnection):
        def __exit__(self, *exception):
            self.connection.commit()
            raise sqlite3.OperationalError("disk I/O error")

    synced_inodes = []
    with closing(State(tmp_path / "state.db")) as state:
        assert state.get_value("deployment.key") is None
        state._database = UnsyncedConnection(state._database, tmp_path)
        with pytest.raises(acfl.AcflError, match="disk I/O error"):
            state.set_values({"deployment.key": "new"})
        monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.append(os.fstat(file).st_ino))
        assert state.get_value("deployment.key") == "new"
        assert (tmp_path / "state.db-journal").stat().st_ino in synced_inodes


def test_damaged_hint_reads_as_absent(tmp_path):
    state = State(tmp_path / "state")
    state.set_values({"ask_after": 5})
    state._database.execute("UPDATE state SET value = 7")
    assert state.get_value("ask_after", 0) == 0
