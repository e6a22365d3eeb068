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

### Saying yes only when it is true

`install` waited for a revision, and `deliver` believed a receipt. Both stand in for the bundle that runs, and each could be right while that was wrong. The node now shows a digest of its parsed bundle,
and a receipt is void from before a login until its success. The digest is public. It covers keys of 256 bits, so it cannot be searched for a token.

### Keeping a backup from taking a host back

| option | |
| --- | --- |
| A count of all edits, in the bundle | Tokens and settings are edited by hand, and the runbook copies only the files of keys. A restored count also catches up after enough edits. Not built. |
| The parcel lists the digests that its workstation has sent, and the host refuses if its own is missing | It refuses every restore, also the documented one, and knows nothing of installations by hand. Not built. |
| New keys must overlap the installed ones | A host that has missed a whole rotation looks just like one that is being taken back. Not built. |
| **The node remembers a digest of each secret that it has run, and its groups' numbers** | It needs nothing of the tools, so 0.3.0's work too, and it holds for a start and a reload as for `install`. A lost disk forgets it, and so does a rotation that was made under 0.3.0. |

The network's revision is left out of that memory on purpose. Old sites are safe, since the tree's fingerprint differs, and the runbook's rollback puts them back.

## Draining

A host with a failed disk already hands each shard to a standby that has all its records, and claims one last. Draining reuses that, and adds nothing to the wire. The cost is that other hosts cannot tell the two apart.
The node begins only while its controllers are settled, since that handover does not wait for a session. It says `drained` only once its holdover has ended, which shows that a successor has tried every device.
