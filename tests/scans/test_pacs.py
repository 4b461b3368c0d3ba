"""Scans in a real Orthanc give the same bits as in a folder, whatever becomes of the replies."""

import base64
import json
import logging
import re
import shutil
import subprocess
import threading
import traceback
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pydicom
import pytest
from msgspec.structs import replace
from PIL import Image
from pydicom.data import get_testdata_file

from splitledger.config import pacs
from splitledger.config.job import Data, Job, load_job
from splitledger.config.scans import Scans, scans_named
from splitledger.data import dicomweb, drops, sides, sources
from splitledger.data.cache import Cache
from splitledger.data.decoders import attempt
from splitledger.data.fingerprint import Fingerprint
from splitledger.data.opening import open_held, open_own
from splitledger.data.selection import mark_of_patient
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError, SourceError, UnansweredError, is_passing
from splitledger.learning.packing import packing_of
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tasks.segmentation import Segmentation
from splitledger.protocol.accounts import Batches
from splitledger.results.describing import describe
from tests.scans.orthanc import (
    PASSWORD,
    Orthanc,
    Relay,
    Reply,
    as_file,
    image,
    is_a_fetch,
    list_pacs,
    write_table,
)

NAME, SECRET, STUDIES = "hospital-0", b"secret", range(30)
KEYWORDS = "AccessionNumber", "StudyInstanceUID", "SeriesInstanceUID", "SOPInstanceUID"
FLAT, VOLUME = (1, 16, 16), (1, 6, 16, 16)


@pytest.fixture(scope="module")
def orthanc(tmp_path_factory) -> Iterator[Orthanc]:
    """It cuts every search short after 8 results, and says nothing of that."""
    with Orthanc(tmp_path_factory.mktemp("pacs"), LimitFindResults=7, LimitFindInstances=7) as own:
        own.store(map(image, STUDIES))
        yield own


@pytest.fixture
def relay(orthanc: Orthanc, tmp_path: Path, monkeypatch) -> Iterator[Relay]:
    monkeypatch.setattr(dicomweb, "PAUSES_S", (0.001, 0.002, 0.003))
    with Relay(orthanc) as own:
        monkeypatch.setenv(pacs.VARIABLE, str(list_pacs(tmp_path, orthanc.address, own.address)))
        yield own


class Site:
    def __init__(self, home: Path, address: str, keyword: str = KEYWORDS[1], **keys) -> None:
        self.home, self.keyword, self.credentials = home, keyword, home / "credentials"
        self.credentials.mkdir(exist_ok=True)
        self.write(map(image, STUDIES))
        where = {"labels": str(home / "labels.csv"), "cache": str(home / "cache")}
        self.scans = Scans(dicomweb=address, held_out_share=0.25, **where, **keys)

    @property
    def job(self) -> Job:
        return Job(studies=(24,), batch_size=4, data=Data(findings=("mass",)), scans=self.scans)

    def write(self, images: Iterable[pydicom.Dataset]) -> None:
        write_table(self.home / "labels.csv", self.keyword, images)

    def open(self) -> Fingerprint:
        kept = self.credentials / "studies.fingerprint"
        self.studies, fingerprint = open_held(self.job, NAME, SECRET, kept)
        return fingerprint

    def join(self) -> Fingerprint:
        (fingerprint := self.open()).accept(Batches(6))
        sides.note(self.credentials, fingerprint.own.sides())
        return fingerprint

    def lose_the_cache(self) -> None:
        shutil.rmtree(self.home / "cache")

    def listing(self, shape=FLAT, **wanted) -> sources.Listing:
        return sources.list_folder(self.scans, Wanted(("mass",), Findings(), shape, **wanted))


def as_trained(job: Job) -> list[bytes]:
    studies = open_own(job, NAME).studies()
    training = studies.training(np.arange(studies.training_count))
    return [e.tobytes() for e in (*training, *studies.held_out(np.arange(studies.held_out_count)))]


