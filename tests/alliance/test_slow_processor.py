"""A job that asks for bfloat16 is warned of before it trains on a processor that lacks it."""

from pathlib import Path

import pytest
import torch

from splitledger.config.folder import load_kit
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
