//! The visits to one device.

use crate::connection::{Connection, Snapshot};
use crate::controls::Controls;
use crate::measuring::{Measured, Sensors};
use crate::memo::Memo;
use crate::models::Models;
use crate::older::Mirroring;
use crate::owner::Handling;
use crate::pinning::ANY_CLAIM;
use crate::quirks::Quirks;
use crate::ramp::Circumstances;
use crate::service::KnownPoints;
use crate::writer::Writer;
use crate::{Fault, Line, Permission, discovery};

use feederwide_host::Now;
use feederwide_model::{ControlMode, Curve, Device, DeviceKind, DeviceTiming, Instant, Site};
use feederwide_supervisor::{Change, Claim, Reading, Request, Restraint, Writes};
use std::time::Duration;

/// The caller gives up a discovery after this time, and likewise all the reads and writes of a request.
pub const REQUEST_TIME: Duration = Duration::from_secs(20);

/// One device to drive.
#[derive(Clone, Copy)]
pub struct Target {
    /// As its case has it.
    pub device: Device,
    /// What it is to follow without a setpoint, if it has a curve.
    pub fallback_curve: Curve,
}

impl Target {
    /// For one of the devices of `site`.
    pub fn of(site: &Site, device: Device) -> Self {
        Self { device, fallback_curve: Curve::fallback(site, &device) }
    }

    /// The same under an operator's orders. A cap becomes an inverter's fallback too, so that it outlasts the timer. A device
    /// that is handed back has no cap or curve, so that those it keeps count as left over.
    fn under(mut self, restraint: Option<Restraint>) -> Self {
        let device = &mut self.device;
        match restraint {
            Some(Restraint::Cap(cap) | Restraint::CapOnly(cap))
                if device.kind == DeviceKind::Solar && device.has_timer() =>
            {
                device.fallback_mw = device.fallback_mw.into_iter().chain(cap.export_mw).reduce(f64::min);
            }
            // Its parking keeps that too, for good.
            Some(Restraint::CapOnly(_)) if !device.has_timer() => device.fallback_mw = None,
            Some(Restraint::HandBack) => {
                device.fallback_mw = None;
                if device.control == ControlMode::Curve {
                    device.control = ControlMode::Fixed;
                }
                device.q_per_p.get_or_insert(0.0);
            }
            Some(Restraint::Cap(_) | Restraint::CapOnly(_)) | None => {}
        }
        self
    }
}

/// What the driver remembers of one device.
///
/// For a [`Request::Read`], call [`begin_visit`](Self::begin_visit) and [`discover`](Self::discover), since scale factors can
/// change, and so can the device behind an address. Then [`carry_out`](Self::carry_out) that and the visit's other requests.
/// After a fault, end the connection, and discover the device anew.
pub struct Unit {
    target: Target,
    /// What an operator has ordered. It counts from the next discovery.
    pub restraint: Option<Restraint>,
    /// Its host's.
    pub timing: DeviceTiming,
    /// That under which it has refused to revert to no power. Only renewals then hold it to a cap.
    refused_to_rest_under: Option<Restraint>,
    /// What a write rests on. That outlives the connection, since a pause can fall between a reading and the write.
    began: Now,
    expected: Snapshot,
    /// The claim under which it has last been written to, and by when any write that went unanswered has landed.
    written_under: Option<Claim>,
    in_doubt_until: Option<Instant>,
    /// As in the last reading. A device that restarts may stay there, and forget why.
    kept_cap: Option<i32>,
    quirks: Quirks,
    /// Nothing until it has been recalled, or the device has answered.
    memo: Option<Memo>,
    mirroring: Mirroring,
    known_points: KnownPoints,
}

/// A connection, and what has been discovered over it.
pub struct Opened {
    pub(crate) connection: Connection,
    pub(crate) controls: Controls,
    sensors: Sensors,
    /// Until the memo has taken note of the discovery.
    models: Option<Models>,
    serial: Option<String>,
}