@pytest.fixture(scope="module")
def from_files(tmp_path_factory) -> list[bytes]:
    site = Site(home := tmp_path_factory.mktemp("files"), "http://127.0.0.1")
    for each in map(image, STUDIES):
        (home / each.StudyInstanceUID).write_bytes(as_file(each))
    site.scans = replace(site.scans.without_pacs(), file_column=site.keyword)
    return as_trained(site.job)


def scan_or_problem(listing: sources.Listing) -> bytes | str:
    [study] = listing.studies
    return found if isinstance(found := attempt(study.decode), str) else found.tobytes()


def as_read_from(folder: Path, name: str, shape: tuple[int, ...]) -> bytes | str:
    (folder / "files.csv").write_text(f"file,mass\n{name},1")
    scans = Scans(folder=str(folder), labels=str(folder / "files.csv"))
    return scan_or_problem(sources.list_folder(scans, Wanted(("mass",), Findings(), shape)))


def slices(study: int, count: int) -> list[pydicom.Dataset]:
    """Their numbers and UIDs are in another order than their positions."""
    ct = {"Modality": "CT", "RescaleSlope": 1, "RescaleIntercept": -1024, "PixelSpacing": [1, 1]}
    ct |= {"SOPClassUID": pydicom.uid.CTImageStorage, "ImageOrientationPatient": [1, 0, 0, 0, 1, 0]}
    places = np.random.default_rng(0).permutation(count).tolist()
    return [image(study, 1, n, **ct, ImagePositionPatient=[0, 0, z]) for n, z in enumerate(places)]


# The same bits.


@pytest.mark.parametrize("keyword", KEYWORDS)
def test_a_job_trains_on_the_same_bits_as_from_files(tmp_path, relay, from_files, keyword) -> None:
    site = Site(tmp_path, relay.address, keyword)
    assert as_trained(site.job) == from_files and len(relay.fetches) == len(STUDIES)
    assert as_trained(site.job) == from_files and len(relay.fetches) == len(STUDIES)
    assert all(b"DICM" not in path.read_bytes() for path in tmp_path.glob("cache/*/*"))


@pytest.mark.parametrize(
    ("name", "shape"),
    [
        *((f"MR_small{each}.dcm", FLAT) for each in ("", "_implicit", "_bigendian", "_RLE")),
        *((f"{each}.dcm", FLAT) for each in ("CT_small", "JPEG2000", "SC_rgb_jpeg_dcmtk")),
        ("examples_palette.dcm", FLAT),
        ("image_dfl.dcm", FLAT),
        ("SC_rgb_rle_2frame.dcm", (3, 2, 16, 16)),
    ],
)
def test_a_real_file_is_read_as_it_is_stored(tmp_path, orthanc, relay, name, shape) -> None:
    shutil.copy(get_testdata_file(name, download=False), path := tmp_path / name)
    orthanc.store([path.read_bytes()])
    (site := Site(tmp_path, orthanc.address, KEYWORDS[3])).write([pydicom.dcmread(path)])
    assert isinstance(expected := as_read_from(tmp_path, name, shape), bytes), expected
    assert scan_or_problem(site.listing(shape)) == expected


@pytest.mark.parametrize("keyword", KEYWORDS[:3])
def test_a_series_is_whole_though_the_pacs_cuts_its_list(tmp_path, orthanc, relay, keyword) -> None:
    orthanc.store(series := slices(100, 20))
    (tmp_path / "series").mkdir()
    for each in series:
        (tmp_path / "series" / each.SOPInstanceUID).write_bytes(as_file(each))
    (site := Site(tmp_path, relay.address, keyword)).write(series[:1])
    assert "has 20 images, and the network takes one" in scan_or_problem(site.listing())
    assert not relay.fetches
    assert isinstance(expected := as_read_from(tmp_path, "series", VOLUME), bytes), expected
    assert scan_or_problem(site.listing(VOLUME)) == expected


