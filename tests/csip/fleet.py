"""A small fleet on this machine whose two devices speak IEEE 2030.5: an inverter, and a battery at the next bus."""

import contextlib
import datetime
import hashlib
import http.client
import ipaddress
import json
import re
import socket
import ssl
import subprocess
import time

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

SOLAR, BATTERY = 0, 1
FALLBACK_W = 3000


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def wait_for(find, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while not (found := find()):
        assert time.monotonic() < deadline, "it did not come about in time"
        time.sleep(0.2)
    return found


class Authority:
    """Issues certificates. Those of devices have the standard's critical policy, which few TLS libraries know."""

    def __init__(self, folder):
        self.path, self.key = folder / "authority.pem", ec.generate_private_key(ec.SECP256R1())
        self.sign(self.path, self.key, [x509.BasicConstraints(ca=True, path_length=None)])

    def sign(self, path, key, extensions):
        issuer, subject = (x509.Name.from_rfc4514_string(f"CN={file.stem}") for file in (self.path, path))
        now, day = datetime.datetime.now(datetime.timezone.utc), datetime.timedelta(days=1)
        draft = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number(), now - day, now + day)
        for extension in extensions:
            draft = draft.add_extension(extension, critical=True)
        certificate = draft.sign(self.key, hashes.SHA256())
        path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))
        return hashlib.sha256(certificate.public_bytes(serialization.Encoding.DER)).hexdigest()[:40].upper()

    def issue(self, path):
        """Writes a certificate, with its key beside it, and returns its LFDI."""
        key = ec.generate_private_key(ec.SECP256R1())
        path.with_suffix(".key").write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
        policy = x509.PolicyInformation(x509.ObjectIdentifier("1.3.6.1.4.1.40732.1.1"), None)
        return self.sign(path, key, [x509.CertificatePolicies([policy]), x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])])


class Fleet(contextlib.ExitStack):
    """Its last host is the home of both devices. Whichever host runs them listens at `url`."""

    def __init__(self, program, folder, has_standbys, control=""):
        super().__init__()
        self.program, self.folder, self.authority, self.port = program, folder, Authority(folder), free_port()
        self.url = f"https://127.0.0.1:{self.port}"
        self.lfdis = [self.authority.issue(folder / f"device-{device}.pem") for device in (SOLAR, BATTERY)]
        self.hosts = {f"127.0.0.{n + 1}:{free_port()}": buses for n, buses in enumerate(["0 1", "2 3", "4 5"] if has_standbys else [""])}
        (folder / "case").mkdir()
        self.write("hosts.txt", *(f"{host} {buses}" for host, buses in self.hosts.items()))
        self.write("case/buses.csv", "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu", "0,,,,,1.03,1.03", *(f"{n + 1},{n},1,0.3,,0.9,1.05" for n in range(5)))
        self.write("case/devices.csv", "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,fallback_kw,control",
                   f"0,5,solar,10,,-15,5000,9000,{FALLBACK_W / 1000},{control}", f"1,4,battery,5,,60,30000,30000,,{control}")
        self.write("case/sessions.csv", "session,energy_price,loss_price", "1,60,120")
        self.write_forecast("case/forecast.csv", 1, 9)
        rows = (f"{device},{5 - device},csip,{lfdi.lower()},127.0.0.1:{self.port},,30,2" for device, lfdi in enumerate(self.lfdis))
        self.write("register.csv", "device,bus,driver,serial,address,unit,revert_s,write_delay_s", *rows)
        self.run("provision", "case", "--hosts", "hosts.txt", "--register", "register.csv", "--links", "lan", *(["--failover"] if has_standbys else []))
        self.bundles = sorted(file.parent for file in folder.glob("bundles/*/node.toml"))
        for bundle in self.bundles:
            self.authority.issue(bundle / "csip.pem")
        self.nodes = [self.start(bundle.name, program.with_name("feederwided"), "run", bundle) for bundle in self.bundles]

    def write(self, name, *lines):
        (self.folder / name).write_text("\n".join(lines) + "\n")

    def write_forecast(self, name, session, sun_kw):
        rows = ["3,,1,0.2,,", f"5,0,{sun_kw},0,0,{sun_kw}", "4,1,0,0,-4,4"]
        self.write(name, "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw", *(f"{session},{row}" for row in rows))

    def run(self, *words, check=True):
        subprocess.run([self.program, *map(str, words)], cwd=self.folder, check=check)

    def start(self, name, *words, env=None):
        """Starts a process, which is killed with the fleet."""
        with open(self.folder / f"{name}.log", "a") as log:
            process = self.enter_context(subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log, env=env))
        self.callback(process.kill)
        return process

    def publish(self, session, sun_kw):
        self.write_forecast("next.csv", session, sun_kw)
        self.run("publish", "bundles", "next.csv", "--session", session, "--energy-price", 60, "--loss-price", 120)

    def status(self, show):
        """The rows of all the nodes that answer."""
        words = [self.program.with_name("feederwided"), "status", *self.hosts, "--show", show, "--format", "json"]
        return json.loads(subprocess.run(words, cwd=self.folder, capture_output=True).stdout or "[]")

    def wait_until_serving(self):
        wait_for(lambda: sum("has not fetched" in str(device["problem"]) for device in self.status("devices")) == 2)

    def path_of(self, device):
        return re.search(r"/edev/\d+", self.ask(f"device-{device}", "GET", "/dcap")[1])[0]

    def connect(self, name, ciphers="ECDHE-ECDSA-AES128-CCM8"):
        """As the client whose certificate has this name."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.authority.path)
        context.set_ciphers(f"{ciphers}:@SECLEVEL=0")
        if name:
            context.load_cert_chain(self.folder / f"{name}.pem", self.folder / f"{name}.key")
        return http.client.HTTPSConnection("127.0.0.1", self.port, context=context)

    def ask(self, name, method, path, body=None, **options):
        """The status and the body of the answer to that client."""
        with contextlib.closing(self.connect(name, **options)) as connection:
            connection.request(method, path, body)
            answer = connection.getresponse()
            return answer.status, answer.read().decode()
