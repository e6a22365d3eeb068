"""A small internet of network namespaces, with no way out. It needs no privileges, only a kernel that lets users have namespaces."""

import json
import os
import shutil
import subprocess
import time

LONGEST_WAIT_S = 120
TUNNEL = "feederwide"
ENVIRONMENT = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}

# Each connection gets a port of its own, so none can be guessed from another, and nothing comes in unasked.
CARRIER = """table ip carrier {
    counter tunnel {}
    counter turn {}
    chain out { type nat hook postrouting priority 100; oifname "eth0" masquerade fully-random; }
    chain through {
        type filter hook forward priority 0;
        iifname "eth0" ct state != established drop
        meta l4proto udp ct original proto-dst 51820 counter name tunnel
        meta l4proto udp ct original proto-dst 51821 counter name turn
    }
}"""


def obstacle():
    """Why this machine can have no lab, if it cannot."""
    for program in ("unshare", "nsenter", "ip", "nft", "wg-quick", "wireguard-go", "turnserver"):
        if not shutil.which(program, path=ENVIRONMENT["PATH"]):
            return f"{program} is missing: run scripts/setup"
    trial = ["unshare", "--map-root-user", "--net", "--mount", "sh", "-ec", "ip link add type veth; ip tuntap add mode tun; nft add table trial"]
    done = subprocess.run(trial, env=ENVIRONMENT, capture_output=True, text=True)
    return done.returncode and f"this machine lets its users have no network namespaces with veth, tun and nftables: {done.stderr.strip()}"


def wait_until(what, is_so):
    end = time.monotonic() + LONGEST_WAIT_S
    while not is_so():
        assert time.monotonic() < end, f"waited in vain until {what}"
        time.sleep(0.1)


class Machine:
    """A network namespace, with its own /run and its own answers to names."""

    def __init__(self, lab, name, within):
        self.lab, self.name, self.processes = lab, name, []
        self.names = lab.folder / f"{name}.hosts"
        self.names.write_text("")
        (lab.folder / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        (lab.folder / "host.conf").write_text("multi on\n")
        files = {self.names.name: "hosts", "nsswitch.conf": "nsswitch.conf", "host.conf": "host.conf"}
        mounts = "".join(f"mount --bind {own} /etc/{usual}; " for own, usual in files.items())
        script = f"mount -t tmpfs run /run; {mounts} ip link set lo up; echo; read _"
        words = [*within, "--net", "--mount", "sh", "-ec", script]
        self.holder = subprocess.Popen(words, cwd=lab.folder, env=ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout.readline()
        self.enter = ["nsenter", f"--target={self.holder.pid}", "--user", "--net", "--mount", "--preserve-credentials", "--wd"]
        lab.machines.append(self)

    def run(self, *words, check=True, text=None):
        done = subprocess.run([*self.enter, *map(str, words)], env=ENVIRONMENT, input=text, capture_output=True, text=True)
        assert not check or done.returncode == 0, f"{self.name}: {words}\n{done.stdout}{done.stderr}"
        return done

    def sh(self, script):
        return self.run("sh", "-ec", script).stdout

    def start(self, *words):
        with open(self.lab.folder / f"{self.name}.log", "a") as log:
            self.processes.append(subprocess.Popen([*self.enter, *map(str, words)], env=ENVIRONMENT, stdout=log, stderr=log))
        return self.processes[-1]

    def log(self):
        return (self.lab.folder / f"{self.name}.log").read_text()

    def plug_into(self, other, port):
        other.sh(f"ip link add {port} up type veth peer name eth0 netns {self.holder.pid}")
        self.sh("ip link set eth0 up")

    def take_address(self, address):
        """Gives up any other. The mappings of a NAT end with it."""
        self.sh(f"ip address flush dev eth0 scope global; ip address add {address}/{'64 nodad' if ':' in address else 24} dev eth0")

    def open_tunnels(self, settings):
        self.sh(f"install -m 600 {settings} /run/{TUNNEL}.conf")
        assert self.start("wg-quick", "up", f"/run/{TUNNEL}.conf").wait() == 0, self.log()

    def switch_off(self):
        self.run("sh", "-c", f"ip link set eth0 down; ip link delete {TUNNEL}", check=False)
        for process in self.processes:
            process.kill()
            process.wait()

    def carried(self):
        """At a carrier: the packets and bytes so far, by their way."""
        counters = [entry["counter"] for entry in json.loads(self.sh("nft --json list counters"))["nftables"] if "counter" in entry]
        return {counter["name"]: counter for counter in counters}


class Lab:
    """Every command starts in the `folder`."""

    def __init__(self, folder):
        self.folder, self.machines = folder, []
        self.internet = Machine(self, "internet", ["unshare", "--map-root-user"])
        self.internet.sh("ip link add backbone up type bridge")

    def machine(self, name):
        return Machine(self, name, [*self.internet.enter, "unshare"])

    def public(self, name, address):
        machine = self.machine(name)
        machine.plug_into(self.internet, name)
        self.internet.sh(f"ip link set {name} master backbone")
        machine.take_address(address)
        return machine

    def behind_nat(self, name, address):
        """A machine, whose `carrier` has the public address."""
        carrier, machine = self.public(f"{name}-nat", address), self.machine(name)
        machine.plug_into(carrier, "radio")
        carrier.sh("ip address add 203.0.113.1/24 dev radio; echo 1 > /proc/sys/net/ipv4/ip_forward")
        carrier.run("nft", "--file", "-", text=CARRIER)
        machine.sh("ip address add 203.0.113.2/24 dev eth0; ip route add default via 203.0.113.1")
        machine.carrier = carrier
        return machine

    def close(self):
        for machine in reversed(self.machines):
            machine.switch_off()
            machine.holder.communicate()
