"""A client's durable state, in one SQLite file.

PRAGMA user_version is the format version. Version 2 is the table state(key, value, checksum), with
a CRC-32 of the key and the value, since SQLite has no checksums. Version 1 lacks that column.

    client_id, task_id    the owner of the other rows
    last_sequence         the highest sequence number that this client has used
    min_version           the highest model version that this client has received
    received              the last Acfl-Received token
    ask_after             the Unix time before which the client sends no request
    deferred_task         JSON of the task's URLs and of the reply to GET /v1/task, for that time
    refreshed_at          the Unix time of the device rule's last decision
    initial_loss          the initial model's loss on the data of the last signature
    outbox.sequence, outbox.ticket, outbox.example_count, outbox.body
                          the update in flight; all four rows exist, or none does
    local_tensors         safetensors of the tensors that never leave the device
    NAME.key, NAME.0, NAME.1, ...
                          optional: "verified/TASK_ID/FINGERPRINT", and the parts of a cached body

The cached bodies are:

    reference, frozen     the replies to GET /v1/task/reference?form=compact and /v1/task/frozen
    graph                 the reply to GET /v1/task/graph
    base                  safetensors of the offsets of the packed model named FINGERPRINT
    signature             little-endian float32 values
    deployment            safetensors of the deployed model without its unchanged frozen tensors;
                          FINGERPRINT is its entry

While the outbox holds an update, the file PATH-reserve holds the disk space for emptying it.
The empty file PATH-deleted-model stands for a deletion of the model that found no disk space.
"""

import json
import logging
import os
import re
import sqlite3
import zlib
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from acfl._directory import create_directory, try_sync
from acfl._errors import AcflError

_FORMAT_VERSION = 2
# A deletion journals a few pages of the table and its index, and one for each 1,000 that it frees.
_MIN_RESERVE_PAGE_COUNT = 32
_VALUE_BYTES_PER_JOURNAL_BYTE = 500
# The model of a Client, and that of select_model.
_MODEL_KEYS = ("deployment.key", "incumbent.key")
# The loss of these rows costs at most a request or a signature.
HINT_KEYS = ("ask_after", "deferred_task", "refreshed_at", "initial_loss")
# Python 3.10 does not expose SQLite's error codes.
_ENVIRONMENT_ERROR_PATTERN = re.compile("lock|disk|unable to open|permission")
_REPAIR_ADVICE = "delete it to continue without its pending update and local tensors"

_logger = logging.getLogger("acfl")


class ChecksumError(AcflError):
    """A stored value or page differs from the one that was written."""


class FormatError(AcflError):
    """The file's header or schema is damaged, or is that of another program or a later release."""


