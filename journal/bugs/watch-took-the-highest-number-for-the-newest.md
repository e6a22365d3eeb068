# `watch` took the highest number for the newest session

Who found it was not recorded.

Since [numbers are only labels](a-mistyped-number-broke-the-order-of-sessions.md), a bus that was left in a mistyped session 7000 made every bus in session 8 look `behind`.
A node's `session`, `oldest_session` and `provisional_session`, and the metric `applied_session`, compared numbers too.

**Fix.** A bus shows when its session and its setpoints were issued, and all of these go by that. The history only stores numbers, and `publish` is given its own.

**Test.** `a_mistyped_number_does_not_stay_the_newest_session` in `watch`.
