"""Holds a running node to the OpenAPI description that it serves, and has Prometheus's own client read its metrics.

Usage: conformance.py ADDRESS TOKEN FORECAST, where the node has applied that forecast, and then the same three for a node
that has no other clock to compare its own with, and for one that has standbys.
"""

import http.client
import json
import sys
import time
import zlib

import jsonschema
import openapi_spec_validator
import yaml
from prometheus_client.openmetrics.parser import text_string_to_metric_families

address, token, forecast, lone_address, lone_token, lone_forecast, covered_address, covered_token, _ = sys.argv[1:]


def send(method, url, body=None, headers=None, to=address):
    connection = http.client.HTTPConnection(to)
    connection.request(method, url, body, headers or {})
    answer = connection.getresponse()
    return str(answer.status), answer.headers.get_content_type(), answer.read().decode()


def closed(schema):
    """Clients must allow for new fields, but here a field that is not described is an error."""
    if isinstance(schema, list):
        return [closed(item) for item in schema]
    if not isinstance(schema, dict):
        return schema
    return {key: closed(value) for key, value in schema.items()} | (
        {"additionalProperties": False} if "properties" in schema else {}
    )


def check_json(text, content):
    jsonschema.validate(json.loads(text), closed({**content["schema"], "components": spec["components"]}))


def expect(status, method, path, url=None, body=None, headers=None, to=address):
    got, kind, text = send(method.upper(), url or path, body, headers, to)
    assert got == status, f"{url or path} gave {got}, not {status}: {text}"
    described = spec["paths"][path][method]["responses"][status]
    if "$ref" in described:
        described = spec["components"]["responses"][described["$ref"].split("/")[-1]]
    content = described["content"][kind]
    if kind == "application/json":
        check_json(text, content)
    untried.discard((status, method, path))
    return text


def post(status, body, kind="application/json", credential=token, path="/v1/forecasts", to=address):
    return expect(status, "post", path, body=body, to=to,
                  headers={"Content-Type": kind, "Authorization": f"Bearer {credential}"})


def expect_stream(status, path, headers):
    """It never ends, so only its first line is read."""
    connection = http.client.HTTPConnection(address, timeout=30)
    connection.request("GET", path, headers=headers)
    answer = connection.getresponse()
    assert str(answer.status) == status, f"{path} gave {answer.status}, not {status}"
    if status == "200":
        assert answer.headers.get_content_type() in spec["paths"][path]["get"]["responses"][status]["content"]
        unpacker, text = zlib.decompressobj(16 + zlib.MAX_WBITS), b""
        while b"\n" not in text and (packed := answer.read1()):
            text += unpacker.decompress(packed)
        assert isinstance(json.loads(text.splitlines()[0]), dict)
    connection.close()
    untried.discard((status, "get", path))


spec = yaml.safe_load(send("GET", "/v1/openapi.yaml")[2])
openapi_spec_validator.validate(spec)
untried = {(status, method, path) for path, methods in spec["paths"].items() for method, operation in methods.items()
           for status in operation["responses"] if status != "default"}

check_json(forecast, spec["paths"]["/v1/forecasts"]["post"]["requestBody"]["content"]["application/json"])
post("200", forecast)
post("400", "bus,p_kw", kind="text/csv")
post("401", forecast, credential="wrong")
post("409", json.dumps({**json.loads(forecast), "energy_price": 1234}))
post("413", " " * 50_000)
post("415", forecast, kind="text/plain")
post("422", "{}")
early = json.dumps({**json.loads(lone_forecast), "issued_unix_s": time.time() + 3600})
assert "the clocks have yet to be compared" in post("503", early, credential=lone_token, to=lone_address)
ahead = json.dumps({key: value for key, value in json.loads(forecast).items() if "price" not in key} | {"session": 2})
provisional = "/v1/provisional-forecasts"
check_json(ahead, spec["paths"][provisional]["post"]["requestBody"]["content"]["application/json"])
post("200", ahead, path=provisional)
reader = {"Authorization": f"Bearer {token}"}
expect("200", "get", "/v1/buses")
for status, bus in [("200", 1), ("400", "one"), ("404", 999)]:
    expect(status, "get", "/v1/buses/{bus}", f"/v1/buses/{bus}", headers=reader)
for path in ["/v1/status", "/v1/buses", "/v1/history.csv", "/v1/openapi.yaml"]:
    expect("200", "get", path, headers=reader)
samples = [sample for family in text_string_to_metric_families(expect("200", "get", "/metrics", headers=reader)) for sample in family.samples]
orders = [{"number": number, "action": "cap_export", "kw": 5} for number in range(9)]
check_json(json.dumps({"orders": orders}), spec["paths"]["/v1/orders"]["post"]["requestBody"]["content"]["application/json"])
post("200", json.dumps({"orders": orders[:8]}), path="/v1/orders")
post("409", json.dumps({"orders": orders}), path="/v1/orders")
expect("401", "get", "/v1/orders")
for path in ["/v1/orders", "/v1/buses", "/v1/account.csv"]:
    expect("200", "get", path, headers=reader)
expect("200", "get", "/v1/briefing", "/v1/briefing?issued_unix_ms=1", headers=reader)
post("200", "", path="/v1/drain", credential=covered_token, to=covered_address)
expect("200", "delete", "/v1/drain", headers=reader)
expect_stream("200", "/v1/summaries", reader)
expect_stream("401", "/v1/summaries", {})
assert not untried, f"described, but never seen: {untried}"

# The metrics have a series for every variant, which shows whether the description has them all.
for label, name in [("phase", "Phase"), ("cause", "Cause"), ("state", "DeviceState"), ("kind", "EventKind")]:
    variants = {sample.labels[label] for sample in samples if label in sample.labels}
    assert variants == set(spec["components"]["schemas"][name]["enum"]), f"{name}: {variants}"
