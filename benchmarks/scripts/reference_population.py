"""The emulated chunk servers, writers and edits with which the reference workload can share its metadata servers."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

# A writer holds up to three sockets, and a process has a limited number.
MAX_WRITERS_PER_PROCESS = 4500
CHUNKS_PER_SERVER = 124_800
LEASES_PER_SERVER = 3.6
EDIT_SETUP_SECONDS = 20


@dataclass(frozen=True)
class Population:
    emulator_hosts: list[str]
    # Runs `bench edits`, and counts the leases at the end.
    edit_host: str
    server_count: int
    edit_rate: int

    def get_lease_count(self) -> int:
        return round(LEASES_PER_SERVER * self.server_count)

    def get_size_options(self) -> str:
        return f"--chunks {CHUNKS_PER_SERVER * self.server_count} --chunk-servers {self.server_count} --leases {self.get_lease_count()}"

    def get_heap_option(self) -> str:
        """Follows the rule of docs/guides/sizing.md, with 512 MiB more for the files of the edits."""
        heap_bytes = (1 << 30) + 36 * CHUNKS_PER_SERVER * self.server_count + (64 << 10) * (self.server_count + self.get_lease_count())
        return f"-Xmx{heap_bytes >> 20}m"

    def get_setup_command(self) -> str:
        return f"leasefs bench emulate namespace --config $LEASEFS_CONFIG {self.get_size_options()}"

    def create_loads(self, credentials: Path, start_seconds: int, measured_range: tuple[int, int]) -> list[dict[str, Any]]:
        """All times count from the origin time. The edits warm up from `start_seconds` on, as the feeds do."""
        loads = []

        def add_load(name: str, host: str, command: str, launch_seconds: int = 0) -> None:
            loads.append({"name": name, "hosts": [host], "launch_seconds": launch_seconds, "start_seconds": start_seconds, "command": command})

        for index, host in enumerate(self.emulator_hosts):
            start, end = (self.server_count * bound // len(self.emulator_hosts) for bound in (index, index + 1))
            add_load(
                "emulated-servers",
                host,
                f"exec leasefs bench emulate chunk-servers --config $LEASEFS_METADATA_CONFIG {self.get_size_options()}"
                f" --credentials {credentials}/chunk-server --start {start} --end {end} --no-space",
            )
            start, end = (self.get_lease_count() * bound // len(self.emulator_hosts) for bound in (index, index + 1))
            for first in range(start, end, MAX_WRITERS_PER_PROCESS):
                command = f"leasefs bench emulate writers --config $LEASEFS_CONFIG {first} {min(end, first + MAX_WRITERS_PER_PROCESS)}"
                add_load(f"emulated-writers-{first}", host, f"sleep infinity | LEASEFS_JAVA_OPTIONS=-Xmx1g {command}")
        add_load(
            "edits",
            self.edit_host,
            f"exec leasefs bench edits --config $LEASEFS_CONFIG --json --start-time {{start_time}} --rate {self.edit_rate} --clients 4"
            f" --warm-up {measured_range[0] - start_seconds}s --duration {measured_range[1] - measured_range[0]}s --time-series edits.csv",
            start_seconds - EDIT_SETUP_SECONDS,
        )
        add_load("leases", self.edit_host, "exec leasefs bench emulate count-leases --config $LEASEFS_CONFIG", measured_range[1])
        return loads
