"""The faults that run-machine injects into its own machine. Network faults need root, nftables and iproute2."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# The nftables rules of each network fault, by hook.
PACKET_FILTERS = {
    "cut-off": {"prerouting": "drop", "postrouting": "drop"},
    "one-way-cut": {"postrouting": "drop"},
    "packet-loss": {"postrouting": "numgen random mod 100 < 5 drop"},
}
# The multiplier of the modelled disk's seek time, and the added milliseconds of a journal's sync, during each disk fault. See hard-disk.c.
SEEK_FACTORS = {"slow-disk": (15, 0), "hung-disk": (0, 0), "slow-journal": (1, 200)}
NETWORK_ACTIONS = [*PACKET_FILTERS, "slow-link"]


@contextmanager
def disturb_network(action: str) -> Iterator[None]:
    if action == "slow-link":
        links = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "up"]))
        devices = [link["ifname"] for link in links if "LOOPBACK" not in link["flags"]]
        # Packets that arrive cannot be queued, so those above the rate are dropped.
        rules = {"prerouting": "limit rate over 2500 kbytes/second burst 256 kbytes drop"}
    else:
        devices, rules = [], PACKET_FILTERS[action]
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; " for hook, rule in rules.items())
    subprocess.run(["nft", f"table inet leasefs_fault {{ {chains} }}"], check=True)
    for device in devices:
        subprocess.run(f"tc qdisc add dev {device} root tbf rate 20mbit burst 128k latency 50ms".split(), check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet leasefs_fault"], check=True)
        for device in devices:
            subprocess.run(f"tc qdisc delete dev {device} root".split(), check=True)


@contextmanager
def disturb_disk(action: str, control_path: Path) -> Iterator[None]:
    with control_path.open("r+b", buffering=0) as control:
        control.write(bytes(SEEK_FACTORS[action]))
        try:
            yield
        finally:
            control.seek(0)
            control.write(bytes([1, 0]))
