"""Turns an exported program into ONNX, and checks that both give the same scores.

The check uses ONNX's own reference implementation. ONNX Runtime would be quicker, but it reports to
its maker by default, and nothing may leave a hospital without a line in the egress record.
"""

import io
import json
import warnings

import numpy as np
import onnx
import torch
from onnx.reference import ReferenceEvaluator
from onnx_ir.passes.common import ClearMetadataAndDocStringPass

from splitledger.errors import BadInputError
from splitledger.results.about import ABOUT
from splitledger.results.export import as_program, cause_of, described, quietly
from splitledger.results.model import OwnModel

INPUT, OUTPUT, LOGITS = "scans", "predictions", "logits"


def as_onnx(model: OwnModel, trunk_part: bytes, as_logits: bool = False) -> bytes:
    program = torch.export.load(io.BytesIO(as_program(model, trunk_part, as_logits)))
    output = LOGITS if as_logits else OUTPUT
    try:
        with quietly(), warnings.catch_warnings(action="ignore"):
            made = torch.onnx.export(program, input_names=[INPUT], output_names=[output])
            assert made is not None
            ClearMetadataAndDocStringPass()(made.model)  # which has the paths of this machine
            made.model.metadata_props[ABOUT] = json.dumps(described(model, as_logits))
            content: bytes = made.model_proto.SerializeToString()
            copy = ReferenceEvaluator(onnx.load_from_string(content))
            for studies in 1, 3:
                scans = model.network.made_up_scans(studies).contiguous()
                [found] = copy.run(None, {INPUT: scans.numpy().copy()})
                _require_close(np.asarray(found), program.module()(scans).detach().numpy())
    except Exception as error:
        raise BadInputError(
            f"`network.build` ({model.job.network.build}) cannot be exported as ONNX "
            f"({cause_of(error)}). Export it with `--out NAME.pt2` instead."
        ) from error
    return content


def _require_close(found: np.ndarray, wanted: np.ndarray) -> None:
    allowed = 1e-4 * max(1.0, float(np.abs(np.nan_to_num(wanted)).max()))  # a unit may be any
    if found.shape != wanted.shape or not np.allclose(found, wanted, 0, allowed, equal_nan=True):
        raise ValueError("the copy gives other scores")
