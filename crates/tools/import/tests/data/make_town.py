"""Writes town.json: a small network with one of everything, and pandapower's power flow of it in `res_bus`."""

import json

import pandapower as pp

net = pp.create_empty_network(sn_mva=10, f_hz=60)
for index, kv in [(3, 110), (10, 20), (11, 20), (12, 20), (13, 20), (20, 0.4), (21, 0.4), (30, 20)]:
    pp.create_bus(net, kv, index=index)
pp.create_ext_grid(net, 3, vm_pu=1.02)
for bus in (10, 11):
    pp.create_transformer(net, 3, bus, "25 MVA 110/20 kV", tap_pos=-2)
pp.create_switch(net, 10, 11, "b")
pp.create_line(net, 10, 12, 6, "NA2XS2Y 1x185 RM/25 12/20 kV", parallel=2)
pp.create_line(net, 13, 11, 4, "48-AL1/8-ST1A 20.0")
pp.create_switch(net, 13, pp.create_line(net, 12, 13, 2, "NA2XS2Y 1x95 RM/25 12/20 kV"), "l", closed=False)
pp.create_line(net, 13, 30, 1, "48-AL1/8-ST1A 20.0", in_service=False)
pp.create_transformer_from_parameters(net, 12, 20, 0.4, 20.5, 0.42, 1.4, 6, 1.2, 0.3, tap_side="lv", tap_neutral=0,
                                      tap_pos=1, tap_step_percent=2.5, tap_changer_type="Ratio")
pp.create_line(net, 20, 21, 0.3, "NAYY 4x150 SE")
pp.create_loads(net, [12, 13, 21], [6, 3, 0.12], [2, 1, 0.03], scaling=0.9)
pp.create_load(net, 13, 50, in_service=False)
pp.create_sgen(net, 13, 1.5, -0.2, sn_mva=2, controllable=True)
pp.create_storage(net, 21, 0.02, 0.1, sn_mva=0.05, controllable=True)
pp.create_shunt(net, 12, -0.5, step=2, max_step=2)
pp.runpp(net, numba=False)

whole = json.loads(pp.to_json(net))
kept = {"f_hz", "sn_mva", "res_bus", "bus", "ext_grid", "trafo", "switch", "line", "load", "sgen", "storage", "shunt"}
whole["_object"] = {name: {key: value[key] for key in ("_class", "_object")} if isinstance(value, dict) else value
                    for name, value in whole["_object"].items() if name in kept}
with open("town.json", "w") as file:
    json.dump(whole, file, indent=1)
