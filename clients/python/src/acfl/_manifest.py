"""The manifest of a directory that `acfl model publish` wrote. docs/delivery.md has its format."""

import json
import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Any

from acfl._errors import AcflError
from acfl._schema import TensorSchema

_FORMAT_VERSION = 1
# Captures the language, the script, the region, the script in Java's position and a POSIX modifier.
_LOCALE_PATTERN = re.compile(
    r"\s*(?:b\+)?([a-z]{2,3})(?:[-_+]([a-z]{4}))?(?:[-_+]r?([a-z]{2}|[0-9]{3}))?"
    r"(?:_[a-z0-9_]*#([a-z]{4}))?(?:[^a-z0-9@][^@]*)?(?:@([a-z]*).*)?"
)
_EXTENDED_LANGUAGE_PATTERN = re.compile(r"^\s*(?:b\+)?zh[-_+](?:cmn|yue|wuu|nan|hak|gan|hsn)")
_SCRIPTS_BY_MODIFIER = {
    "latin": "latn",
    "iqtelif": "latn",
    "cyrillic": "cyrl",
    "devanagari": "deva",
}


def format_locale_key(locale: str) -> str:
    """Return the language, script and region, as FormatLocaleKey in api/locale.go does."""
    locale = _EXTENDED_LANGUAGE_PATTERN.sub("zh", locale.lower())
    if not (match := _LOCALE_PATTERN.fullmatch(locale.replace("no_no_ny", "nn_no", 1))):
        return ""
    script = match[2] or match[4] or _SCRIPTS_BY_MODIFIER.get(match[5])
    return "-".join(filter(None, (match[1], script, match[3])))


@dataclass(frozen=True)
class File:
    """An immutable file, whose name is its SHA-256."""

    sha256: str
    byte_count: int

    @classmethod
    def from_json(cls, document: Mapping[str, Any]) -> "File":
        if not re.fullmatch("[0-9a-f]{64}", document["sha256"]):
            raise ValueError(f"sha256 is {document['sha256']!r}, expected 64 hexadecimal digits")
        return cls(document["sha256"], int(document["bytes"]))


@dataclass(frozen=True)
class Group:
    id: int
    entry: str
    model: File


@dataclass(frozen=True)
class Manifest:
    """shared_files has the key "initial", and "frozen" if the task serves a frozen tensor."""

    text: str
    task_id: str
    sequence: int
    tensors: tuple[TensorSchema, ...]
    shared_files: dict[str, File]
    groups: dict[int, Group]
    successors: dict[int, int]
    locales: dict[str, list[Group]]
    unpublished_locales: list[str]
    needs_local_statistics: bool
    withdrawals: list[tuple[str, str]]

    @classmethod
    def from_json(cls, text: str) -> "Manifest":
        """Raise KeyError, TypeError or ValueError if text is no manifest."""
        document = json.loads(text)
        if (version := document["format_version"]) != _FORMAT_VERSION:
            raise AcflError(
                f"the manifest has format_version {version!r}, expected {_FORMAT_VERSION}; "
                "upgrade the library"
            )
        groups = {
            item["id"]: Group(item["id"], str(item["entry"]), File.from_json(item["model"]))
            for item in document["groups"]
        }
        file_names = ("initial", "frozen") if "frozen" in document else ("initial",)
        locales = {"": [], **document["locales"]}
        return cls(
            text=text,
            task_id=document["task_id"],
            sequence=int(document["sequence"]),
            tensors=tuple(map(TensorSchema.from_json, document["tensors"])),
            shared_files={name: File.from_json(document[name]) for name in file_names},
            groups=groups,
            successors={int(key): int(item) for key, item in dict(document["successors"]).items()},
            locales={key: [groups[group] for group in ids] for key, ids in locales.items()},
            unpublished_locales=list(document.get("unpublished_locales", ())),
            needs_local_statistics=document.get("needs_local_statistics", False),
            withdrawals=[
                (str(item["after"]), str(item["last"])) for item in document["withdrawals"]
            ],
        )

    def is_withdrawn(self, entry: str) -> bool:
        return any(after < entry <= last for after, last in self.withdrawals)

    def find_successor(self, group: int) -> int:
        return self.successors.get(group, group)

    def find_locale_key(self, locale: str) -> str:
        key = format_locale_key(locale)
        while key not in self.locales:
            key = key.rpartition("-")[0]
        return key

    def list_candidates(
        self, locale: str, max_count: int, own_group: int | None, tried: Collection[str]
    ) -> tuple[list[Group], list[str]]:
        """Return the candidates, and the next value of tried.

        Groups of other locales fill the unused slots, since the device's text can be of another
        language. Each is tried once: its later models would cost downloads, and rarely win.
        """
        candidates = self.locales[self.find_locale_key(locale)][:max_count]
        others = [group for group in self.locales[""] if group not in candidates]
        new_others = [
            group for group in others[: max_count - len(candidates)] if str(group.id) not in tried
        ]
        candidates += new_others
        ids = [str(group.id) for group in others if str(group.id) in tried or group in new_others]
        if own_group in self.groups and self.groups[own_group] not in candidates:
            candidates.append(self.groups[own_group])
        return candidates, ids + [group.model.sha256 for group in candidates]
