# A post with an impossible value was half taken

Found by a tester of the clients and connectors.

**Seen.** One row had a fill value, 9.97e36. The post got 422, but the node's other buses kept their rows. When a corrected table came with the same time of issue, the session committed on the refused rows, 0.10 pu beyond a limit. `publish` sent such a table too.

**Cause.** The check of the whole post took any finite number. The bound was left to each controller, after the earlier ones had taken their shares.

**Fix.** The check of the whole post has the controllers' bound, for powers, prices and each bus's total. So `publish` has it too.

**Tests.** `a_bad_row_is_named_with_its_value`, and `over_http_each_host_gets_its_rows_and_those_that_it_stands_by_for`.

**Cost.** None.
