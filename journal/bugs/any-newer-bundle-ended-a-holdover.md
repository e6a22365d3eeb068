# Any newer bundle ended a holdover

Found by comparing the guarantees with those of 0.3.0.

**How it showed.** A host held over a device that its successor could not reach. A change of one voltage limit, at another bus of the shard, ended that, and the device fell back with no commit. The guarantee had been narrowed to fit.

**Cause.** The former holder took any difference in the shard's revision to mean that its setpoints were for another network.

**Fix.** The revision no longer counts. The successor says when it has to release a device that it cannot reach, just as it tells of a newer commit. And the former holder renews only the devices that the successor names, so one that has been switched out is left at once.
So a device now loses its setpoint only if a bus of its shard would release with no fault at all.

**Not built.** Ending the holdover for that one device alone. A grant says only of a whole shard that its devices have been left, so the successor would wait 500 s for it, and the switching or the commit with it.

**Cost.** None. The wire is unchanged.

**Tests.** In `holdover`: `a_successor_s_newer_bundle_ends_no_holdover_of_a_device_that_it_leaves_as_it_was`. `a_device_that_the_successor_has_switched_out_is_not_held_over` and `nor_is_one_whose_bus_it_has_rewired` guard what the old rule was for.
