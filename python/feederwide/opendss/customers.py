"""The loads and devices of a circuit."""

from dataclasses import dataclass

from .._errors import UnsupportedElement
from .._tables import typical_costs
from .circuit import CUSTOMER_CLASSES, consumption, is_given, number, rating_kva, some
from .loads import LEGS, LoadModel

DEVICE_KINDS = {"pvsystem": "solar", "generator": "solar", "storage": "battery"}
SESSION_H = 5 / 60


@dataclass
class Customer:
    """A load or a device."""

    name: str
    bus: str
    legs: list[tuple[int, ...]]
    """The one or two nodes of each of its phases, which share its power equally."""
    drawn: complex
    """Its kW and kvar in the solved circuit, in which loads have constant power."""
    device: dict | None
    """A device's cells of `devices.csv` and `forecast.csv`."""
    model: LoadModel | None = None
    """How a load depends on its voltage."""
    number: int = 0
    """That of its bus in the case."""

    @property
    def connections(self):
        """These share its power equally. A device must have just one."""
        legs = ["".join(map(str, leg)) for leg in self.legs]
        whole = [name for name, parts in LEGS.items() if sorted(parts) == legs and (self.device or len(legs) == 3)]
        if len(set(legs)) < len(legs) or any(not leg or "0" in leg for leg in legs) or (self.device and len(whole or legs) > 1):
            raise UnsupportedElement(f"{self.name} is connected to the nodes {', '.join(legs)} of bus {self.bus}, which is not supported")
        return whole or legs


def read_customers(circuit):
    engine = circuit.engine
    rated = ((kind, name) for kind, name in circuit.each(*CUSTOMER_CLASSES) if name not in circuit.unrated)
    return [Customer(name, *circuit.legs(), consumption(engine), describe_device(engine, kind)) for kind, name in rated]


def place_customers(customers, bus_of):
    """Those that are fed, with the numbers of their buses."""
    for customer in customers:
        buses = {bus_of.get((customer.bus, node)) for leg in customer.legs for node in leg}
        if len(buses) > 1:
            raise UnsupportedElement(f"{customer.name} joins phases of bus {customer.bus} that are not fed together")
        if bus := buses.pop():
            customer.number = bus.number
            yield customer


def describe_device(engine, kind):
    if kind not in DEVICE_KINDS:
        return None
    kva = rating_kva(engine, kind)
    cells = {"kind": DEVICE_KINDS[kind], "s_max_kva": kva} | typical_costs(DEVICE_KINDS[kind], kva) | reactive_range(engine, kind, kva)
    cells["is_balanced"] = engine.CktElement.NumPhases() == 3 and engine.Properties.Value("Balanced") == "Yes"
    if kind == "storage":
        return cells | battery(engine, kva)
    available = min(kva, solar_kw(engine)) if kind == "pvsystem" else generator_kw(engine)
    if abs(available) > kva:  # OpenDSS injects it all the same, and so may the generator without a setpoint
        reactive = {} if "q_per_p" in cells else {"q_min_kvar": -kva, "q_max_kvar": kva}
        cells, kva = reactive | cells | {"s_max_kva": abs(available), "beyond_kva": abs(available) - kva}, abs(available)
    if kind == "pvsystem" and number(engine, "%Pmpp") < 100 and (limit := number(engine, "%Pmpp") / 100 * number(engine, "Pmpp")) < kva:
        cells["export_limit_kw"] = limit
    return cells | {"p_kw": available, "p_min_kw": min(available, 0), "p_max_kw": min(available, cells.get("export_limit_kw", kva))}


def solar_kw(engine):
    """What the inverter can deliver, before any control or limit on export curtails it. The panel's power allows for its temperature."""
    state = dict(zip(engine.CktElement.AllVariableNames(), engine.CktElement.AllVariableValues()))
    if state["PanelkW"] < number(engine, "%CutOut") / 100 * number(engine, "kVA"):
        return 0
    return min(state["PanelkW"] * state["Efficiency"], max(number(engine, "%Pmpp") / 100, 1) * number(engine, "Pmpp"))


def generator_kw(engine):
    is_fixed = engine.Properties.Value("status").lower() == "fixed"
    return number(engine, "kW") * (1 if is_fixed else engine.Solution.GenMult())


