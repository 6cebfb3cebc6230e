"""The counters of a whole machine, which run-machine samples. All are cumulative."""

import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path

# The layout of HARD_DISK_COUNTER in hard-disk.c.
DISK_MODEL_COUNTERS = struct.Struct("qqq")
# The columns of /proc/net/dev.
NETWORK_COLUMNS = {"received_bytes": 1, "received_packets": 2, "sent_bytes": 9, "sent_packets": 10}
TIMER_SECONDS = 0.01
MIN_STALL_SECONDS = 0.02


def read_cpu_seconds() -> dict[str, float]:
    """`machine` is all time but the idle time. It includes `kernel`, and `stolen`, in which a hypervisor withheld a core."""
    user, nice, system, _, _, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"machine": user + nice + system + irq + soft_irq + steal, "kernel": system + irq + soft_irq, "stolen": steal}
    return {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}


def read_network_counters() -> dict[str, int]:
    """Returns the bytes and packets of the busiest device. A sum would count tunnelled bytes twice."""
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    device = max((fields for fields in devices if fields[0] != "lo"), key=lambda fields: int(fields[1]) + int(fields[9]))
    return {name: int(device[index]) for name, index in NETWORK_COLUMNS.items()}


def read_disk_model(counter_path: Path) -> dict[str, float]:
    """The seconds are sums over the devices of all chunk servers of the machine."""
    written_bytes, disk_nanos, journal_nanos = DISK_MODEL_COUNTERS.unpack(counter_path.read_bytes())
    return {"written_bytes": written_bytes, "disk_seconds": disk_nanos / 1e9, "journal_seconds": journal_nanos / 1e9}


def watch_stalls() -> Iterator[float]:
    """Yields the seconds by which a timer of this process was late, whenever that exceeds MIN_STALL_SECONDS."""
    while True:
        due_seconds = time.monotonic() + TIMER_SECONDS
        time.sleep(TIMER_SECONDS)
        if (delay_seconds := time.monotonic() - due_seconds) > MIN_STALL_SECONDS:
            yield delay_seconds
