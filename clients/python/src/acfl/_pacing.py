"""A client's side of pacing: invitations, deferrals and the two times that they need."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from urllib.parse import quote, urlencode

import httpx

from acfl._errors import RefusedError
from acfl._refusals import parse_retry_after
from acfl._state import State

_REFRESH_INTERVAL_SECONDS = 24 * 3600
_MAX_ATTRIBUTES_BYTES = 1024
_MAX_TOKEN_BYTES = 128
_DEFERRALS_BY_CODE = {"rate_limited": "quota", "overloaded": "capacity"}


@dataclass(frozen=True)
class Answer:
    """The result of Client.ask_to_train.

    Attributes:
        group: The client's last group or that of its locale, or 0 if the cluster named none.
        deferral: None for an invitation, and otherwise the reason, such as "interval".
        next_upload_seconds: With a deferral, the time until the next round.
        is_refresh_required: A deferred client must check in without a signature, and decide.
    """

    group: int
    deferral: str | None
    next_upload_seconds: int
    is_refresh_required: bool = False
    _invitation: str = field(default="", repr=False)
    _metrics_ticket: str = field(default="", repr=False)

    @classmethod
    def from_reply(cls, reply: httpx.Response) -> "Answer":
        """Parse the reply to any check-in."""
        delay = reply.headers.get("Acfl-Next-Upload")
        return cls(
            int(reply.headers["Acfl-Group"]),
            # A node of release 0.3 names no reason, and defers only in a private task.
            None if delay is None else reply.headers.get("Acfl-Deferral") or "privacy",
            int(delay or 0),
            _invitation=parse_token(reply, "Acfl-Invitation", _MAX_TOKEN_BYTES),
            _metrics_ticket=parse_token(reply, "Acfl-Metrics-Ticket", _MAX_TOKEN_BYTES),
        )

    @classmethod
    def from_refusal(cls, refusal: RefusedError, group: int = 0) -> "Answer | None":
        """Return the deferral that the refusal of a check-in stands for, if any."""
        deferral, seconds = _DEFERRALS_BY_CODE.get(refusal.code), refusal.next_upload_seconds
        return cls(group, deferral, seconds) if deferral and seconds else None


class Schedule:
    """The stored times ask_after and refreshed_at, in whole seconds of clock."""

    def __init__(
        self, state: State, clock: Callable[[], float], encode_task: Callable[[], str]
    ) -> None:
        self._encode_task = encode_task
        self._state = state
        self._clock = clock

    def get_suspension(self) -> Answer | None:
        """Return a deferral while the cluster has asked for no requests."""
        seconds = self._state.get_value("ask_after", 0) - int(self._clock())
        # A longer delay means that the clock was set back.
        return Answer(0, "capacity", seconds) if 0 < seconds <= _REFRESH_INTERVAL_SECONDS else None

    def suspend_requests(self, seconds: float) -> None:
        ask_after = int(self._clock() + min(seconds, _REFRESH_INTERVAL_SECONDS))
        self._state.update_values({"ask_after": ask_after, "deferred_task": self._encode_task()})

    def get_deferred_task(self) -> str | None:
        """Return the task of the deferral, while that lasts."""
        return self._state.get_value("deferred_task") if self.get_suspension() else None

    def delete_deferred_task(self) -> None:
        """Make the next Cluster download the task."""
        if self._state.get_value("deferred_task"):
            self._state.update_values({"deferred_task": ""})

    def has_refreshed(self) -> bool:
        """Report whether record_refresh or require_refresh was called in this task."""
        return self._state.get_value("refreshed_at") is not None

    def require_refresh(self) -> None:
        """The next write stores that a deferred round must refresh the model."""
        self._state.stage_values({"refreshed_at": 0})

    @contextmanager
    def record_refresh(self) -> Iterator[None]:
        """Store refreshed_at with the first write of the block, or else after the block."""
        self._state.stage_values({"refreshed_at": int(self._clock())})
        yield
        self._state.update_values({})

    def accept_deferral(self, reply: httpx.Response, has_held_out_data: Callable[[], bool]) -> bool:
        """Store any Retry-After of reply, and report whether the client must refresh its model."""
        refreshed_at: int = self._state.get_value("refreshed_at", 0)
        if seconds := parse_retry_after(reply):
            self.suspend_requests(seconds)
            return refreshed_at == 0
        return (
            not (refreshed_at and 0 <= self._clock() - refreshed_at < _REFRESH_INTERVAL_SECONDS)
            or "Acfl-Withdrawn" in reply.headers
            or ("Acfl-Evaluation-Ticket" in reply.headers and has_held_out_data())
        )


def format_client_path(client_id: str) -> str:
    if client_id in ("", ".", ".."):
        raise ValueError(f"client_id {client_id!r} is not a valid URL path segment")
    return "/v1/clients/" + quote(client_id, safe="")


def build_attribute_header(attributes: Mapping[str, str] | None) -> dict[str, str]:
    text = urlencode(attributes or {})
    if len(text) > _MAX_ATTRIBUTES_BYTES:
        raise ValueError(
            f"the encoded attributes have {len(text)} bytes, "
            f"expected at most {_MAX_ATTRIBUTES_BYTES}"
        )
    return {"Acfl-Attributes": text} if text else {}


def parse_token(reply: httpx.Response, header: str, max_bytes: int) -> str:
    """Return an opaque value that later requests repeat, or "" if header is absent."""
    token: str = reply.headers.get(header, "")
    if len(token) > max_bytes or not (token.isascii() and token.isprintable()):
        raise ValueError(f"{header} is {token!r}, expected up to {max_bytes} ASCII characters")
    return token