def test_a_mask_lies_beside_the_table(tmp_path, relay) -> None:
    site, scan = Site(tmp_path, relay.address), image(3)
    (tmp_path / scan.StudyInstanceUID).write_bytes(as_file(scan))
    Image.fromarray(np.eye(8, dtype=np.uint8)).save(tmp_path / "mask.png")
    (tmp_path / "labels.csv").write_text(f"StudyInstanceUID,mask\n{scan.StudyInstanceUID},mask.png")
    wanted = Wanted(("background", "mass"), Segmentation(), FLAT)
    files = replace(site.scans.without_pacs(), file_column=site.keyword)
    ours, theirs = (scan_or_problem(sources.list_folder(e, wanted)) for e in (site.scans, files))
    assert isinstance(ours, bytes) and ours == theirs and relay.fetches


# Which image a row means.


def test_a_study_with_several_series_needs_a_choice(tmp_path, orthanc, relay) -> None:
    report = image(200, 3, SOPClassUID=pydicom.uid.BasicTextSRStorage, Modality="SR")
    for each in report.group_dataset(0x28):
        del report[each.tag]
    del report.PixelData
    frontal, lateral = image(200, 2), image(200, 1, ViewPosition="LL")
    orthanc.store([frontal, lateral, report])
    (site := Site(tmp_path, relay.address, KEYWORDS[0])).write([frontal])
    [problem] = site.listing().problems
    assert (
        "line 2, A000200: it has 2 series of images. Choose with `scans.dicomweb_only`" in problem
    )

    (tmp_path / "frontal.dcm").write_bytes(as_file(frontal))
    for only in {"ViewPosition": ("ap", "PA")}, {"ViewPosition": "PA", "Laterality": ""}:
        site.scans = replace(site.scans, dicomweb_only=only)
        assert scan_or_problem(site.listing()) == as_read_from(tmp_path, "frontal.dcm", FLAT)
    site.scans = replace(site.scans, dicomweb_only={"InstanceNumber": 2})
    assert "no image that `scans.dicomweb_only` chooses" in site.listing().problems[0]
    site.scans = replace(site.scans, dicomweb_only={"View": "PA"})
    with pytest.raises(SourceError, match="`View`, which is no DICOM keyword"):
        site.listing()

    rows = (f"{e.StudyInstanceUID},{e.SOPInstanceUID},1" for e in (frontal, lateral))
    (tmp_path / "labels.csv").write_text(
        "\n".join(["study_instance_uid,SOP Instance UID,mass", *rows])
    )
    site.scans = replace(site.scans, dicomweb_only=None)
    [study] = site.listing(packing=packing_of(replace(site.job.network, views=2))).studies
    assert [view.name for view in study.views] == [lateral.SOPInstanceUID, frontal.SOPInstanceUID]


@pytest.mark.parametrize(
    ("keyword", "cell", "words"),
    [
        ("AccessionNumber", "A00000*", "that is no AccessionNumber"),
        ("AccessionNumber", "1.23457E+11", "a spreadsheet has rounded"),
        ("AccessionNumber", "B1", "has no image with this AccessionNumber"),
        ("AccessionNumber", "", "has no image with this AccessionNumber"),
        ("StudyInstanceUID", "../../patients", "that is no StudyInstanceUID"),
        ("StudyInstanceUID", "1.2.3", "has no image with this StudyInstanceUID"),
    ],
)
def test_a_bad_row_is_named(tmp_path, relay, keyword, cell, words) -> None:
    site = Site(tmp_path, relay.address, keyword)
    with (tmp_path / "labels.csv").open("a") as table:
        table.write(f"{cell},1\n")
    [problem] = (listing := site.listing()).problems
    assert problem.startswith("line 32") and words in problem and len(listing.studies) == 30
    assert not any("patients" in path or "%2A" in path or "*" in path for path in relay.asked)


