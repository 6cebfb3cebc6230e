"""Merges the generators' waits of a run of the reference workload into one row per period."""

import csv
import math
from collections.abc import Callable
from pathlib import Path
from statistics import mean, median
from typing import Any

from reference_phases import print_phases
from reference_plan import READ_SECONDS, READ_WARM_UP_SECONDS, TCP_SCENARIO, WARM_UP_SECONDS, Plan
from reference_population import Population
from reference_records import (
    compute_mean_cores,
    compute_rate,
    get_percentile,
    list_period_millis,
    read_records,
    read_samples,
    read_texts,
    read_waits,
)

TARGET_READ_BYTES_PER_SECOND = 50e9
EDIT_COLUMNS = ("edit_count", "p99_millis", "max_millis", "gap_millis")


def print_saturated_reads(plan: Plan, directories: list[Path]) -> list[str]:
    """Returns the errors."""
    periods, errors = plan.list_saturated_periods(), []
    reports_by_name = {period["name"]: read_records(directories, f"{period['name']}.log") for period in periods}
    rates = {
        name: sum(measurement["bytes_per_second"] for report in reports for measurement in report["measurements"]) or math.nan
        for name, reports in reports_by_name.items()
    }
    print(f"{'saturated':<14}{'MB/s':>8}{'/server':>8}{'/reader':>8}{'of TCP':>8}{'disk':>6}  cores: chunk, machine, reader, machine  for 50 GB/s")
    for period in periods:
        name, start_seconds = period["name"], period["start_seconds"] + READ_WARM_UP_SECONDS
        servers, readers = (
            read_samples([directory for directory in directories if any(directory.glob(pattern))], start_seconds, start_seconds + READ_SECONDS)
            for pattern in ("chunk-*.log", f"{name}.log")
        )
        disk_rate = sum(compute_rate(samples, lambda sample: sample["read_bytes"]) for samples in servers)
        cores = [compute_mean_cores(servers, "chunk"), compute_mean_cores(servers, "machine")]
        cores += [compute_mean_cores(readers, "client"), compute_mean_cores(readers, "machine")]
        server_rate, reader_rate = rates[name] / plan.get_server_count(), rates[name] / len(plan.reader_hosts)
        print(
            f"{name:<14}{rates[name] / 1e6:8.0f}{server_rate / 1e6:8.0f}{reader_rate / 1e6:8.0f}"
            f"{rates[name] / rates.get(TCP_SCENARIO, math.nan):8.2f}{disk_rate / rates[name]:6.2f}{'':5}{''.join(f'{count:9.2f}' for count in cores)}"
            f"  {TARGET_READ_BYTES_PER_SECOND / server_rate:.0f} servers, {TARGET_READ_BYTES_PER_SECOND / reader_rate:.0f} readers"
        )
        errors += [error for report in reports_by_name[name] for error in report["errors"]]
        if len(reports_by_name[name]) != len(plan.reader_hosts):
            errors.append(f"{len(reports_by_name[name])} of {len(plan.reader_hosts)} readers reported {name}")
        if any("after --start-time" in text for text in read_texts(directories, f"{name}.log")):
            errors.append(f"a reader was late for {name}; raise --prepare-seconds")
    return errors


def print_population(plan: Plan, population: Population, directories: list[Path]) -> list[str]:
    """Returns the errors."""
    errors = []
    rows = [row for text in read_texts(directories, "edits.csv") for row in csv.DictReader(text.splitlines())]
    row_format = "{:<25}" + "{:>8}" * 5
    print(row_format.format("edits, in ms", "per s", "p99", "worst", "gap", "image s"))
    for period in plan.list_periods():
        period_rows = rows[period["start_seconds"] :][: period["seconds"]]
        edit_counts, p99s, worsts, gaps = ([float(row[name]) for row in period_rows] or [0] for name in EDIT_COLUMNS)
        image_seconds = sum(any(value == "1" for name, value in row.items() if name.startswith("is_writing_image")) for row in period_rows)
        print(row_format.format(period["name"], *map(round, (mean(edit_counts), median(p99s), max(worsts), max(gaps))), image_seconds))
        if period["name"] == "image" and not image_seconds:
            errors.append("no image was seen in the period image")
    reports = read_records(directories, "edits.log")
    errors += reports[0]["errors"] if reports else ["the edits did not report"]
    for report in reports:
        print(f"elections: {report['election_count']}; images: {[server['image_count'] for server in report['metadata_servers']]}")
    held_count = sum(int(line) for text in read_texts(directories, "leases.log") for line in text.splitlines() if line.isdigit())
    print(f"lost leases: {population.get_lease_count() - held_count} of {population.get_lease_count()} emulated")
    if held_count != population.get_lease_count():
        errors.append("emulated leases were lost, or were not counted")
    expected_count = population.server_count + plan.get_server_count()
    status = next(iter(read_records(directories, "statuses.jsonl")), {})
    if not status.get("view_complete") or status["server_counts"].get("live") != expected_count:
        errors.append(f"the first status does not show a complete view of {expected_count} live servers; raise --prepare-seconds")
    return errors


