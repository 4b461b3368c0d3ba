"""A thief has a server's key, and so can write to the log or speak as that server."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.errors import FatalError
from splitledger.protocol.entries import (
    Join,
    Refuse,
    Saved,
    encode,
)
from splitledger.protocol.messages import Follow, Item, News, Submission, Vote
from splitledger.protocol.signatures import Signer
from splitledger.system.concurrency import first_cause
from tests.boundary.scene import JOB, SITE, Scene, play
from tests.protocol.scripts import DIGEST, sealed


def test_forged_entries_leave_no_trace_even_after_a_lost_disk_and_a_renewal(tmp_path: Path) -> None:
    async def story(scene: Scene) -> None:
        async with scene.paused_midway() as forged:
            refuse, join = Refuse(forged.step, "no-room"), Join(SITE, 2, DIGEST, ())
            before = scene.state.saved, scene.state.refused
            for entry in (sealed(forged), refuse, join):
                position = await scene.ledger.append(encode(entry))
            await scene.until(lambda: scene.state.position >= position)
            assert (scene.state.saved, scene.state.refused) == before
            assert scene.state.is_next(forged.step.id)
        scene.authorities.issue(SITE, scene.credentials.folder)
        await scene.hospital()
        assert scene.state.finished
        assert len(scene.record.steps("saved")) == scene.state.saved == JOB.total_steps

    play(tmp_path, story)


def test_news_of_a_step_that_it_never_voted_for_is_not_acted_on(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    async def story(scene: Scene) -> None:
        feeds = scene.server._feeds
        async with scene.paused_midway() as forged:

            async def lie(hospital: str, follow: Follow, *more) -> News:
                news, saved = await truth(hospital, follow, *more), Saved(forged, 0, 1.0, 0.5)
                return replace(news, items=news.items or [Item(follow.position, DIGEST, saved)])

            truth, feeds.news = feeds.news, lie
            sent = scene.record.sent
            await scene.until(
                lambda: "Recompute" in sent or "that this hospital never voted for" in caplog.text
            )
            assert "Recompute" not in sent

    play(tmp_path, story)


def test_a_hospital_with_another_secret_is_told_so(tmp_path: Path) -> None:
    async def story(scene: Scene) -> None:
        async with scene.paused_midway():
            scene.credentials.secret_file.write_text("ab" * 32)
        with pytest.raises(ExceptionGroup) as ended:
            await scene.hospital()
        assert isinstance(cause := first_cause(ended.value), FatalError)
        assert "Restore the file `secret`" in str(cause)

    play(tmp_path, story)


@pytest.mark.parametrize("kind", [Submission, Vote])
def test_a_server_takes_on_nothing_that_the_log_would_ignore(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: type
) -> None:
    sign, left_unsigned = Signer.signed, []

    def all_but_one(self: Signer, message):
        if left_unsigned or not isinstance(message, kind):
            return sign(self, message)
        left_unsigned.append(message)
        return message

    async def story(scene: Scene) -> None:
        await scene.hospital()
        assert scene.refusals()[0] == "forbidden"

    monkeypatch.setattr(Signer, "signed", all_but_one)
    play(tmp_path, story)
