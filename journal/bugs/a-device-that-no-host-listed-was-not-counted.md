# A device that no host listed was not counted

Found by fault tests on real processes.

**How it showed.** `order cap` exited with 0 beside a running inverter, whose host had an old bundle or a clock an hour ahead.

**Cause.** The roster was consulted only for silent hosts.

**Fix.** Each device that the roster puts under an order must show it. Expiry goes by the tree's time.

**Cost.** More commands exit with 1.

**Test.** `a_device_that_its_host_does_not_know_yet_fails_the_order`.
