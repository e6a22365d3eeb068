#!/usr/bin/env python3
"""Prints a list of hosts that puts a fleet with standbys on fewer machines, for a trial.

Each widest zone gets whole machines, so that it can lose its power. No two adjacent hosts and no two members of a group
share one, so that their datagrams cross the real network. See docs/operate/many-machines.md.
"""

import argparse
import json
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Host:
    """Its zone, and the numbers of the hosts that must run elsewhere."""

    zone: str
    peers: set[int]


def read_hosts(bundles: Path) -> list[Host]:
    """In the order of their numbers."""
    hosts: dict[int, Host] = {}
    home_of: dict[int, int] = {}
    adjacent: dict[int, set[int]] = {}
    for path in bundles.glob("*/sites.json"):
        part = json.loads(path.read_text())
        plan = part.get("failover") or {}
        if not any(group["standbys"] for group in plan.get("groups", [])):
            sys.exit(f"{path.parent} has no standbys")
        number, own = plan["host"], set(plan["shards"][str(plan["host"])])
        members = {member for group in plan["groups"] for member in [group["home"], *group["standbys"], *group["witnesses"]]}
        hosts[number] = Host(plan.get("zone", ""), members - {number})
        home_of.update(dict.fromkeys(own, number))
        adjacent[number] = {bus for site in part["sites"] if site["bus"] in own for bus in site["neighbours"]} - own
    if not hosts or max(hosts) >= len(hosts) or any(buses - home_of.keys() for buses in adjacent.values()):
        sys.exit(f"{bundles} does not hold the bundles of a whole fleet")
    for number, buses in adjacent.items():
        hosts[number].peers.update(home_of[bus] for bus in buses)
    return [hosts[number] for number in sorted(hosts)]


def place(hosts: list[Host], machines: list[str]) -> list[str]:
    """The machine of each host. A zone's hosts are dealt out, and then change places while that parts peers."""
    zones: dict[str, list[int]] = {}
    for number, host in enumerate(hosts):
        zones.setdefault(host.zone.partition("/")[0], []).append(number)
    machine_of, dealt = [""] * len(hosts), 0
    for name, zone in zones.items():
        own = machines[dealt * len(machines) // len(hosts) : (dealt + len(zone)) * len(machines) // len(hosts)]
        if not own:
            sys.exit(f"no machine is left for the zone `{name}`. Give more")
        for turn, number in enumerate(zone):
            machine_of[number] = own[turn % len(own)]
        dealt += len(zone)
        while any(swap_if_better(hosts, machine_of, one, other) for one in zone for other in zone):
            pass
        if any(peers_beside(hosts, machine_of, number) for number in zone):
            sys.exit(f"found no way to keep the peers in the zone `{name}` apart. Give more machines")
    return machine_of


def peers_beside(hosts: list[Host], machine_of: list[str], *numbers: int) -> int:
    """How many peers these hosts have on their own machines."""
    return sum(machine_of[peer] == machine_of[number] for number in numbers for peer in hosts[number].peers)


def swap_if_better(hosts: list[Host], machine_of: list[str], one: int, other: int) -> bool:
    """Whether these two have changed places."""
    before = peers_beside(hosts, machine_of, one, other)
    machine_of[one], machine_of[other] = machine_of[other], machine_of[one]
    is_better = peers_beside(hosts, machine_of, one, other) < before
    if not is_better:
        machine_of[one], machine_of[other] = machine_of[other], machine_of[one]
    return is_better


def main() -> None:
    """Keeps the hosts' order and zones, so that `provision` divides the case as it did before."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundles", type=Path, help="a draft of the fleet from `provision --failover`, with any addresses")
    parser.add_argument("machines", nargs="+", help="their names. The zones take them in order")
    parser.add_argument("--port", type=int, default=7400, help="that of each machine's first host")
    args = parser.parse_args()
    hosts, taken = read_hosts(args.bundles), Counter[str]()
    for host, machine in zip(hosts, place(hosts, list(dict.fromkeys(args.machines))), strict=True):
        print(f"{machine}:{args.port + taken[machine]}" + (f" zone={host.zone}" if host.zone else ""))
        taken[machine] += 1


if __name__ == "__main__":
    main()
