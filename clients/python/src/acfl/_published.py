"""A device that never trains selects its model from the files of `acfl model publish`.

docs/delivery.md has the manifest and the steps. The state file has the bodies initial, frozen and
incumbent, whose fingerprints are their SHA-256, and these rows:

    manifest     the newest manifest that the device has seen
    base_url     the URL that has served it; release 0.4.0 did not store it
    incumbent    JSON of the incumbent's group, entry, sha256 and excess; absent without one
    statistics   safetensors of the tensors that the device has estimated for one model, whose
                 task_id and sha256 are its metadata; release 0.4.0 did not store it
    tried        JSON list of the SHA-256 of the candidates of the last decision, and of the
                 decimal IDs of the groups of other locales that it or an earlier one has tried
"""

import hashlib
import json
import logging
import math
import os
from collections.abc import Mapping
from contextlib import ExitStack, closing, nullcontext, suppress
from dataclasses import asdict, dataclass, field, replace

from acfl._cache import Cache
from acfl._connection import Connection
from acfl._decision import ModelSource, select_source
from acfl._download import Download
from acfl._encoding import Parameters
from acfl._errors import AcflError
from acfl._evaluation import EvaluateFunction, compute_loss
from acfl._external import ExternalTensors, verify_external_tensors
from acfl._learner import estimate_evaluator_buffers, use_exact_models
from acfl._manifest import File, Group, Manifest
from acfl._parameters import copy_parameters, share_large_arrays
from acfl._safetensors import decode_tensors, encode_tensors
from acfl._schema import decode_model
from acfl._state import ChecksumError, FormatError, State

# The state file's client_id, which keeps a Client from opening it.
_OWNER = "(select_model)"
_REQUEST_TIMEOUT_SECONDS = 15.0

_logger = logging.getLogger("acfl")


@dataclass(frozen=True)
class SelectedModel:
    """The model that the device should use.

    Attributes:
        source: "served" for a new model, "incumbent" for that of an earlier call, or "initial".
        group: The model's group, or 0 for the initial model.
    """

    source: ModelSource
    group: int
    parameters: Parameters = field(repr=False)


@dataclass(frozen=True)
class _Incumbent:
    group: int
    entry: str
    sha256: str
    excess: float = 1.0


@dataclass(frozen=True)
class _Evaluation:
    """The loss of the published model with sha256 under the device's statistics."""

    loss: float
    sha256: str
    statistics: Parameters


@use_exact_models()
def select_model(
    base_url: str,
    state_file: str | os.PathLike[str],
    evaluate_all_data: EvaluateFunction,
    *,
    locale: str = "",
    external_tensors: ExternalTensors | None = None,
    max_candidates: int = 4,
    ca_file: str | os.PathLike[str] | None = None,
    retry_timeout: float = 10.0,
) -> SelectedModel:
    """Try the new published models for locale, apply the device rule, and store the choice.

    It sends only GET requests to a static host, without a token or anything about the data.

    Args:
        base_url: The URL of the published directory.
        state_file: The file that holds the choice. It must not be that of a Client.
        evaluate_all_data: Returns a model's mean loss on the device's data, or None without data.
            If it calls a TorchLearner, the result has the running statistics of that one's data.
        locale: A language tag, such as "de-CH".
        external_tensors: The base model that the application ships, if the task needs one.
        max_candidates: The number of groups to try, the locale's first, apart from its own.
        ca_file: A PEM file of the certificates to trust. The default is the system's.
        retry_timeout: Seconds after which a request stops retrying and raises UnavailableError.
    """
    if max_candidates < 1:
        raise ValueError(f"max_candidates is {max_candidates}, expected at least 1")
    connection = Connection(
        [base_url], None, ca_file, _REQUEST_TIMEOUT_SECONDS, retry_timeout, is_static_host=True
    )
    with closing(connection), closing(_open_state(state_file)) as state:
        store = _Store(state, connection, external_tensors or {})
        manifest = connection.send_request(
            "GET",
            "/manifest.json",
            lambda reply: Manifest.from_json(reply.content.decode()),
            {"Cache-Control": "no-cache"},
        )
        stored = store.read_manifest()
        # The edges of a CDN lag, so an older manifest is no error. Sequences order the manifests
        # of one directory, and of its mirrors.
        if (
            stored is not None
            and manifest.sequence < stored.sequence
            and (manifest.task_id == stored.task_id or base_url == store.base_url)
        ):
            store.load_bodies(stored)
        else:
            store.base_url = base_url
            if stored is not None and stored.task_id == manifest.task_id:
                store.apply_withdrawals(manifest)
            store.load_bodies(manifest)
            store.accept_manifest(stored)
            _decide_model(store, evaluate_all_data, locale, max_candidates)
        return store.build_result()


