"""Sessions that follow a circuit's loadshapes, or the user's profiles.

For loadshapes the engine solves each session's hour, so its own rules for them apply.
"""

import numpy as np

from .._errors import InputError, UnsupportedElement
from .._fidelity import compared_sessions
from .._series import Changes
from .._tables import LEAST_KVA
from .case import snapshot
from .circuit import consumption, some, with_circuit
from .customers import solar_kw
from .network import read_source
from .own_powers import own_kva

# For each profile, what turns its values into the power that a customer draws.
PROFILES = {("load", "kw"): 1, ("load", "kvar"): 1j, ("pvsystem", "kw"): -1, ("generator", "kw"): -1, ("storage", "kw"): -1}
# The share by which the source's voltage may differ from the snapshot's: a tenth of a commit's tolerance.
STEADY = 1e-4


def powers_in_sessions(imported, master, load_scale, mode, profiles, window, mismatches):
    """What each customer draws or prefers to in each session, by its name in lower case. A profile overrides a loadshape.

    Also what each device injects by itself, by its name, and OpenDSS's power flows of some sessions unless there are profiles.
    """
    customers, solved = imported.customers, {1: imported.snapshot}
    devices = [customer for customer in customers if customer.device]
    drawn = {customer.name.lower(): np.full(len(window.hours), own_power(customer)) for customer in customers}
    injected = {device.name.lower(): np.full(len(window.hours), device.device["injected"]) for device in devices}
    if mode:
        shaped = [customer for customer in customers if not (is_battery(customer) and "p" in customer.device["ordered"])]
        powers, injections, moves, solved = with_circuit(master, load_scale, lambda circuit: follow_shapes(circuit, mode, window.hours, shaped, devices))
        drawn |= {customer.name.lower(): power for customer, power in zip(shaped, powers.T)}
        injected = dict(zip(injected, injections.T))
        if moves.max() > STEADY:
            problem = f"Vsource.source follows a loadshape, by {moves.max():.2%} at hour {window.hours[moves.argmax()]:g}, but a case has one voltage at its source"
            mismatches.add("Vsource.source", f"{problem}. Set its `pu`, and remove the shape")
    varied = {f"load.{element}".lower() for element in (profiles or {}).get(("load", "kvar"), [])}
    for load in (customer for customer in customers if customer.name.lower() in varied and customer.model.fixed_kvar is not None):
        raise UnsupportedElement(f"{load.name} has model 6 or 7, whose kvar is fixed and cannot follow a profile")
    for key, frame in (profiles or {}).items():
        follow_profile(drawn, key, window.of_profile(key, frame) * (load_scale if key[0] == "load" else 1))
        injected |= {f"{key[0]}.{element}".lower(): None for element in frame}
    own = {one.name: own_kva(one.device, injected[one.name.lower()], -drawn[one.name.lower()].real) for one in devices}
    return drawn, own, {} if profiles else solved


def follow_shapes(circuit, mode, hours, customers, devices):
    """For each hour, what the `customers` draw, what the `devices` inject, and the share by which the source's voltage differs from the snapshot's.

    Then the power flows of the sessions that are compared.
    """
    circuit.hold_devices()
    source_kv = lambda: abs(read_source(circuit.engine)[0]).mean()
    steady_kv, rows, solved = source_kv(), [], dict.fromkeys(compared_sessions(len(hours)))
    circuit.use_shapes(mode)
    for session, hour in enumerate(hours, 1):
        rows.append((powers_at(circuit, hour, customers), [injection(circuit, device.name) for device in devices], source_kv()))
        for name in (name for name in circuit.unrated if abs(injection(circuit, name)) > LEAST_KVA):
            raise UnsupportedElement(f"{name} has no kVA, but its loadshape gives it power at hour {hour:g}. Give it a kVA")
        if session in solved:
            circuit.restore_load_models()
            circuit.widen_load_models(customers)
            circuit.engine.Solution.DblHour(hour)
            solved[session] = snapshot(circuit)
            circuit.hold_loads()
    powers, injections, sources_kv = zip(*rows)
    return np.array(powers, complex), np.array(injections, complex), abs(np.array(sources_kv) / steady_kv - 1), solved


def injection(circuit, name):
    circuit.engine.Circuit.SetActiveElement(name)
    return -consumption(circuit.engine)


def follow_series(case, customers, drawn, hours):
    """Replaces the only session of `case`, which is the snapshot that has these `customers`. Returns notes."""
    changes, cut = Changes(hours), []
    first_rows = {row.name: row for row in case.forecast.merge(case.devices[["device", "name"]]).itertuples()}
    for customer in customers:
        device, power, first = customer.device, drawn[customer.name.lower()], first_rows.get(customer.name)
        if not device:
            before = customer.model.rows(customer.drawn)
            for kind, part in customer.model.rows(power).items():
                changes.loads[(customer.number, *kind)] += part - before[kind]
        elif is_battery(customer):
            changes.devices[first.device] = {"p_kw": -power.real} | (battery_range(first, device["most_kw"], hours) if "soc" in device else {})
        else:
            available = np.clip(-power.real, -device["s_max_kva"], device["s_max_kva"])
            if customer.name.lower().startswith("generator.") and (abs(power.real) > abs(available) * (1 + STEADY) + STEADY).any():
                cut.append(customer.name)
            changes.devices[first.device] = {"p_kw": available, "p_min_kw": np.minimum(available, 0), "p_max_kw": np.minimum(available, device.get("export_limit_kw", np.inf))}
    changes.apply_to(case)
    return [f"{some(cut)}: its time series is cut to its kVA, which OpenDSS would pass. Raise its kVA if it can give more"] if cut else []


def is_battery(customer):
    return customer.name.lower().startswith("storage.")


def own_power(customer):
    return complex(-customer.device["p_kw"] if customer.device else customer.drawn)


def follow_profile(drawn, key, frame):
    if key not in PROFILES:
        raise ValueError(f"the profile of {'.'.join(key)} is not supported: only {', '.join(map('.'.join, PROFILES))} can vary")
    for element, values in frame.items():
        if (name := f"{key[0]}.{element}".lower()) not in drawn:
            raise ValueError(f"the profile of {'.'.join(key)} has the column {element!r}, which is no {key[0]} that the source feeds")
        drawn[name] = PROFILES[key] * values.to_numpy() + (drawn[name].real if key[1] == "kvar" else 1j * drawn[name].imag)


def battery_range(first, most_kw, hours):
    """The import has narrowed the `first` row of a battery's forecast to its charge. Later, its readings narrow the full range."""
    is_first = hours == hours[0]
    return {"p_min_kw": np.where(is_first, first.p_min_kw, -most_kw), "p_max_kw": np.where(is_first, first.p_max_kw, most_kw)}


def powers_at(circuit, hour, customers):
    """What each customer draws. For a `PVSystem`, that is as if nothing curtailed it."""
    engine, powers = circuit.engine, []
    engine.Solution.DblHour(hour)
    if not circuit.solve():
        raise InputError(None, None, f"OpenDSS finds no power flow at hour {hour:g} with loads of constant power")
    for customer in customers:
        engine.Circuit.SetActiveElement(customer.name)
        powers.append(-solar_kw(engine) if customer.name.lower().startswith("pvsystem.") else consumption(engine))
    return powers