def test_only_a_heading_says_what_a_column_has(tmp_path, relay) -> None:
    site, table = Site(tmp_path, relay.address), tmp_path / "labels.csv"
    table.write_text(table.read_text().replace("StudyInstanceUID", "file"))
    with pytest.raises(BadInputError, match="lacks `AccessionNumber` or `StudyInstanceUID` or"):
        site.listing()
    table.write_text(f"Accession,StudyInstanceUID,mass\nA000001,{image(2).StudyInstanceUID},1")
    assert site.listing().studies[0].read_patient() == "P2"
    site.scans = replace(site.scans, file_column="accession")
    assert site.listing().studies[0].read_patient() == "P1"


def test_a_stray_quotation_mark_swallows_no_row(tmp_path, relay) -> None:
    site, (a, b) = Site(tmp_path, relay.address), (image(n).StudyInstanceUID for n in (1, 2))
    (tmp_path / "labels.csv").write_text(f'StudyInstanceUID,mass,note\n{a},1,"5 cm\n{b},0,2"')
    assert "a quotation mark makes the next rows a part" in site.listing().problems[0]


def test_describe_fetches_no_image_and_keeps_nothing(tmp_path, relay) -> None:
    site = Site(tmp_path, relay.address)
    counts = describe(site.job, NAME, site.scans, are_numbers=False)
    assert (counts["studies"], counts["patients"]) == (30, 30)
    assert relay.asked and not relay.fetches and not (tmp_path / "cache").exists()


# Replies that are paged, cut or wrong.


def searched(relay: Relay, path: str) -> list[dict] | None:
    return json.loads(relay.forward(path).body) if urlsplit(path).query else None


def as_json(answers: object) -> Reply:
    return Reply(200, json.dumps(answers).encode(), {"Content-Type": "application/dicom+json"})


def in_pages_of_two(path: str, answers: list[dict]) -> Reply:
    return as_json(answers[:2]) if answers else Reply(204)


def refusing_lists(path: str, answers: list[dict]) -> Reply:
    return Reply(400) if "%2C" in path else as_json(answers)


def finding_no_list(path: str, answers: list[dict]) -> Reply:
    return as_json([] if "%2C" in path else answers)


def without_further_attributes(path: str, answers: list[dict]) -> Reply:
    uids = "0020000D", "0020000E", "00080018"
    return as_json([{tag: each[tag] for tag in uids if tag in each} for each in answers])


@pytest.mark.parametrize(
    "manner", [in_pages_of_two, refusing_lists, finding_no_list, without_further_attributes]
)
def test_other_servers_manners_lose_no_study(tmp_path, relay, from_files, manner) -> None:
    def change(path: str) -> Reply:
        answers = searched(relay, path)
        return relay.forward(path) if answers is None else manner(path, answers)

    relay.change = change
    assert as_trained(Site(tmp_path, relay.address, skip_missing_files=True).job) == from_files
    offsets = {parse_qs(urlsplit(path).query).get("offset", ["0"])[0] for path in relay.asked}
    assert manner is not in_pages_of_two or {"2", "4", "6"} <= offsets


def test_a_server_that_ignores_the_offset_is_not_asked_for_ever(
    tmp_path, relay, from_files
) -> None:
    relay.change = lambda path: relay.forward(re.sub(r"offset=\d+", "offset=0", path))
    assert as_trained(Site(tmp_path, relay.address).job) == from_files


def test_passing_errors_cost_only_time(tmp_path, relay, from_files) -> None:
    def change(path: str) -> Reply:
        whole = relay.forward(path)
        faults = [Reply(503), whole._replace(cut_at=len(whole.body) - 1), Reply(429), whole]
        return faults[(relay.asked.count(path) - 1) % 4]

    relay.change = change
    assert as_trained(Site(tmp_path, relay.address, skip_missing_files=True).job) == from_files


