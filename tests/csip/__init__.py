"""What the tests of IEEE 2030.5 share."""
