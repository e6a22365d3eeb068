# Delivering bundles, and draining a host

Bundles go through the operator's own login. A drained host tells its groups that its disk has failed.

## The problem

Adding 20 inverters took 20 flags, and an install and a reload on each affected host. Stopping one host put 33 devices on their fallbacks.

## Delivery

| option | |
| --- | --- |
| A post to the node's API | It needs no login. But the node would have to rewrite its own keys and settings, which its unit forbids, and a stolen token would then own the host. A bundle in the data folder would also be lost with the disk. Not built. |
| **`ssh HOST sudo feederwided install`, or any other command** | Whoever installs packages has that already. The host itself checks the bundle, and confirms the reload. |

Receipts are digests, and not revisions, so that rotated keys and edited settings are delivered too. The tests use a stand-in for `ssh`, so the default command has not been run.
The files are renamed one by one. A loss of power between two leaves a mixture until the delivery is repeated.

## Draining

A host with a failed disk already hands each shard to a standby that has all its records, and claims one last. Draining reuses that, and adds nothing to the wire. The cost is that other hosts cannot tell the two apart.
The node begins only while its controllers are settled, since that handover does not wait for a session. It says `drained` only once its holdover has ended, which shows that a successor has tried every device.
