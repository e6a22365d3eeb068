# A forecast that no controller had taken was never reported

Who found this part was not recorded. The outside audit and the review of 0.2.0's storage showed the rest.

The rest of S15 and P10. With standbys, a split stopped every controller for two sessions. The hosts confirmed both forecasts, but afterwards no bus put the first on record.

**Cause.** A host keeps the newest forecast, and those that its controller has taken and not recorded. One that came while no controller ran was dropped by the next.

**Fix.** A host also keeps those that come while it knows of no other holder, and gives them to the controller that it starts next.

**Cost.** Up to four more forecasts on the disk for each bus. A standby that does not get the shard keeps them until it takes over, and then reports them only if it has a true answer or the whole tree has restarted.

**What failed.** Keeping them only at the home and the last holder lost them when a standby was the first to gain the lease.

**Test.** `client_mistakes::a_forecast_that_is_confirmed_while_no_controller_runs_is_reported_although_the_next_overtakes_it` in the simulator.
