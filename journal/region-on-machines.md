# The region on real machines

## The question

This was written before any machine was borrowed.

**With every link slow, does a whole region of real hosts serve 99% of its devices, and what do its hosts wait for?**

One machine cannot say. The simulator needs about 6,000 core-seconds for one such session of the region, and its processors and disks take no time.
Real hosts spend those seconds within the 40 s of a session, which takes 150 cores. They have also shown faults that the simulator did not.

The smallest cluster that answers it has ten hosts on each of 100 machines of three cores, and four more for the devices. With two cores the hosts of the largest tree would queue, which gateways of their own would not.
The faults are the case's ordinary outages, and its area outage from the end of the fourth session. A rehearsal on twelve processes had dead sites, a site that was cut off from its first start, and silent devices.
