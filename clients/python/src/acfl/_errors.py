"""The exceptions of the package."""


class AcflError(Exception):
    """Base class of the errors that concern a cluster or a client's stored state."""


class RefusedError(AcflError):
    """The cluster refused a request, and would refuse an unchanged retry."""

    def __init__(self, status: int, code: str, detail: str) -> None:
        super().__init__(status, code, detail)
        self.status = status
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.code} (HTTP {self.status}): {self.detail}"


class UnavailableError(AcflError):
    """No node gave a definite reply within retry_timeout. An update stays in the outbox."""