impl Unit {
    /// Nothing is known of the device yet.
    pub fn new(target: Target, now: Now) -> Self {
        Self {
            target,
            restraint: None,
            timing: DeviceTiming::default(),
            refused_to_rest_under: None,
            began: now,
            expected: Snapshot::new(),
            written_under: None,
            kept_cap: None,
            in_doubt_until: None,
            memo: None,
            quirks: Quirks::default(),
            mirroring: Mirroring::default(),
            known_points: KnownPoints::default(),
        }
    }

    /// Takes up the [`memo`](Reading::memo) of a former driver, unless this one knows better.
    pub fn recall(&mut self, memo: &[u8]) {
        if self.memo.is_none() {
            self.memo = Memo::open(memo);
            self.mirroring.is_mirror = self.memo.as_ref().is_some_and(|memo| memo.is_mirror);
        }
    }

    /// No write of this visit is made once the clocks show a pause since `now`.
    pub fn begin_visit(&mut self, now: Now) {
        self.began = now;
    }

    /// When the last visit began.
    pub fn visited_at(&self) -> Now {
        self.began
    }

    /// Finds the device's registers, and checks any `serial`. It only reads, so it may be tried again over another line.
    pub async fn discover(&self, line: Box<dyn Line>, serial: Option<&str>) -> Result<Opened, Fault> {
        let mut connection = Connection::new(line, self.quirks.longest_read.at(self.began.instant));
        let models = Models::list(&mut connection).await?.of_device(self.target.device.kind)?;
        let serial = models.identify(&mut connection, serial).await?;
        let controls = self.find_controls(&mut connection, &models).await?;
        Ok(Opened { connection, controls, sensors: Sensors::of(&models), models: Some(models), serial })
    }

    /// How to drive it under the orders, as far as the memo tells whose its limit is.
    async fn find_controls(&self, connection: &mut Connection, models: &Models) -> Result<Controls, Fault> {
        let (device, may_rest) = (&self.target.device, self.restraint != self.refused_to_rest_under);
        let (order, memo) = (self.restraint.and_then(Restraint::cap).unwrap_or_default(), self.memo.as_ref());
        // A foreign limit that is never overwritten needs no memo, which a lost disk would take.
        if may_rest
            && order.export_mw.is_some()
            && device.fallback_mw.is_none()
            && memo.is_some_and(Memo::has_intact_limit)
        {
            let mut controls = discovery::discover(connection, models, &self.target).await?;
            if controls.real.is_ceiling && controls.rest_under(order, device) {
                controls.keep_to(order, device);
                return Ok(controls);
            }
        }
        let restraint = self.restraint.map(|it| memo.map_or(it, |memo| memo.tighten(it)));
        let mut controls = discovery::discover(connection, models, &self.target.under(restraint)).await?;
        if restraint == Some(Restraint::HandBack) {
            controls.leftovers.extend(discovery::untimed_cap(connection, models, &self.target).await?);
            if memo.is_some_and(|memo| memo.curve.is_some()) {
                controls.spares.curves =
                    discovery::discover(connection, models, &self.target).await?.spares.curves;
            }
        }
        if may_rest && device.kind != DeviceKind::Solar {
            controls.rest_under(order, device);
        }
        let tightened = restraint.and_then(Restraint::cap).unwrap_or_default();
        if may_rest {
            controls.pin_under(tightened, device);
        }
        // Another length is an installer's, unless the host that has pinned it had other timers.
        if let Some(pinning) =
            controls.real.pinning.as_mut().filter(|_| !memo.is_some_and(|memo| memo.is_pinned))
        {
            let revert_s = self.timing.revert.as_secs() as i32;
            pinning.claims = (2 * revert_s / 3, revert_s);
        }
        controls.keep_to(tightened, device);
        Ok(controls)
    }

