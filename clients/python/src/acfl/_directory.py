"""Durable changes of directories."""

import os
from contextlib import suppress
from pathlib import Path


def create_directory(path: Path) -> None:
    """Create the absolute path and its parents, durably."""
    if not path.is_dir() and path.parent != path:
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
    # An earlier call can have ended before its sync.
    try_sync(path.parent)


def try_sync(path: Path) -> bool:
    """Sync a file or a directory, and report whether nothing of it is left to sync.

    A failing disk must still be readable, and a process may not open every directory.
    """
    with suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
        return True
    return not os.path.exists(path)