def load_selected_model(
    state_file: str | os.PathLike[str], *, external_tensors: ExternalTensors | None = None
) -> SelectedModel | None:
    """Return the last choice of select_model, or None before the first. It uses no network."""
    if not os.path.exists(state_file):
        return None
    with closing(_open_state(state_file)) as state:
        store = _Store(state, None, external_tensors or {})
        if (manifest := store.read_manifest()) is None:
            return None
        store.load_bodies(manifest)
        return store.build_result()


def _open_state(state_file: str | os.PathLike[str]) -> State:
    """Replace a damaged file by an empty one, since the static host can restore all of it."""
    try:
        with ExitStack() as stack:
            state = stack.enter_context(closing(State(state_file)))
            if (owner := state.get_value("client_id", _OWNER)) != _OWNER:
                raise AcflError(
                    f"state_file belongs to client {owner!r}; select_model needs its own"
                )
            for key in ("manifest", "base_url", "incumbent", "statistics", "tried"):
                state.get_value(key)
            stack.pop_all()
        return state
    except ChecksumError:
        _logger.warning("discarding the damaged state_file %s", state_file)
        with suppress(OSError):
            os.truncate(state_file, 0)
    except FormatError as error:
        # Nothing shows that select_model has written this file, so its content is kept.
        path = os.path.realpath(state_file)
        _logger.warning("%s; renaming it to %s-damaged", error, path)
        with suppress(OSError):
            os.replace(path, f"{path}-damaged")
    return State(state_file)


def _decide_model(
    store: "_Store", evaluate: EvaluateFunction, locale: str, max_candidates: int
) -> None:
    def measure_loss(model: Parameters) -> float:
        loss = compute_loss(evaluate, model)
        return loss if loss is not None and math.isfinite(loss) else math.inf

    def evaluate_body(body: bytes, sha256: str) -> _Evaluation:
        """Keep the model's statistics, unless a new estimate has a lower loss."""
        statistics = store.get_statistics(sha256) or {}
        model = {**store.decode_body(body), **statistics}
        loss = measure_loss(model)
        estimate = estimate_evaluator_buffers(model, store.manifest.tensors)
        if estimate and (adapted_loss := measure_loss({**model, **estimate})) < loss:
            return _Evaluation(adapted_loss, sha256, estimate)
        return _Evaluation(loss, sha256, statistics)

    incumbent = store.incumbent
    own_group = store.manifest.find_successor(incumbent.group) if incumbent else None
    candidates, tried = store.manifest.list_candidates(
        locale, max_candidates, own_group, store.tried
    )
    has_untried_model = any(group.model.sha256 not in store.tried for group in candidates)
    lacks_estimate = incumbent is not None and store.get_statistics(incumbent.sha256) is None
    if not (has_untried_model or lacks_estimate):
        return
    known = {*store.tried, incumbent.sha256 if incumbent else None}
    new_groups = [group for group in candidates if group.model.sha256 not in known]
    initial = evaluate_body(store.bodies["initial"], store.manifest.shared_files["initial"].sha256)
    evaluations: dict[ModelSource, _Evaluation] = {"initial": initial}
    if incumbent is not None:
        evaluations["incumbent"] = evaluate_body(store.bodies["incumbent"], incumbent.sha256)
    losses = {source: evaluation.loss for source, evaluation in evaluations.items()}
    if min(losses.values()) == math.inf:
        if has_untried_model:
            _decide_without_data(store, locale, candidates[0])
        return
    offer: tuple[Group, bytes] | None = None
    for group in new_groups:
        body = store.fetch_body("incumbent", group.model)
        evaluation = evaluate_body(body, group.model.sha256)
        # The device rule's tolerance would make a device alternate between two similar groups.
        is_eligible = group.id == own_group or evaluation.loss < losses.get("incumbent", math.inf)
        if is_eligible and evaluation.loss < losses.get("served", math.inf):
            offer, losses["served"] = (group, body), evaluation.loss
            evaluations["served"] = evaluation
    source, excess = select_source(losses, incumbent.excess if incumbent else 1.0)
    store.stage_statistics(evaluations[source].sha256, evaluations[source].statistics)
    if offer is not None and source == "served":
        store.deploy_group(*offer, excess, tried)
    elif incumbent is not None and source == "incumbent":
        # A call that only adds the statistics needs no write, since the next one can repeat it.
        with nullcontext() if has_untried_model else suppress(AcflError):
            store.save_choice(replace(incumbent, excess=excess), tried)
    else:
        store.save_choice(None, tried)