@pytest.mark.parametrize(
    ("reply", "kind", "words"),
    [
        (Reply(500, PASSWORD.encode()), UnansweredError, r"does not answer \(HTTP 500\)"),
        (Reply(401), SourceError, "refuses the login"),
        (Reply(403), SourceError, "forbids a search"),
        (Reply(404), SourceError, "comes before `/studies`"),
        (Reply(200, b"<html>Log in</html>"), SourceError, "not DICOM's JSON"),
        (as_json([{"0020000D": {"Value": ["1.2"]}}]), SourceError, "ignores the StudyInstanceUID"),
    ],
)
def test_a_failed_search_is_never_a_missing_study(tmp_path, relay, reply, kind, words) -> None:
    relay.change = lambda path: reply
    with pytest.raises(kind, match=words) as raised:
        Site(tmp_path, relay.address, skip_missing_files=True).open()
    assert is_passing(raised.value) == (kind is UnansweredError)
    # A 500 may be one study's fault, so a list, that study and five others are asked for.
    assert PASSWORD not in str(raised.value) and len(relay.asked) <= (10 if reply[0] == 500 else 4)


@pytest.mark.parametrize(
    ("reply", "words"),
    [
        (lambda relay, path: Reply(404), r"the PACS refuses to send it \(HTTP 404\)"),
        (lambda relay, path: Reply(500), r"the PACS fails to send it \(HTTP 500\)"),
        (lambda relay, path: Reply(403), r"the PACS refuses to send it \(HTTP 403\)"),
        (
            lambda relay, path: relay.forward(path.replace("1000007", "1000008")),
            "the PACS sends so",
        ),
    ],
)
def test_an_image_that_does_not_come_is_named(tmp_path, relay, reply, words) -> None:
    is_ours = lambda path: is_a_fetch(path) and "1000007" in path  # noqa: E731
    relay.change = lambda path: reply(relay, path) if is_ours(path) else relay.forward(path)
    with pytest.raises(BadInputError, match=f"1 of hospital-0's studies.*\n.*1000007: {words}"):
        Site(tmp_path, relay.address).open()


def test_a_login_that_ends_is_said_once_and_loses_no_work(tmp_path, relay, from_files) -> None:
    site = Site(tmp_path, relay.address)
    late = {f"{1000000 + number}.1.1" for number in STUDIES[10:]}
    relay.change = lambda path: Reply(401) if path[-11:] in late else relay.forward(path)
    with pytest.raises(SourceError, match=r"^The PACS .* refuses the login [^\n]*$"):
        site.open()
    relay.change, relay.asked = relay.forward, []
    assert as_trained(site.job) == from_files and len(relay.fetches) == len(late)


def test_a_restart_of_the_pacs_is_outlasted(tmp_path, orthanc, relay, from_files, monkeypatch):
    monkeypatch.setattr(dicomweb, "PAUSES_S", (0.1,) * 600)
    write, restart = Cache.write, threading.Timer(0.5, orthanc.start)

    def write_and_kill(*arguments: object) -> None:
        write(*arguments)
        if not restart.ident:
            orthanc.kill()
            restart.start()

    monkeypatch.setattr(Cache, "write", write_and_kill)
    try:
        assert as_trained(Site(tmp_path, orthanc.address).job) == from_files
    finally:
        restart.join()


# A job's fixed list.


def test_a_job_that_has_joined_needs_the_pacs_only_for_what_it_lacks(tmp_path, relay) -> None:
    site = Site(tmp_path, relay.address, skip_missing_files=True)
    site.write(map(image, [*STUDIES, 999]))
    first = site.join()
    batch = site.studies.training(np.arange(4)).scans
    site.write(map(image, [998, *STUDIES, 999]))
    relay.change, relay.asked = lambda path: Reply(503), []
    assert site.open().digest == first.digest and len(relay.asked) == 3 and not relay.fetches

    for path in tmp_path.glob("cache/*/*"):
        path.write_bytes(path.read_bytes()[:-1])
    for read in site.open, lambda: site.studies.training(np.arange(4)):
        with pytest.raises(UnansweredError):
            read()
    relay.change = relay.forward
    assert (site.studies.training(np.arange(4)).scans == batch).all()
    assert site.open().digest == first.digest


