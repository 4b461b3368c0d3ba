"""The suffixes by which a file is meant to be a scan."""

NIFTI = ".nii", ".nii.gz"
_EVERY = *NIFTI, ".dcm", ".dicom", ".ima", ".png", ".jpg", ".jpeg", ".jp2", ".tif", ".tiff", ".bmp"


def without_suffix(name: str) -> str:
    """Returns a scan's name without its suffix, and any other name as it is."""
    small = name.lower()
    return next((name[: -len(each)] for each in _EVERY if small.endswith(each)), name)
