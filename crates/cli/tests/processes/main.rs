//! The real binary on real sockets and disks, all on loopback.

mod access;
mod api;
mod broker;
mod cases;
mod devices;
mod failover;
mod fencing;
mod flows;
mod host;
mod hosts;
mod interrupted;
mod inverters;
mod maintenance;
mod operating;
mod orders;
mod provisional;
mod publish;
mod region;
mod register;
mod releases;
mod run;
mod service;
mod steppers;
mod support;
mod switching;
mod upgrade;
