"""A PACS's replies are checked, and an outage, a damaged study and an absent one told apart."""

import json
import shutil
from urllib.parse import parse_qs, urlsplit

import msgspec
import numpy as np
import pydicom
import pytest
from msgspec.structs import replace

from splitledger.config.job import Privacy
from splitledger.config.versions import FOURTH
from splitledger.data import manifest, sides
from splitledger.data.decoders import attempt
from splitledger.data.opening import open_held, open_own, open_unchanged
from splitledger.errors import BadInputError, FatalError, SourceError, UnansweredError
from splitledger.protocol.accounts import Batches
from splitledger.results.describing import require_labels_understood
from tests.scans.orthanc import Reply, image, is_a_fetch, list_pacs
from tests.scans.test_pacs import (  # noqa: F401
    KEYWORDS,
    NAME,
    SECRET,
    STUDIES,
    VOLUME,
    Site,
    as_json,
    orthanc,
    relay,
    slices,
)

# ruff: noqa: F811

ACCESSION = KEYWORDS[0]


def write(site, *rows):
    (site.home / "labels.csv").write_text("\n".join([f"{site.keyword},PatientID,mass", *rows]))


def patients_of(listing):
    return [study.read_patient() for study in listing.studies]


def only_for(relay, words, change):
    relay.change = lambda path: change(path) if words(path) else relay.forward(path)


# Whose study it is.


def test_a_shared_accession_number_never_gives_a_strangers_scan(tmp_path, orthanc, relay):
    own, other = image(600, ViewPosition=""), image(601, AccessionNumber="A000600")
    orthanc.store([own, other])
    site = Site(tmp_path, relay.address, ACCESSION, dicomweb_only={"ViewPosition": "PA"})
    write(site, "A000600,,1")
    assert "images of 2 patients" in site.listing().problems[0]
    write(site, "A000600,p-0600,1")
    assert "no image that `scans.dicomweb_only` chooses" in site.listing().problems[0]
    site.scans = replace(site.scans, dicomweb_only=None)
    assert patients_of(site.listing()) == ["P600"]


@pytest.mark.parametrize("keyword", KEYWORDS)
def test_a_row_of_another_patient_is_named_unless_all_have_pseudonyms(tmp_path, relay, keyword):
    site = Site(tmp_path, relay.address, keyword, skip_missing_files=True)
    write(site, *(f"{image(n).get(keyword)},{9 if n == 2 else n:04},1" for n in range(1, 6)))
    [problem] = site.listing().problems
    assert problem.startswith("line 3") and "'0009' in the table, and 'P2' in the PACS" in problem
    write(site, *(f"{image(n).get(keyword)},S{n},1" for n in range(1, 6)))
    assert not site.listing().problems


def test_a_stored_job_trains_on_but_is_not_scored_on_a_strangers_scan(tmp_path, relay):
    site, kept = Site(tmp_path, relay.address, ACCESSION), tmp_path / "credentials" / "studies.f"
    job = site.job.with_versions(FOURTH)
    write(site, *(f"A{n:06},P{n},{n % 2}" for n in STUDIES))
    (first := open_held(job, NAME, SECRET, kept)[1]).accept(Batches(6))
    sides.note(site.credentials, first.own.sides())
    wrong = first.own.held_out[0].name
    write(site, *(f"A{n:06},P{n + 99 * (n == int(wrong[1:]))},{n % 2}" for n in STUDIES))
    now = open_held(job, NAME, SECRET, kept)[1]
    assert now.digest == first.digest and any(wrong in each for each in now.own.warnings())
    with pytest.raises(BadInputError, match=f"other patients' scans.*\n  {wrong}: its patient"):
        open_unchanged(job, NAME, SECRET, kept, scored="val")
    write(site, *(f"A{n:06},P{n},{n % 2}" for n in STUDIES if n != int(wrong[1:])))
    assert open_unchanged(job, NAME, SECRET, kept, scored="val").held_out_count


