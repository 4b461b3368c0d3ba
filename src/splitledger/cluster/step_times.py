"""Keeps the servers' times of steps for the report, as a server forgets them when it restarts."""

from splitledger.protocol.stages import StepTimes

ByHospital = dict[str, StepTimes]


class StepTimesOfARun:
    def __init__(self, by_server: dict[str, ByHospital]) -> None:
        """It keeps `by_server` up to date, and adds to what that has from earlier starts."""
        self._by_server = by_server
        self._earlier = dict(by_server)  # of each server's earlier processes
        self._last: dict[str, ByHospital] = {}

    def note(self, server: str, told: ByHospital) -> None:
        last, self._last[server] = self._last.get(server, {}), told
        if any(told.get(name, StepTimes()).steps < times.steps for name, times in last.items()):
            self._earlier[server] = self._by_server[server]
        earlier = self._earlier.get(server, {})
        added = {name: earlier.get(name, StepTimes()).plus(times) for name, times in told.items()}
        self._by_server[server] = earlier | added
