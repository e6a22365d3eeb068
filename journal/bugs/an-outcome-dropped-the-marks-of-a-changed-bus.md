# An outcome dropped the marks of a changed bus

Found once, in a storm of faults on real processes. The cause was read from the code, and the storm was not repeated.

**How it showed.** A change was installed a second after a commit. `publish --outcome` exited with 0, and named none of the commit's exposed limits.

**Cause.** A bus's marks were added to the tree that it names. After a change that is none of the roster's, so they went nowhere, and yet the bus counted as heard.

**Fix.** They count for each tree of the bus's home.

**Cost.** On a host of several trees, such a mark shows for all of them.

**Test.** `a_bus_that_has_changed_its_tree_since_the_commit_still_shows_its_marks`.