def battery(engine, kva):
    """The capacity is what a full battery delivers down to its reserve. The range is what it can keep up for a session."""
    share = lambda key: number(engine, key) / 100
    reserve_kwh, most_kw = share("%Reserve") * number(engine, "kWhRated"), min(kva, share("%kWRated") * number(engine, "kWRated"))
    charging, discharging = (share(key) * least_inverter_efficiency(engine) for key in ("%EffCharge", "%EffDischarge"))
    capacity, stored = (max(number(engine, key) - reserve_kwh, 0) * discharging for key in ("kWhRated", "kWhStored"))
    stored = min(stored, capacity)
    cells = {"p_kw": 0, "p_min_kw": -min(most_kw, (capacity - stored) / SESSION_H), "p_max_kw": min(most_kw, stored / SESSION_H)}
    cells["most_kw"] = most_kw
    cells["idling_kw"] = share("%IdlingkW") * number(engine, "kWRated")
    cells["cut_out_kw"] = share("%CutOut") * kva
    cells["round_trip"] = charging * discharging
    return cells | ({"capacity_kwh": capacity, "soc": stored / capacity} if capacity else {})


def least_inverter_efficiency(engine):
    if not (curve := engine.Properties.Value("EffCurve")):
        return 1
    battery_name = engine.CktElement.Name()
    engine.XYCurves.Name(curve)
    least = min(efficiency for efficiency in engine.XYCurves.YArray() if efficiency > 0)
    engine.Circuit.SetActiveElement(battery_name)
    return least


def reactive_range(engine, kind, kva):
    """A case's limits on reactive power hold at any real power, and include 0. A device with other limits is held at 0."""
    if kind == "generator":  # OpenDSS makes up the limits that the file does not give
        least, most = (number(engine, key) if is_given(engine, key) else usual for key, usual in (("minkvar", -kva), ("maxkvar", kva)))
        needs_real_power = False
    else:
        least, most = -number(engine, "kvarMaxAbs"), number(engine, "kvarMax")
        stops_with_inverter = engine.Properties.Value("VarFollowInverter") == "Yes" and number(engine, "%CutOut") > 0
        needs_real_power = stops_with_inverter or max(number(engine, "%PMinNoVars"), number(engine, "%PMinkvarMax")) > 0
    if needs_real_power or least == most or not least <= 0 <= most:
        return {"q_per_p": 0, "unused_kvar": min(max(abs(least), abs(most)), kva)}
    return {column: kvar + 0.0 for column, kvar in (("q_min_kvar", least), ("q_max_kvar", most)) if abs(kvar) < kva}


def mismatches_of_devices(customers):
    """The name and the problem of each battery whose range has a gap, and of each device whose phases have unequal powers."""
    for customer in customers:
        if (customer.device or {}).get("is_balanced"):
            yield customer.name, f"{customer.name}: with Balanced it has the same current on each phase, but a case gives each the same power"
        if kw := (customer.device or {}).get("cut_out_kw"):
            yield customer.name, f"{customer.name}: its %CutOut stops it below {kw:.4g} kW either way, but a session may count on any power in its range"


def notes_on_devices(customers):
    """What `describe_device` had to approximate."""
    having = lambda key: {customer.name: customer.device[key] for customer in customers if (customer.device or {}).get(key)}
    if kvar := having("unused_kvar"):
        yield f"{some(kvar)}: its limits on reactive power depend on its real power or exclude 0, so it is held at 0, and {sum(kvar.values()):.4g} kvar go unused"
    if kw := having("beyond_kva"):
        yield f"{some(kw)}: its kW is above its kVA, so the case rates it at its kW, which is {sum(kw.values()):.4g} kVA more"
    if lossy := {name: share for name, share in having("round_trip").items() if share < 1}:
        yield f"{some(lossy)}: capacity_kwh allows for the losses of discharging, but a simulation omits up to {1 - min(lossy.values()):.0%} of a round trip"
    if kw := having("idling_kw"):
        yield f"{some(kw)}: the {sum(kw.values()):.4g} kW of %IdlingkW, drawn at a setpoint of 0, count only while it has no setpoint"
