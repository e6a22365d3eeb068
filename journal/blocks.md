# Solving a host's buses in sweeps

The connected buses of a shard form a *block*. They hand each other their values with no bytes, cipher or timers, step in sweeps and vote in waves.
