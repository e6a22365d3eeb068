//! An edited conversation of an IEEE 2030.5 client, while its device is given setpoints.

#![no_main]

use feederwide_csip::{EndDevice, Lfdi, Server, Setup};
use feederwide_fuzz::{TextEdit, retold};
use feederwide_host::Now;
use feederwide_model::{Device, DeviceId, DeviceKind, Instant, Session, Setpoint, UnixTime};
use feederwide_supervisor::{Change, Claim, Request};
use std::net::Ipv4Addr;
use std::time::Duration;

/// Each line has a method, a URI and a body.
const CONVERSATION: &[u8] = include_bytes!("../seed/csip-requests.txt");

fn request_in(line: &[u8]) -> Option<http::Request<&[u8]>> {
    let mut parts = line.splitn(3, |&byte| byte == b' ');
    http::Request::builder().method(parts.next()?).uri(parts.next()?).body(parts.next()?).ok()
}

libfuzzer_sys::fuzz_target!(|input: (Vec<TextEdit>, bool)| {
    let device =
        Device::new(DeviceId(0), if input.1 { DeviceKind::Solar } else { DeviceKind::Battery }, 0.01);
    let setup = Setup { device, timing: Default::default(), poll: Duration::from_secs(10) };
    let mut now = Now { instant: Instant::default(), wall: UnixTime::from_secs_f64(1000.0) };
    let mut server = Server::new(EndDevice::new(setup, None, now), Lfdi::default(), now.instant);
    for request in retold(CONVERSATION, &input.0).split(|&byte| byte == b'\n').filter_map(request_in) {
        now = now.at(now.instant + Duration::from_secs(1));
        server.answer_at(&request, now.instant);
        let answer = server.answer(&request, Ipv4Addr::LOCALHOST.into(), now.instant);
        assert!(answer.status().is_success() || (answer.status().is_client_error() && !input.0.is_empty()));
        assert!(
            server.next_notification(now.instant).is_none_or(|it| it.address.ip() == Ipv4Addr::LOCALHOST)
        );

        let Ok(reading) = server.device.carry_out(Request::Read, None, now) else { continue };
        assert!(
            reading.terminals.is_none_or(|at| (at.power.p + at.power.q + at.v_pu.unwrap_or(1.0)).is_finite())
        );
        assert!(
            [reading.resolution.p, reading.resolution.q].iter().flatten().all(|levels| levels.step > 0.0)
        );
        let holder = reading.contents.holder;
        let change = match holder {
            Claim(0) => Change::Claim(Claim(30)),
            _ => Change::Hold(Session(1), Setpoint::default(), None),
        };
        let _ = server.device.carry_out(Request::Write { change, holder, until: Instant::NEVER }, None, now);
    }
});
