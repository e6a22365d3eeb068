"""Real nodes on addresses as carriers give them: behind NAT, changing, and in either family. See docs/operate/mobile-networks.md."""

import base64
import hashlib
import hmac
import json
import re
import subprocess
import sys
import time

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from mobile_lab import TUNNEL, Lab, obstacle, wait_until

RELAYS = ["192.0.2.1", "192.0.2.2"]
TRUST = ["--trust", "relays/trusted.pem"]


@pytest.fixture
def lab(tmp_path):
    if why := obstacle():
        pytest.skip(why)
    made = Lab(tmp_path)
    yield made
    made.close()


class Fleet:
    def __init__(self, lab, program, hosts, *options):
        self.lab, self.program, self.hosts, self.nodes = lab, program, hosts, {}
        (lab.folder / "list").write_text("\n".join(host.name for host in hosts))
        lab.internet.run(program, "generate", "case", "--buses", 10 * len(hosts), "--depth", 5, "--sessions", 1)
        lab.internet.run(program, "provision", "case", "--hosts", "list", "--links", "lan", "--whole-network", *options)

    def start(self, *hosts):
        for host in hosts:
            self.nodes[host] = host.start(self.program, "node", f"bundles/{host.name}")

    def ask(self, host, path, *options):
        """On the host itself, so that only the links are under test."""
        bundle = self.lab.folder / "bundles" / host.name
        scheme, token = "https" if (bundle / "key.pem").exists() else "http", (bundle / "token").read_text().strip()
        answer = host.run("curl", "-sk", "--noproxy", "*", "--oauth2-bearer", token, f"{scheme}://127.0.0.1:7400{path}", *options, check=False)
        return json.loads(answer.stdout or "null")

    def wait_until_ready(self):
        wait_until("all are ready", lambda: all((self.ask(host, "/v1/status") or {}).get("ready") for host in self.hosts))

    def run_session(self, number):
        self.wait_until_ready()
        issued = time.time()
        for host in self.hosts:
            forecast = json.loads((self.lab.folder / "bundles" / host.name / "forecasts.jsonl").read_text())
            self.ask(host, "/v1/forecasts", "--json", json.dumps({**forecast, "session": number, "issued_unix_s": issued}))
        buses = lambda: [bus for host in self.hosts for bus in self.ask(host, "/v1/buses")]  # noqa: E731
        wait_until("all apply", lambda: all((bus.get("applied") or {}).get("session") == number for bus in buses()))

    def publish(self, number):
        table = re.sub(r"(?m)^1,", f"{number},", (self.lab.folder / "case/forecast.csv").read_text())
        (self.lab.folder / "next.csv").write_text(table)
        prices = ["--energy-price", 80, "--loss-price", 50]
        return [self.program, "publish", "bundles", "next.csv", "--session", number, *prices, *TRUST, "--outcome"]


def test_hosts_with_only_ipv6_commit_and_a_name_is_followed_to_its_new_address(lab, program):
    ash, elm = lab.public("ash", "2001:db8::1"), lab.public("elm", "2001:db8::2")
    ash.names.write_text("2001:db8::2 elm\n")
    fleet = Fleet(lab, program, [ash, elm])
    fleet.start(ash, elm)
    fleet.run_session(1)
    # It cannot look its neighbour up, so it has to be found.
    fleet.nodes[elm].kill()
    fleet.nodes[elm].wait()
    elm.take_address("2001:db8::3")
    ash.names.write_text("2001:db8::3 elm\n")
    fleet.start(elm)
    fleet.run_session(2)


def test_a_host_behind_nat_needs_no_relay_to_reach_an_open_one(lab, program):
    ash, elm = lab.public("ash", "192.0.2.11"), lab.behind_nat("elm", "192.0.2.12")
    elm.names.write_text("192.0.2.11 ash\n")
    fleet = Fleet(lab, program, [ash, elm])
    fleet.start(ash, elm)
    fleet.run_session(1)
    elm.carrier.take_address("192.0.2.112")
    fleet.run_session(2)


def start_relay(lab, number):
    relay = lab.public(f"relay-{number}", RELAYS[number - 1])
    relay.open_tunnels(f"relays/relay-{number}/wireguard.conf")
    relay.start("turnserver", "-c", f"relays/relay-{number}/turnserver.conf", "--pidfile=", "--db", "/run/turn.db", "--relay-threads", 1)
    return relay


