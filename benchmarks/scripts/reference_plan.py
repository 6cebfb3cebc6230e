"""The reference workload: its load, its faults, and the inventory with which run-machine runs them."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from reference_population import Population

FEEDS_PER_SERVER = 3.6
FEED_BYTES_PER_SECOND = 1_010_000
SERVERS_PER_EXPORT = 12
DATA_SET_MIB = 512
FEEDS_PER_THREAD = 150
WARM_UP_SECONDS = 20
# The mean of the recorders, which open their next file 30 to 90 s ahead.
OPEN_AHEAD_SECONDS = 60
# A status takes a JVM's start, and must be complete before the first fault and before the files are closed.
STATUS_LEAD_SECONDS = 6
CHUNK_KIB = 64 << 10
AGING_FILE_KIB = 60 << 10
# In multiples of the feeds' rate, so that the deletions catch up after a fault and make room for a repair.
AGING_DELETE_FACTOR = 4
# The writes that age the disks end this long before the feeds start.
AGING_PAUSE_SECONDS = 10
BASE_PORT = 7400
# A metadata server with the full population needs this much longer to become a hot follower again.
POPULATION_RECOVERY_SECONDS = 50
READ_WARM_UP_SECONDS = 15
READ_SECONDS = 20
# The size of each stream's own file. A cold file is larger, so that it is evicted long before it is read again.
READ_FILE_MIB = {"cold-reads": 128, "cached-reads": 64}
TCP_SCENARIO = "tcp-transfer"
# With these a chunk server needs about 160 MiB, and little time for compilation.
CROWDED_JAVA_OPTIONS = "-XX:-UseZGC -XX:+UseSerialGC -Xms32m -Xmn8m -Xmx256m -XX:TieredStopAtLevel=1"


@dataclass(frozen=True)
class Scenario:
    """One period of the run. Its fault begins with it, and hits `target`, which `select_hosts` resolves."""

    action: str | None = None
    target: str = "server"
    fault_seconds: float = 16
    period_seconds: int = 25
    # The option of `bench feeds` that starts the period's roll-over.
    roll_over_option: str | None = None
    # Whether the reader hosts transfer as much as they can. A plan with such a period has no other reads.
    saturates_reads: bool = False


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
    "roll-over": Scenario(roll_over_option="--inline-roll-over"),
    "roll-over-leader-killed": Scenario("kill", "leader", fault_seconds=10, roll_over_option="--inline-roll-over"),
    "roll-over-leader-paused": Scenario("pause", "leader", roll_over_option="--inline-roll-over"),
    "no-leader": Scenario("pause", "metadata", fault_seconds=120, period_seconds=135),
    "all-restarted": Scenario("kill", "all-servers", fault_seconds=1, period_seconds=40),
    # The rack is declared dead after 30 s and never returns, so the second period shows the repair.
    "rack-killed": Scenario("kill", "rack", fault_seconds=86_400),
    "repair": Scenario(period_seconds=45),
}
DEFAULT_SCENARIO_NAMES = list(SCENARIOS)
SCENARIOS |= {"zone-paused": Scenario("pause", "zone"), "zone-cut-off": Scenario("cut-off", "zone")}
SCENARIOS["zone-killed"] = Scenario("kill", "zone", fault_seconds=86_400)
# The feeds open their next files during the earlier periods.
SCENARIOS["roll-over-ahead"] = Scenario(roll_over_option="--roll-over")
# It has an effect only with a journal directory.
SCENARIOS["slow-journal"] = Scenario("slow-journal")
# At 20,000 edits per second each metadata server writes an image within this period.
SCENARIOS["image"] = Scenario(period_seconds=110)
SCENARIOS |= dict.fromkeys(
    [*READ_FILE_MIB, TCP_SCENARIO], Scenario(period_seconds=READ_WARM_UP_SECONDS + READ_SECONDS + 5, saturates_reads=True)
)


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
    # The streams per chunk server in a period that saturates reads.
    streams_per_server: float
    population: Population | None
    # The order in which files are deleted to keep aged disks 90% full, which is oldest or random. None leaves them empty.
    aging_order: str | None = None
    has_journal_directory: bool = False
    skips_prefill: bool = False
    # Further settings of the chunk servers.
    chunk_settings: dict[str, str] | None = None
    # The racks are assigned to the zones in turn. With 1, a failure domain is a plain rack.
    zone_count: int = 1
    # Multiplies the time of each period and its fault.
    time_scale: float = 1
    # Whether measure-relay runs beside the feeds.
    measures_relay: bool = False

    def list_periods(self) -> list[dict[str, Any]]:
        """Returns the periods. Their `start_seconds` count from the end of the warm-up."""
        periods, start_seconds = [], 0
        for name in self.scenario_names:
            seconds = round(SCENARIOS[name].period_seconds * self.time_scale)
            if self.population and SCENARIOS[name].target in ("leader", "metadata"):
                seconds += POPULATION_RECOVERY_SECONDS
            periods.append({"name": name, "start_seconds": start_seconds, "seconds": seconds})
            start_seconds += seconds
        return periods

    def list_saturated_periods(self) -> list[dict[str, Any]]:
        """Returns the periods that saturate reads. Their `start_seconds` count from the origin time."""
        return [
            period | {"start_seconds": self.get_measured_range()[0] + period["start_seconds"]}
            for period in self.list_periods()
            if SCENARIOS[period["name"]].saturates_reads
        ]

    def get_duration_seconds(self) -> int:
        return sum(period["seconds"] for period in self.list_periods())

    def get_measured_range(self) -> tuple[int, int]:
        """Returns the end of the warm-up and of the last period, in seconds from the origin time."""
        start_seconds = self.prepare_seconds + WARM_UP_SECONDS
        return start_seconds, start_seconds + self.get_duration_seconds()

    def list_load_hosts(self) -> list[str]:
        """Returns the hosts whose programs end by themselves."""
        return self.generator_hosts + self.reader_hosts + ([self.population.edit_host] if self.population else [])

    def list_background_reader_hosts(self) -> list[str]:
        return [] if self.list_saturated_periods() else self.reader_hosts

    def get_server_count(self) -> int:
        return self.servers_per_host * len(self.chunk_hosts)

    def get_streams_per_reader(self) -> int:
        return math.ceil(self.streams_per_server * self.get_server_count() / len(self.reader_hosts))

    def get_read_kib_per_reader(self, scenario_name: str) -> int:
        return self.get_streams_per_reader() * round((READ_FILE_MIB.get(scenario_name, 0) << 10) * self.rate_scale)

    def get_feed_count(self) -> int:
        return round(self.feeds_per_server * self.get_server_count())

    def estimate_stored_bytes(self) -> float:
        feed_bytes = self.rate_scale * FEED_BYTES_PER_SECOND * (WARM_UP_SECONDS + self.get_duration_seconds()) + (32 << 20)
        read_kib = sum(self.get_read_kib_per_reader(period["name"]) for period in self.list_saturated_periods())
        read_bytes = 2 * len(self.list_background_reader_hosts()) * (DATA_SET_MIB << 20) + len(self.reader_hosts) * (read_kib << 10)
        return 3 * (self.get_feed_count() * feed_bytes + read_bytes)

    def select_hosts(self, target: str, period_index: int) -> list[str]:
        """Successive periods hit different servers and racks."""
        hosts = self.chunk_hosts
        return {
            "leader": ["leader"],
            "metadata": self.metadata_hosts,
            "server": [hosts[period_index % len(hosts)]],
            "two-servers": [hosts[(period_index + offset) % len(hosts)] for offset in (0, 1)],
            "rack": hosts[period_index % self.domain_count :: self.domain_count],
            "zone": [host for index, host in enumerate(hosts) if index % self.domain_count % self.zone_count == period_index % self.zone_count],
            "all-servers": hosts,
        }[target]

    def get_domain_name(self, rack_index: int) -> str:
        return (f"zone-{rack_index % self.zone_count + 1}/" if self.zone_count > 1 else "") + f"rack-{rack_index + 1}"

    def list_faults(self) -> list[dict[str, Any]]:
        """Returns the faults. Their `start_seconds` count from the origin time."""
        return [
            {
                "name": period["name"],
                "action": scenario.action,
                "hosts": self.select_hosts(scenario.target, index),
                "start_seconds": self.prepare_seconds + WARM_UP_SECONDS + period["start_seconds"],
                "seconds": scenario.fault_seconds * self.time_scale,
            }
            for index, period in enumerate(self.list_periods())
            if (scenario := SCENARIOS[period["name"]]).action
        ]

    def create_feed_load(self, index: int) -> dict[str, Any]:
        thread_count = max(2, self.get_feed_count() // len(self.generator_hosts) // FEEDS_PER_THREAD)
        return self.create_load(
            self.generator_hosts[index],
            f"--feeds {self.get_feed_count()} --clients {self.get_feed_count()} --threads {thread_count} --time-series feeds.csv",
            f"--rate-scale {self.rate_scale} --open-ahead {OPEN_AHEAD_SECONDS}s",
            f"--generators {len(self.generator_hosts)} --generator-index {index} --writes-per-flush {self.writes_per_flush}",
            *(["--no-prefill"] if self.skips_prefill else []),
            *(f"{option} {period['start_seconds']}s" for period in self.list_periods() if (option := SCENARIOS[period["name"]].roll_over_option)),
        )

    def create_read_load(self, index: int) -> dict[str, Any]:
        reader_count, server_count = len(self.reader_hosts), self.get_server_count()
        read_rate = math.ceil(self.read_mib_per_server * server_count / reader_count)
        export_count = len(range(index, server_count // SERVERS_PER_EXPORT, reader_count))
        return self.create_load(
            self.reader_hosts[index],
            f"--feeds 0 --threads 1 --data-size {DATA_SET_MIB}MiB",
            f"--readers {read_rate} --read-rate {read_rate} --exports {export_count}",
        )

    def create_saturating_loads(self, period: dict[str, Any]) -> list[dict[str, Any]]:
        name, start_seconds, stream_count = period["name"], period["start_seconds"], self.get_streams_per_reader()
        if name != TCP_SCENARIO:
            command = (
                "exec leasefs bench streams --config $LEASEFS_CONFIG --json --start-time {start_time} --modes read"
                f" --streams {stream_count} --data-size {self.get_read_kib_per_reader(name)}KiB"
                f" --warm-up {READ_WARM_UP_SECONDS}s --duration {READ_SECONDS}s"
            )
            times = {"launch_seconds": self.prepare_seconds // 5, "start_seconds": start_seconds}
            return [{"name": name, "hosts": self.reader_hosts, **times, "command": command}]
        receive_command = (
            f"exec measure-tcp receive --port {BASE_PORT - 1} --start-time {{start_time}} --streams {stream_count}"
            f" --warm-up-seconds {READ_WARM_UP_SECONDS} --seconds {READ_SECONDS} {' '.join(self.chunk_hosts)}"
        )
        send_command = f"exec measure-tcp send --port {BASE_PORT - 1} --seconds {period['seconds'] + 5} {{host}}"
        times = {"launch_seconds": start_seconds - 5, "start_seconds": start_seconds}
        return [
            {"name": "tcp-sender", "hosts": self.chunk_hosts, **times, "command": send_command},
            {"name": name, "hosts": self.reader_hosts, **times, "command": receive_command},
        ]

    def create_relay_loads(self) -> list[dict[str, Any]]:
        log_command = f"exec measure-relay log --start-time {{start_time}} --seconds {self.get_duration_seconds()} {' '.join(self.chunk_hosts)}"
        times = {"launch_seconds": self.prepare_seconds, "start_seconds": self.get_measured_range()[0]}
        return [
            {"name": "relay-server", "hosts": self.chunk_hosts, "launch_seconds": 0, "command": "exec measure-relay serve {host}"},
            {"name": "relay", "hosts": self.generator_hosts, **times, "command": f"{log_command} > relay-waits.csv"},
        ]

    def create_history_load(self, host: str) -> dict[str, Any]:
        options = "--config $LEASEFS_CONFIG --history history.jsonl"
        duration_seconds = WARM_UP_SECONDS + self.get_duration_seconds()
        return {
            "name": "history",
            "hosts": [host],
            "launch_seconds": self.prepare_seconds,
            "command": f"fault-test load {options} --clients 2 --duration {duration_seconds}s && fault-test verify {options}",
        }

    def create_aging_load(self) -> dict[str, Any]:
        hosts, write_seconds = self.list_load_hosts(), self.prepare_seconds - AGING_PAUSE_SECONDS
        delete_rate = AGING_DELETE_FACTOR * self.get_feed_count() * FEED_BYTES_PER_SECOND / (AGING_FILE_KIB << 10) / len(hosts)
        return {
            "name": "aging",
            "hosts": hosts,
            "launch_seconds": 0,
            "start_seconds": write_seconds,
            "command": "exec leasefs bench churn --config $LEASEFS_CONFIG --json --write-until {start_time}"
            f" --duration {self.get_measured_range()[1] - write_seconds}s --delete-rate {delete_rate:.3f}"
            f" --file-size {round(AGING_FILE_KIB * self.rate_scale)}KiB{' --oldest' if self.aging_order == 'oldest' else ''}",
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
        population, saturated_periods = self.population, self.list_saturated_periods()
        # The first reports of the full population can take longer than these timeouts, which only a repair needs.
        has_short_timeouts = not population or "repair" in self.scenario_names
        return {
            "cluster_id": "reference",
            "base_port": BASE_PORT,
            "metadata_hosts": self.metadata_hosts,
            "domains": {
                self.get_domain_name(index): dict.fromkeys(self.chunk_hosts[index :: self.domain_count], self.servers_per_host)
                for index in range(self.domain_count)
            },
            "status_host": self.metadata_hosts[0],
            "status_seconds": [seconds - STATUS_LEAD_SECONDS for seconds in self.get_measured_range()],
            "settings": {
                "metadata": {
                    "credentials.directory": f"{credentials}/metadata-server",
                    "chunk.size": f"{round(CHUNK_KIB * self.rate_scale)}KiB",
                    **({"dead.server.timeout": "30s", "partition.hold.timeout": "30s"} if has_short_timeouts else {}),
                },
                "chunk": {"credentials.directory": f"{credentials}/chunk-server", **(self.chunk_settings or {})},
                "client": {"tls.ca.file": f"{credentials}/ca.crt", "token.file": f"{credentials}/root.token"},
            },
            "java_options": {
                "chunk": CROWDED_JAVA_OPTIONS if self.servers_per_host > 1 else "",
                "metadata": population.get_heap_option() if population else "",
            },
            "metadata_setup_command": population.get_setup_command() if population else "",
            "loads": [
                *map(self.create_feed_load, range(len(self.generator_hosts))),
                *map(self.create_read_load, range(len(self.list_background_reader_hosts()))),
                *(load for period in saturated_periods for load in self.create_saturating_loads(period)),
                *(population.create_loads(credentials, self.prepare_seconds, self.get_measured_range()) if population else []),
                *(self.create_relay_loads() if self.measures_relay else []),
                *([self.create_aging_load()] if self.aging_order else []),
                *([self.create_history_load(self.checker_host)] if self.checker_host else []),
            ],
            "faults": [fault for fault in self.list_faults() if fault["action"] not in skipped_actions],
            "disk_model": disk_model and str(disk_model),
            "has_journal_directory": self.has_journal_directory,
            "evicts_page_cache": disk_model is None,
            "cached_periods": [period for period in saturated_periods if period["name"] == "cached-reads"],
        }
