"""The error table of docs/api.md: which replies are final, and which of those keep an update."""

import json
from email.utils import mktime_tz, parsedate_tz
from time import time

import httpx

from acfl._errors import RefusedError
from acfl._safetensors import is_truncated

# These refusals concern the credentials, the URL or the cluster, so the outbox keeps the update.
OUTBOX_PRESERVING_CODES = frozenset(
    {"forbidden", "method_not_allowed", "not_found", "task_not_found", "unauthenticated"}
    | {"overloaded", "rate_limited"}
)

# A gateway can send problem documents too, so only these codes identify a node's.
_NODE_CODES_BY_STATUS = {
    400: {"invalid_request", "malformed_body", "truncated_body"},
    401: {"unauthenticated"},
    403: {"client_blocked", "forbidden", "invalid_ticket"},
    404: {"group_not_found", "model_not_found", "not_found", "receipt_not_found", "task_not_found"},
    405: {"method_not_allowed"},
    408: {"body_timeout"},
    409: {"operation_rejected", "sequence_conflict", "sequence_superseded"}
    | {"offset_mismatch", "task_conflict", "task_mismatch", "window_exhausted"},
    410: {"task_ended", "ticket_expired"},
    412: {"precondition_failed"},
    413: {"body_too_large"},
    422: {"infinite_value", "invalid_example_count", "invalid_metadata", "invalid_settings"}
    | {"missing_tensor", "nan_value", "shape_mismatch", "unknown_tensor"}
    | {"unsupported_dtype", "value_too_large"},
    429: {"rate_limited"},
    500: {"internal"},
    503: {"outcome_unknown", "overloaded", "unavailable"},
}
# Codes with a 4xx status for which an unchanged request can succeed later.
_RETRYABLE_CODES = frozenset({"body_timeout", "offset_mismatch", "rate_limited"})
_RETRYABLE_STATUSES = frozenset({httpx.codes.REQUEST_TIMEOUT, httpx.codes.TOO_MANY_REQUESTS})
# Codes with a 5xx status which state that the request changed nothing.
_NO_EFFECT_CODES = frozenset({"overloaded", "unavailable"})
_MAX_QUOTED_BODY_BYTES = 100


class RetryableReplyError(Exception):
    """An error reply after which the unchanged request can succeed."""

    def __init__(self, reply: httpx.Response, description: str, is_outcome_unknown: bool) -> None:
        super().__init__(description)
        self.retry_after = parse_retry_after(reply)
        self.is_outcome_unknown = is_outcome_unknown


def convert_error_reply(
    reply: httpx.Response, content: bytes, request_body: bytes
) -> RefusedError | RetryableReplyError:
    """Return the exception for a reply other than 2xx, whose body is content."""
    status = reply.status_code
    if (refusal := parse_node_problem(status, content)) is None:
        excerpt = content[:_MAX_QUOTED_BODY_BYTES]
        # A retry of a body that a proxy never accepts would block the outbox permanently.
        if status == httpx.codes.REQUEST_ENTITY_TOO_LARGE:
            detail = f"a proxy refused a request of {len(request_body)} bytes: {excerpt!r}"
            return RefusedError(status, "body_too_large", detail)
        return RetryableReplyError(reply, f"HTTP {status} {excerpt!r}", is_outcome_unknown=True)
    is_truncated_in_transit = refusal.code == "truncated_body" and not is_truncated(request_body)
    if refusal.next_upload_seconds or (
        reply.is_client_error
        and refusal.code not in _RETRYABLE_CODES
        and not is_truncated_in_transit
    ):
        return refusal
    is_outcome_unknown = reply.is_server_error and refusal.code not in _NO_EFFECT_CODES
    return RetryableReplyError(reply, str(refusal), is_outcome_unknown)


def convert_static_reply(
    reply: httpx.Response, content: bytes, request_body: bytes
) -> RefusedError | RetryableReplyError:
    """Replace convert_error_reply for a static host, which sends no problem documents."""
    if reply.is_client_error and reply.status_code not in _RETRYABLE_STATUSES:
        detail = f"{reply.url}; check the URL of the published directory"
        return RefusedError(reply.status_code, "not_published", detail)
    return convert_error_reply(reply, content, request_body)


def parse_node_problem(status: int, content: bytes) -> RefusedError | None:
    try:
        problem = json.loads(content)
        if problem["status"] != status or problem["code"] not in _NODE_CODES_BY_STATUS[status]:
            return None
        delay = max(0, int(problem.get("next_upload_s", 0)))
    except (KeyError, OverflowError, RecursionError, TypeError, ValueError):
        return None
    detail, request_id = problem.get("detail", ""), problem.get("request_id", "")
    return RefusedError(status, problem["code"], detail, delay, request_id)


def parse_retry_after(reply: httpx.Response) -> float:
    """Return seconds for both forms of RFC 9110, since a proxy may send a date."""
    text = reply.headers.get("Retry-After", "")
    if text.isdecimal():
        return float(text)
    date = parsedate_tz(text)
    return 0 if date is None else max(0, mktime_tz(date) - time())