def hidden_fleet(lab, program, names):
    """Each host is behind a NAT of its own, and so is the operator. No relay runs yet."""
    hosts = [lab.behind_nat(name, f"192.0.2.{last}") for last, name in enumerate(names, 11)]
    fleet, operator = Fleet(lab, program, hosts, "--failover"), lab.behind_nat("desk", "192.0.2.10")
    operator.run(program, "relays", "bundles", *RELAYS)
    operator.names.write_text((lab.folder / "relays/hosts").read_text())
    return fleet, operator


def open_all_tunnels(fleet, operator):
    operator.open_tunnels("relays/operator-1.conf")
    for host in fleet.hosts:
        host.open_tunnels(f"bundles/{host.name}/wireguard.conf")


def has_shaken_hands(relay, peers):
    return sum(line.split()[1] != "0" for line in relay.sh(f"wg show {TUNNEL} latest-handshakes").splitlines()) == peers


def wait_until_the_tunnels_are_spared(host):
    """Until 20 datagrams in a row have taken the cheaper way."""
    start = host.carrier.carried()

    def is_so():
        nonlocal start
        now = host.carrier.carried()
        start = start if now["tunnel"] == start["tunnel"] else now
        return now["turn"]["packets"] >= start["turn"]["packets"] + 20

    wait_until("the links go through the TURN server", is_so)


# These two stand in for ssh, whose server cannot run without privileges.
LOGIN = """
import os, socket, sys
line = socket.create_connection((os.environ["HOST"], 22), timeout=5)
line.settimeout(None); line.sendall(sys.stdin.buffer.read()); line.shutdown(socket.SHUT_WR); sys.exit(line.recv(1)[0])
"""
LOGIN_SERVER = """
import socket, subprocess, sys
server = socket.create_server(("", 22))
while line := server.accept()[0]:
    line.send(bytes([subprocess.run(sys.argv[1:], input=line.makefile("rb").read()).returncode]))
"""


def test_a_fleet_behind_nat_outlives_a_relay_and_a_new_mapping(lab, program):
    fleet, operator = hidden_fleet(lab, program, ["ash", "elm", "oak"])
    (ash, elm, oak), first = fleet.hosts, start_relay(lab, 1)
    open_all_tunnels(fleet, operator)
    fleet.start(ash, elm, oak)
    fleet.wait_until_ready()
    operator.run(*fleet.publish(1))
    wait_until_the_tunnels_are_spared(ash)

    # All the links are at the first relay, and the session waits for one host's forecast.
    second = start_relay(lab, 2)
    wait_until("all have a tunnel to the second", lambda: has_shaken_hands(second, 4))
    oak.sh("nft 'add table wait; add chain wait input { type filter hook input priority 0; }; add rule wait input iifname != lo tcp dport 7400 drop'")
    publisher = operator.start(*fleet.publish(2))
    wait_until("it has begun", lambda: any(bus["session"] == 2 for bus in fleet.ask(ash, "/v1/buses")))
    first.switch_off()
    oak.sh("nft delete table wait")
    assert publisher.wait() == 0, operator.log()

    wait_until_the_tunnels_are_spared(elm)
    elm.carrier.take_address("192.0.2.112")
    operator.run(*fleet.publish(3))
    wait_until_the_tunnels_are_spared(elm)

    status = operator.run(program, "status", "ash", "elm", "oak", *TRUST, "--show", "buses", "--format", "json", check=False)
    assert len(json.loads(status.stdout)) == 30, status.stderr
    operator.start(program, "watch", "case", "--bundles", "bundles", *TRUST)
    view = lambda: operator.run("curl", "-s", "--noproxy", "*", "http://127.0.0.1:7380/view.json", check=False).stdout  # noqa: E731
    wait_until("the live view has every bus", lambda: '"applied":30' in view())
    operator.start(program, "order", "cap", "bundles", "--percent", 50, *TRUST)
    wait_until("all have the order", lambda: all(fleet.ask(host, "/v1/orders").get("kept") for host in fleet.hosts))

    (lab.folder / "login.py").write_text(LOGIN)
    for host in fleet.hosts:
        host.start(sys.executable, "-c", LOGIN_SERVER, program, "install", f"bundles/{host.name}", "--reload", f"kill -HUP {fleet.nodes[host].pid}")
    operator.run(program, "deliver", "bundles", "--login", f"{sys.executable} login.py", "--wait-s", 60)
    at_elm = re.findall(r"(\S+) elm", operator.names.read_text())[1]
    assert ash.run("curl", "-sk", "--noproxy", "*", "--connect-timeout", 1, f"https://{at_elm}:7400/v1/status", check=False).returncode == 28


