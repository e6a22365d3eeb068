# Two orders got one number

Found by commands side by side on real processes.

**How it showed.** An inverter that was capped at 0 gave 6 kW, and showed `complied`.

**Cause.** The number was drawn before the log was locked. A host joined the scopes of both orders, and kept the first demand.

**Fix.** The first free millisecond is drawn under the lock. A host refuses another demand under a number that it has. Requests get random numbers, since two couriers also took each other's answers.

**Cost.** A client that reuses a number gets 409.

**Test.** `a_host_refuses_another_order_under_a_number_that_it_has`, and `orders_of_one_moment_get_numbers_of_their_own`.
