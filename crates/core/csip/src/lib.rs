//! The IEEE 2030.5 server for one device, with CSIP-AUS, without its sockets.