def _decide_without_data(store: "_Store", locale: str, first: Group) -> None:
    manifest, incumbent = store.manifest, store.incumbent
    if manifest.needs_local_statistics:
        # Only a model that the device has evaluated leaves tried set.
        keeps_incumbent = bool(store.tried)
    elif (key := manifest.find_locale_key(locale)) in manifest.unpublished_locales:
        keeps_incumbent = any(
            incumbent and group.id == incumbent.group for group in manifest.locales[key]
        )
    else:
        body = store.fetch_body("incumbent", first.model)
        if incumbent is None or incumbent.sha256 != first.model.sha256:
            # The vectors of a spectral norm need no data.
            estimate = estimate_evaluator_buffers(store.decode_body(body), manifest.tensors)
            store.stage_statistics(first.model.sha256, estimate)
        store.deploy_group(first, body, 1, [])
        return
    if incumbent and not keeps_incumbent:
        store.save_choice(None, [])


class _Store:
    """The state file, and the static host for the bodies that it lacks. Each write is atomic."""

    manifest: Manifest

    def __init__(
        self, state: State, connection: Connection | None, external_tensors: ExternalTensors
    ) -> None:
        self._state, self._cache = state, Cache(state, "")
        self._connection, self._external_tensors = connection, external_tensors
        self._source: ModelSource = "incumbent"
        self._frozen: Parameters = {}
        self.base_url: str | None = state.get_value("base_url")
        self._statistics_body: bytes | None = state.get_value("statistics")
        self.bodies: dict[str, bytes] = {}
        self.incumbent: _Incumbent | None = None
        self.tried: list[str] = json.loads(state.get_value("tried", "[]"))
        if text := state.get_value("incumbent"):
            incumbent = _Incumbent(**json.loads(text))
            if (body := self._cache.load_body("incumbent", incumbent.sha256)) is None:
                self.tried = []
            else:
                self.incumbent, self.bodies["incumbent"] = incumbent, body

    def read_manifest(self) -> Manifest | None:
        text = self._state.get_value("manifest")
        return None if text is None else Manifest.from_json(text)

    def load_bodies(self, manifest: Manifest) -> None:
        """Check the external tensors, and load the initial model and the other frozen tensors."""
        self.manifest = manifest
        self._frozen = verify_external_tensors(manifest.tensors, self._external_tensors)
        for name, file in manifest.shared_files.items():
            self.bodies[name] = self.fetch_body(name, file)
        if "frozen" in self.bodies:
            self._frozen = {**decode_tensors(self.bodies["frozen"])[0], **self._frozen}
        share_large_arrays(self._frozen.values())

    def apply_withdrawals(self, manifest: Manifest) -> None:
        """Delete a withdrawn incumbent. Any later download or write can fail."""
        if self.incumbent is not None and manifest.is_withdrawn(self.incumbent.entry):
            self._state.delete_model()
            self.incumbent, self.tried = None, []

    def accept_manifest(self, stored: Manifest | None) -> None:
        """Store self.manifest and its shared files, and drop the choice of another task."""
        manifest = self.manifest
        files = {
            name: file
            for name, file in manifest.shared_files.items()
            if self._cache.get_fingerprint(name) != file.sha256
        }
        if manifest == stored and not files:
            return
        # A body that cannot be decoded must not replace a usable one.
        self.decode_body(self.bodies["initial"])
        if stored is not None and stored.task_id == manifest.task_id:
            self.save_choice(self.incumbent, self.tried, files)
        else:
            self.save_choice(None, [], files)

    def get_statistics(self, sha256: str) -> Parameters | None:
        """Return the device's tensors for the model with sha256, or None before their estimate."""
        if self._statistics_body is None:
            return None
        tensors, metadata = decode_tensors(self._statistics_body)
        return tensors if metadata == self._describe_model(sha256) else None

    def stage_statistics(self, sha256: str, tensors: Parameters) -> None:
        """Replace the device's tensors in the transaction of the next save_choice."""
        self._statistics_body = encode_tensors(tensors, self._describe_model(sha256))

    def _describe_model(self, sha256: str) -> dict[str, str]:
        return {"task_id": self.manifest.task_id, "sha256": sha256}

    def deploy_group(self, group: Group, body: bytes, excess: float, tried: list[str]) -> None:
        self.decode_body(body)
        is_new = self.incumbent is None or self.incumbent.sha256 != group.model.sha256
        if is_new:
            self.bodies["incumbent"], self._source = body, "served"
        incumbent = _Incumbent(group.id, group.entry, group.model.sha256, excess)
        self.save_choice(incumbent, tried, {"incumbent": group.model} if is_new else {})

    def save_choice(
        self, incumbent: _Incumbent | None, tried: list[str], files: Mapping[str, File] = {}
    ) -> None:
        """Write the manifest, the choice and the bodies that files names."""
        values = {
            "client_id": _OWNER,
            "manifest": self.manifest.text,
            "base_url": self.base_url,
            "incumbent": json.dumps(asdict(incumbent)) if incumbent else None,
            "statistics": self._statistics_body,
            "tried": json.dumps(tried),
        }
        rows = {
            key: value
            for name, file in files.items()
            for key, value in self._cache.split_body(name, self.bodies[name], file.sha256).items()
        }
        self._state.set_values({**values, **rows}, [*files, *([] if incumbent else ["incumbent"])])
        self.incumbent, self.tried = incumbent, tried

    def fetch_body(self, name: str, file: File) -> bytes:
        """Return the content of file, from the stored body name if that is the same."""
        if (body := self._cache.load_body(name, file.sha256)) is not None:
            return body
        if self._connection is None:
            raise AcflError(f"the body {name!r} in state_file is damaged; call select_model")
        path = f"/models/{file.sha256}.safetensors"
        body = Download(file.byte_count).fetch_remainder(self._connection, path, bytes)
        if (digest := hashlib.sha256(body).hexdigest()) != file.sha256:
            raise AcflError(f"the published file {path} is damaged: its SHA-256 is {digest}")
        return body

    def decode_body(self, body: bytes) -> Parameters:
        try:
            return decode_model(self.manifest.tensors, {**decode_tensors(body)[0], **self._frozen})
        except (KeyError, ValueError) as error:
            raise AcflError(f"a published model does not fit the manifest: {error!r}") from error

    def build_result(self) -> SelectedModel:
        body = self.bodies["incumbent" if self.incumbent else "initial"]
        sha256 = (self.incumbent or self.manifest.shared_files["initial"]).sha256
        statistics = self.get_statistics(sha256) or {}
        parameters = copy_parameters({**self.decode_body(body), **statistics})
        if self.incumbent is None:
            return SelectedModel("initial", 0, parameters)
        return SelectedModel(self._source, self.incumbent.group, parameters)
