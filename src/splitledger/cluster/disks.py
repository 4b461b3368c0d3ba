"""What can befall a state folder while its node is dead or paused."""

import os
import random
import shutil
from pathlib import Path

_WRITTEN_ONCE = ".safetensors"  # never changed in place, so copies can share them


def wipe(state: Path) -> None:
    shutil.rmtree(state, ignore_errors=True)
    state.mkdir(parents=True)


def keep_copy(state: Path, copy: Path) -> None:
    draft = copy.with_suffix(".draft")
    wipe(draft)
    if state.exists():
        shutil.copytree(state, draft, copy_function=_link_or_copy, dirs_exist_ok=True)
    draft.rename(copy)


def roll_back(state: Path, copy: Path) -> None:
    wipe(state)
    copy.replace(state)


def damage(state: Path, chance: random.Random) -> None:
    """Flips bits in about half of the files, or cuts them short. The largest is always hit."""
    files = [path for path in sorted(state.rglob("*")) if path.is_file() and path.stat().st_size]
    files = [path for path in files if path.suffix != ".spare"]  # which nothing reads
    largest = max(files, key=lambda path: path.stat().st_size, default=None)
    for path in files:
        if path == largest or chance.random() < 0.5:
            content = bytearray(path.read_bytes())
            used_bytes = len(content.rstrip(b"\0")) or 1  # etcd reserves far more than it writes
            if chance.random() < 0.25:
                del content[chance.randrange(used_bytes) :]
            else:
                for _ in range(chance.randint(1, 16)):
                    content[chance.randrange(used_bytes)] ^= 1 << chance.randrange(8)
            path.unlink()  # an earlier copy may share the file
            path.write_bytes(content)


def _link_or_copy(source: str, destination: str) -> None:
    (os.link if source.endswith(_WRITTEN_ONCE) else shutil.copy2)(source, destination)
