"""`preflight` says which numerics suit a server, and warns of bfloat16 on one that lacks it."""

import re
from pathlib import Path

import pytest
import torch

from splitledger.config.folder import load_kit
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.numerics import Numerics
from splitledger.operations import profiles
from splitledger.operations.estimates import on_one_machine
from splitledger.operations.preflight import preflight
from tests.alliance.kits import Kits


def test_run_and_preflight_warn_of_imitated_bfloat16(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    has = {"avx2": True, "avx512_bf16": False, "amx_bf16": False}
    monkeypatch.setattr(torch.cpu, "get_capabilities", lambda: has)
    with Kits(tmp_path, "studies = [2]", "[numerics]", 'trunk = "bfloat16"') as kits:
        kits.provision("--trial")

        def said() -> tuple[str, bool]:
            results = preflight(load_kit(kits.kit("trunk-0")))
            verdict = next(each.verdict for each in results if each.check == "processor")
            return verdict, "ten times slower" in "".join(on_one_machine(kits.job, tmp_path, 2))

        assert said() == ("warning", True)
        has["avx512_bf16"] = True
        assert said() == ("ok", False)

        [small] = (e for e in preflight(load_kit(kits.kit("trunk-0"))) if e.check == "profile")
        assert small.verdict == "ok" and "`numerics.trunk = " in small.words


@pytest.mark.parametrize(
    ("times", "best"),
    [
        ((1.0, 0.95, 0.9), "portable"),
        ((1.0, 0.7, 0.65), "native"),
        ((1.0, 0.95, 0.6), "bfloat16"),
        ((1.0, 0.7, None), "native"),
        ((None, 0.7, 0.5), "portable"),
    ],
)
def test_a_profile_that_ties_the_servers_down_is_advised_only_for_a_clear_gain(times, best) -> None:
    timings = [each and profiles.Timing(each, "Make with AVX512") for each in times]
    job = Job(studies=(2,), numerics=Numerics(trunk="native"))
    named = dict(zip(("portable", "native", "bfloat16"), timings, strict=True))
    words = profiles.advice_from(job, named)
    assert words.startswith(f'`numerics.trunk = "{best}"` suits')
    assert ("every trunk server: Make with AVX512" in words) == (best != "portable")
    assert ('the job has "native"' in words) == (best != "native")
    assert ("failed" in words) == (None in times)


def test_a_large_trunk_is_timed_with_each_profile_that_the_processor_has(monkeypatch) -> None:
    monkeypatch.setattr(torch.cpu, "get_capabilities", lambda: {"avx2": True})
    job = Job(studies=(2,))
    assert "too short" in profiles.advice(job, portable_s=0.02)
    words = profiles.advice(job, portable_s=5)
    assert re.search(r"portable [\d.]+ s, native [\d.]+ s\. .* no instructions for bfloat16", words)
    lacking = Job(studies=(2,), network=NetworkChoice(build="no_such_module:build"))
    assert profiles.timed(lacking, "bfloat16") is None
