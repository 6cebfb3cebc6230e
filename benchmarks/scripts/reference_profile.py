"""Shows where the time of a run of the reference workload went: the long tail over the machines, and their utilization."""

from collections.abc import Callable
from pathlib import Path
from statistics import mean
from typing import Any

from reference_plan import Plan
from reference_records import compute_rate, get_percentile, list_period_millis, read_records, read_samples, read_waits

Sample = dict[str, Any]
ROLE_PATTERNS = {"chunk": "chunk-*.log", "client": "feeds.log", "metadata": "metadata.log"}


def format_tail(values: list[float], decimal_count: int = 0) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    return " / ".join(f"{get_percentile(sorted(values), fraction):.{decimal_count}f}" for fraction in (0.5, 0.9, 1))


def format_waits(sorted_millis: list[float]) -> str:
    """Returns the median, the 99th percentile and the maximum."""
    return ", ".join(f"{get_percentile(sorted_millis, fraction):.0f}" for fraction in (0.5, 0.99, 1))


def select_machines(directories: list[Path], role: str) -> list[Path]:
    return [directory for directory in directories if any(directory.glob(ROLE_PATTERNS[role]))]


def print_phases(plan: Plan, directories: list[Path]) -> None:
    start_seconds, end_seconds = plan.get_measured_range()
    listen_seconds = [
        max((record["seconds"] for record in read_records([directory], "listens.jsonl") if record["seconds"] < start_seconds), default=0)
        for directory in select_machines(directories, "chunk")
    ]
    exit_seconds = [record["seconds"] - end_seconds for record in read_records(directories, "exits.jsonl") if record["name"] == "feeds"]
    print("Each triple is the median machine / the 90th percentile / the last machine.")
    print(f"chunk servers listen: {format_tail(listen_seconds, 1)} s; files closed and read back: {format_tail(exit_seconds, 1)} s")


def print_tails(plan: Plan, directories: list[Path]) -> None:
    waits_by_generator = [read_waits([directory]) for directory in select_machines(directories, "client")]
    relay_waits = [wait for waits in waits_by_generator for wait in waits["relay"]]
    stalls_by_machine = [read_records([directory], "stalls.jsonl") for directory in directories]
    flush_waits = [wait for waits in waits_by_generator for wait in waits["flush"]]
    row_format = "{:<25}" + "{:>26}" * 4
    print(row_format.format("in ms", "worst flush of a machine", "worst stall of a machine", "relay p50, p99, worst", "each feed's first flush"))
    for period in plan.list_periods():
        start_seconds = plan.get_measured_range()[0] + period["start_seconds"]
        worst_flushes = [max(list_period_millis(waits["flush"], period), default=0) for waits in waits_by_generator]
        worst_stalls = [
            max((stall["millis"] for stall in stalls if 0 <= stall["seconds"] - start_seconds < period["seconds"]), default=0)
            for stalls in stalls_by_machine
        ]
        first_millis = sorted((done - due) * 1000 for due, done in flush_waits if 0 <= due - period["start_seconds"] < 1)
        wait_texts = map(format_waits, (list_period_millis(relay_waits, period), first_millis))
        print(row_format.format(period["name"], format_tail(worst_flushes), format_tail(worst_stalls), *wait_texts))


def print_utilization(plan: Plan, directories: list[Path], role: str) -> None:
    """The CPU columns are percentages of a machine's cores, and `disk` and `SSD` of the time of a modelled device."""
    columns: dict[str, Callable[[Sample], float]] = {
        "busy": lambda sample: 100 * sample["cpu"]["machine"] / sample["core_count"],
        "LeaseFS": lambda sample: 100 * sample["cpu"].get(role, 0) / sample["core_count"],
        "kernel": lambda sample: 100 * sample["cpu"]["kernel"] / sample["core_count"],
        "stolen": lambda sample: 100 * sample["cpu"]["stolen"] / sample["core_count"],
        "disk": lambda sample: 100 * sample.get("disk_seconds", 0) / plan.servers_per_host,
        "SSD": lambda sample: 100 * sample.get("journal_seconds", 0) / plan.servers_per_host,
        "in MB/s": lambda sample: sample["received_bytes"] / 1e6,
        "out MB/s": lambda sample: sample["sent_bytes"] / 1e6,
        "in pkt/ms": lambda sample: sample["received_packets"] / 1e3,
        "out pkt/ms": lambda sample: sample["sent_packets"] / 1e3,
    }
    row_format = "{:<25}" + "{:>11}" * len(columns)
    print(row_format.format(f"{role}: mean (max)", *columns))
    for period in plan.list_periods():
        start_seconds = plan.get_measured_range()[0] + period["start_seconds"]
        machines = read_samples(select_machines(directories, role), start_seconds, start_seconds + period["seconds"])
        rates_by_column = [[compute_rate(samples, get_counter) for samples in machines] or [0] for get_counter in columns.values()]
        print(row_format.format(period["name"], *(f"{mean(rates):.0f} ({max(rates):.0f})" for rates in rates_by_column)))


def print_profile(plan: Plan, directories: list[Path]) -> None:
    print_phases(plan, directories)
    print_tails(plan, directories)
    for role in ROLE_PATTERNS:
        print_utilization(plan, directories, role)
