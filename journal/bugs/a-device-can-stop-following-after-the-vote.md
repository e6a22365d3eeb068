# A device can stop following after the vote

Who found it was not recorded: the documents of 0.2.0 already had it.

K42 and K37. Neither can be mended.

**How it shows.** A device is lost after its bus has voted, and misses its setpoint while the tree shows `applied` (K42). A battery runs empty under its last setpoint after an hour of failed sessions, and stops itself (K37).

**Why K42 cannot be mended.** Take two runs that are the same until the device's last answer before the centre decides. In one it goes on answering, and in the other it never does again. The centre cannot tell them apart, and must commit in the first.
Asking again only moves that last answer. Nor can the commit be called back, since some buses apply it before the news reaches them. Setpoints that kept the limits with any devices lost would not be within 1% of the optimum.
The bus shows `proof_void`, and the next session leaves the device out.

**Why K37 cannot be mended.** Take two runs that are the same until a commit. In one the next session commits, and in the other a link stays cut for good. The first needs a battery's setpoint within 1% of the optimum, so in general not 0.
In the second, promise 3 keeps that setpoint, and any power but 0 outlasts a battery. Lowering it sooner would be just as unproved, and break that promise. So only the time can be chosen, and each setpoint can be kept up for an hour.

**Tests.** `known_issue_a_device_is_lost_after_the_vote` and `known_issue_a_setpoint_outlasts_a_battery_s_energy`, in the simulator.
