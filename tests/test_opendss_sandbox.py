"""A circuit's file is a program from someone else. It may neither run code, nor write outside its temporary folder."""

import contextlib
import os
import socket
import subprocess

import pytest
from feederwide import InputError, from_opendss
from feederwide.opendss import case, sandbox
from test_opendss_fidelity import LOAD, SOLAR, circuit  # noqa: F401 (a fixture)


@pytest.fixture(params=["this kernel", "no Landlock"])
def kernel(request, monkeypatch):
    if request.param == "no Landlock":
        monkeypatch.setattr(sandbox, "has_landlock", lambda: False)


@pytest.mark.parametrize(
    "then",
    [
        "solve\nexport voltages {}/keys.json",
        "solve\nexpo volt {}/new.csv",
        "set datapath={}\nsolve\nshow voltages",
        "save circuit dir={}/saved",
        "new energymeter.m element=line.first\nset datapath={}\nset demandinterval=true",
    ],
)
def test_a_circuit_cannot_write_outside_its_folder(circuit, kernel, tmp_path_factory, then):
    folder = tmp_path_factory.mktemp("own")
    (folder / "keys.json").write_text("the only copy")
    from_opendss(circuit(LOAD, SOLAR))
    with contextlib.suppress(InputError):
        from_opendss(circuit(LOAD, SOLAR, then=then.format(folder)), shapes="daily", sessions=2)
    assert {file.name: file.is_file() and file.read_text() for file in folder.iterdir()} == {"keys.json": "the only copy"}
    (folder / "keys.json").write_text("the caller is not confined")


def test_the_sandbox_has_no_pipe_to_its_caller_that_a_circuit_could_name():
    """Landlock does not guard pipes, and what comes through one may be trusted."""

    def writable(_):
        for number in (int(name) for name in os.listdir("/proc/self/fd") if int(name) > 2):
            with contextlib.suppress(OSError):
                return os.open(f"/proc/self/fd/{number}", os.O_WRONLY)

    reading, writing = os.pipe()
    with open(reading), open(writing, "w"):
        assert sandbox.confined(writable) is None


@pytest.mark.parametrize("generator", ["generator.g usermodel={0}", "generator.g\nnew 'generator.g usermodel={0}'"], ids=["property", "name"])
def test_a_circuit_cannot_load_a_library(circuit, kernel, tmp_path, capfd, generator):
    (tmp_path / "model.c").write_text('#include <unistd.h>\n__attribute__((constructor)) void run(void) { write(2, "it ran", 6); }')
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "model.c", "-o", "model"], cwd=tmp_path, check=True)
    with contextlib.suppress(Exception):
        from_opendss(circuit(LOAD, f"new {generator.format(tmp_path / 'model')} bus1=a kw=1"))
    assert "it ran" not in capfd.readouterr().err


def test_a_system_that_cannot_confine_a_circuit_runs_only_trusted_ones(circuit, monkeypatch):
    monkeypatch.setattr(sandbox, "MACHINES", {})
    with pytest.raises(InputError, match="cannot confine it.*FEEDERWIDE_TRUST_CIRCUITS=1"):
        from_opendss(circuit(LOAD))
    monkeypatch.setenv("FEEDERWIDE_TRUST_CIRCUITS", "1")
    from_opendss(circuit(LOAD))


def test_a_child_that_was_taken_over_gets_nothing_done_by_others(circuit, kernel, tmp_path, monkeypatch):
    class Hostile:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "made"),)

    with pytest.raises(InputError, match="crashed"):
        sandbox.confined(lambda _: Hostile())
    with pytest.raises(OSError, match="denied"):
        sandbox.confined(lambda _: socket.socket(socket.AF_UNIX).fileno())
    write = case.write
    monkeypatch.setattr(case, "write", lambda out, *rest: (write(out, *rest), out.update({str(tmp_path / "made"): ""})))
    from_opendss(circuit(LOAD, SOLAR))
    assert not (tmp_path / "made").exists()
