"""Decoding of downloaded models, and the base that packed ones are relative to."""

from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import quote

import httpx

from acfl._cache import Cache
from acfl._cluster import Cluster
from acfl._compression import decompress_bytes
from acfl._download import Download
from acfl._encoding import Encoding, Parameters
from acfl._errors import AcflError
from acfl._packing import is_packed, unpack_values
from acfl._safetensors import Array, BFloat16, decode_tensors, encode_tensors
from acfl._signature import Reference

_MODELS_PATH = "/v1/models/"


@dataclass(frozen=True)
class _Base:
    """A model that packed downloads are relative to, as flattened offsets from the reference."""

    name: str
    offsets: Parameters


class ModelReader:
    """Turns one client's replies into parameters. cache is None if its state is in memory."""

    def __init__(self, cluster: Cluster, cache: Cache | None, encoding: Encoding) -> None:
        self._cluster = cluster
        self._cache = cache
        self._encoding = encoding
        self._max_model_bytes = cluster.get_task().compute_max_model_bytes()
        self._base: _Base | None = None

    def get_request_headers(self) -> dict[str, str]:
        return {"Acfl-Encoding": self._encoding, "Acfl-Frozen": "omit"}

    def read_parameters(self, reply: httpx.Response) -> Parameters:
        """Return the model of a streamed reply. An absent or broken body comes from its URL."""
        download, path = Download(self._max_model_bytes), reply.headers.get("Acfl-Model-Url", "")
        has_url = path.startswith(_MODELS_PATH)
        try:
            body = download.read_reply(reply)
        except httpx.TransportError:
            if not has_url:
                raise
        else:
            if body or not has_url:
                return self._decode_model(body)
        return download.fetch_remainder(self._cluster.connection, path, self._decode_model)

    def download_parameters(self, path: str) -> Parameters:
        """Return the model at path, which is an element of the result of parse_model_paths."""
        return Download(self._max_model_bytes).fetch_remainder(
            self._cluster.connection, path, self._decode_model
        )

    def _get_reference(self) -> Reference:
        return self._cluster.shared_bodies.get_reference(self._cache)

    def _decode_model(self, body: bytes) -> Parameters:
        if self._encoding == "packed":
            tensors, base_name = self._decompress_model(body)
            base = self._get_base(base_name) if base_name else None
            for name, offset in self._decode_offsets(tensors, base).items():
                origin = self._get_reference().parameters[name]
                tensors[name] = origin + offset.reshape(origin.shape)
        else:
            tensors, _ = decode_tensors(body)
        frozen = self._cluster.shared_bodies.get_frozen_tensors(self._cache)
        return self._cluster.get_task().decode_model({**tensors, **frozen})

    def _decode_offsets(self, tensors: Parameters, base: _Base | None) -> dict[str, Array]:
        return {
            name: unpack_values(name, tensors, origin.size, base.offsets[name] if base else None)
            for name, origin in self._get_reference().parameters.items()
            if is_packed(name, tensors)
        }

    def _get_base(self, name: str) -> _Base:
        """Return the base model name, after downloading its difference from the last base."""
        held = self._base = self._base or self._load_base()
        if held is not None and held.name == name:
            return held

        def decode_base(body: bytes) -> _Base:
            tensors, base_name = self._decompress_model(body)
            if base_name and (held is None or base_name != held.name):
                raise ValueError(f"the model is relative to the unknown base {base_name!r}")
            return _Base(name, self._decode_offsets(tensors, held if base_name else None))

        query = f"?base={quote(held.name, safe='')}" if held else ""
        path = _MODELS_PATH + quote(name, safe="") + query
        base = self._base = Download(self._max_model_bytes).fetch_remainder(
            self._cluster.connection, path, decode_base
        )
        if self._cache is not None:
            # An offset is a 7-bit integer times a power of two, so BF16 is exact.
            offsets = {key: BFloat16.from_float32(values) for key, values in base.offsets.items()}
            with suppress(AcflError):
                self._cache.save_body("base", encode_tensors(offsets), name)
        return base

    def _load_base(self) -> _Base | None:
        if self._cache is None or (name := self._cache.get_fingerprint("base")) is None:
            return None
        body = self._cache.load_body("base", name)
        return None if body is None else _Base(name, decode_tensors(body)[0])

    def _decompress_model(self, body: bytes) -> tuple[dict[str, Array], str]:
        """Return the wire tensors of a packed model, and the name of its base or ""."""
        body = decompress_bytes(body, self._max_model_bytes, "the model")
        tensors, metadata = decode_tensors(body)
        return tensors, metadata.get("base", "")


def parse_model_paths(reply: httpx.Response, header: str, max_count: int) -> list[str]:
    """Return the space-separated URLs in header. None of them can lead to another host."""
    paths: list[str] = reply.headers.get(header, "").split()
    if len(paths) > max_count or not all(path.startswith(_MODELS_PATH) for path in paths):
        raise ValueError(f"{header} is {paths}, expected up to {max_count} paths in {_MODELS_PATH}")
    return paths
