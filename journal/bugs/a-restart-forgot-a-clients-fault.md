# A restart forgot a client's fault

Found by tests on real processes.

**Seen.** A tripped battery was told -4 kW, at 1.066 pu.

**Cause.** A new server's empty status counted as running, and overwrote the saved one.

**Fix.** The state is unclear until a `DERStatus` comes.

**Cost.** None. A host that has lost its disk and has no standby still cannot know.

**Test.** `a_new_server_does_not_take_a_client_to_be_running`.