def print_costs(plan: Plan, directories: list[Path], reports: list[dict[str, Any]]) -> None:
    samples_by_machine = read_samples(directories, *plan.get_measured_range())

    def sum_rates(get_counter: Callable[[dict[str, Any]], float]) -> float:
        return sum(compute_rate(samples, get_counter) for samples in samples_by_machine)

    recorded_rate = sum(report["offered_bytes_per_second"] for report in reports) or math.nan
    print(f"bytes written per byte recorded: {sum_rates(lambda sample: sample['written_bytes']) / recorded_rate:.2f}")
    chunk_count = sum((report["chunks_per_feed"] or 0) * report["feed_count"] for report in reports) / plan.get_feed_count()
    print(f"chunks per feed: {chunk_count:.1f}, {chunk_count * 3600 / (WARM_UP_SECONDS + plan.get_duration_seconds()):.0f} per hour")
    statuses = [status for status in read_records(directories, "statuses.jsonl") if status["applied_index"]]
    print(f"log entries per second: {compute_rate(statuses, lambda status: status['applied_index']):.1f}")
    core_counts = {role: sum_rates(lambda sample: sample["cpu"].get(role, 0)) for role in ("metadata", "chunk")}
    print("cores used: {metadata:.2f} by metadata servers, {chunk:.2f} by chunk servers".format(**core_counts))


def print_restart(plan: Plan, directories: list[Path], flushes: list[tuple[float, float]]) -> None:
    """Prints how long after the last server listened every feed had completed one flush, and all overdue ones."""
    for period in (period for period in plan.list_periods() if period["name"] == "all-restarted"):
        start, origin = period["start_seconds"], plan.get_measured_range()[0]
        times = [record["seconds"] - origin for record in read_records(directories, "listens.jsonl") if record["role"] == "chunk"]
        if times := [time for time in times if start <= time < start + period["seconds"]]:
            # A feed has one flush outstanding, and one is due in each second.
            resumed, caught_up = (max(done for due, done in flushes if due < end) - max(times) for end in (start + 1.1, max(times)))
            print(
                f"all-restarted: servers listened {min(times) - start:.1f} to {max(times) - start:.1f} s after the kill;"
                f" all feeds had resumed {resumed * 1000:.0f} ms and caught up {caught_up * 1000:.0f} ms after the last"
            )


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
    print_phases(plan.list_periods(), directories)
    print_restart(plan, directories, waits["flush"])
    reports = read_records(directories, "feeds.log")
    for kind in ("background_reads", "exports"):
        print(f"{kind}: {sum(report[kind]['bytes_per_second'] for report in reports if report[kind]) / 1e6:.0f} MB/s")
    print_costs(plan, directories, reports)
    print(f"read back: {sum(report['verified_bytes'] for report in reports)} bytes")
    print(f"failed streams: {sum(report['failed_stream_count'] for report in reports)} of {plan.get_feed_count()} feeds")
    errors = [error for report in reports for error in report["errors"]]
    if plan.population:
        errors += print_population(plan, plan.population, directories)
    if plan.list_saturated_periods():
        errors += print_saturated_reads(plan, directories)
    for report in read_records(directories, "aging.log")[:1]:
        print(f"disks: {report['min_used_fraction']:.1%} to {report['max_used_fraction']:.1%} used; one of {len(plan.list_load_hosts())} hosts"
              f" deleted {report['deleted_file_count']} files before the feeds started and {report['later_deleted_file_count']} afterwards")
        errors += report["errors"]
    exits = [(record["name"], record["status"]) for record in read_records(directories, "exits.jsonl")]
    errors += [f"{name} exited with {status}" for name, status in exits if status or name.startswith(("metadata", "chunk-", "emulated-"))]
    if plan.checker_host and ("history", 0) not in exits:
        errors.append("the history was not found correct")
    generator_count = len(plan.generator_hosts + plan.list_background_reader_hosts())
    if len(reports) != generator_count:
        errors.append(f"{len(reports)} of {generator_count} generators reported")
    print("\n".join(errors[:10]) or "passed")
    return not errors
