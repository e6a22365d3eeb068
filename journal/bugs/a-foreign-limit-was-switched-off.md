# A foreign limit was switched off

Found by tests on real processes.

**Seen.** An installer's limit that reverted to itself was switched off. A cap of 6 kW raised an owner's limit of 1 kW, and its lifting removed that.

**Cause.** Any limit that reverted to being on passed for the node's, and nothing remembered what a cap had displaced.

**Fix.** The memo says whose the limit beside `WSet` is. A cap is no looser than a foreign one, which is put back afterwards. Without a memo, only a timer near the device's claim is the node's.

**Failed attempt.** Narrowing only what sessions may ask left the limit at 100% beside a setpoint, so the device passed its owner's limit. It is lifted no further than that.

**Cost.** Release 0.3.0 does not renew a setpoint beside such a limit, so a rollback under a cap costs that device its setpoint. A limit that carries the setpoints, or that keeps a `fallback_kw` from the start, is still overwritten.

**Test.** `a_foreign_limit_is_counted_on_and_outlasts_a_looser_cap`.
