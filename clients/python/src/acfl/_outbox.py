"""The update in flight, which stays in the state file until its outcome is known."""

import hashlib
from dataclasses import dataclass, fields
from functools import partial

import httpx

from acfl._connection import Connection
from acfl._errors import RefusedError
from acfl._refusals import OUTBOX_PRESERVING_CODES
from acfl._resumable import UploadProgress
from acfl._state import State

OUTBOX_KEYS = ("outbox.sequence", "outbox.ticket", "outbox.example_count", "outbox.body")
_MAX_RENUMBERING_COUNT = 3


@dataclass(frozen=True)
class Receipt:
    """The acknowledgment that an update is durable and is applied exactly once."""

    sequence: int
    group: int
    epoch: int
    index: int
    duplicate: bool


class Outbox:
    """Holds at most one update. Every attempt sends the same bytes, so a resend is a duplicate."""

    def __init__(self, state: State, connection: Connection, client_path: str) -> None:
        self._state = state
        self._connection = connection
        self._client_path = client_path

    def has_update(self) -> bool:
        return self._state.get_value("outbox.sequence") is not None

    def upload_update(
        self, last_sequence: int, ticket: str, example_count: int, body: bytes
    ) -> tuple[Receipt, bool]:
        """Store and send an update. Also return whether the cluster asks for another evaluation.

        last_sequence is the cluster's, which restores the counter of a client that lost its state.
        """
        sequence = max(self._state.get_value("last_sequence", 0), last_sequence) + 1
        update = (sequence, ticket, example_count, body)
        self._state.set_values(
            {**dict(zip(OUTBOX_KEYS, update, strict=True)), "last_sequence": sequence}
        )
        self._state.reserve_space(len(body))
        return self._send_update(*update, is_resumed=False)

    def resume_upload(self) -> Receipt | None:
        if not self.has_update():
            return None
        sequence, ticket, example_count, body = map(self._state.get_value, OUTBOX_KEYS)
        return self._send_update(sequence, ticket, example_count, body, is_resumed=True)[0]

    def _send_update(
        self, sequence: int, ticket: str, example_count: int, body: bytes, is_resumed: bool
    ) -> tuple[Receipt, bool]:
        headers = {"Acfl-Ticket": ticket, "Acfl-Example-Count": str(example_count)}
        digest = hashlib.sha256(body).hexdigest()
        max_sequence = sequence + _MAX_RENUMBERING_COUNT
        while True:
            parse_receipt = partial(_parse_receipt, sequence)
            try:
                result = self._connection.send_request(
                    "PUT",
                    f"{self._client_path}/updates/{sequence}?sha256={digest}",
                    parse_receipt,
                    headers,
                    body,
                    upload=UploadProgress(len(body), is_resumed),
                )
            except RefusedError as refusal:
                # A conflict proves that another body, such as an earlier installation's, holds
                # this sequence, so this body was never applied. sequence_superseded does not.
                if refusal.code == "sequence_conflict" and sequence < max_sequence:
                    sequence, is_resumed = sequence + 1, False
                    self._state.set_values({"outbox.sequence": sequence, "last_sequence": sequence})
                    continue
                if refusal.code not in OUTBOX_PRESERVING_CODES:
                    self._state.delete_values(OUTBOX_KEYS)
                raise
            self._state.delete_values(OUTBOX_KEYS)
            return result


def _parse_receipt(sequence: int, reply: httpx.Response) -> tuple[Receipt, bool]:
    document = reply.json()
    if document["sequence"] != sequence:
        raise ValueError(f"the receipt has sequence {document['sequence']!r}, expected {sequence}")
    receipt = Receipt(*(document[receipt_field.name] for receipt_field in fields(Receipt)))
    return receipt, reply.headers.get("Acfl-Evaluate") == "1"
