"""Reads the output directories of run-machine."""

import csv
import json
import math
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from statistics import mean
from typing import Any


def read_texts(directories: list[Path], file_name: str) -> list[str]:
    """A machine has only the files of its own roles."""
    return [(directory / file_name).read_text() for directory in directories if (directory / file_name).exists()]


def read_records(directories: list[Path], file_name: str) -> list[dict[str, Any]]:
    """Returns the lines that are JSON objects."""
    lines = [line for text in read_texts(directories, file_name) for line in text.splitlines()]
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def read_waits(directories: list[Path]) -> dict[str, list[tuple[float, float]]]:
    """Returns the due time and the completion time of each wait in seconds, by kind."""
    waits = defaultdict(list)
    for path in (path for directory in directories for path in directory.glob("*waits.csv")):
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


def compute_rate(records: list[dict[str, Any]], get_counter: Callable[[dict[str, Any]], float]) -> float:
    """Returns the increase of a counter per second, from the first of `records` to the last."""
    if len(records) < 2:
        return math.nan
    return (get_counter(records[-1]) - get_counter(records[0])) / (records[-1]["seconds"] - records[0]["seconds"])


def read_samples(directories: list[Path], start_seconds: float, end_seconds: float) -> list[list[dict[str, Any]]]:
    """Returns the samples in a range of time, for each machine that has at least two."""
    samples_by_machine = (
        [sample for sample in read_records([directory], "samples.jsonl") if start_seconds <= sample["seconds"] <= end_seconds]
        for directory in directories
    )
    return [samples for samples in samples_by_machine if len(samples) > 1]


def compute_mean_cores(samples_by_machine: list[list[dict[str, Any]]], role: str) -> float:
    core_counts = [compute_rate(samples, lambda sample: sample["cpu"].get(role, 0)) for samples in samples_by_machine]
    return mean(core_counts) if core_counts else math.nan
