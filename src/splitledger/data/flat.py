"""Reads PNG, JPEG and their like with Pillow, upright and with all of their bits."""

import re
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageFile, ImageOps, UnidentifiedImageError

from splitledger.config.scans import Window
from splitledger.data import contrast
from splitledger.data.pictures import Picture, Turn, shades
from splitledger.errors import BadInputError

_FORMATS = ("PNG", "JPEG", "JPEG2000", "TIFF")
# Of several channels of 16 bits, Pillow keeps the high bytes. Told to unpack a PNG file in this
# other way, it gives the low bytes, in these channels.
_LOW_BYTES = {
    "RGB;16B": ("RGB;16L", [0, 1, 2]),
    "RGBA;16B": ("RGBA;16L", [0, 1, 2, 3]),
    "LA;16B": ("RGBA", [1, 1, 1, 3]),
}
_TIFF_BITS, _TIFF_SHADES, _WHITE_IS_ZERO = 258, 262, 0
_TIFF_ABOUT, _ORIENTATION, _TIFF_NUMBERS, _SIGNED = 270, 274, 339, 2
_JPEG_2000_START, _JPEG_2000_BITS_AT = b"\xff\x4f\xff\x51", 42


def is_picture(path: Path) -> bool:
    """Returns whether the file begins as one of the formats does, whatever it is called."""
    with path.open("rb") as file:
        start = file.read(16)
    Image.init()
    return any((accepts := Image.OPEN[each][1]) and accepts(start) for each in _FORMATS)


def deep_values(path: Path) -> NDArray[Any] | None:
    """Returns the stored numbers without any transparency, if they have more than 8 bits."""
    deep = _open(path)[1]
    return None if deep is None else deep[..., :3]


def read(path: Path, window: Window, arithmetic: int, mends: bool) -> Picture:
    """From 0 to 1. What is transparent is black."""
    picture, deep, exif = _open(path, mends)
    if deep is None:
        mode = "L" if picture.mode in ("1", "L") else "RGB"
        values = _array(picture.convert("RGBA" if picture.has_transparency_data else mode))
    else:
        values = deep
    bits = 8 if deep is None else 16
    if arithmetic >= 2:
        contrast.require_fitting(values[..., :3], window, True, arithmetic)
    if arithmetic >= 4 and isinstance(window, tuple) and deep is None:
        contrast.require_storable((0, 255), window)
    shown = shades(values[..., :3], bits, window)
    if values.shape[-1] == 4:
        shown = shown * (values[..., 3:] / (2**bits - 1))
    elif (clear := picture.info.get("transparency")) is not None:
        shown = shown * (values != clear).any(-1, keepdims=True)
    read = Picture.of(np.moveaxis(shown, -1, 0)[:, None])
    return read._replace(is_stretched=bits > 8 and not window, exif=exif)


def read_mask(path: Path) -> Picture:
    """A mask that is only black and white has the values 0 and 1."""
    picture, deep, exif = _open(path)
    # A palette of colours only shows the classes, which are its indices.
    if picture.mode == "P" and _is_grey(np.reshape(picture.getpalette() or [], (-1, 3))):
        indices, picture = picture.getcolors(), picture.convert("RGBA")
        if len(indices or ()) > len(picture.getcolors() or ()):
            raise BadInputError(
                f"its mask {path.name} has a palette that gives several classes the same grey. "
                'Save it in grey (Pillow\'s mode "L"), with each class as its number.'
            )
    values = _array(picture) if deep is None else deep
    if values.shape[-1] >= 3 and not _is_grey(values[..., :3]):
        raise BadInputError(
            f"its mask {path.name} is in colour. Save it in grey, with each class as its number."
        )
    if picture.mode in ("LA", "RGBA") and _is_drawn_in_alpha(values[..., 0], values[..., -1]):
        raise BadInputError(
            f"its mask {path.name} shows other shapes in its transparency than in its greys. Save "
            "it in grey without transparency, with each class as its number."
        )
    values = values[None, None, :, :, 0]
    if picture.mode == "L" and values.any() and _has_few_bits(path):
        raise BadInputError(
            f"its mask {path.name} has 2 or 4 bits, whose numbers some programs stretch and others "
            "do not. Save it with 8 bits, and with each class as its number."
        )
    return Picture.of(values > 0 if np.isin(values, (0, 255)).all() else values)._replace(exif=exif)


def _is_drawn_in_alpha(greys: NDArray[Any], alpha: NDArray[Any]) -> bool:
    """Whether a structure cannot be seen, or one grey is more transparent in some places."""
    alpha_of = np.zeros(2**16, alpha.dtype)
    alpha_of[greys] = alpha
    return bool(greys[alpha == 0].any() or (alpha_of[greys] != alpha).any())


