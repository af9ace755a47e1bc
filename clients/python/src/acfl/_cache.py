"""Bodies that a client keeps in its state file, and can continue without."""

import io
import logging
from contextlib import suppress
from itertools import count

from acfl._errors import AcflError
from acfl._state import ChecksumError, State

_logger = logging.getLogger("acfl")

CACHE_NAMES = ("reference", "frozen", "graph", "base", "signature", "deployment")
# SQLite refuses a value of more than 10**9 bytes, and copies each value in memory.
_PART_BYTES = 4 << 20


class Cache:
    """One body for each of CACHE_NAMES. A fingerprint identifies it within the task."""

    def __init__(self, state: State, task_id: str) -> None:
        self._state = state
        # A key without "verified/" is of release 0.3.0 or older, and can label another task's body.
        self._key_prefix = f"verified/{task_id}/"

    def get_fingerprint(self, name: str) -> str | None:
        """Return the fingerprint of the stored body, or None if this task has none."""
        try:
            key: str = self._state.get_value(f"{name}.key", "")
        except ChecksumError:
            return None
        return key.removeprefix(self._key_prefix) if key.startswith(self._key_prefix) else None

    def load_body(self, name: str, fingerprint: str = "") -> bytes | None:
        """Return None if the body is absent or damaged. A damaged one is deleted."""
        if self.get_fingerprint(name) != fingerprint:
            return None
        buffer = io.BytesIO()
        try:
            for index in count():
                if (part := self._state.get_value(f"{name}.{index}")) is None:
                    break
                buffer.write(part)
        except ChecksumError:
            _logger.warning("discarding the cached body %r, whose checksum does not match", name)
            with suppress(AcflError):
                self._state.write_deletions([name])
            return None
        return buffer.getvalue()

    def save_body(self, name: str, body: bytes, fingerprint: str = "") -> None:
        if self.get_fingerprint(name) is None:
            # A replacement in one transaction needs the disk space of both bodies.
            self._state.write_deletions([name])
        self._state.set_values(self.split_body(name, body, fingerprint), deleted_namespaces=[name])

    def split_body(self, name: str, body: bytes, fingerprint: str) -> dict[str, str | memoryview]:
        """Return the rows that store body, once the namespace name has been deleted."""
        parts = {
            f"{name}.{index}": memoryview(body)[offset : offset + _PART_BYTES]
            for index, offset in enumerate(range(0, len(body), _PART_BYTES))
        }
        return {**parts, f"{name}.key": self._key_prefix + fingerprint}
