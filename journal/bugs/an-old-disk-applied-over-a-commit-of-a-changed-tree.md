# An old disk applied over a commit of a changed tree

Finding 34 of the audit, in `gale 917316 mcop`.

**How it showed.** A tree applied session 27, was changed, and applied 34. One host then reloaded its old bundle, and another restarted with its disk of session 27. A leaf there put 27 in force again, beside a neighbour that held 34.

**Cause.** The restarted buses set commit 34 aside, since by their disks they had never been in its tree. The old bundle had brought back the tree of 27, whose centre rightly said that it had made no later commit.
A bus next to a survivor saw that survivor's newer release, but the leaf had only a neighbour with an old disk.

**Fix.** The answers to a restarted bus already name the newest commit that anyone has been told of. If the bus may have voted in that, it applies no older one.
That first trusted a survivor that had not voted in the newer commit. But a bus that a change has cut off, and whose host has missed the change, is such a survivor. So a commit of a later revision counts whatever the survivors say.
Doubting every newer commit was tried too: a bus that restarted after a join then did not take up its own tree's setpoints again.

**Cost.** It cannot tell that commit from one of another tree that a change has just joined to its own. It then shows `local_control` until the next commit.

**Open.** A newer commit whose revision is no higher, as with bundles from before a change, still goes by the survivor's vote: `known_issue_old_disks_apply_their_commit_over_one_that_was_made_with_older_bundles`. No fix has been tried.

**Tests.** `old_disks_apply_nothing_over_a_commit_of_a_tree_that_has_been_changed_back` and `old_disks_apply_nothing_over_a_commit_that_a_survivor_had_no_part_in`.