def test_a_job_keeps_its_image_of_a_study_that_grows(tmp_path, orthanc, relay) -> None:
    orthanc.store(own := [image(number) for number in range(300, 330)])
    (site := Site(tmp_path, relay.address)).write(own)
    first = site.join()
    orthanc.store([image(301, 0), image(302, 1, 0)])
    with pytest.raises(BadInputError, match=r"(?s)301: it has 2 series.*302: its series has 2"):
        open_own(site.job, NAME)  # as a new job, which renews the notes
    for _ in range(2):
        now = site.open()
        assert (now.digest, now.own.sides()) == (first.digest, first.own.sides())
        site.lose_the_cache()


def test_a_new_job_sees_what_has_changed_in_the_pacs(tmp_path, orthanc, relay) -> None:
    orthanc.store(own := [image(number) for number in range(400, 430)])
    (site := Site(tmp_path, relay.address, skip_missing_files=True)).write(own)
    before = (first := site.join()).own.known
    gone, merged, retaken = (study.name for study in first.own.training[:3])
    for each in gone, merged, retaken:
        orthanc.delete(each)
    orthanc.store([image(int(merged[-3:]), PatientID="P1"), image(int(retaken[-3:]), 1, 2)])
    relay.asked = []
    after = open_own(site.job, NAME).known
    assert {name for name in before if before[name] != after.get(name)} == {gone, merged, retaken}
    assert len(relay.fetches) == 2
    with pytest.raises(BadInputError, match=f"{gone}: has been removed"):
        site.open()


def test_a_test_study_is_fetched_only_for_the_test(tmp_path, orthanc, relay) -> None:
    site, table = Site(tmp_path, relay.address), tmp_path / "labels.csv"
    heading, *rows = table.read_text().splitlines()
    late = image(500)
    rows = [f"{row},{'test' if n < 5 else 'train'}" for n, row in enumerate(rows)]
    table.write_text("\n".join([f"{heading},split", *rows, f"{late.StudyInstanceUID},1,test"]))
    site.join()
    assert len(relay.fetches) == 25
    orthanc.store([late])
    (own := site.open().own).turn_to_the_test()
    assert len(own.held_out) == 6 and len(relay.fetches) == 31


def test_a_dropped_patient_is_never_fetched_or_noted_again(tmp_path, relay) -> None:
    name = (first := (site := Site(tmp_path, relay.address)).join()).own.training[0].name
    drops.add(site.credentials, [mark_of_patient(SECRET, f"P{int(name[-3:])}")])
    site.lose_the_cache()
    relay.asked = []
    assert site.open().digest == first.digest and not any(name in path for path in relay.asked)
    for path in site.credentials.glob("studies.*"):
        path.unlink()
    own = site.open().own  # as a later job
    assert len(own.training + own.held_out) == 29
    assert not any(name in path for path in relay.fetches)
    assert not any(name.encode() in path.read_bytes() for path in tmp_path.glob("cache/*/*"))


# The address and the login.


def test_an_address_that_the_site_has_not_listed_is_never_asked(tmp_path, orthanc, relay) -> None:
    for listed in [orthanc.address], [f"{relay.address}/other"], None:
        list_pacs(tmp_path, *listed) if listed else pacs.list_path().unlink()
        with pytest.raises(SourceError, match=r"which .*pacs\.toml does not list"):
            Site(tmp_path, relay.address).open()
    assert not relay.asked


def test_no_redirect_and_no_proxy_leads_elsewhere(tmp_path, orthanc, relay, monkeypatch) -> None:
    with Relay(orthanc) as other:
        for name in "http_proxy", "HTTP_PROXY":
            monkeypatch.setenv(name, other.address)
        for name in "no_proxy", "NO_PROXY":
            monkeypatch.delenv(name, raising=False)
        relay.change = lambda path: Reply(307, headers={"Location": other.address + path[10:]})
        with pytest.raises(SourceError, match="redirects"):
            Site(tmp_path, relay.address).open()
    assert len(relay.asked) == 1 and not other.asked


