"""Best effort and margins, by docs/study/soft-limits.md: how a case is strained, the further checks, and their doctored records."""

import numpy as np

from network import TOLERANCES, read_rows, write_rows

# The features of such a trial. `strained` has the policy of best effort.
KINDS = ("strained", "margins")


def prepare(case, features, dice):
    """Gives the case margins or overloads, and returns the further options of `provision`."""
    if "margins" in features or ("strained" in features and dice.random() < 0.5):
        bus = dice.choice(read_rows(case / "buses.csv"))["bus"]
        rows = ["bus,v_margin_pu,i_margin_share,v_margin_price,v_excess_price", ",0.003,0.05,300,", f"{bus},0.008,0.1,1000,300000"]
        (case / "limits.csv").write_text("\n".join(rows) + "\n")
    if "strained" not in features:
        return []
    rows = read_rows(case / "forecast.csv")
    factors = {session["session"]: dice.choice([1, 1, 2, 4, 8]) for session in read_rows(case / "sessions.csv")}
    for row in (row for row in rows if not row["device"]):
        row.update({name: factors[row["session"]] * float(row[name]) for name in ("p_kw", "q_kvar")})
    write_rows(case / "forecast.csv", rows)
    return ["--best-effort"]


def excesses_are_needed(record):
    """Nothing is declared without best effort, or if the priced optimum's own setpoints keep every limit."""
    for session in (session for session in record.verdicts if record.declared(session)):
        best = record.optima[session]
        is_needless = best and max(record.problem(session).judge(*best[1:]).excess.values()) < 0.01
        if is_needless or not record.network.is_best_effort:
            yield f"session {session} declares {record.declared(session)}, although its limits can be kept"


def shortfalls_are_shown(record):
    """Each status has the excesses of its bus's committed vote with the proof's tolerance, and says whether the centre's was unproved."""
    for bus, views in record.views.items():
        for view in (view for view in views if bus in record.chosen.get(view.applied, {})):
            shown = {(bus, one["limit"]): round(one["excess"] / TOLERANCES[one["limit"]]) for one in view.exceeded}
            declared = {key: count + 1 for key, count in record.declared(view.applied).items() if key[0] == bus}
            if (shown, view.is_unproved) != (declared, record.decision(view.applied).get("is_unproved", False)):
                yield f"the status of bus {bus} hid or made up an excess or an unproved cost in session {view.applied}"


CHECKS = {check.__name__: check for check in (excesses_are_needed, shortfalls_are_shown)}


def halve_the_excesses(record):
    for vote in (vote for votes in record.chosen.values() for vote in votes.values()):
        for excess in vote.get("exceeded", []):
            excess["tolerances"] //= 2


def raise_the_margins(record):
    """The setpoints stay as they are, under margins that they were not planned for."""
    record.network.soft["v_margin_pu"] += 0.02
    record.network.soft["v_margin_price"] = np.full(len(record.network.buses), 1e3)


def declare_everywhere(record):
    for votes in record.chosen.values():
        for bus, vote in votes.items():
            vote["exceeded"] = [dict(bus=bus, limit="v_min", tolerances=1)]


def hide_the_excesses(record):
    for view in (view for views in record.views.values() for view in views):
        view.exceeded = []


FORGERIES = dict(
    limits_hold=halve_the_excesses, cost_is_near_optimal=raise_the_margins,
    excesses_are_needed=declare_everywhere, shortfalls_are_shown=hide_the_excesses,
)
