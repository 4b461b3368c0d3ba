"""Gives an operator's commands in the middle of a run, with faults aimed at them.

Commas part the stories, and each begins with the share of the job at which it starts. In a story
`&` parts the threads, which run at once, and `;` the deeds, which follow each other:

    0.3 drain trunk-0 & until draining trunk-0; kill trunk-0+ledger-* 1

A deed that is not a method of `Deeds` is a command, which is given again until it succeeds.
"""

import asyncio
import json
import sys
import time
from pathlib import Path

from splitledger.cluster import disks
from splitledger.cluster.launcher import Cluster
from splitledger.errors import FatalError

_TRIES = 20


async def give(cluster: Cluster, stories: str) -> None:
    deeds = Deeds(cluster)

    async def follow(share: float, thread: str) -> None:
        await cluster.changed.until(lambda: cluster.progress.has_reached(share))
        for verb, *words in map(str.split, thread.split(";")):
            await (getattr(deeds, verb)(*words) if verb in vars(Deeds) else deeds.say(verb, *words))

    parted = (story.split(maxsplit=1) for story in stories.split(",") if story)
    await asyncio.gather(*(follow(float(at), t) for at, rest in parted for t in rest.split("&")))


async def command(root: Path, verb: str, *words: str) -> None:
    """Notes it in `obeyed.jsonl` once it has reported success."""
    line, pipe = [sys.executable, "-m", "splitledger", verb, root, *words], asyncio.subprocess.PIPE
    for _ in range(_TRIES):
        process = await asyncio.create_subprocess_exec(*line, stdout=pipe, stderr=pipe)
        said, complaint = (text.decode() for text in await process.communicate())
        if process.returncode == 0:
            with (root / "obeyed.jsonl").open("a") as file:
                noted = {"command": [verb, *words], "said": said, "at_s": time.monotonic()}
                print(json.dumps(noted), file=file)
            return
        if "Traceback" in complaint:
            break
        await asyncio.sleep(1)
    raise FatalError(f"`{verb}` failed: {complaint}")


class Deeds:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._folder = cluster, cluster.folder

    async def say(self, *words: str) -> None:
        await command(self._folder.root, *words)

    async def wait(self, for_s: str) -> None:
        await asyncio.sleep(float(for_s))

    async def until(self, stage: str, name: str) -> None:
        """A server has reached that stage, a snapshot is complete, or a version is pruned."""
        stages = [None, "added", "serving", "draining", "drained"]

        def is_reached(status) -> bool:
            if stage == "pruned":
                return status.pruned > int(name)
            if stage == "complete":
                return any(each.complete for each in status.snapshots[int(name) :][:1])
            return status.roster.stage_of(name) in stages[stages.index(stage) :]

        progress = self._cluster.progress
        await self._cluster.changed.until(lambda: progress.newest and is_reached(progress.newest))

    async def kill(self, target: str, for_s: str) -> None:
        await self._strike(target, "down", lambda _: asyncio.sleep(float(for_s)))

    async def kill_until(self, target: str, share: str) -> None:
        """Each stays down until that share of the job is saved."""
        progress, until = self._cluster.progress, self._cluster.changed.until
        await self._strike(
            target, "down", lambda _: until(lambda: progress.has_reached(float(share)))
        )

    async def stop(self, target: str, for_s: str) -> None:
        await self._strike(target, "paused", lambda _: asyncio.sleep(float(for_s)))

    async def oversleep(self, target: str) -> None:
        """Each is paused until the servers have retired it."""
        progress, until = self._cluster.progress, self._cluster.changed.until
        await self._strike(
            target, "paused", lambda name: until(lambda: name in progress.newest.retired)
        )

    async def wipe(self, target: str) -> None:
        await self._strike(target, "down", lambda name: self._on_disk(disks.wipe, name))

    async def keep(self, target: str) -> None:
        await self._strike(
            target, "paused", lambda name: self._on_disk(disks.keep_copy, name, True)
        )

    async def restore(self, target: str) -> None:
        await self._strike(target, "down", lambda name: self._on_disk(disks.roll_back, name, True))

    async def mix_up(self, target: str, owner: str) -> None:
        """The node comes back with a copy of another's disk."""
        await self.keep(owner)
        (self._folder.root / "copies" / owner).rename(self._folder.root / "copies" / target)
        await self.restore(target)

    async def empty_the_mirror(self, hospital: str) -> None:
        """Returns when it has been written again."""
        [mirror] = self._folder.root.glob(f"mirror/**/*.{hospital}")
        async with self._cluster.nodes[hospital].down():
            await asyncio.to_thread(disks.wipe, mirror)
        while not [path for path in mirror.glob("checkpoint-*") if not path.suffix]:
            await asyncio.sleep(0.1)

    async def unmount_the_mirrors(self, for_s: str) -> None:
        away = (mirrors := self._folder.root / "mirror").rename(self._folder.root / "unmounted")
        await asyncio.sleep(float(for_s))
        away.rename(mirrors)

    async def _on_disk(self, work, name: str, has_copy: bool = False) -> None:
        copy = [self._folder.root / "copies" / name] if has_copy else []
        await asyncio.to_thread(work, self._folder.state(name), *copy)

    async def _strike(self, target: str, how: str, meanwhile) -> None:
        async def strike(name: str) -> None:
            async with getattr(self._cluster.nodes[name], how)():
                await meanwhile(name)

        patterns = [self._coordinator()] if target == "coordinator" else target.split("+")
        names = [name for pattern in patterns for name in self._cluster.job.targets(pattern)]
        await asyncio.gather(*map(strike, names))

    def _coordinator(self) -> str:
        """The server that has dialled the others in the latest term, as the taps show."""
        terms = [(0, "trunk-0")]
        for path in self._folder.root.glob("taps/trunk-*"):
            lines = path.read_text().split("\n")[:-1]
            frames = (json.loads(line) for line in lines if '"message": ["Attach"' in line)
            name = path.name.partition(".")[0]
            terms += [(frame["message"][1], name) for frame in frames if frame["what"] == "sent"]
        return max(terms)[1]
