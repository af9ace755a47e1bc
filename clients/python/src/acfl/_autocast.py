"""Support for a torch.autocast block around a round. It does not import PyTorch."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def disable_autocast_cache() -> Iterator[None]:
    """Make every forward pass use the current weights.

    autocast keeps the 16-bit copy of each weight until its outermost block ends. That copy misses
    later optimizer steps and loaded models, and has no gradient if an evaluation created it.
    """
    if (torch := sys.modules.get("torch")) is None:
        yield
        return
    was_enabled = torch.is_autocast_cache_enabled()
    torch.set_autocast_cache_enabled(False)
    torch.clear_autocast_cache()
    try:
        yield
    finally:
        torch.set_autocast_cache_enabled(was_enabled)