class State:
    """A key-value store whose writes are atomic and durable. One process at a time opens it.

    page_bytes applies to a new file.
    """

    def __init__(self, path: str | os.PathLike[str] | None, page_bytes: int = 4096) -> None:
        self._path = path
        self._pending_values: dict[str, int | str | None] = {}
        self._reserve_path = _get_sibling_path(path, "reserve")
        self._journal_path = _get_sibling_path(path, "journal")
        self._tombstone_path = _get_sibling_path(path, "deleted-model")
        # False while a commit can be visible but not durable.
        self._is_synced = False
        try:
            if path is not None:
                create_directory(Path(path).resolve().parent)
                # Opening an existing file here would release the POSIX lock of its current owner.
                if not Path(path).exists():
                    Path(path).touch(mode=0o600)
            self._database = sqlite3.connect(
                ":memory:" if path is None else path, timeout=0, check_same_thread=False
            )
        except (OSError, sqlite3.Error) as error:
            raise AcflError(f"cannot open state_file {path}: {error}") from error
        # Damaged text must reach the comparison of checksums.
        self._database.text_factory = lambda text: text.decode(errors="replace")
        self._database.create_function("compute_checksum", 2, _compute_checksum)
        self._page_bytes, self._has_table = page_bytes, False
        self._min_reserve_bytes = _MIN_RESERVE_PAGE_COUNT * page_bytes
        try:
            self._initialize()
        except (sqlite3.Error, UnicodeDecodeError, AcflError) as error:
            # An empty file on a full disk reads as empty, and gets its table with the first write.
            if not ("disk" in str(error) and path is not None and os.path.getsize(path) == 0):
                self.close()
                error_type = _classify_open_error(error)
                raise error_type(f"cannot open state_file {path}: {error}") from error
            self._database.rollback()
        if self._tombstone_path is not None and self._tombstone_path.exists():
            self._pending_values |= dict.fromkeys(_MODEL_KEYS)

    def _initialize(self) -> None:
        # secure_delete and journal_size_limit leave no copy of an acknowledged update on disk.
        self._database.executescript(
            f"""
            PRAGMA page_size = {self._page_bytes};
            PRAGMA locking_mode = EXCLUSIVE;
            PRAGMA synchronous = EXTRA;
            PRAGMA fullfsync = ON;
            PRAGMA secure_delete = ON;
            PRAGMA journal_size_limit = 0;
            BEGIN EXCLUSIVE;
            """
        )
        (page_bytes,) = self._database.execute("PRAGMA page_size").fetchone()
        self._min_reserve_bytes = _MIN_RESERVE_PAGE_COUNT * page_bytes
        (version,) = self._database.execute("PRAGMA user_version").fetchone()
        if not 0 <= version <= _FORMAT_VERSION:
            raise AcflError(f"its format version is {version}, expected {_FORMAT_VERSION}")
        # A checksum cannot reveal a row that a damaged page or index hides.
        if self._database.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
            raise ChecksumError(f"it is corrupt; {_REPAIR_ADVICE}")
        if version < 1:
            self._database.execute("CREATE TABLE state (key TEXT PRIMARY KEY, value NOT NULL)")
        if version < 2:
            # Cached bodies can already be damaged.
            self._database.execute(
                "DELETE FROM state WHERE key GLOB '*.*' AND key NOT GLOB 'outbox.*'"
            )
            self._database.execute("ALTER TABLE state ADD COLUMN checksum")
            self._database.execute("UPDATE state SET checksum = compute_checksum(key, value)")
            self._database.execute("PRAGMA user_version = 2")
        # This fails for a damaged name of a column.
        self._database.execute("SELECT key, value, checksum FROM state LIMIT 0")
        self._database.commit()
        self._has_table = True

    def close(self) -> None:
        self._database.close()

    def get_value(self, key: str, default: Any = None) -> Any:
        """Return the value of key. A damaged value raises ChecksumError, unless it is a hint."""
        self._sync_visible_commit()
        if key in self._pending_values:
            return default if self._pending_values[key] is None else self._pending_values[key]
        if not self._has_table:
            return default
        query = "SELECT value, checksum FROM state WHERE key = ?"
        try:
            row = self._database.execute(query, (key,)).fetchone()
        except sqlite3.Error as error:
            raise AcflError(f"cannot read state_file {self._path}: {error}") from error
        if row is not None and row[1] != _compute_checksum(key, row[0]):
            if key in HINT_KEYS:
                return default
            raise ChecksumError(f"{key} in state_file {self._path} is corrupt; {_REPAIR_ADVICE}")
        return default if row is None else row[0]

    def set_values(
        self,
        values: Mapping[str, int | str | bytes | memoryview | None],
        deleted_namespaces: Iterable[str] = (),
    ) -> None:
        """Delete the keys NAMESPACE.* and write values, in one transaction. None deletes a key."""
        with self._convert_write_errors(), self._database:
            if not self._has_table:
                self._initialize()
            for namespace in deleted_namespaces:
                self._database.execute("DELETE FROM state WHERE key GLOB ?", (f"{namespace}.*",))
            for key, value in {**self._pending_values, **values}.items():
                if value is None:
                    self._database.execute("DELETE FROM state WHERE key = ?", (key,))
                else:
                    row = (key, value, _compute_checksum(key, value))
                    self._database.execute("REPLACE INTO state VALUES (?, ?, ?)", row)
        if self._tombstone_path is not None and self._tombstone_path.exists():
            with self._convert_write_errors():
                self._tombstone_path.unlink()
            self._is_synced = try_sync(self._tombstone_path.parent)
        self._pending_values.clear()

    def stage_values(self, values: Mapping[str, int | str]) -> None:
        """Keep the values that have changed in memory, until the next write includes them."""
        self._pending_values |= {
            key: new for key, new in values.items() if new != self.get_value(key)
        }

    def update_values(self, values: Mapping[str, int | str]) -> None:
        """Write the values that have changed. After a failure they stay staged."""
        self.stage_values(values)
        try:
            if self._pending_values:
                self.set_values({})
        except AcflError as error:
            _logger.warning("keeping %s in memory: %s", sorted(self._pending_values), error)

    def reserve_space(self, value_bytes: int) -> None:
        """Allocate the disk space that delete_values needs for values of value_bytes in total.

        If that space is not available, nothing is allocated.
        """
        if self._reserve_path is not None:
            # Random bytes occupy their size on a file system that compresses.
            content = os.urandom(
                self._min_reserve_bytes + value_bytes // _VALUE_BYTES_PER_JOURNAL_BYTE
            )
            try:
                self._reserve_path.write_bytes(content)
            except OSError:
                with suppress(OSError):
                    self._reserve_path.unlink()

    def delete_values(self, keys: Collection[str], namespaces: Collection[str] = ()) -> None:
        """Delete keys and NAMESPACE.* at once. After reserve_space that succeeds on a full disk.

        If it fails, the keys read as absent, and stay in the file until the next successful write.
        """
        self._pending_values |= dict.fromkeys(keys)
        try:
            if self._reserve_path is not None:
                with self._convert_write_errors():
                    self._reserve_path.unlink(missing_ok=True)
            self.write_deletions(namespaces)
        except AcflError as error:
            _logger.warning("postponing the deletion of %s: %s", sorted(keys), error)

    def delete_model(self) -> None:
        """Make the stored model read as absent, also on a full disk and after a restart."""
        self._pending_values |= dict.fromkeys(_MODEL_KEYS)
        try:
            self.write_deletions()
        except AcflError as error:
            _logger.warning("postponing the deletion of the model: %s", error)
            if self._tombstone_path is not None:
                with suppress(OSError):
                    self._tombstone_path.touch(mode=0o600)
                self._sync_visible_commit()

    def write_deletions(self, deleted_namespaces: Collection[str] = ()) -> None:
        """Delete the keys NAMESPACE.* and those of delete_values, even without space for a copy."""
        with self._convert_write_errors():
            try:
                self.set_values({}, deleted_namespaces)
            except AcflError:
                # Overwriting the values with zeros first copies them to the journal. FAST leaves
                # their pages as they are, until later values reuse them.
                self._database.execute("PRAGMA secure_delete = FAST")
                try:
                    self.set_values({}, deleted_namespaces)
                finally:
                    self._database.execute("PRAGMA secure_delete = ON")

    def _sync_visible_commit(self) -> None:
        """Keep a power failure from undoing what a device reads and deploys.

        A commit becomes visible when SQLite truncates its journal, and durable only with the next
        sync. In between, the sync can have failed or the process ended.
        """
        if not self._is_synced and (path := self._journal_path) is not None:
            self._is_synced = try_sync(path) & try_sync(path.parent)

    @contextmanager
    def _convert_write_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, sqlite3.Error) as error:
            self._is_synced = False
            raise AcflError(f"cannot write state_file {self._path}: {error}") from error


def _classify_open_error(error: Exception) -> type[AcflError]:
    """Return AcflError itself if the cause is not the file's content."""
    if isinstance(error, ChecksumError | UnicodeDecodeError) or "malformed" in str(error):
        return ChecksumError
    return AcflError if _ENVIRONMENT_ERROR_PATTERN.search(str(error)) else FormatError


def _get_sibling_path(path: str | os.PathLike[str] | None, suffix: str) -> Path | None:
    """SQLite too resolves symbolic links before it adds a suffix."""
    return None if path is None else Path(f"{os.path.realpath(path)}-{suffix}")


def _compute_checksum(key: str, value: object) -> int:
    data = value if isinstance(value, bytes | memoryview) else json.dumps(value).encode()
    return zlib.crc32(data, zlib.crc32(key.encode()))