def test_any_accession_number_finds_its_own_study(tmp_path, orthanc, relay):
    numbers = "2024/7", "2024-7", "b-1", "B-1", "CT 7", "CT#7", "CT+7", "R&D:7", "5%7", "RÖ2407"
    own = [image(610 + n, SpecificCharacterSet="ISO_IR 100") for n in range(len(numbers))]
    for each, number in zip(own, numbers, strict=True):
        each.AccessionNumber = number
    orthanc.store(own)
    (site := Site(tmp_path, orthanc.address, ACCESSION)).write(own)
    found = {study.name: study.read_patient() for study in site.listing().studies}
    assert found == {each.AccessionNumber: each.PatientID for each in own}


# Whether it is whole.


@pytest.mark.parametrize("keyword", KEYWORDS[:3])
@pytest.mark.parametrize(("status", "kept"), [(206, 16), (200, 16), (200, 0), (404, 0), (206, 20)])
def test_some_of_the_headers_are_no_series(tmp_path, orthanc, relay, keyword, status, kept):
    def partial(path):
        return as_json(json.loads(relay.forward(path).body)[:kept])._replace(status=status)

    orthanc.store(series := slices(630, 20))
    site = Site(tmp_path, relay.address, keyword, skip_missing_files=True)
    site.write([series[0], image(1)])
    only_for(relay, lambda path: path.endswith("/metadata"), partial)
    [problem] = (listing := site.listing(VOLUME)).problems
    assert "line 2" in problem and "to send it" in problem and patients_of(listing) == ["P1"]


def test_a_slice_that_a_search_lists_without_its_size_is_kept(tmp_path, orthanc, relay):
    def without_rows(path):
        answers = json.loads(relay.forward(path).body)
        del answers[0]["00280010"]
        return as_json(answers)

    orthanc.store(series := slices(631, 6))
    (site := Site(tmp_path, relay.address)).write(series[:1])
    whole = site.listing(VOLUME).studies[0].digest_file()
    only_for(relay, lambda path: "/instances?" in path, without_rows)
    assert site.listing(VOLUME).studies[0].digest_file() == whole


@pytest.mark.parametrize("keyword", KEYWORDS[:2])
def test_a_report_without_a_patient_hides_no_study(tmp_path, orthanc, relay, keyword):
    report = image(640, 2, SOPClassUID=pydicom.uid.BasicTextSRStorage, PatientID="")
    for each in [*report.group_dataset(0x28), report["PixelData"]]:
        del report[each.tag]
    orthanc.store([image(640), report])
    site = Site(tmp_path, relay.address, keyword, skip_missing_files=True)
    for numbers in [640], [*STUDIES, 640]:
        site.write(map(image, numbers))
        assert patients_of(site.listing()) == [f"P{n}" for n in numbers]


def test_a_study_that_is_deleted_during_the_search_is_absent(tmp_path, orthanc, relay):
    def deleting(path):
        orthanc.delete(gone.StudyInstanceUID)
        return relay.forward(path)

    orthanc.store([gone := image(641)])
    (site := Site(tmp_path, relay.address)).write([gone, image(1)])
    only_for(relay, lambda path: "/instances?" in path, deleting)
    [problem] = site.listing().problems
    assert "has no image with this StudyInstanceUID" in problem


@pytest.mark.parametrize("most", [200, 20])
def test_a_lower_limit_of_pages_is_kept(tmp_path, relay, most):
    def asks_too_much(path):
        return int(parse_qs(urlsplit(path).query).get("limit", [0])[0]) > most

    only_for(relay, asks_too_much, lambda path: Reply(400))
    assert len(Site(tmp_path, relay.address).listing().studies) == 30
    assert sum(map(asks_too_much, relay.asked)) == 1


# An outage, a damaged study and an absent one.


def cut_in_order(relay, path):
    return (whole := relay.forward(path))._replace(body=whole.body[:-90])


