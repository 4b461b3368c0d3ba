"""A PNG mask gives its classes however it is stored, or is refused."""

import struct
import zlib
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from splitledger.data import flat
from splitledger.errors import BadInputError


@pytest.mark.parametrize("mode", ["LA", "RGBA", "P"])
@pytest.mark.parametrize("greys", [(0, 0), (255, 255), (255, 0), (0, 255)])
def test_a_mask_that_is_drawn_in_its_transparency_is_refused(tmp_path, mode: str, greys) -> None:
    """Its first pixel is transparent, and its second is opaque."""
    mask = Image.fromarray(np.uint8([[0, 1]]))
    mask.putpalette([*[greys[0]] * 3, 0, *[greys[1]] * 3, 255], "RGBA")
    (mask if mode == "P" else mask.convert("RGBA").convert(mode)).save(path := tmp_path / "a.png")
    if greys == (0, 255):
        assert flat.read_mask(path).values.ravel().tolist() == [0, 1]
    else:
        with pytest.raises(BadInputError, match="in its transparency"):
            flat.read_mask(path)


@pytest.mark.parametrize(("bits", "row"), [(2, b"\x33"), (4, b"\x03\x03"), (8, b"\0\3\0\3")])
def test_a_mask_of_few_bits_is_refused(tmp_path: Path, bits: int, row: bytes) -> None:
    """Some programs store a class's number there, and others a shorter form of its grey."""
    header = b"IHDR" + struct.pack(">IIB4x", 4, 1, bits)
    content = b"\x89PNG\r\n\x1a\n"
    for chunk in header, b"IDAT" + zlib.compress(b"\0" + row), b"IEND":
        content += (len(chunk) - 4).to_bytes(4) + chunk + zlib.crc32(chunk).to_bytes(4)
    (tmp_path / "a.png").write_bytes(content)
    if bits == 8:
        assert flat.read_mask(tmp_path / "a.png").values.ravel().tolist() == [0, 3, 0, 3]
    else:
        with pytest.raises(BadInputError, match="Save it with 8 bits"):
            flat.read_mask(tmp_path / "a.png")


@pytest.mark.parametrize("palette", [None, [0, 0, 0, *[255] * 6]])
def test_a_mask_whose_palette_merges_classes_is_refused(tmp_path: Path, palette) -> None:
    mask = Image.frombytes("P", (3, 1), b"\0\1\2")
    if palette:
        mask.putpalette(palette)
    mask.save(tmp_path / "a.png", bits=8)
    with pytest.raises(BadInputError, match="several classes the same grey"):
        flat.read_mask(tmp_path / "a.png")