def test_a_new_token_needs_no_restart(tmp_path, relay) -> None:
    site = Site(tmp_path, relay.address)
    for token in "first", "second":
        list_pacs(tmp_path, relay.address, login=f'token = "{token}"')
        site.listing()
    assert relay.logins == {"Bearer first", "Bearer second"}


@pytest.mark.parametrize(
    ("login", "mode", "words"),
    [
        ('user = "researcher"\npassword = "hush"', 0o600, "refuses the login"),
        ('user = "researcher"\npassword = "hush"', 0o644, "chmod o="),
        ("", 0o666, "chmod o="),
        ('password = "hush"', 0o600, "give both"),
        ('user = "researcher"\npassword = hush', 0o600, "not valid TOML"),
        ('token = "hush\\n"', 0o600, "token"),
        ('token = "hush"\nauthority = "absent.pem"', 0o600, "no file"),
        ('token = "hush"\nauthority = "labels.csv"', 0o600, "not PEM"),
    ],
)
def test_a_bad_login_is_not_repeated(tmp_path, orthanc, relay, caplog, login, mode, words) -> None:
    caplog.set_level(logging.DEBUG)
    list_pacs(tmp_path, orthanc.address, login=login).chmod(mode)
    with pytest.raises(SourceError, match=words) as raised:
        Site(tmp_path, orthanc.address).open()
    said = "".join(traceback.format_exception(raised.value)) + caplog.text
    assert "hush" not in said and base64.b64encode(b"researcher:hush").decode() not in said


def test_a_certificate_is_checked(tmp_path, relay) -> None:
    key, own = tmp_path / "key.pem", tmp_path / "own.pem"
    request = "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=pacs"
    options = "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", own
    subprocess.run([*request, *options], check=True, capture_output=True)
    with Relay(relay.orthanc, (own, key)) as secure:
        list_pacs(tmp_path, secure.address)
        with pytest.raises(SourceError, match="its authority is unknown"):
            Site(tmp_path, secure.address).listing()
        assert not secure.asked
        list_pacs(tmp_path, secure.address, login='authority = "own.pem"')
        assert len(Site(tmp_path, secure.address).listing().studies) == 30


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        (
            'folder = "https://me:hush@pacs.invalid/dicom-web"',
            "Put its address in `scans.dicomweb`",
        ),
        ('folder = "/here/http:/pacs.invalid"', "Put its address in `scans.dicomweb`"),
        ('labels = "a.csv"\ndicomweb = "https://me:hush@pacs.invalid"', "with no password"),
        ('labels = "a.csv"\ndicomweb = "https://pacs.invalid/?key=hush"', "with no password"),
        ('labels = "a.csv"\ndicomweb = "pacs.invalid"', "must be an address"),
        ('dicomweb = "https://pacs.invalid"', "needs a table in `labels`"),
        ('folder = "a"\ndicomweb_only = { Modality = "CR" }', "is for a PACS"),
    ],
)
def test_a_misplaced_address_is_refused(tmp_path, keys, words) -> None:
    (path := tmp_path / "job.toml").write_text(
        f'studies = [9]\ndata.findings = ["a"]\n[scans]\n{keys}'
    )
    with pytest.raises(BadInputError, match=words) as raised:
        load_job(path)
    assert "hush" not in str(raised.value)


def test_a_folder_as_scans_is_read_from_the_disk(tmp_path) -> None:
    like = Scans(labels="sites/{hospital}/a.csv", dicomweb="https://pacs.invalid/{hospital}")
    assert (like.of("north").folder, like.of("north").dicomweb[-6:]) == ("sites/north", "/north")
    assert scans_named(str(tmp_path), None, like).dicomweb is None
    with pytest.raises(BadInputError, match=r"`scans\.dicomweb`"):
        scans_named("https://pacs.invalid/dicom-web", None)