FAULTS = [
    cut_in_order,
    lambda relay, path: Reply(404),
    lambda relay, path: Reply(403),
    lambda relay, path: Reply(500),
    lambda relay, path: Reply(200, b"<html>Back soon</html>", {"Content-Type": "text/html"}),
]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("hits", [is_a_fetch, bool])
def test_a_job_outlasts_any_fault_of_the_whole_pacs(tmp_path, relay, fault, hits):
    first = (site := Site(tmp_path, relay.address, skip_missing_files=True)).join()
    batch = site.studies.training(np.arange(4)).scans
    site.lose_the_cache()
    only_for(relay, hits, lambda path: fault(relay, path))
    for read in lambda: site.studies.training(np.arange(4)), site.open:
        with pytest.raises(UnansweredError, match="The PACS at"):
            read()
    relay.change = relay.forward
    assert (site.studies.training(np.arange(4)).scans == batch).all()
    assert site.open().digest == first.digest


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("keyword", KEYWORDS[::3])
def test_a_study_that_fails_a_search_is_named_alone(tmp_path, relay, fault, keyword):
    site = Site(tmp_path, relay.address, keyword, skip_missing_files=True)
    only_for(relay, lambda path: "000002" in path, lambda path: fault(relay, path))
    [problem] = (listing := site.listing()).problems
    assert problem.startswith("line 4") and "to send it" in problem and len(listing.studies) == 29


@pytest.mark.parametrize("status", [500, 404])
def test_a_damaged_study_may_be_the_first_that_is_asked_for(tmp_path, relay, status):
    only_for(relay, lambda path: "1000000" in path, lambda path: Reply(status))
    [problem] = Site(tmp_path, relay.address).listing().problems
    assert problem.startswith("line 2") and f"(HTTP {status})" in problem


def test_a_job_waits_for_a_damaged_study_but_not_a_deleted_one(tmp_path, orthanc, relay, caplog):
    orthanc.store(own := [image(number) for number in range(650, 680)])
    (site := Site(tmp_path, relay.address)).write(own)
    name = site.join().own.training[0].name
    site.lose_the_cache()
    only_for(relay, lambda path: is_a_fetch(path) and name in path, lambda path: Reply(500))
    for read in lambda: site.studies.training(np.arange(4)), site.open:
        caplog.clear()
        with pytest.raises(UnansweredError, match="fails to send 1 of the studies"):
            read()
        assert f"{name}: the PACS fails to send it (HTTP 500)" in caplog.text
    relay.change = relay.forward
    orthanc.delete(name)
    with pytest.raises(FatalError, match="the PACS no longer has it"):
        site.studies.training(np.arange(4))


def test_the_only_scan_of_a_table_may_be_damaged(tmp_path, relay):
    (site := Site(tmp_path, relay.address)).write([image(1)])
    only_for(relay, is_a_fetch, lambda path: Reply(500))
    assert "fails to send it" in attempt(site.listing().studies[0].decode)


def test_a_token_is_renewed_during_a_search(tmp_path, relay):
    def expiring(path):
        if len(relay.asked) % 5:
            return relay.forward(path)
        list_pacs(tmp_path, relay.address, login=f'token = "{len(relay.asked)}"')
        return Reply(401)

    list_pacs(tmp_path, relay.address, login='token = "0"')
    relay.change = expiring
    (site := Site(tmp_path, relay.address, ACCESSION)).write(map(image, range(20)))
    assert len(site.listing().studies) == 20 and len(relay.logins) > 4


@pytest.mark.parametrize(
    ("hits", "status", "kind"),
    [("", 503, UnansweredError), ("", 401, BadInputError), ("1000007", 500, BadInputError)],
)
def test_labels_that_cannot_be_checked_are_not_approved(tmp_path, relay, hits, status, kind):
    site = Site(tmp_path, relay.address)
    require_labels_understood(
        job := replace(site.job, privacy=Privacy(label_epsilon=4)), NAME, site.scans
    )
    only_for(relay, lambda path: hits in path, lambda path: Reply(status))
    with pytest.raises(kind, match=f"HTTP {status}"):
        require_labels_understood(job, NAME, site.scans)


