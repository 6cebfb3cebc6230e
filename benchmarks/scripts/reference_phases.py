"""Prints where the flushes of each period of the reference workload spent their time."""

import csv
import math
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WORST_FLUSH_COUNT = 2


@dataclass(frozen=True)
class Flush:
    due_seconds: float
    wait_millis: float
    feed_index: int
    server: str
    millis_by_phase: dict[str, float]


def read_flushes(directories: list[Path]) -> list[Flush]:
    """Returns the flushes that have phases, slowest first."""
    paths = [path for directory in directories for path in directory.glob("waits.csv")]
    rows = [row for path in paths for row in csv.DictReader(path.read_text().splitlines()) if row.get("phase_micros")]
    flushes = [
        Flush(
            int(row["due_micros"]) / 1e6,
            int(row["wait_micros"]) / 1e3,
            int(row["feed_index"]),
            row["server"],
            {phase: int(micros) / 1e3 for phase, micros in (item.split("=") for item in row["phase_micros"].split())},
        )
        for row in rows
    ]
    return sorted(flushes, key=lambda flush: -flush.wait_millis)


def format_mean_phases(flushes: list[Flush]) -> str:
    totals: Counter[str] = Counter()
    for flush in flushes:
        totals.update(flush.millis_by_phase)
    means = [(phase, millis / len(flushes)) for phase, millis in totals.most_common()]
    return ", ".join(f"{phase} {millis:.1f}" for phase, millis in means if millis >= 0.05)


def print_phases(periods: list[dict[str, Any]], directories: list[Path]) -> None:
    """A flush counts for the period in which it ended."""
    all_flushes = read_flushes(directories)
    for period in periods:
        start_seconds = period["start_seconds"]
        flushes = [flush for flush in all_flushes if 0 <= flush.due_seconds + flush.wait_millis / 1e3 - start_seconds < period["seconds"]]
        if flushes:
            print(f"{period['name']}, mean ms: {format_mean_phases(flushes)}")
            print(f"  slowest 1%: {format_mean_phases(flushes[: math.ceil(len(flushes) / 100)])}")
        for flush in flushes[:WORST_FLUSH_COUNT]:
            source = f"feed {flush.feed_index} at {flush.due_seconds - start_seconds:.2f} s"
            print(f"  {flush.wait_millis:.0f} ms, {source}: {format_mean_phases([flush])}; {flush.server}")
