"""The reference workload: its load, its faults, and the inventory with which run-machine runs them."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FEEDS_PER_SERVER = 3.6
FEED_BYTES_PER_SECOND = 1_010_000
SERVERS_PER_EXPORT = 12
DATA_SET_MIB = 512
FEEDS_PER_THREAD = 150
WARM_UP_SECONDS = 20
CHUNK_KIB = 64 << 10
# With these a chunk server needs about 160 MiB, and little time for compilation.
CROWDED_JAVA_OPTIONS = "-XX:-UseZGC -XX:+UseSerialGC -Xms32m -Xmn8m -Xmx256m -XX:TieredStopAtLevel=1"


@dataclass(frozen=True)
class Scenario:
    """One period of the run. Its fault begins with it, and hits `target`, which `select_hosts` resolves."""

    action: str | None = None
    target: str = "server"
    fault_seconds: float = 16
    period_seconds: int = 25
    rolls_over: bool = False


SCENARIOS = {
    "none": Scenario(),
    "leader-killed": Scenario("kill", "leader", fault_seconds=10),
    "leader-paused": Scenario("pause", "leader", fault_seconds=20),
    "server-killed": Scenario("kill"),
    "server-paused": Scenario("pause"),
    "server-cut-off": Scenario("cut-off"),
    "one-way-cut": Scenario("one-way-cut"),
    "rack-cut-off": Scenario("cut-off", "rack"),
    "rack-paused": Scenario("pause", "rack"),
    "slow-disk": Scenario("slow-disk"),
    "two-slow-disks": Scenario("slow-disk", "two-servers"),
    "hung-disk": Scenario("hung-disk"),
    "packet-loss": Scenario("packet-loss"),
    "slow-link": Scenario("slow-link"),
    "roll-over": Scenario(rolls_over=True),
    "roll-over-leader-killed": Scenario("kill", "leader", fault_seconds=10, rolls_over=True),
    "roll-over-leader-paused": Scenario("pause", "leader", rolls_over=True),
    "no-leader": Scenario("pause", "metadata", fault_seconds=120, period_seconds=135),
    "all-restarted": Scenario("kill", "all-servers", fault_seconds=1, period_seconds=40),
    # The rack is declared dead after 30 s and never returns, so the second period shows the repair.
    "rack-killed": Scenario("kill", "rack", fault_seconds=86_400),
    "repair": Scenario(period_seconds=45),
}


@dataclass(frozen=True)
class Plan:
    metadata_hosts: list[str]
    # They are assigned to the failure domains in turn.
    chunk_hosts: list[str]
    generator_hosts: list[str]
    reader_hosts: list[str]
    # The host on which clients record a history of their own operations, and check it.
    checker_host: str | None
    servers_per_host: int
    # Multiplies the bit rates and the chunk size, so that chunks fill as often as at full size.
    rate_scale: float
    domain_count: int
    scenario_names: list[str]
    writes_per_flush: int
    read_mib_per_server: float
    feeds_per_server: float
    # The time from the start of the servers to the start of the feeds, in which the generators write their files.
    prepare_seconds: int

    def list_periods(self) -> list[dict[str, Any]]:
        """Returns the periods. Their `start_seconds` count from the end of the warm-up."""
        periods, start_seconds = [], 0
        for name in self.scenario_names:
            periods.append({"name": name, "start_seconds": start_seconds, "seconds": SCENARIOS[name].period_seconds})
            start_seconds += SCENARIOS[name].period_seconds
        return periods

    def get_duration_seconds(self) -> int:
        return sum(period["seconds"] for period in self.list_periods())

    def list_load_hosts(self) -> list[str]:
        return self.generator_hosts + self.reader_hosts

    def get_feed_count(self) -> int:
        return round(self.feeds_per_server * self.servers_per_host * len(self.chunk_hosts))

    def estimate_stored_bytes(self) -> float:
        feed_bytes = FEED_BYTES_PER_SECOND * (WARM_UP_SECONDS + self.get_duration_seconds()) + (32 << 20)
        return 3 * (self.get_feed_count() * feed_bytes + 2 * len(self.reader_hosts) * (DATA_SET_MIB << 20))

    def select_hosts(self, target: str, period_index: int) -> list[str]:
        """Successive periods hit different servers and racks."""
        hosts = self.chunk_hosts
        return {
            "leader": ["leader"],
            "metadata": self.metadata_hosts,
            "server": [hosts[period_index % len(hosts)]],
            "two-servers": [hosts[(period_index + offset) % len(hosts)] for offset in (0, 1)],
            "rack": hosts[period_index % self.domain_count :: self.domain_count],
            "all-servers": hosts,
        }[target]

    def list_faults(self) -> list[dict[str, Any]]:
        """Returns the faults. Their `start_seconds` count from the origin time."""
        return [
            {
                "name": period["name"],
                "action": scenario.action,
                "hosts": self.select_hosts(scenario.target, index),
                "start_seconds": self.prepare_seconds + WARM_UP_SECONDS + period["start_seconds"],
                "seconds": scenario.fault_seconds,
            }
            for index, period in enumerate(self.list_periods())
            if (scenario := SCENARIOS[period["name"]]).action
        ]

    def create_feed_load(self, index: int) -> dict[str, Any]:
        thread_count = max(2, self.get_feed_count() // len(self.generator_hosts) // FEEDS_PER_THREAD)
        roll_over_periods = [period for period in self.list_periods() if SCENARIOS[period["name"]].rolls_over]
        return self.create_load(
            self.generator_hosts[index],
            f"--feeds {self.get_feed_count()} --clients {self.get_feed_count()} --threads {thread_count} --time-series feeds.csv",
            f"--rate-scale {self.rate_scale}",
            f"--generators {len(self.generator_hosts)} --generator-index {index} --writes-per-flush {self.writes_per_flush}",
            *(f"--roll-over {period['start_seconds']}s" for period in roll_over_periods),
        )

    def create_read_load(self, index: int) -> dict[str, Any]:
        reader_count, server_count = len(self.reader_hosts), self.servers_per_host * len(self.chunk_hosts)
        read_rate = math.ceil(self.read_mib_per_server * server_count / reader_count)
        export_count = len(range(index, server_count // SERVERS_PER_EXPORT, reader_count))
        return self.create_load(
            self.reader_hosts[index],
            f"--feeds 0 --threads 1 --data-size {DATA_SET_MIB}MiB",
            f"--readers {read_rate} --read-rate {read_rate} --exports {export_count}",
        )

    def create_history_load(self, host: str) -> dict[str, Any]:
        options = "--config $LEASEFS_CONFIG --history history.jsonl"
        duration_seconds = WARM_UP_SECONDS + self.get_duration_seconds()
        return {
            "name": "history",
            "hosts": [host],
            "launch_seconds": self.prepare_seconds,
            "command": f"fault-test load {options} --clients 2 --duration {duration_seconds}s && fault-test verify {options}",
        }

    def create_load(self, host: str, *options: str) -> dict[str, Any]:
        return {
            "name": "feeds",
            "hosts": [host],
            "launch_seconds": self.prepare_seconds // 3,
            "start_seconds": self.prepare_seconds,
            "warm_up_seconds": WARM_UP_SECONDS,
            "command": "exec leasefs bench feeds --config $LEASEFS_CONFIG --json --start-time {start_time} --wait-log waits.csv"
            f" --warm-up {WARM_UP_SECONDS}s --duration {self.get_duration_seconds()}s {' '.join(options)}",
        }

    def create_inventory(self, credentials: Path, disk_model: Path | None, skipped_actions: list[str]) -> dict[str, Any]:
        return {
            "cluster_id": "reference",
            "base_port": 7400,
            "metadata_hosts": self.metadata_hosts,
            "domains": {
                f"rack-{index + 1}": dict.fromkeys(self.chunk_hosts[index :: self.domain_count], self.servers_per_host)
                for index in range(self.domain_count)
            },
            "status_host": "",
            "settings": {
                "metadata": {
                    "credentials.directory": f"{credentials}/metadata-server",
                    "chunk.size": f"{round(CHUNK_KIB * self.rate_scale)}KiB",
                    "dead.server.timeout": "30s",
                    "partition.hold.timeout": "30s",
                },
                "chunk": {"credentials.directory": f"{credentials}/chunk-server"},
                "client": {"tls.ca.file": f"{credentials}/ca.crt", "token.file": f"{credentials}/root.token"},
            },
            "java_options": {"chunk": CROWDED_JAVA_OPTIONS} if self.servers_per_host > 1 else {},
            "loads": [
                *map(self.create_feed_load, range(len(self.generator_hosts))),
                *map(self.create_read_load, range(len(self.reader_hosts))),
                *([self.create_history_load(self.checker_host)] if self.checker_host else []),
            ],
            "faults": [fault for fault in self.list_faults() if fault["action"] not in skipped_actions],
            "disk_model": disk_model and str(disk_model),
            "evicts_page_cache": disk_model is None,
        }
