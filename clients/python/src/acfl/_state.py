"""A client's durable state, in one SQLite file.

PRAGMA user_version is the format version. Version 2 is the table state(key, value, checksum), with
a CRC-32 of the key and the value, since SQLite has no checksums. Version 1 lacks that column.

    client_id, task_id    the owner of the other rows
    last_sequence         the highest sequence number that this client has used
    min_version           the highest model version that this client has received
    outbox.sequence, outbox.ticket, outbox.example_count, outbox.body
                          the update in flight; all four rows exist, or none does
    local_tensors         safetensors of the tensors that never leave the device
    NAME.key, NAME.0, NAME.1, ...
                          optional: "verified/TASK_ID/FINGERPRINT", and the parts of a cached body

The cached bodies are:

    reference, frozen     the replies to GET /v1/task/reference?form=compact and /v1/task/frozen
    base                  safetensors of the offsets of the packed model named FINGERPRINT
    signature             little-endian float32 values
"""

import json
import os
import sqlite3
import zlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from acfl._errors import AcflError

_FORMAT_VERSION = 2
_REPAIR_ADVICE = "delete it to continue without its pending update and local tensors"


class ChecksumError(AcflError):
    """A stored value differs from the one that was written."""


class State:
    """A key-value store whose writes are atomic and durable. One process at a time opens it."""

    def __init__(self, path: str | os.PathLike[str] | None) -> None:
        if path is not None:
            Path(path).parent.mkdir(parents=True, exist_ok=True)
            # Opening an existing file here would release the POSIX lock of its current owner.
            if not Path(path).exists():
                Path(path).touch(mode=0o600)
        self._path = path
        self._database = sqlite3.connect(
            ":memory:" if path is None else path, timeout=0, check_same_thread=False
        )
        # Damaged text must reach the comparison of checksums.
        self._database.text_factory = lambda text: text.decode(errors="replace")
        self._database.create_function("compute_checksum", 2, _compute_checksum)
        try:
            self._initialize()
        except (sqlite3.Error, UnicodeDecodeError, AcflError) as error:
            self.close()
            raise AcflError(f"cannot open state_file {path}: {error}") from error

    def _initialize(self) -> None:
        # secure_delete and journal_size_limit leave no copy of an acknowledged update on disk.
        self._database.executescript(
            """
            PRAGMA locking_mode = EXCLUSIVE;
            PRAGMA synchronous = EXTRA;
            PRAGMA fullfsync = ON;
            PRAGMA secure_delete = ON;
            PRAGMA journal_size_limit = 0;
            BEGIN EXCLUSIVE;
            """
        )
        (version,) = self._database.execute("PRAGMA user_version").fetchone()
        if not 0 <= version <= _FORMAT_VERSION:
            raise AcflError(f"its format version is {version}, expected {_FORMAT_VERSION}")
        # A checksum cannot reveal a row that a damaged page or index hides.
        if self._database.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
            raise AcflError(f"it is corrupt; {_REPAIR_ADVICE}")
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
        self._database.commit()

    def close(self) -> None:
        self._database.close()

    def get_value(self, key: str, default: Any = None) -> Any:
        """Return the value of key. A damaged value raises ChecksumError."""
        query = "SELECT value, checksum FROM state WHERE key = ?"
        try:
            row = self._database.execute(query, (key,)).fetchone()
        except sqlite3.Error as error:
            raise AcflError(f"cannot read state_file {self._path}: {error}") from error
        if row is not None and row[1] != _compute_checksum(key, row[0]):
            raise ChecksumError(f"{key} in state_file {self._path} is corrupt; {_REPAIR_ADVICE}")
        return default if row is None else row[0]

    def set_values(
        self,
        values: Mapping[str, int | str | bytes | memoryview | None],
        deleted_namespaces: Iterable[str] = (),
    ) -> None:
        """Delete the keys NAMESPACE.* and write values, in one transaction. None deletes a key."""
        with self._database:
            for namespace in deleted_namespaces:
                self._database.execute("DELETE FROM state WHERE key GLOB ?", (f"{namespace}.*",))
            for key, value in values.items():
                if value is None:
                    self._database.execute("DELETE FROM state WHERE key = ?", (key,))
                else:
                    row = (key, value, _compute_checksum(key, value))
                    self._database.execute("REPLACE INTO state VALUES (?, ?, ?)", row)


def _compute_checksum(key: str, value: object) -> int:
    data = value if isinstance(value, bytes | memoryview) else json.dumps(value).encode()
    return zlib.crc32(data, zlib.crc32(key.encode()))
