"""Someone who follows the documentation to the letter, typing its blocks into real shells.

A machine is a folder, a shell that stays open, and a loopback address. `scp` copies between those
folders. A block that begins with `# on NAME` is typed on that machine, and any other on `desk`.
A line that ends in `# fails` must fail, and every other must succeed.
"""

import contextlib
import os
import re
import secrets
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from tests.clusters import wait_until
from tests.docs.pages import ROOT, Block, blocks

# On one machine all interfaces are shared, so a kit that arrives listens on its machine's alone.
_PREAMBLE = r"""
set -e -o pipefail
scp() {
    local paths=() path
    for path; do paths+=("$(sed -E "s|^([a-z0-9-]+):|$MACHINES/\1/|" <<< "$path")"); done
    mkdir -p "$(dirname "${paths[-1]}x")"
    cp "${paths[@]}"
    if [[ ${!#} =~ ^core-([0-9]+): ]]; then
        sed -i "s/0\.0\.0\.0/$SUBNET.1${BASH_REMATCH[1]}/" "${paths[-1]}"/*/config/*.toml
    fi
}
"""


class Reader(contextlib.ExitStack):
    def __init__(self, home: Path, smaller: dict[str, str]) -> None:
        """`smaller` says what to type instead of what, so that long things are over soon."""
        super().__init__()
        self.home, self.instead = home, dict(smaller)
        self._subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}"
        self._shells: dict[str, subprocess.Popen[str]] = {}
        self.desk.mkdir()
        shutil.copytree(ROOT / "examples", self.desk / "examples")

    @property
    def desk(self) -> Path:
        return self.home / "desk"

    def follow(self, page: str, *headings: str, n: int = 0) -> str:
        """Does all that stands under these headings, and returns what that printed."""
        printed = ""
        for heading in headings:
            under = [block for block in blocks(ROOT / page) if block.heading == heading]
            assert under, f"{page} has no block under '{heading}'"
            printed += "".join(self._take(block, n) for block in under if not block.is_excused)
        return printed

    def type(self, text: str, machine: str = "desk") -> str:
        shell, script = self._shell(machine), self.home / "typed.sh"
        screen, done = self.home / f"{machine}.screen", self.home / "done"
        script.write_text(re.sub(r"(?m)^(.+?) +# fails$", r"if \1; then false; fi", text))
        done.unlink(missing_ok=True)
        before = screen.stat().st_size
        print(f"source {script} < /dev/null; touch {done}", file=shell.stdin, flush=True)
        wait_until(lambda: done.exists() or shell.poll() is not None, within_s=600)
        printed = screen.read_bytes()[before:].decode()
        print(f"{machine}$ {text}\n{printed}")
        assert done.exists() and "Traceback" not in printed, f"{machine}$ {text}\n{printed}"
        return printed

    def _take(self, block: Block, n: int) -> str:
        text = block.text.replace("$N", str(n))
        for written, typed in self.instead.items():
            text = text.replace(written, typed)
        text = re.sub(r'"core-(\d+)"', rf'"{self._subnet}.1\1"', text)
        if block.file:
            (self.desk / block.file).write_text(text)
        if block.language != "sh":
            return ""
        machine = re.match(r"# on ([\w-]+)\n", text)
        printed = self.type(text, machine[1] if machine else "desk")
        if digest := re.search(r"is code (\w+), which is not in", printed):
            self.instead["DIGEST"] = digest[1]
        return printed

    def _shell(self, machine: str) -> subprocess.Popen[str]:
        if machine not in self._shells:
            (self.home / machine).mkdir(exist_ok=True)
            path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
            with (self.home / f"{machine}.screen").open("ab") as screen:
                self._shells[machine] = shell = subprocess.Popen(
                    ["bash"],
                    cwd=self.home / machine,
                    env=os.environ | {"PATH": path, "MACHINES": str(self.home)},
                    stdin=subprocess.PIPE,
                    stdout=screen,
                    stderr=screen,
                    text=True,
                    start_new_session=True,
                )
            self.callback(_hang_up, shell)
            print(f"SUBNET={self._subnet}", _PREAMBLE, file=shell.stdin, flush=True)
        return self._shells[machine]


def _hang_up(shell: subprocess.Popen[str]) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(shell.pid, signal.SIGKILL)
    shell.communicate()
