# The jump factor was taken on trust

Who found it was not recorded.

Brought by [the fix for K34](the-import-narrowed-the-band-until-nothing-fitted.md). Heavy loads push every bus near them, so all must narrow their limits. Real nodes committed without that in four ways:

- A client stated a factor of 1 for loads of 2.5 times their peaks. OpenDSS then stayed at 1.061 pu against 1.05.
- A client got 422 for want of a factor, and posted again with one. Only the buses that had refused took it.
- A bus that missed the real forecast used the factor of its provisional one.
- A node refused heavy loads, and its buses then solved on their light provisional rows.

The last three passed no limit in the two circuits that were tried, but nothing ruled that out.

**Cause.** Each bus went by its own post, and a node asked only whether it had a factor. Its refusals never reached the controllers.

**Fix.** The factor is in the session's header, like the prices. So buses that differ in it commit nothing, and one on provisional rows takes its neighbours', or does not vote if that leaves nothing of its limits.
Each node checks it against its own loads, so that of a commit is enough for all. `publish --case` and `provision` can show that less is enough, and state the `jump_ratio` for which they have worked that out.
A forecast that is refused for its jumps keeps the provisional one from standing in for it. A post with a bad row tells nothing of the loads, so it changes nothing, as promised (`test_a_provisional_forecast_stands_in_after_a_post_with_a_bad_row`).

**Cost.** Up to 9 bytes in the announcements of a session that has a factor. A client that forgets the factor loses that session.

**Tests.** `a_session_in_which_one_bus_alone_has_a_jump_factor_fails_by_name`, `it_stands_in_only_with_the_limits_that_the_real_jump_factor_leaves`,
`test_a_factor_below_a_loads_ratio_is_taken_only_from_those_who_have_the_case` and `test_no_provisional_forecast_stands_in_for_one_that_was_refused_for_its_heavy_loads`.
