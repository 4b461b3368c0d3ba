"""What a check has to say."""

from dataclasses import dataclass, field


@dataclass
class Findings:
    """A problem is a broken promise or a damaged record. A note is within the promises."""

    problems: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def lag(self, words: str, is_settled: bool) -> None:
        """A disk lacks something. Until the run has settled, its node may yet catch up."""
        (self.problems if is_settled else self.notes).append(words)
