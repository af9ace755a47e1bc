"""Corpora, clients and traces."""

import gzip
import re
from collections import Counter

import numpy as np
import pytest

from neural_benchmark.corpora import Speaker, Utterance, read_archimob, read_norwegian
from neural_benchmark.dataset import split_corpus, split_languages
from neural_benchmark.languages import read_libreoffice_help, read_manual_pages
from neural_benchmark.subwords import Tokenizer
from neural_benchmark.traffic import generate_trace


def write_windows_text(path, text):
    path.parent.mkdir(parents=True)
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")


def test_norwegian_omits_interviewers_and_pause_marks(tmp_path):
    write_windows_text(
        tmp_path / "aligned/one.vrt",
        '<u id="1" speaker="mo_i_rana_01um">\nÆ\tjeg\n#\t#\n\nikkje\tikke\n</u>\n'
        '<u id="2" speaker="sl">\nja\tja\n</u>\n',
    )
    expected = Speaker("mo_i_rana_01um", "north", [Utterance(["æ", "ikkje"], ["jeg", "ikke"])])
    assert read_norwegian(tmp_path, {"mo_i_rana": "north"}) == [expected]


def test_archimob_takes_the_first_canton(tmp_path):
    write_windows_text(tmp_path / "meta/Metadata.txt", "SpeakerID\tDialect area\n\nA1\tZH/BS (x)\n")
    write_windows_text(
        tmp_path / "docs/1.xml",
        '<TEI xmlns="http://www.tei-c.org/ns/1.0"><u who="interviewer"><w>ja</w></u>'
        '<u who="person_db#A1 "><w normalised="hat es">häts</w><pause/></u></TEI>',
    )
    assert read_archimob(tmp_path) == [Speaker("A1", "ZH", [Utterance(["häts"], ["hat", "es"])])]


def test_tokenizer_merges_the_most_frequent_pairs():
    tokenizer = Tokenizer(["ab", "ab", "ac"], 258)
    assert tokenizer.encode_words(["ab", "ac", "abd"]) == [257, 256, ord("c"), 257, ord("d")]


def test_no_utterance_is_used_twice():
    words = [[f"[{speaker}-{index}]" for index in range(700)] for speaker in range(3)]
    speakers = [Speaker(row[0], "a", [Utterance([word], [word]) for word in row]) for row in words]
    clients, public = split_corpus(speakers, vocabulary_size=256, max_clients_per_speaker=20)
    parts = [part for data in clients for part in (data.training, data.validation, data.test)]
    text = b"|".join(part.astype(np.uint8).tobytes() for part in (public, *parts))
    utterances = re.findall(rb"\[\d-\d+\]", text)
    assert {client.region for client in clients} == {"a", "standard"}
    assert len(set(utterances)) == len(utterances) > 1800


def test_help_omits_markup_and_untranslated_paragraphs(tmp_path):
    english = '<p id="par_1">Open the <b>File</b>\n&amp; menu.</p><p>Not a part of the page.</p>'
    write_windows_text(tmp_path / "en-US/text/a/1.html", english)
    write_windows_text(
        tmp_path / "de/text/a/1.html", f'{english}<p id="par_2">Öffnen Sie das Menü.</p>'
    )
    assert read_libreoffice_help(tmp_path) == {
        "en-US": [["open", "the", "file", "menu", "."]],
        "de": [["öffnen", "sie", "das", "menü", "."]],
    }


def test_manual_omits_requests_and_escapes(tmp_path):
    (tmp_path / "de/man1").mkdir(parents=True)
    text = ".SH EINS ZWEI DREI VIER FÜNF\n\\fBls\\fP zeigt \\(Fcalle\\(Fo\nDateien.\n"
    (tmp_path / "de/man1/ls.1.gz").write_bytes(gzip.compress(text.encode()))
    assert read_manual_pages(tmp_path) == {"de": [["ls", "zeigt", "alle", "dateien", "."]]}


def test_no_page_is_both_public_and_private():
    languages = {name: [[f"[{name}{index}]"] * 50 for index in range(100)] for name in "ab"}
    clients, public = split_languages(languages, vocabulary_size=256)
    private = np.concatenate([part for data in clients for part in (data.training, data.test)])
    public_pages, private_pages = (
        set(re.findall(rb"\[[ab]\d+\]", b"|".join(map(bytes, rows.tolist()))))
        for rows in (public, private)
    )
    assert len(public_pages) == 50
    assert len(private_pages) > 100
    assert public_pages.isdisjoint(private_pages)


def list_uploads(traffic):
    """Return the client, the hour and the delay in hours of each upload, by the epochs' times."""
    hours, fetch_hours, uploads = 0, {}, []
    for epochs in generate_trace(traffic, list("abc") * 500, day_count=4, seed=1):
        for epoch in epochs:
            hours += epoch.duration_seconds / 3600
            fetch_hours.update(dict.fromkeys(epoch.fetches, hours))
            uploads += [
                (item.client, hours, hours - fetch_hours.pop(item)) for item in epoch.uploads
            ]
    return map(np.array, zip(*uploads, strict=True))


def test_even_trace_has_each_client_once_a_day():
    clients, hours, delays = list_uploads("even")
    assert Counter(clients) == dict.fromkeys(range(1500), 4)
    assert hours.max() == pytest.approx(4 * 24)
    assert not delays.any()


def test_nightly_trace_has_busy_clients_short_nights_and_stale_updates():
    clients, hours, delays = list_uploads("nightly")
    assert len(clients) == 4 * 1500
    assert np.sort(np.bincount(clients))[-300:].sum() / len(clients) == pytest.approx(0.7, abs=0.02)
    assert np.ptp(hours[clients % 3 == 0] % 24) == pytest.approx(6, abs=0.4)
    assert set(delays.round(3)) == {0, 6}
    assert np.mean(delays > 0) == pytest.approx(1 / 3, abs=0.02)
