# An old disk applied over a commit of a changed tree

Found by the outside audit.

Finding 34 of the audit, in `gale 917316 mcop`.

**How it showed.** A tree applied session 27, was changed, and applied 34. One host then reloaded its old bundle, and another restarted with its disk of session 27. A leaf there put 27 in force again, beside a neighbour that held 34.

**Cause.** The restarted buses set commit 34 aside, since by their disks they had never been in its tree. The old bundle had brought back the tree of 27, whose centre rightly said that it had made no later commit.
A bus next to a survivor saw that survivor's newer release, but the leaf had only a neighbour with an old disk.

**Fix.** The answers to a restarted bus name the newest commit that anyone has been told of, and it applies no older one.

**What failed.** Two narrower rules trusted a survivor that had not voted in the newer commit: always, and then unless that commit had a later revision.
But a bus that a change has cut off, and whose host has missed the change, is such a survivor. And a commit that is made with older bundles has no later revision.

**Cost.** A bus cannot tell that commit from one of another tree that a change has just joined to its own. The answers name it by a fingerprint, which does not show who voted, and the bus's disk may be from before it did.
So if the other tree's commit is the newer, a bus that restarts beside the new line shows no setpoints until the next commit, and its devices keep what they have.
`a_bus_that_is_moved_does_not_make_its_new_tree_release_...` used to demand that it applied its own tree's again, and now demands that its devices keep them.

**Tests.** `old_disks_apply_nothing_over_a_commit_of_a_tree_that_has_been_changed_back`, `..._that_a_survivor_had_no_part_in` and `..._that_was_made_with_older_bundles`.
