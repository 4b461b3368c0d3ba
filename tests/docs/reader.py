"""Someone who follows the documentation to the letter, typing its blocks into real shells.

A machine is a folder, a shell that stays open, and a loopback address. `scp` copies between those
folders. A block that begins with `# on NAME` is typed on that machine, and any other on `desk`.
A line that ends in `# fails` must fail, and every other must succeed. `make` only says what it
would do, as these tests run under it.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from tests.clusters import own_subnet, wait_until
from tests.docs.pages import Block, blocks
from tests.repository import EXAMPLES, ROOT

# Words in the pages that stand for something which an earlier command has printed.
_PLACEHOLDERS = {
    "DIGEST": r"has the code digest (\w+), which is not in",
    "SEAL": r"last seal (\w+)",
}

# On one machine all interfaces are shared, so a kit that arrives listens on its machine's alone.
_PREAMBLE = r"""
set -e -o pipefail
make() { command make --dry-run -C "$ROOT" "$@" > /dev/null; }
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
    def __init__(self, home: Path, instead: dict[str, str]) -> None:
        """`instead` says what to type for each pattern, mostly so that jobs are over soon."""
        super().__init__()
        self.home, self.desk = home, home / "desk"
        self.instead = {r"\.venv/bin/": "", **instead}
        self._subnet = own_subnet()
        self._shells: dict[str, subprocess.Popen[str]] = {}
        self._taken: set[Block] = set()
        shutil.copytree(EXAMPLES, self.desk / "examples")

    def follow(self, page: str, *headings: str, n: int = 0) -> str:
        """Does all that stands under these headings, or on the page. Returns what was printed."""
        chosen = [] if headings else blocks(ROOT / page)
        for heading in headings:
            under = [block for block in blocks(ROOT / page) if block.heading == heading]
            assert under, f"{page} has no block under '{heading}'"
            chosen += under
        return "".join(self._take(block, n) for block in chosen if not block.is_excused)

    def assert_has_followed(self, pages: tuple[str, ...]) -> None:
        for block in (block for page in pages for block in blocks(ROOT / page)):
            assert block in self._taken or not block.must_run, f"Never typed: {block}"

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
        self._taken.add(block)
        text = block.text.replace("$N", str(n))
        for pattern, typed in self.instead.items():
            text = re.sub(pattern, typed, text)
        text = re.sub(r'"core-(\d+)"', rf'"{self._subnet}.1\1"', text)
        if block.file:
            (self.desk / block.file).write_text(text)
        if block.language != "sh":
            return ""
        machine = re.match(r"# on ([\w-]+)\n", text)
        printed = self.type(text, machine[1] if machine else "desk")
        for placeholder, pattern in _PLACEHOLDERS.items():
            if found := re.search(pattern, printed):
                self.instead[placeholder] = found[1]
        return printed

    def _shell(self, machine: str) -> subprocess.Popen[str]:
        if machine not in self._shells:
            (self.home / machine).mkdir(exist_ok=True)
            path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
            with (self.home / f"{machine}.screen").open("ab") as screen:
                self._shells[machine] = shell = subprocess.Popen(
                    ["bash"],
                    cwd=self.home / machine,
                    env=os.environ | {"PATH": path, "MACHINES": str(self.home), "ROOT": str(ROOT)},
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
