# Reading a case could delete any folder, or mix two cases

Who found it was not recorded.

Three bugs in the first form of [the transaction](an-interrupted-change-was-lost.md) (I8, S6), found before any release.

| how it showed | cause | fix |
| --- | --- | --- |
| `feederwide check` on a case from someone else deleted a folder beside it, with its keys. | Whoever opens a folder finishes the plan in its `.feederwide`, and that could name any path, or be a link. | A plan may remove only plain names in its own folder, and links are refused. |
| Python's `Case.read` could return tables from before and after a `change`, and go on to solve the old case. | It held the lock while it checked the files, but not while it read them into DataFrames. | It holds the lock throughout. |
| Another user would have read a half-changed folder as if it were whole. | `.feederwide` was private, so its plan seemed absent. | Only the files in it are private. That user now gets an error. |

**Tests.** `a_case_from_someone_else_cannot_reach_outside_its_folder`, `test_no_command_can_change_a_case_between_two_of_the_tables_that_are_read`, and `whoever_may_read_a_folder_can_see_that_it_is_half_changed`.
