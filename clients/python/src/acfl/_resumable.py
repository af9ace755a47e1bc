"""The state of a resumable upload during one call. docs/api.md has the protocol."""

import httpx

from acfl._refusals import parse_node_problem

# A proxy's replies with these statuses do not concern the request's method.
_TRANSIENT_STATUSES = (401, 408, 429)
# The last two come from a node of release 0.3, and through a gateway that removes Upload-Offset.
_OFFSET_CODES = ("offset_mismatch", "method_not_allowed", "invalid_request")


class UploadProgress:
    """Selects the part of a PUT's body that each attempt sends.

    Attributes:
        offset: The first byte of the next attempt. At the body's length, it queries the offset.
    """

    def __init__(self, body_length: int, is_resumed: bool) -> None:
        self.offset = body_length if is_resumed else 0
        self._body_length = body_length
        self._max_held_bytes = 0
        # The failure of a long transfer must be followed by a query, which shows its progress.
        self._has_progressed = True

    def lower_offset(self, reply: httpx.Response, content: bytes) -> bool:
        """Report whether an error reply asks for a lower offset, and then set it."""
        status = reply.status_code
        if self.offset == 0 or reply.is_server_error or status in _TRANSIENT_STATUSES:
            return False
        # A refusal without a node's problem document is of a gateway that permits only the PUT.
        problem = parse_node_problem(status, content)
        if problem is not None and problem.code not in _OFFSET_CODES:
            return False
        text = reply.headers.get("Upload-Offset", "")
        self.offset = int(text) if text.isdecimal() and int(text) < self.offset else 0
        if self.offset > self._max_held_bytes:
            self._max_held_bytes, self._has_progressed = self.offset, True
        return True

    def record_failure(self) -> bool:
        """Make the next attempt a query, and report whether the retry timeout restarts."""
        has_progressed, self._has_progressed = self._has_progressed, False
        self.offset = self._body_length
        return has_progressed
