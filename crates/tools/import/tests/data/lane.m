function mpc = lane
%LANE  Four buses in ohms and kW; 100% invented.
mpc.version = '2';
mpc.baseMVA = 50/5;
mpc.bus = [ %% kW and kvar
    1   3   0       0   0   0   1   1   0   20  1   1       1;
    5   1   2000    600 0   0   1   1   0   20  1   1.1     0.9
    7,  1,  5e+2,   0,  0,  0,  1,  1,  0,  20, 1,  1.05,   0.95;
    9   4   100     0   0   0   1   1   0   20  1   1.1     0.9;
];
mpc.gen = [
    1   0   0   Inf -Inf    1.03    100 1   10  0;
    7   0.2 0   0   0       1       100 1   0.2 0;
];
mpc.branch = [ %% ohms
    5   1   4   8   0   3   0   0   0   0   1;
    5   7   2   2   0   0   0   0   0   0   1;
    1   7   2   2   0   0   0   0   0   0   0;
    7   9   2   2   0   0   0   0   0   0   1;
];
mpc.bus_name = {'source; 50% new'; 'b'; 'c'; 'd'};

[PQ, PV, REF, NONE, BUS_I, BUS_TYPE, PD, QD, ...
    GS, BS] = idx_bus;
volts = mpc.bus(1, BASE_KV) * 1e3; watts = mpc.baseMVA * 1e6;
mpc.branch(:, [BR_R BR_X]) = mpc.branch(:, [BR_R BR_X]) / (volts^2 / watts);
mpc.bus(:, [PD, QD]) = mpc.bus(:, [PD, QD]) / 1e3;
mpc.bus(3, QD) = mpc.bus(3, PD) * tan(acos(0.8));