def _has_few_bits(path: Path) -> bool:
    with Image.open(path, formats=_FORMATS) as opened:
        return bool(re.search(r"\bL;[24]", str(opened.tile[0].args)))


def _array(picture: Image.Image) -> NDArray[Any]:
    return np.atleast_3d(np.asarray(picture))


def _is_grey(values: NDArray[Any]) -> bool:
    return bool((values == values[..., :1]).all())


def write_mask(path: Path, values: NDArray[Any], exif: int) -> None:
    """Stores a mask as its scan is stored, with the same tag, so that any viewer fits the two."""
    tags = Image.Exif()
    tags[_ORIENTATION] = exif
    picture = Image.fromarray(Turn.of_exif(exif).back().of(values))
    picture.save(path, exif=tags if exif > 1 else None)


def _open(path: Path, mends: bool = False) -> tuple[Image.Image, NDArray[Any] | None, int]:
    """Returns the upright picture, the same as an array if it has over 8 bits, and its EXIF tag."""
    try:
        with Image.open(path, formats=_FORMATS) as opened:
            _require_whole(opened, path)
            if mends and opened.format == "TIFF":
                _require_plain_tiff(opened)
            low_bytes = _LOW_BYTES.get(str(opened.tile[0].args)) if opened.format == "PNG" else None
            given = opened.getexif().get(_ORIENTATION, 1)
            exif = int(given) if given in range(1, 9) else 1
            picture = ImageOps.exif_transpose(opened)
    except UnidentifiedImageError:
        raise ValueError(_why_unknown(path)) from None
    if low_bytes is None:
        return picture, _array(picture) if _is_deep_grey(picture) else None, exif
    unpacking, channels = low_bytes
    with Image.open(path, formats=_FORMATS) as opened:
        opened.tile = [tile._replace(args=unpacking) for tile in opened.tile]
        low = np.asarray(ImageOps.exif_transpose(opened))[..., channels]
    return picture, np.asarray(picture).astype(np.uint16) * 256 + low, exif


def _why_unknown(path: Path) -> str:
    with path.open("rb") as file:
        if file.read(4) in (b"II*\0", b"MM\0*"):
            return "it is a damaged TIFF file, or one with other pixels than those of 8 to 32 bits"
    return "it is not a DICOM, NIfTI, PNG or JPEG file"


def _require_plain_tiff(opened: Any) -> None:
    """Refuses two kinds of TIFF that Pillow misreads without a word."""
    if _SIGNED in opened.tag_v2.get(_TIFF_NUMBERS, ()) and not _is_deep_grey(opened):
        raise BadInputError("it is a TIFF file of signed bytes. Convert it to PNG.")
    stack = re.search(r"(?s)^ImageJ=.*\bimages=(\d+)", str(opened.tag_v2.get(_TIFF_ABOUT, "")))
    if stack and int(stack[1]) > 1:
        raise BadInputError(f"it is an ImageJ stack of {stack[1]} slices. Convert it to NIfTI.")


def _is_deep_grey(picture: Image.Image) -> bool:
    return picture.mode.startswith(("I", "F"))


def _require_whole(opened: ImageFile.ImageFile, path: Path) -> None:
    if opened.format in ("TIFF", "PNG") and (pages := getattr(opened, "n_frames", 1)) > 1:
        raise BadInputError(
            f"it has {pages} pages or frames, of which only the first could be read. Convert it to "
            "NIfTI, or save one page as PNG."
        )
    is_negative = getattr(opened, "tag_v2", {}).get(_TIFF_SHADES) == _WHITE_IS_ZERO
    if is_negative and _is_deep_grey(opened):  # Pillow inverts only those of up to 8 bits
        raise BadInputError("it is a TIFF of over 8 bits in which 0 is white. Convert it to PNG.")
    if not _is_deep_grey(opened) and _bits_of(opened, path) > 8:
        raise BadInputError(
            f"it is a {opened.format} file with several channels of more than 8 bits, which cannot "
            "be read in full. Convert it to PNG."
        )


def _bits_of(opened: Any, path: Path) -> int:
    """For the formats of which Pillow may drop some."""
    if opened.format == "TIFF":
        return int(np.max(opened.tag_v2.get(_TIFF_BITS, 1)))
    if opened.format == "JPEG2000":
        content = path.read_bytes()
        return (content[content.index(_JPEG_2000_START) + _JPEG_2000_BITS_AT] & 0x7F) + 1
    return 8