def test_a_second_run_keeps_every_key_and_changes_only_what_it_must(program, command, tmp_path):
    def run(*words):
        return command(*words, cwd=tmp_path)

    def files():
        return {str(path.relative_to(tmp_path)): path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    (tmp_path / "list").write_text("ash\nelm\nelm:7401\n")
    run("generate", "case", "--buses", "30", "--depth", "5", "--sessions", "1")
    run("provision", "case", "--hosts", "list")
    with open(tmp_path / "bundles/ash/node.toml", "a") as settings:
        settings.write("# the operator's remark\n")
    assert run("relays", "bundles", *RELAYS).endswith("ash elm elm-7401\n")
    first = files()
    assert first["bundles/elm/wireguard.conf"] == first["bundles/elm-7401/wireguard.conf"] and b"remark" in first["bundles/ash/node.toml"]
    assert "is valid" in run("validate", "bundles/ash")
    for bad, why in [(["a", "a:9"], "repeated"), (["a", "--network", "10.0.0.0/24"], "too small"), (list("abcde"), "at most 4"), (["a:65535"], "next port")]:
        refusal = subprocess.run([program, "relays", "bundles", *bad], cwd=tmp_path, capture_output=True, text=True)
        assert refusal.returncode == 2 and why in refusal.stderr
    assert "No bundle has changed" in run("relays", "bundles", *RELAYS) and files() == first

    (tmp_path / "bundles/ash/wireguard.conf").unlink()
    run("relays", "bundles", *RELAYS)
    changed = {name for name, text in files().items() if text != first[name]}
    assert changed == {"bundles/ash/wireguard.conf", "relays/relay-1/wireguard.conf", "relays/relay-2/wireguard.conf"}


def initiation(private_key, public_key, unix_s):
    """The first message of WireGuard's handshake, from a peer with this clock."""

    def digest(*parts):
        return hashlib.blake2s(b"".join(parts)).digest()

    def derive(chain, material):
        secret = hmac.digest(chain, material, "blake2s")
        first = hmac.digest(secret, b"\1", "blake2s")
        return first, hmac.digest(secret, first + b"\2", "blake2s")

    own, ephemeral, chain = X25519PrivateKey.from_private_bytes(private_key), X25519PrivateKey.generate(), digest(b"Noise_IKpsk2_25519_ChaChaPoly_BLAKE2s")
    shown = ephemeral.public_key().public_bytes_raw()
    transcript = digest(digest(digest(chain, b"WireGuard v1 zx2c4 Jason@zx2c4.com"), public_key), shown)
    message, (chain, _) = b"\1\0\0\0" + bytes(4) + shown, derive(chain, shown)
    for key, text in ((ephemeral, own.public_key().public_bytes_raw()), (own, (2**62 + unix_s).to_bytes(8, "big") + bytes(4))):
        chain, sealing = derive(chain, key.exchange(X25519PublicKey.from_public_bytes(public_key)))
        sealed = ChaCha20Poly1305(sealing).encrypt(bytes(12), text, transcript)
        message, transcript = message + sealed, digest(transcript, sealed)
    return message + hashlib.blake2s(message, key=digest(b"mac1----", public_key), digest_size=16).digest() + bytes(16)


def test_a_relay_admits_a_host_that_comes_back_in_1970(lab, program):
    ash = lab.behind_nat("ash", "192.0.2.11")
    Fleet(lab, program, [ash])
    ash.run(program, "relays", "bundles", RELAYS[0])
    settings = lab.folder / "relays/relay-1/wireguard.conf"
    relay = start_relay(lab, 1)
    ash.open_tunnels("bundles/ash/wireguard.conf")
    wait_until("it has a tunnel", lambda: has_shaken_hands(relay, 1))
    ash.sh(f"ip link delete {TUNNEL}")
    keys = [base64.b64decode(key) for key in re.findall(r"Key = (\S+)", (lab.folder / "bundles/ash/wireguard.conf").read_text())]
    call = f"import socket, sys; s = socket.socket(type=socket.SOCK_DGRAM); s.settimeout(1); s.sendto(bytes.fromhex(sys.argv[1]), ('{RELAYS[0]}', 51820))"
    is_answered = lambda: ash.run(sys.executable, "-c", f"{call}; s.recv(99)", initiation(*keys, 600).hex(), check=False).returncode == 0  # noqa: E731
    assert not is_answered()
    # The relay's own loop, but for its three minutes.
    loop = re.search(r"PostUp = (while .*) &$", settings.read_text(), re.MULTILINE)[1]
    relay.start("bash", "-c", loop.replace("%i", TUNNEL).replace("sleep 20", "sleep 1").replace("> 180", "> 0"))
    wait_until("it is answered", is_answered)