    /// Has the memo take note of a discovery, and amends the `controls` by what it knows.
    async fn consult_memo(
        &mut self,
        connection: &mut Connection,
        models: &Models,
        controls: &mut Controls,
    ) -> Result<(), Fault> {
        let (device, restraint) = (self.target.device, self.restraint);
        let claim = controls.real.read(connection).await?.timer_s;
        // A write that has landed just in time shows only at the next visit.
        let is_settled = self.in_doubt_until.is_none();
        self.in_doubt_until.take_if(|until| *until <= self.began.instant);
        // Whoever sets a limit may also take its timer away.
        let is_ours = (self.written_under)
            .is_some_and(|own| own.0.cast_signed() == claim || (claim == 0 && controls.real.is_limit()));
        let overwritten = controls.keeper_of_cap().overwritten(connection, &self.expected).await?;
        let memo = self.memo.get_or_insert_default();
        memo.check_models(models, self.began.instant)?;
        memo.ramp.has_refused_receipt |= self.quirks.takes_receipts == Some(false);
        let plan = |memo: &Memo| restraint.map(|it| (memo.tighten(it), memo.has_intact_limit()));
        let (before, cap_mw) = (plan(memo), self.target.under(restraint).device.fallback_mw);
        memo.note_limit(connection, models, &device, controls, cap_mw).await?;
        if controls.real.is_limit() {
            memo.owners_limit.note(connection, &controls.real, &device, restraint).await?;
        }
        if let Some((counts, mw)) =
            overwritten.filter(|it| is_ours && is_settled && Some(it.0) != self.kept_cap)
        {
            memo.note_lowered(&device, counts, mw);
        }
        if plan(memo) != before {
            *controls = self.find_controls(connection, models).await?;
        }
        let (memo, hands_back) = (self.memo.get_or_insert_default(), restraint == Some(Restraint::HandBack));
        memo.respect_limit(connection, models, &device, controls, is_ours).await?;
        if let Some(curves) = &controls.spares.curves {
            curves.note_installed(connection, claim, &mut memo.curve).await?;
            controls.spares.installed.clone_from(&memo.curve);
            controls.spares.is_settled = is_settled;
        }
        if let Some(register) = controls.idle_ramp {
            let (is_ordered, write_delay) = (restraint.is_some(), self.timing.write_delay);
            let circumstances = Circumstances { claim, is_ordered, is_settled, write_delay };
            controls.spares.ramp = memo.ramp.note(connection, models, register, circumstances).await?;
        }
        // A slow one beside a borrowed curve is then a changeover's, and not that of a former `control`.
        controls
            .leftovers
            .retain(|&(register, _)| Some(register) != controls.idle_ramp || controls.spares.ramp.is_none());
        if hands_back {
            controls.owners_limit = memo.owners_limit.handling(&controls.real);
        } else if let Some(mw) = memo.owners_limit.displaced_mw() {
            controls.real.levels.most =
                f64::from(controls.real.counts_within(mw)) * controls.real.levels.step;
        }
        memo.note_power_factors(connection, models, controls, hands_back).await
    }

    /// Gives registers the values that they were `found` with, in that order, whoever has claimed the device.
    pub(crate) async fn restore(&mut self, opened: &mut Opened, found: &Snapshot) -> Result<(), Fault> {
        let mut writer = Writer {
            device: &mut opened.connection,
            mark: None,
            timer_s: 0,
            keeper: None,
            expected: &mut self.expected,
            visited_at: self.began,
            until: Instant::NEVER,
            permission: &Permission::default(),
            unpaused_since: Instant::default(),
            writes: &mut Writes::None,
            quirks: &mut self.quirks,
        };
        writer.ensure_all(found).await
    }