def test_nor_are_those_of_a_table_that_is_away(tmp_path, relay):
    site = Site(tmp_path, relay.address)
    (tmp_path / "labels.csv").unlink()
    with pytest.raises(BadInputError, match=r"cannot be checked.*labels\.csv"):
        require_labels_understood(
            replace(site.job, privacy=Privacy(label_epsilon=4)), NAME, site.scans
        )


# Still open: journal/bugs/some-replies-of-a-pacs-still-mislead.md.


@pytest.mark.xfail(strict=True, raises=FatalError, reason="A password is never tried again.")
def test_a_job_outlasts_a_refusal_of_its_password(tmp_path, relay):
    (site := Site(tmp_path, relay.address)).join()
    site.lose_the_cache()
    relay.change = lambda path: Reply(401)
    with pytest.raises(UnansweredError):
        site.studies.training(np.arange(4))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Some servers say 'none' that way.")
def test_an_empty_reply_makes_no_study_absent(tmp_path, relay):
    site = Site(tmp_path, relay.address)
    only_for(relay, lambda path: "000002" in path, lambda path: Reply(200))
    assert not [each for each in site.listing().problems if "has no image" in each]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It has pixels, as a scan has.")
def test_a_scanned_form_is_no_scan(tmp_path, orthanc, relay):
    kind = pydicom.uid.SecondaryCaptureImageStorage
    orthanc.store([form := image(690, SOPClassUID=kind, Modality="DOC", ConversionType="SD")])
    (site := Site(tmp_path, relay.address)).write([form, image(1)])
    studies = site.listing().studies
    scans = [each for each in studies if not isinstance(attempt(each.decode), str)]
    assert [each.read_patient() for each in scans] == ["P1"]


@pytest.mark.xfail(strict=True, raises=SourceError, reason="The PACS seems to ignore the search.")
def test_a_study_may_be_listed_without_its_accession_number(tmp_path, relay):
    def as_its_report_has_it(path):
        answers = json.loads(relay.forward(path).body)
        return as_json([each | {"00080050": {"vr": "SH"}} for each in answers])

    site = Site(tmp_path, relay.address, ACCESSION)
    only_for(relay, lambda path: "A000002" in path, as_its_report_has_it)
    assert len(site.listing().studies) == 30


# Studies that change under a job.


def test_a_replaced_picture_is_taken_unless_it_has_been_trained_on(tmp_path, orthanc, relay):
    orthanc.store(own := [image(number) for number in range(700, 730)])
    (site := Site(tmp_path, relay.address)).write(own)
    first = site.join()
    (site.credentials / "studies-saved").write_bytes(msgspec.json.encode(Batches(6, 1)))
    trained, untrained = first.names_in(0)[0], first.names_in(1)[0]
    held_out, before = first.own.held_out[0].name, first.own.known
    for name in trained, untrained, held_out:
        orthanc.delete(name)
        orthanc.store([image(int(name[-3:]), 1, 2)])
    relay.asked = []
    for change in relay.forward, lambda path: Reply(503), lambda path: as_json([]):
        relay.change = change
        after = site.open().own.known
        assert {name for name in before if before[name] != after[name]} == {untrained, held_out}
    assert not any(trained in path for path in relay.asked)


def test_a_job_keeps_a_cached_study_that_has_left_the_pacs(tmp_path, orthanc, relay, caplog):
    orthanc.store(own := [image(number) for number in range(800, 830)])
    (site := Site(tmp_path, relay.address)).write(own)
    first = site.join()
    for study in first.own.held_out[0], first.own.training[0]:
        orthanc.delete(study.name)
    for _ in range(2):
        assert site.open().own.known == first.own.known
    assert "no longer lists 2 of the studies" in caplog.text


