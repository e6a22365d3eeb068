# A tree that forgot a commit voted in its lull

Found by a tester of the core. It ended when [the lull was deleted](../evidence.md#the-lull).

**How it showed.** Every disk was backed up just after the commit of session 2. The whole tree restarted with empty disks, and applied session 3, 11 s after the issue of session 2.
It then restarted from the backups, and every bus wrote session 2 over session 3 without a release. That took 2 of 2 runs, and none of 2 if the first restart kept the disks.

**Cause.** A boot in a commit's [lull](a-restart-of-the-whole-tree-stranded-a-changeover.md) is taken to prove that there is no newer commit. But only buses that know a commit keep its lull.

**What failed.** The centre was made to wait until 20 s after the oldest boot in its tree. That mended this case. But a tree with empty disks looks like a new fleet, so no new fleet could commit in its first 20 s either,
and 120 tests of the agreement and the controller failed, among them 67 searches of the model check. It was undone. The only other way is to give up the lull, and so to strand every changeover in which a whole tree restarts, which takes one fault and not two.

**Test.** `restarts::a_tree_that_loses_its_disks_twice_goes_back_to_no_session` in the controller.
