"""Trials of fleets that are provisioned with `--failover`, and whose devices speak SunSpec Modbus.

A *shard* is the set of buses provisioned on one host, which is its *home*. Its *candidates* are the home and its two
standbys. The *holder* is the candidate that runs it now.
"""
