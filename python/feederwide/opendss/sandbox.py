"""A process in which OpenDSS can do no harm.

A circuit's file is a program: `export` writes to any path, and `usermodel=` loads any library. Abbreviations, variables and
redirects would defeat a filter on its text, and its names end up in our own commands. So all work with an engine is done in
a child that the kernel confines. Seccomp keeps it from loading or starting code, and from having another process or machine do so.
Landlock keeps it from writing outside one folder. On a kernel without Landlock, seccomp keeps it from writing at all.
"""

import ctypes
import gc
import os
import pickle
import platform
import re
import signal
import socket
import struct
import sys
import warnings
from contextlib import suppress
from tempfile import TemporaryDirectory

from .._errors import InputError
from .answers import Reader, Writer

# Gains circuits that need a library or write reports, and systems that cannot confine the engine. That has no measured figure.
# Off since a circuit's file can then run code and overwrite files. Set it only for files that you trust. See
# journal/bugs/a-circuits-file-could-run-code-and-overwrite-files.md.
TRUST = "FEEDERWIDE_TRUST_CIRCUITS"
ADVICE = f"If you trust the file, set the environment variable {TRUST}=1"

# For each machine, its AUDIT_ARCH, and the numbers of its system calls.
MACHINES = {
    "x86_64": (0xC000003E, {"mmap": 9, "execve": 59, "execveat": 322, "truncate": 76, "open": 2, "openat": 257, "openat2": 437, "creat": 85,
                            "rename": 82, "renameat": 264, "renameat2": 316, "mkdir": 83, "mkdirat": 258, "rmdir": 84, "unlink": 87, "unlinkat": 263,
                            "socket": 41, "ptrace": 101, "process_vm_writev": 311, "io_uring_setup": 425}),
    "aarch64": (0xC00000B7, {"mmap": 222, "execve": 221, "execveat": 281, "truncate": 45, "openat": 56, "openat2": 437,
                             "renameat": 38, "renameat2": 276, "mkdirat": 34, "unlinkat": 35,
                             "socket": 198, "ptrace": 117, "process_vm_writev": 271, "io_uring_setup": 425}),
}
ALWAYS_FILTERED = ("mmap", "execve", "execveat", "truncate", "socket", "ptrace", "process_vm_writev", "io_uring_setup")
PROT_EXEC, OPEN_TO_WRITE = 4, 0o1103
# These calls are refused only if this argument has one of these bits.
CONDITIONS = {"mmap": (2, PROT_EXEC), "open": (1, OPEN_TO_WRITE), "openat": (2, OPEN_TO_WRITE)}
PR_SET_PDEATHSIG, PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 1, 22, 38, 2
LOAD, IF_EQUAL, IF_ANY_BIT, RETURN = 0x20, 0x15, 0x45, 0x06
ALLOW, ACCESS_DENIED = (RETURN, 0, 0, 0x7FFF0000), (RETURN, 0, 0, 0x50000 + 13)
LANDLOCK_CREATE_RULESET, LANDLOCK_ADD_RULE, LANDLOCK_RESTRICT_SELF, LANDLOCK_RULE_PATH_BENEATH = 444, 445, 446, 1
# Writing to a file, and making or removing anything.
LANDLOCK_WRITING = 0x1FF2


def confined(work):
    """What `work` returns or raises in a child process. It is given the only folder that it may write in."""
    with TemporaryDirectory(prefix="feederwide-", ignore_cleanup_errors=True) as folder:
        if os.environ.get(TRUST) == "1":
            return work(folder)
        if sys.platform != "linux" or platform.machine() not in MACHINES:
            raise unconfined(f"that needs Linux on {' or '.join(MACHINES)}")
        reading, writing = (end.detach() for end in socket.socketpair())  # a circuit could open a pipe, through /proc
        with open(reading, "rb") as answers:
            with open(writing, "wb") as answer:
                if not (child := fork()):
                    serve(work, folder, answer)
            try:
                result, error = Reader(answers).load()
            except (EOFError, pickle.UnpicklingError) as cause:
                raise InputError(None, None, "OpenDSS crashed on this circuit") from cause
            finally:
                with suppress(ProcessLookupError, ChildProcessError):  # if the caller ignores SIGCHLD
                    os.kill(child, signal.SIGKILL)
                    os.waitpid(child, 0)
    if error:
        raise error
    return result


def fork():
    """A new interpreter would take a second for each use. The child needs none of the other threads, which Python warns of."""
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", DeprecationWarning)
        return os.fork()


def serve(work, folder, answer):
    """The child's whole life. It must finalise none of its parent's objects, and keeps none of its descriptors."""
    try:
        gc.freeze()
        os.closerange(3, answer.fileno())
        os.closerange(answer.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        try:
            confine(folder)
            outcome = work(folder), None
        except Exception as error:
            outcome = None, error
        Writer(answer).dump(outcome)
        answer.flush()
    finally:
        os._exit(0)


def explained(error):
    """The text of an error of the engine's, and what to do if the sandbox seems to have caused it."""
    rules = f"A circuit may load no library, and write only in a temporary folder. Remove such commands, as `export` and `show`. {ADVICE}"
    return f"{error}\n{rules}" if re.search("denied|not loaded|creat", str(error), re.IGNORECASE) else str(error)


def unconfined(why):
    return InputError(None, None, f"a circuit's file can run code and overwrite files, and this system cannot confine it: {why}. {ADVICE}")


def confine(folder):
    machine, calls = MACHINES[platform.machine()]
    try:
        call("prctl", PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
        call("prctl", PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
        if has_landlock():
            write_only_in(folder)
            calls = {name: calls[name] for name in ALWAYS_FILTERED}
        refuse(machine, calls)
    except OSError as error:
        raise unconfined(error) from None


def has_landlock():
    try:
        return call("syscall", LANDLOCK_CREATE_RULESET, 0, 0, 1) > 0  # asks for its version
    except OSError:
        return False


def write_only_in(folder):
    rules, place = call("syscall", LANDLOCK_CREATE_RULESET, struct.pack("=Q", LANDLOCK_WRITING), 8, 0), os.open(folder, os.O_PATH)
    try:
        call("syscall", LANDLOCK_ADD_RULE, rules, LANDLOCK_RULE_PATH_BENEATH, struct.pack("=Qi", LANDLOCK_WRITING, place), 0)
        call("syscall", LANDLOCK_RESTRICT_SELF, rules, 0)
    finally:
        os.close(rules)
        os.close(place)


def refuse(machine, calls):
    """Installs a filter. Its input has the call's number at byte 0, the machine at 4, and the arguments from 16 on."""
    program = [(LOAD, 0, 0, 4), (IF_EQUAL, 1, 0, machine), ACCESS_DENIED, (LOAD, 0, 0, 0)]
    for name, number in calls.items():
        verdict = [ACCESS_DENIED]
        if name in CONDITIONS:
            argument, bits = CONDITIONS[name]
            verdict = [(LOAD, 0, 0, 16 + 8 * argument), (IF_ANY_BIT, 0, 1, bits), ACCESS_DENIED, ALLOW]
        program += [(IF_EQUAL, 0, len(verdict), number), *verdict]
    program.append(ALLOW)
    code = ctypes.create_string_buffer(b"".join(struct.pack("=HBBI", *instruction) for instruction in program))
    call("prctl", PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", len(program), ctypes.addressof(code)), 0, 0)


def call(function, *arguments):
    result = getattr(ctypes.CDLL(None, use_errno=True), function)(*(ctypes.c_long(one) if isinstance(one, int) else one for one in arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
