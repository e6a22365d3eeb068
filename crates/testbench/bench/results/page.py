"""Fills in the page. Each table goes between the lines `<!-- results: NAME -->` and `<!-- end -->`, and all else stays as it is."""

import json
import re

from . import tables
from .kit import ROOT

DOCS = ROOT / "docs"
BLOCK = re.compile(r"(<!-- results: (\S+) -->\n).*?(<!-- end -->)", re.DOTALL)
NOT_RUN = "This was not run.\n"
LONGEST_DETAIL = 240


def read(out, setup, names, is_whole):
    results = {}
    for path in sorted(out.rglob("*.result")):
        if is_whole and path.stem not in names:
            raise SystemExit(f"{path} would be left out. Give this step the options that `run` had")
        result = json.loads(path.read_text())
        if result["setup"] != setup:
            raise SystemExit(f"{path} is from {result['setup']}, and cannot be mixed with {setup}")
        if results.setdefault(path.stem, result) is not result:
            raise SystemExit(f"{path} is a second result of that job")
    return {name: results.get(name, {"error": "it was not run, or was stopped"}) for name in names}


def markdown(lines):
    columns = sorted(dict.fromkeys(column for line in lines for column in line), key=lambda column: column == "target")
    rows = [columns, ["---"] * len(columns), *([line.get(column, "") for column in columns] for line in lines)]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def troubles(results):
    """All that went wrong. Jobs that share an error share a line."""
    brief = lambda text: "`" + " ".join(text.replace("`", "'").split())[:LONGEST_DETAIL] + "`"
    found, errors = [], {}
    for name, result in results.items():
        if broken := result.get("broken"):
            found.append(f"**Broken promises** in `{name}`: {len(broken)}, the first being {brief(broken[0])}")
        found += [f"**Sweep seed {seed} fails:** {brief(finding)}" for seed, finding in dict(reversed(result.get("findings", []))).items()]
        if "error" in result:
            errors.setdefault(brief(result["error"]), []).append(f"`{name}`")
    return found + [f"**No result** from {', '.join(names)}: {error}" for error, names in errors.items()]


def status(setup, results, found):
    records = sum("link_kb" in result for result in results.values())
    core_hours = sum(result.get("core_s", 0) for result in results.values()) / 3600
    text = f"They are from commit `{setup['commit']}`, with seeds from {setup['seed']} on{' and `--quick`' * setup['quick']}"
    text += f" and `--one-in {setup['one_in']}`. " if setup["one_in"] > 1 else ". "
    text += f"The {len(results):,} jobs took {core_hours:.0f} core-hours, and {records:,} records went through `feederwide verify`. "
    if not found:
        return text + "**No promise was broken, and every job gave a result.**\n"
    return text + "This is all that went wrong, apart from missed targets:\n\n" + "".join(f"- {line}\n" for line in found)


def draw(means, path):
    """A panel for each score, with a bar for each kind of control."""
    import matplotlib.pyplot as plt  # Only this step needs it.

    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "fixed", "font.size": 10})
    figure, panels = plt.subplots(1, len(means.columns), figsize=(10, 2.2), sharey=True, layout="constrained")
    colours = ["#0072b2" if control == "sessions" else "#b0b0b0" for control in means.index]
    for panel, (name, values) in zip(panels, means.items()):
        bars = panel.barh(values.index.map(tables.CONTROLS), values, color=colours)
        panel.bar_label(bars, list(map(tables.number, values)), padding=3)
        panel.set_title(tables.SCORES[name].replace(", ", ",\n").replace("voltage ", ""), loc="left", size=10)
        panel.set(xticks=[], xlim=(0, 1.4 * values.max() or 1))
        panel.tick_params(length=0)
        panel.spines[["top", "right", "bottom"]].set_visible(False)
    panels[0].invert_yaxis()
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def write(rows, setup, out, folder):
    """Writes the page and its picture into `folder`, and says whether all went well."""
    results = read(out, setup, dict.fromkeys(job.name for row in rows for job in row.jobs), is_whole=folder == DOCS)
    lines, commands = {}, {}
    for row in rows:
        own = [results[job.name] for job in row.jobs if "error" not in results[job.name]]
        lines.setdefault(row.table, []).extend(tables.lines(row, own))
        if own and "command" in own[0] and row.table != "best-effort":
            commands.setdefault(row.table, own[0]["command"])
        if own and row.table == "headline":
            draw(tables.mean_scores(own), folder / "clouds.svg")

    found = troubles(results)
    blocks = {name: markdown(table) for name, table in lines.items()} | {"status": status(setup, results, found)}
    blocks |= {f"{name}-command": "".join(f"    {line}\n" for line in command.splitlines()) for name, command in commands.items()}
    fill = lambda text: BLOCK.sub(lambda match: f"{match[1]}\n{blocks.get(match[2], NOT_RUN)}\n{match[3]}", text)
    (folder / "results.md").write_text(fill((DOCS / "results.md").read_text()))
    if folder == DOCS:
        (ROOT / "README.md").write_text(fill((ROOT / "README.md").read_text()))
    print(f"{blocks['status']}\nThe page is {folder / 'results.md'}.")
    return not found
