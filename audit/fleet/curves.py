"""Volt-var curves and uncapped inverters, by docs/operate/devices.md: the further checks, and their doctored records."""

from collections.abc import Iterator

import numpy as np

from .checks import DEVICE_TOLERANCE_MW
from .record import FleetRecord

REACTIVE_SHARE, STEEPEST, DEAD_BAND_PU = 0.44, 22, 0.004


def voted(record):
    """Each committed setpoint, with its session and its device's place in the network."""
    for session in record.verdicts:
        powers = (record.voted[session][id] for id in record.network.devices)
        yield from ((session, at, power) for at, power in enumerate(powers) if power)


def curves_pass_through_the_proved_point(record):
    net = record.network
    for session, at, power in (one for one in voted(record) if one[2]["slope"]):
        if not abs(miss := power["v_pu"] - record.verdicts[session].voltage[at]) <= DEAD_BAND_PU:
            yield f"in session {session} the curve of device {net.devices[at]} misses its voltage by {miss:.4f} pu"
        most_q = max(REACTIVE_SHARE * net.s_max[at], abs(power["q"]))
        if not net.has_curve[at] or not 0 < power["slope"] <= 1.000001 * STEEPEST * net.s_max[at] or power["most_q"] > 1.000001 * most_q:
            yield f"in session {session} device {net.devices[at]} has a curve that is not allowed: {power}"


def curves_spare_real_power(record: FleetRecord) -> Iterator[str]:
    """No curve takes real power's place, except as an inverter absorbs in the upper half of its voltages."""
    net = record.network
    for session, at, power in (one for one in voted(record) if one[2]["slope"]):
        bus = net.index[record.bus_of[net.devices[at]]]
        is_high = net.is_solar[at] and power["v_pu"] > (net.v_min[bus] + net.v_max[bus]) / 2
        injected = power.get("most_injected_q") if is_high else None
        most = power["most_q"] if injected is None else injected
        if most > 1.000001 * max(np.sqrt(max(net.s_max[at] ** 2 - power["p"] ** 2, 0)), abs(power["q"])) + 1e-12:
            yield f"in session {session} the curve of device {net.devices[at]} can take real power's place: {power}"


def uncapped_inverters_deliver_the_plan(record):
    """In the forecast's sun, an inverter that is told more than its setpoint still delivers the proved power."""
    net, problems = record.network, {session: record.problem(session) for session in record.verdicts}
    for session, at, power in (one for one in voted(record) if one[2]["cap"] is not None):
        sun = problems[session].p_ref[at]
        is_allowed = net.has_curve[at] and net.is_solar[at] and problems[session].p_max[at] == sun
        if not is_allowed or abs(min(power["cap"], sun) - power["p"]) > DEVICE_TOLERANCE_MW:
            yield f"in session {session} device {net.devices[at]} is told {power['cap']} MW with {sun} of sun, and proved at {power['p']}"


def released_inverters_are_calm(record):
    """Without a session's curve one is level at 0 within its bus's limits or is a bridge, and a release slows its ramp first."""
    net = record.network
    for device, history in record.history.items():
        at = net.index[record.bus_of[device]]
        for before, change in zip([dict(p=None), *history], history):
            is_local = change["curve"] and change["q"] is None
            if is_local and np.interp([net.v_min[at], net.v_max[at]], *change["curve"]).any() and not is_bridge(record, change):
                yield f"the fallback curve of device {device} is {change['curve']}"
            is_release = change["cause"] == "write" and before["p"] is not None and change["p"] is None
            if is_release and net.has_curve[net.devices.index(device)] and change["ramp"] != 1:
                yield f"device {device} was released at {change['time']:.3f} with a ramp of {change['ramp']}% a second"


def is_bridge(record, change):
    """Whether this curve's level is between the last setpoint's and a newer commit's, and it ends within 60 s and a timer."""
    history, level = record.history[change["device"]], change["curve"][1][1]
    old = next((one for one in reversed(history) if one["time"] <= change["time"] and one["q"] is not None), None)
    if old is None:
        return False
    ended = next((one["time"] for one in history if one["time"] > change["time"] and one["curve"] != change["curve"]), record.notes["end"][0]["time"])
    newer = (voted.get(change["device"]) for session, voted in record.voted.items() if session > min(record.sessions_of(old), default=0) and record.decided(session) <= change["time"])
    step = 1e-3 * np.abs(change["curve"][1]).max()
    return ended <= change["time"] + 95 and any(new and min(old["q"], new["q"]) - step <= level <= max(old["q"], new["q"]) + step for new in newer)


CHECKS = {
    check.__name__: check
    for check in (curves_pass_through_the_proved_point, curves_spare_real_power, uncapped_inverters_deliver_the_plan, released_inverters_are_calm)
}


def session_curves(record):
    return [change for change in record.notes["device"] if change["curve"] and change["q"] is not None]


def shift_the_curves(record):
    for _, _, power in voted(record):
        power["v_pu"] += 0.008


def fill_the_ratings(record: FleetRecord) -> None:
    for _, at, power in voted(record):
        power["p"] = record.network.s_max[at]


def uncap_everything(record):
    for _, at, power in voted(record):
        power["cap"] = record.network.s_max[at] if record.network.is_solar[at] else None


def keep_curves_on_release(record):
    for change in session_curves(record):
        change["q"] = None


def bend_a_curve(record):
    """Its middle is as voted, and one end is not."""
    for change in session_curves(record)[-1:]:
        change["curve"][1][0] *= 0.9


def restore_a_curve(record):
    """Only the curve of the first session comes back, as if it were adopted again at the end."""
    for change in session_curves(record)[:1]:
        record.notes["device"].append(change | dict(time=record.notes["end"][0]["time"], p=None))


FORGERIES = dict(
    curves_pass_through_the_proved_point=shift_the_curves, uncapped_inverters_deliver_the_plan=uncap_everything,
    released_inverters_are_calm=keep_curves_on_release, registers_hold_a_commit=bend_a_curve,
    adjacent_devices_agree=restore_a_curve, devices_never_go_back=restore_a_curve, curves_spare_real_power=fill_the_ratings,
)
