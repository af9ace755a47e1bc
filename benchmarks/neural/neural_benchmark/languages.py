"""Readers of translated documentation. Each returns the pages of each language, English first."""

import gzip
import html
import re
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

Page = list[str]
"""Lower-case words and punctuation marks."""

# The order is that of the languages' client counts.
_HELP_LANGUAGES = (
    "en-US",
    "de",
    "es",
    "fr",
    "pt-BR",
    "it",
    "nl",
    "pl",
    "sv",
    "ca",
    "da",
    "pt",
    "gl",
)
_MANUAL_LANGUAGES = ("de", "fr", "es", "pl", "tr", "da", "it", "nl", "cs", "pt_BR", "sv", "nb")
_ROFF_ESCAPE = re.compile(r"\\[f*]?(\(..|\[[^]]*\]|.)")
_MIN_PARAGRAPH_WORD_COUNT = 5


def read_libreoffice_help(directory: Path) -> dict[str, list[Page]]:
    """Read usr/share/libreoffice/help of Debian's libreoffice-help-* packages."""

    def read_paragraphs(path: Path) -> Iterable[str]:
        bodies = re.findall(r'<p id="par_[^>]*>(.*?)</p>', path.read_text("utf-8-sig"), re.DOTALL)
        return (html.unescape(re.sub(r"<[^>]*>", "", body)) for body in bodies)

    paths = {language: directory.glob(f"{language}/text/**/*.html") for language in _HELP_LANGUAGES}
    return _read_pages(paths, read_paragraphs)


def read_manual_pages(directory: Path) -> dict[str, list[Page]]:
    """Read usr/share/man of Debian's manpages and manpages-* packages."""

    def read_paragraphs(path: Path) -> Iterable[str]:
        text = gzip.decompress(path.read_bytes()).decode("utf-8-sig", errors="replace")
        return re.split(r"^[.'].*", _ROFF_ESCAPE.sub("", text), flags=re.MULTILINE)

    paths = {language: directory.glob(f"{language}/man?/*.gz") for language in _MANUAL_LANGUAGES}
    return _read_pages({"en": directory.glob("man?/*.gz"), **paths}, read_paragraphs)


def _read_pages(
    paths: Mapping[str, Iterable[Path]], read_paragraphs: Callable[[Path], Iterable[str]]
) -> dict[str, list[Page]]:
    """Keep each paragraph's first occurrence only, which also drops untranslated ones."""
    languages: dict[str, list[Page]] = {}
    seen_paragraphs: set[tuple[str, ...]] = set()
    for language, language_paths in paths.items():
        for path in sorted(path for path in language_paths if not path.is_symlink()):
            page: Page = []
            for paragraph in read_paragraphs(path):
                words = tuple(re.findall(r"\w+|[.,:;?!]", paragraph.lower()))
                if len(words) >= _MIN_PARAGRAPH_WORD_COUNT and words not in seen_paragraphs:
                    seen_paragraphs.add(words)
                    page += words
            if page:
                languages.setdefault(language, []).append(page)
    return languages
