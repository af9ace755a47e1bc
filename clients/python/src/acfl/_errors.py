"""The exceptions of the package."""


class AcflError(Exception):
    """Base class of the errors that concern a cluster or a client's stored state."""


class RefusedError(AcflError):
    """The cluster or a proxy refused a request, and would refuse an unchanged retry.

    Attributes:
        next_upload_seconds: If positive, the time until the next round.
        request_id: The ID under which the node has logged the request, or "".
    """

    def __init__(
        self,
        status: int,
        code: str,
        detail: str,
        next_upload_seconds: int = 0,
        request_id: str = "",
    ) -> None:
        super().__init__(status, code, detail)
        self.next_upload_seconds = next_upload_seconds
        self.request_id = request_id
        self.status = status
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        suffix = f" (request ID {self.request_id})" if self.request_id else ""
        return f"{self.code} (HTTP {self.status}): {self.detail}{suffix}"


class UnavailableError(AcflError):
    """The request did not succeed within retry_timeout. An update stays in the outbox.

    Attributes:
        is_outcome_unknown: Whether an attempt of this call may have taken effect. It is False if
            each one failed to connect or was refused. It says nothing about earlier calls.
    """

    def __init__(self, message: str, is_outcome_unknown: bool = True) -> None:
        super().__init__(message)
        self.is_outcome_unknown = is_outcome_unknown
