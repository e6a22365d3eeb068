# The uplink

A host sends freely until its own traffic has made its modem queue. It then keeps to the rate that the modem delivered, and its links and copies take turns.
