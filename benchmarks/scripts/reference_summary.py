"""Merges the generators' waits of a run of the reference workload into one row per period."""

import csv
import json
import math
from collections import defaultdict
from pathlib import Path
from typing import Any

from reference_plan import Plan


def read_records(directories: list[Path], file_name: str) -> list[dict[str, Any]]:
    """Returns the lines that are JSON objects. A machine has only the files of its own roles."""
    paths = [directory / file_name for directory in directories if (directory / file_name).exists()]
    lines = [line for path in paths for line in path.read_text().splitlines()]
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def read_waits(directories: list[Path]) -> dict[str, list[tuple[float, float]]]:
    """Returns the due time and the completion time of each wait in seconds, by kind."""
    waits = defaultdict(list)
    for path in (path for directory in directories for path in directory.glob("waits.csv")):
        for row in csv.DictReader(path.read_text().splitlines()):
            due_seconds = int(row["due_micros"]) / 1e6
            waits[row["kind"]].append((due_seconds, due_seconds + int(row["wait_micros"]) / 1e6))
    return waits


def list_period_millis(waits: list[tuple[float, float]], period: dict[str, Any]) -> list[float]:
    """Returns the sorted waits that overlap `period`. Each ends with the period, because a new fault begins there."""
    start, end = period["start_seconds"], period["start_seconds"] + period["seconds"]
    return sorted((min(done, end) - due) * 1000 for due, done in waits if due < end and done >= start)


def get_percentile(sorted_values: list[float], fraction: float) -> float:
    return sorted_values[math.ceil(fraction * len(sorted_values)) - 1] if sorted_values else 0


def print_summary(plan: Plan, directories: list[Path]) -> bool:
    """Returns whether every generator and the history passed, and no server exited by itself."""
    waits = read_waits(directories)
    injected_names = {record["name"] for record in read_records(directories, "faults.jsonl")}
    skipped_names = {fault["name"] for fault in plan.list_faults()} - injected_names
    row_format = "{:<25}" + "{:>8}" * 8
    print(row_format.format("wait in ms", "flushes", "p50", "p99", "p99.9", "worst", "read99", "read", "stall"))
    for period in plan.list_periods():
        flushes, reads, stalls = (list_period_millis(waits[kind], period) for kind in ("flush", "read", "stall"))
        values = [get_percentile(flushes, fraction) for fraction in (0.5, 0.99, 0.999, 1)]
        values += [get_percentile(reads, 0.99), get_percentile(reads, 1), get_percentile(stalls, 1)]
        name = period["name"] + ("*" if period["name"] in skipped_names else "")
        print(row_format.format(name, len(flushes), *map(round, values)))
    if skipped_names:
        print("* run-machine did not inject this fault")
    reports = read_records(directories, "feeds.log")
    for kind in ("background_reads", "exports"):
        print(f"{kind}: {sum(report[kind]['bytes_per_second'] for report in reports if report[kind]) / 1e6:.0f} MB/s")
    chunk_count = sum((report["chunks_per_feed"] or 0) * report["feed_count"] for report in reports)
    print(f"chunks per feed: {chunk_count / plan.get_feed_count():.1f}")
    print(f"read back: {sum(report['verified_bytes'] for report in reports)} bytes")
    errors = [error for report in reports for error in report["errors"]]
    exits = [(record["name"], record["status"]) for record in read_records(directories, "exits.jsonl")]
    errors += [f"{name} exited with {status}" for name, status in exits if status or name not in ("feeds", "history")]
    if plan.checker_host and ("history", 0) not in exits:
        errors.append("the history was not found correct")
    if len(reports) != len(plan.list_load_hosts()):
        errors.append(f"{len(reports)} of {len(plan.list_load_hosts())} generators reported")
    print("\n".join(errors[:10]) or "passed")
    return not errors