def test_scoring_a_baseline_leaves_the_notes_of_trained_studies(tmp_path, orthanc, relay):
    orthanc.store(own := [image(number) for number in range(830, 860)])
    (site := Site(tmp_path, relay.address)).write(own)
    first = site.join()
    record = shutil.copytree(site.credentials, tmp_path / "baseline")
    (site.credentials / "studies-saved").write_bytes(msgspec.json.encode(Batches(6, 6)))
    gone, retaken = first.names_in(0)[:2]
    for name in gone, retaken:
        orthanc.delete(name)
    orthanc.store([image(int(retaken[-3:]), 1, 2)])
    kept = record / "studies.fingerprint"
    theirs = open_held(site.job, NAME, SECRET, kept, dropping=site.credentials)[1]
    assert theirs.own.known == site.open().own.known == first.own.known


@pytest.mark.xfail(strict=True, raises=BadInputError, reason="Jobs share a row's one note.")
def test_a_new_job_leaves_an_earlier_one_its_deleted_study(tmp_path, orthanc, relay):
    orthanc.store(own := [image(number) for number in range(860, 890)])
    (site := Site(tmp_path, relay.address, skip_missing_files=True)).write(own)
    first = site.join()
    (site.credentials / "studies-saved").write_bytes(msgspec.json.encode(Batches(6, 6)))
    orthanc.delete(first.names_in(0)[0])
    open_own(site.job, NAME)
    assert site.open().digest == first.digest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A trained row goes by its note.")
def test_a_job_sees_the_merged_patient_of_a_trained_study(tmp_path, orthanc, relay):
    orthanc.store(own := [image(number) for number in range(770, 800)])
    (site := Site(tmp_path, relay.address)).write(own)
    name = site.join().own.training[0].name
    (site.credentials / "studies-saved").write_bytes(msgspec.json.encode(Batches(6, 6)))
    orthanc.delete(name)
    orthanc.store([image(int(name[-3:]), PatientID="Merged")])
    assert site.open().own.training[0].read_patient() == "Merged"


@pytest.mark.parametrize("was_stored", [False, True])
def test_a_job_keeps_its_slices_of_a_series_that_grows(tmp_path, orthanc, relay, was_stored):
    def opened():
        return open_held(job, NAME, SECRET, site.credentials / "studies.fingerprint")[1]

    series = [slices(740 + 10 * was_stored + n, 9) for n in range(8)]
    series = [sorted(own, key=lambda each: each.ImagePositionPatient[2]) for own in series]
    orthanc.store(each for own in series for each in own[1:7])
    (site := Site(tmp_path, relay.address)).write(own[0] for own in series)
    (tmp_path / f"deep_{was_stored}.py").write_text(DEEP)
    network = replace(site.job.network, build=f"deep_{was_stored}:build", path=str(tmp_path))
    job = replace(site.job, studies=(6,), batch_size=2, network=network)
    (first := opened()).accept(Batches(3))
    if was_stored:  # by a release that kept no marks, which the next start adds
        listed = manifest.read(site.credentials)
        bare = ([replace(e, images=b"") for e in own] for own in (listed.training, listed.others))
        listed = replace(listed, training=next(bare), others=next(bare))
        manifest.write_record(site.credentials / manifest.NAME, listed)
        opened().accept(Batches(3))
    orthanc.store(each for own in series for each in (own[0], *own[7:]))
    assert open_own(job, NAME).known != first.own.known  # as a new job, which renews the notes
    for _ in range(2):
        assert opened().own.known == first.own.known
        site.lose_the_cache()


DEEP = """
from torch import nn
from splitledger import SplitNetwork

def build(setting):
    bottom = nn.Sequential(nn.Flatten(), nn.Linear(6 * 64, 4))
    trunk, head = nn.Linear(4, 4), nn.Linear(4, 1)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 6, 8, 8))
"""
