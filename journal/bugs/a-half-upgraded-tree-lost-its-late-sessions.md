# A half-upgraded tree lost its late sessions

Found on real processes, with a silent load in a fleet of both releases.

**How it showed.** A session that either release commits by itself failed, and no vote seemed to reach the centre.

**Cause.** After 35 s a host of 0.3.0 assumes its devices, keeps no room, and counts that as a withdrawal which it does not pass on. It relies on all others doing the same. An upgraded host no longer did, so its vote counted on a range that was withdrawn, and the centre refused the two together.
That is so on any feeder, but unbalanced sessions more often last that long. Likewise an old bus dropped its region for a range that a new one still proved.

**Fix.** A tree that has such a host does as it does. Upgraded hosts set the top bit of the wire version that they announce for their side. Release 0.3.0 passes on the least of those and its own, which clears it.

**Not taken.** A new wire version. A restarted bus takes the oldest until it has heard its neighbours, and would assume meanwhile. Nor can a neighbour be told by its iterates, since a leaf without ranges sends no spread.

**Cost.** Until its last host is upgraded, a tree may commit a device as `assumed` under the strict policy.
That is a new harm if the old hosts have no silent device: on real processes one such commit passed a bound on import by 60 kW, where the code before had kept the room.
The fix stays, since that code failed 6 of 16 other late sessions of mixed fleets, and this fails 1.

**Test.** `released::a_late_session_with_a_silent_device_is_applied_by_a_half_upgraded_fleet`, and `known_issue_a_half_upgraded_fleet_assumes_that_device`.