    /// A setpoint waits for the lease to be confirmed after `unpaused_since`. The `writes` are kept up to date at every
    /// step, so they are right also if the caller gives up on this.
    pub async fn carry_out(
        &mut self,
        Opened { connection, controls, sensors, models, serial }: &mut Opened,
        request: Request,
        permission: &Permission,
        unpaused_since: Instant,
        writes: &mut Writes,
    ) -> Result<Reading, Fault> {
        if let Some(models) = models.take() {
            self.consult_memo(connection, &models, controls).await?;
        }
        let memo = self.memo.get_or_insert_default();
        let mut measured = Measured::default();
        if let Request::Write { change, holder, until } = request {
            connection.forget();
            // The caller may give up on this at any step.
            let landed_by = connection.line.now().instant + REQUEST_TIME + self.timing.write_delay;
            let former_doubt = self.in_doubt_until.replace(landed_by);
            self.written_under = Some(holder);
            let writer = &mut Writer {
                device: connection,
                mark: controls.real.timer,
                timer_s: holder.0.cast_signed(),
                keeper: controls.real.pinning.map(|pinning| pinning.keeper),
                expected: &mut self.expected,
                visited_at: self.began,
                until,
                permission,
                unpaused_since,
                writes,
                quirks: &mut self.quirks,
            };
            if matches!(change, Change::Bridge(_)) {
                controls.spares.are_borrowed = true;
                controls
                    .spares
                    .ramp
                    .iter_mut()
                    .for_each(|ramp| memo.ramp.note_lent(ramp, self.began.instant));
            }
            controls.write(writer, change).await.inspect_err(|fault| {
                let landed_by = writer.device.line.now().instant + self.timing.write_delay;
                self.in_doubt_until =
                    (*writer.writes == Writes::InDoubt).then_some(landed_by).or(former_doubt);
                if controls.real.is_reversion_refused(fault) {
                    self.refused_to_rest_under = self.restraint;
                }
            })?;
            if matches!(change, Change::Hold(..) | Change::Park(_) | Change::Adjust(_) | Change::Renew) {
                // That may be under a claim which it has been found with.
                controls.real.pinning.iter_mut().for_each(|pinning| pinning.claims = ANY_CLAIM);
                controls.real.pin(writer).await.inspect_err(|fault| {
                    if fault.refused_point().is_some() {
                        self.refused_to_rest_under = self.restraint;
                    }
                })?;
            }
            if matches!(change, Change::Hold(..) | Change::Park(_) | Change::Adjust(_)) {
                controls.real.outlast_timer(writer).await?;
            }
            self.in_doubt_until = former_doubt;
            if change == Change::Release && controls.owners_limit.is_some() {
                memo.owners_limit.note_restored();
                controls.owners_limit = Some(Handling::Leave);
            }
        } else {
            measured = sensors.read(connection, self.target.device.kind, &mut self.known_points).await?;
        }
        self.expected = connection.snapshot(&controls.watched()).await?;
        let Measured { terminals, lacks_q_meter, service, soc } = measured;
        let mut reading = controls.read(connection, &mut self.mirroring).await?;
        (memo.is_mirror, self.kept_cap) = (self.mirroring.is_mirror, reading.kept_cap);
        memo.is_pinned = controls.real.pinned_under(connection).await?.is_some();
        memo.ramp.has_refused_receipt |= self.quirks.takes_receipts == Some(false);
        reading.memo = memo.seal();
        reading.ramp_time = memo.ramp.own_time();
        reading.renews_in_parts = reading.contents.values.curve.is_some() && !connection.line.takes_bursts();
        // That is about the case's cap. An order that the device cannot keep by itself is shown as not lasting.
        reading.fallback_problem.take_if(|_| {
            self.target.under(self.restraint).device.fallback_mw != self.target.device.fallback_mw
        });
        if let Some(terminals) = terminals {
            self.quirks.latch.note(&self.target.device, reading.contents, terminals, self.began.instant);
        }

        if request == Request::Read {
            self.quirks.longest_read.note(connection.most_words, self.began.instant);
        }
        Ok(Reading { terminals, lacks_q_meter, service, soc, serial: serial.clone(), ..reading })
    }
}
