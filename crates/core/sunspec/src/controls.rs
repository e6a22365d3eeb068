//! All the controls of one device.

use crate::Fault;
use crate::bridge::Spares;
use crate::connection::{Connection, Register, Snapshot};
use crate::control::{Control, DISABLED, ENABLED};
use crate::older::{Mirroring, OlderLimit};
use crate::owner::{self, Handling};
use crate::quirks::Latch;
use crate::ratings::PowerLimit;
use crate::rivals::Rivals;
use crate::volt_var::VoltVar;
use crate::writer::Writer;
use feederwide_model::{
    Capability, Cone, Curve, Device, DeviceKind, HalfCircle, RELEASED_RAMP_SHARE, Resolution, Setpoint,
};
use feederwide_supervisor::{Cap, Change, Claim, Contents, Reading, Values};

/// In per cent of the rating each second.
pub(crate) const FREE_RAMP: i32 = 100;
pub(crate) const RELEASED_RAMP: i32 = (100.0 * RELEASED_RAMP_SHARE) as i32;

/// How to drive one device.
pub(crate) struct Controls {
    pub is_solar: bool,
    pub real: Control,
    /// A device with a fixed power factor has none, nor has one with a `volt_var`.
    pub reactive: Option<Control>,
    pub volt_var: Option<VoltVar>,
    /// The control whose place `volt_var` or a fixed power factor has taken. It may still hold a setpoint from before, so it is released too.
    pub displaced: Option<Control>,
    /// How fast real power may rise. It is slowed while the device is released, so that it does not jump to full power.
    pub ramp: Option<Register>,
    /// The same register, in a battery or a load whose case leaves it to its installer.
    pub idle_ramp: Option<Register>,
    /// The limit that keeps the fallback cap, unless `real` does that too. It is lifted while a setpoint is in force.
    pub separate_cap: Option<Control>,
    /// The limit beside an inverter's `WSet`, if it has no value to revert to. An operator's cap [stands](crate::standing) in it.
    pub plain_limit: Option<Control>,
    /// The cap that does, in counts, and whether that is tighter than the orders would have it.
    pub standing_cap: Option<(i32, bool)>,
    /// The receipt to leave before a cap takes the place of a limit.
    pub due_receipt: Option<(Register, i32)>,
    /// An operator's cap.
    pub order: Cap,
    /// That on export, in a device with timers. The separate limit is lifted no further for parking, since the setpoint's timer may run out first.
    pub ceiling_mw: Option<f64>,
    /// How far a session's setpoint lifts it: out of the way, or to a foreign limit whose place it has taken.
    pub lifted_mw: f64,
    pub cap_problem: Option<CapProblem>,
    /// The writes that undo what this driver set up for an earlier case.
    pub leftovers: Snapshot,
    /// Those of them that tear up a [receipt](crate::receipt).
    pub spent_receipts: Snapshot,
    /// The switch of a foreign limit that those put back.
    pub restored_switch: Option<Register>,
    /// Under a hand-back, if `real` is a limit that the owner had set.
    pub owners_limit: Option<Handling>,
    pub spares: Spares,
    pub rivals: Rivals,
    pub capability: Capability,
    pub cone: Option<Cone>,
    pub half_circle: Option<HalfCircle>,
    /// The factor by which a limit in per cent grows, if `WMax` returns to the nameplate.
    pub growth: f64,
    /// The most that it injects under no `power_limit`, also once a derating has passed.
    pub lasting_mw: f64,
    /// Nothing if it is this driver's own in a device without timers. Only a release ends its setpoint, and writes any cap.
    pub power_limit: Option<PowerLimit>,
    /// Whether that is none of this driver's, so that it also holds under a setpoint.
    pub is_limit_foreign: bool,
    pub older_limit: Option<OlderLimit>,
}

/// Why a device would not keep the cap that the case gives it.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum CapProblem {
    #[error("it cannot keep a cap, which takes WMaxLimPct with revert values in model 704, and model 702")]
    Unsupported,
    #[error("its steps cannot express its fallback_kw, so it keeps {kept_kw:.3} kW instead")]
    Inexact { kept_kw: f64 },
}

impl Controls {
    /// Notes an operator's cap. An inverter has that as its fallback cap already.
    pub fn keep_to(&mut self, order: Cap, device: &Device) {
        (self.order, self.ceiling_mw) = (order, order.export_mw.filter(|_| device.has_timer()));
    }

    /// Has the setpoint revert to what keeps an operator's cap: that of an inverter, and otherwise no power. Returns whether it will.
    pub fn rest_under(&mut self, order: Cap, device: &Device) -> bool {
        let counts = match device.kind {
            DeviceKind::Solar => order.export_mw.map(|mw| self.real.counts_within(mw)),
            _ => (order != Cap::default()).then_some(0),
        };
        counts.filter(|_| device.has_timer()).and_then(|counts| self.real.revert_to(counts)).is_some()
    }

    /// The same for a control that can only be pinned. An inverter rests where it is parked.
    pub fn pin_under(&mut self, order: Cap, device: &Device) {
        let counts = match device.kind {
            DeviceKind::Solar => order
                .export_mw
                .map(|mw| self.real.counts_within(device.fallback_mw.into_iter().fold(mw, f64::min)))
                .filter(|&counts| counts < self.real.counts_within(device.most_p())),
            _ => (order != Cap::default()).then_some(0),
        };
        self.real.pinning.iter_mut().for_each(|pinning| pinning.counts = counts);
    }

    pub async fn read(&self, device: &mut Connection, mirroring: &mut Mirroring) -> Result<Reading, Fault> {
        let mut real = self.real.read(device).await?;
        if let Some(handling) = &self.owners_limit {
            (real.is_in_force, real.has_former_cap) = (matches!(handling, Handling::Restore(_)), false);
        }
        let (mut curve, mut is_whole, mut is_in_force) = (None, real.is_on, real.is_in_force);
        let is_pinned = self.real.pinned_under(device).await?.is_some() && self.owners_limit.is_none();
        let mut lacks_cap =
            ((self.real.cap.is_some() || is_pinned) && !real.is_set_up) || real.has_former_cap;
        let (mut lacks_curve, mut has_reactive) = (false, false);
        let (mut timers_s, mut keeps_other_curve) = (Vec::new(), false);
        if let Some(control) = &self.reactive {
            let found = control.read(device).await?;
            is_whole &= found.is_set_up;
            timers_s.push(found.timer_s);
            is_in_force |= found.is_in_force;
            has_reactive = found.is_in_force;
            curve = Some(Curve::flat(found.value));
        }
        if let Some(control) = &self.displaced {
            let is_still_held = control.read(device).await?.is_in_force;
            (is_whole, is_in_force) = (is_whole && !is_still_held, is_in_force || is_still_held);
        }
        if let Some(volt_var) = &self.volt_var {
            let (found, keeps_fallback) = volt_var.read(device).await?;
            is_whole &= found.is_set_up;
            timers_s.push(found.timer_s);
            is_in_force |= found.is_in_force;
            lacks_curve = !keeps_fallback;
            // One that is set up holds a session's curve, and reverts to the fallback. So does a bridge.
            keeps_other_curve =
                found.is_in_force && !found.is_set_up && !volt_var.is_on_passing_bridge(device).await?;
            has_reactive = found.is_in_force && found.is_set_up;
            curve = Some(found.value);
        }
        let has_powers = is_whole && is_in_force && timers_s.iter().all(|&timer_s| timer_s == real.timer_s);
        if let Some(ramp) = self.ramp {
            is_whole &= device.read(ramp).await? == FREE_RAMP;
        }
        let has_setpoint = has_powers && is_whole;
        is_whole &= real.is_set_up;
        let mut held_mw = Vec::from_iter(real.is_on.then_some(real.value));
        let mut capping = (real.is_set_up && self.real.is_limit()).then_some(&self.real);
        if let Some(control) = &self.separate_cap {
            let found = control.read(device).await?;
            capping = found.is_set_up.then_some(control);
            let is_lifted = self.is_out_of_the_way(control, found.value);
            is_whole &= found.is_set_up && is_lifted;
            held_mw.extend(found.is_on.then_some(found.value));
            timers_s.push(found.timer_s);
            is_in_force |= found.is_in_force;
            lacks_cap |= !found.is_set_up || (real.is_in_force && !is_lifted);
        }
        if !device.holds(&self.leftovers).await? {
            (is_whole, lacks_cap) = (false, true);
            keeps_other_curve |= self.volt_var.is_none();
        }
        let mut is_ramp_lent = false;
        if let Some(ramp) = self.spares.ramp {
            is_ramp_lent = ramp.is_lent(device).await?;
            lacks_cap |= is_ramp_lent && ramp.is_due;
        }
        let mut owes_curve = false;
        if let Spares { curves: Some(curves), installed: Some(installed), is_settled, .. } = &self.spares {
            owes_curve = curves.is_owed(device, installed).await?;
            lacks_cap |= owes_curve && *is_settled;
        }
        is_in_force |= self.spares.are_in_force(device).await?.contains(&true);
        let bridge = if is_in_force { self.read_bridge(device).await? } else { None };
        let has_rivals = !device.holds(&self.rivals.switches).await?;
        is_whole &= !has_rivals;
        timers_s.retain(|&timer_s| timer_s != real.timer_s);
        timers_s.dedup();
        let partial_claim = (is_whole && timers_s.len() == 1).then(|| Claim(timers_s[0].cast_unsigned()));
        let holder = Claim(real.timer_s.cast_unsigned());
        let lasts = (real.timer_s > 0).then(|| std::time::Duration::from_secs(holder.0.into()));
        is_whole &= timers_s.is_empty();
        let values = Values { p: real.value, curve };
        let fixed = self.reactive.as_ref().map(|control| control.levels);
        let curved = self.volt_var.as_ref().map(|curves| curves.levels);
        let (p, q) = (Some(self.real.levels), fixed.or(curved));
        let (mut capability, mut cap_mw) = (self.capability, self.lasting_mw);
        let mut limit_mw = None;
        if let Some(limit) = &self.power_limit {
            let (now_mw, lasting_mw) = (limit.now(device).await?, limit.lasting(device).await?);
            limit_mw = now_mw.zip(lasting_mw).map(|(now_mw, lasting_mw)| now_mw.max(lasting_mw));
            cap_mw = lasting_mw.map_or(cap_mw, |limit| (limit * self.growth).min(cap_mw));
            if let Some(limit) = now_mw.filter(|_| self.is_limit_foreign) {
                capability.p_max = capability.p_max.min(limit);
            }
        } else if let Some(&Control { cap: Some(cap), levels, .. }) = capping {
            cap_mw = cap_mw.min(f64::from(cap) * levels.step * self.growth);
        }
        let rests_at = self.real.cap.filter(|_| real.is_set_up && !self.real.is_limit());
        let rests_at = rests_at.or(self.real.pinned_counts().filter(|_| is_pinned && real.is_set_up));
        if let Some(counts) = rests_at.filter(|_| self.is_solar) {
            let rest_mw = f64::from(counts) * self.real.levels.step;
            cap_mw = cap_mw.min(rest_mw * self.growth);
            limit_mw = limit_mw.into_iter().chain([rest_mw.max(real.value)]).reduce(f64::min);
        }
        if let Some(limit) = &self.older_limit {
            let mut own = Vec::new();
            for control in self.separate_cap.iter().chain(&self.spares.limit).chain([&self.real]) {
                let found = control.read(device).await?;
                // No make mirrors the rates of model 124 there.
                own.extend(
                    (found.is_set_up && control.opposite.is_none()).then_some((found.value, found.timer_s)),
                );
            }
            capability.p_max = limit
                .read(device, &own, mirroring)
                .await?
                .map_or(capability.p_max, |limit| limit.min(capability.p_max));
        }
        let keeper = self.standing_cap.and(self.plain_limit.as_ref()).unwrap_or(self.keeper_of_cap());
        let kept_cap = self.standing_cap.or(self.keeper_of_cap().kept_cap(device).await?);
        Ok(Reading {
            kept_cap: kept_cap.map(|(counts, _)| counts),
            tighter_cap_mw: kept_cap
                .filter(|&(_, is_tighter)| is_tighter)
                .map(|(counts, _)| (f64::from(counts) + 0.999) * keeper.levels.step),
            cap_mw: Some(cap_mw),
            limit_mw,
            contents: Contents { holder, lasts, values, is_in_force, is_whole, position: 0 },
            partial_claim,
            is_whole_but_for_cap: has_setpoint && !has_rivals,
            has_both_powers: has_powers && !has_rivals && bridge.is_none(),
            held_mw: held_mw.into_iter().chain(bridge.and_then(|bridge| bridge.cap_mw)).reduce(f64::min),
            rests_idle: rests_at.is_some() && !self.is_solar,
            is_half: has_reactive && !real.is_in_force,
            bridge,
            has_spare_ramp: self.spares.ramp.is_some(),
            is_ramp_lent,
            resolution: Resolution {
                p,
                q,
                lacks_curves: curved.is_none(),
                keeps_other_curve,
                has_foreign_curve: self.rivals.has_curve,
                capability,
                cone: self.cone,
                half_circle: self.half_circle,
                curve_ends: self.volt_var.as_ref().and_then(|curves| curves.ends),
            },
            lacks_fallback: lacks_cap || lacks_curve || has_rivals,
            lacks_cap,
            owes_fallback: owes_curve || !device.holds(&self.spent_receipts).await?,
            fallback_problem: self.cap_problem.map(|problem| problem.to_string()),
            conflict: self.rivals.conflict.clone(),
            ..Reading::default()
        })
    }

    pub async fn write(&self, writer: &mut Writer<'_>, change: Change) -> Result<(), Fault> {
        if let (
            Some((timer, receipt)),
            Change::Hold(..) | Change::Park(_) | Change::Adjust(_) | Change::Fallback,
        ) = (self.due_receipt, change)
        {
            crate::receipt::leave(writer, timer, receipt).await?;
        }
        match change {
            Change::Claim(claim) => {
                let timer_s = claim.0.cast_signed();
                // The timer of real power guards every write, so it goes last.
                if let Some(volt_var) = &self.volt_var {
                    writer.ensure(volt_var.timer, timer_s).await?;
                }
                if let (Some(pinning), Some(_)) =
                    (self.real.pinning, self.real.pinned_under(writer.device).await?)
                {
                    return writer.ensure(pinning.keeper, timer_s).await;
                }
                for control in self.separate_cap.iter().chain(&self.reactive).chain([&self.real]) {
                    control.set_timer(writer, timer_s).await?;
                }
                Ok(())
            }
            Change::Hold(_, setpoint, shed_mw) => {
                if !self.has_reactive(writer.device).await? {
                    if self.real.rests_at_other_cap(writer.device).await? {
                        self.real.move_cap(writer).await?;
                    }
                    self.real.drop_former_cap(writer).await?;
                }
                if self.real.read(writer.device).await?.is_in_force {
                    // A value then takes effect as it is written.
                    writer.confirm_lease().await?;
                    self.overwrite(writer, setpoint, shed_mw).await?;
                }
                let real_counts = self.clear_way(writer, setpoint, shed_mw).await?;
                writer.confirm_lease().await?;
                self.switch_on(writer, setpoint, real_counts, None).await?;
                let Some(real) = self.outlasting() else { return Ok(()) };
                real.enable(writer).await
            }
            Change::Park(power) => {
                // A device that is parked only gets renewals, so its ramp goes first. A refusal must not hold up the cap.
                if let Some(ramp) = self.spares.ramp
                    && let Err(fault) = ramp.give_back(writer).await
                    && fault.refused_point().is_none()
                {
                    return Err(fault);
                }
                self.lower_limit(writer, power.p).await?;
                let real_counts = self.clear_way(writer, power.into(), None).await?;
                self.switch_on(writer, power.into(), real_counts, self.ceiling_mw).await
            }
            Change::Adjust(mw) => self.adjust(writer, mw).await,
            Change::Renew => self.renew(writer).await,
            Change::Rehearse(setpoint) => {
                self.prepare(writer, setpoint, None).await?;
                // The values may have landed late, and then only this shows whether it takes a write in time.
                self.real.release(writer).await
            }
            Change::Release => {
                let owners = self.owners_limit.as_ref().map(|_| self.real.enable);
                let outcome = self.switch_off(writer, owners).await?;
                if let Some(Handling::Restore(values)) = &self.owners_limit {
                    owner::restore(writer, &self.real, values).await?;
                }
                outcome.and(self.spares.release(writer).await).and(self.fallback_curve(writer).await)
            }
            Change::Bridge(bridge) => self.bridge(writer, bridge).await,
            Change::Fallback => {
                for control in
                    self.separate_cap.iter().chain(self.owners_limit.is_none().then_some(&self.real))
                {
                    control.keep_cap(writer).await?;
                }
                self.undo_leftovers(writer).await?;
                self.rivals.switch_off(writer).await?;
                self.fallback_curve(writer).await
            }
        }
    }

    /// The registers in which a successor's work shows.
    pub fn watched(&self) -> Vec<Register> {
        let controls = self.of_setpoint().chain(&self.separate_cap);
        let registers = controls
            .flat_map(|control| [control.timer, Some(control.value), Some(control.enable), control.opposite])
            .flatten();
        let keeper = self.real.pinning.filter(|_| self.reactive.is_none()).map(|pinning| pinning.keeper);
        registers.chain(keeper).chain(self.volt_var.iter().flat_map(VoltVar::watched)).collect()
    }

    /// All that a fixed setpoint, its timer or its release may change. No switch comes before a value that it puts in force.
    pub fn written(&self) -> Vec<Register> {
        let controls = || self.of_setpoint().chain(&self.displaced);
        let values =
            controls().flat_map(|control| [control.timer, Some(control.value), control.opposite]).flatten();
        let settings = controls().flat_map(|control| &control.settings).map(|&(register, _)| register);
        let others =
            self.rivals.timers.iter().copied().chain(self.rivals.switches.iter().map(|&(switch, _)| switch));
        let values = values.chain(self.real.reversion.map(|[reverted, _]| reverted));
        values.chain(settings).chain(controls().map(|control| control.enable)).chain(others).collect()
    }

    /// Whether the driver sets, or at least switches off, the function with this switch.
    pub fn drives(&self, switch: Register) -> bool {
        let switches = self.of_setpoint().chain(&self.displaced).map(|control| control.enable);
        switches
            .chain(self.leftovers.iter().map(|&(register, _)| register))
            .any(|own| own.address == switch.address)
    }

    /// Whether the separate `limit` stands where a setpoint or parking leaves it.
    fn is_out_of_the_way(&self, limit: &Control, mw: f64) -> bool {
        self.ceiling_mw
            .into_iter()
            .chain([self.lifted_mw])
            .any(|most| limit.counts_of(mw).ok() == Some(limit.counts_within(most)))
    }

    /// Never in one write, which would carry a value.
    async fn renew(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        // A limit that a new order has yet to set holds any value, often 0.
        let mut limit = self.separate_cap.as_ref();
        if let Some(unset) = limit
            && !unset.read(writer.device).await?.is_on
        {
            limit = None;
        }
        let controls = self.reactive.iter().chain([&self.real]).chain(limit).chain(self.outlasting());
        let curves = self.volt_var.iter().map(|curves| (curves.enable_switch(), ENABLED));
        let switches = Vec::from_iter(curves.chain(controls.map(|control| (control.enable, control.on))));
        writer.set_together(&switches).await
    }

    /// Beside a session's setpoint the separate limit stands at 100%, or release 0.3.0 would not renew that. So under an
    /// order the timer of real power is started once more, and the limit is back at the cap before it runs out.
    fn outlasting(&self) -> Option<&Control> {
        (self.ceiling_mw.is_some() && self.separate_cap.is_some()).then_some(&self.real)
    }

    async fn undo_leftovers(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        writer.ensure_all(&self.leftovers).await?;
        if let Some(ramp) = self.spares.ramp {
            ramp.give_back(writer).await?;
        }
        if let Spares { curves: Some(curves), installed: Some(installed), is_settled: true, .. } =
            &self.spares
        {
            curves.give_back(writer, installed).await?;
        }
        // Only a write of its switch ends the timer that the driver has started.
        let Some(switch) = self.restored_switch else { return Ok(()) };
        writer.set(switch, ENABLED).await
    }

    /// The control that an operator's cap would have reverting to that.
    pub fn keeper_of_cap(&self) -> &Control {
        let limit = self.separate_cap.as_ref().or(self.spares.limit.as_ref());
        limit.filter(|_| self.is_solar).unwrap_or(&self.real)
    }

    /// Those of real and of reactive power.
    fn of_setpoint(&self) -> impl Iterator<Item = &Control> {
        std::iter::once(&self.real).chain(&self.reactive)
    }

    /// Changes both powers of a setpoint that is in force in one write or one burst, if the device takes either.
    async fn overwrite(
        &self,
        writer: &mut Writer<'_>,
        setpoint: Setpoint,
        shed_mw: Option<f64>,
    ) -> Result<(), Fault> {
        let (real, Some(reactive), None) = (&self.real, &self.reactive, self.real.cap) else { return Ok(()) };
        if !real.read(writer.device).await?.is_set_up || !reactive.read(writer.device).await?.is_set_up {
            return Ok(());
        }
        let (p, q) = (real.counts_of(shed_mw.unwrap_or(setpoint.told_p()))?, reactive.counts_of(setpoint.q)?);
        if writer.quirks.takes_spans == Some(true) && self.spanned_reactive().is_some() {
            let mut values =
                [(real.enable, ENABLED), (real.value, p), (reactive.enable, ENABLED), (reactive.value, q)];
            values.sort_by_key(|(register, _)| register.address);
            if writer.try_span(&values, |quirks| &mut quirks.takes_whole_setpoints).await? {
                return Ok(());
            }
        }
        if writer.device.line.takes_bursts() {
            let mut values = real.values_for(writer.device, p).await?;
            values.push((reactive.value, q));
            writer.set_together(&values).await?;
        }
        Ok(())
    }

    /// The control of reactive power, if one write can reach it together with that of real power.
    fn spanned_reactive(&self) -> Option<&Control> {
        self.reactive
            .as_ref()
            .filter(|reactive| self.real.cap.is_none() && reactive.enable.is_beside(self.real.enable))
    }

    /// Writes all of a setpoint that has no effect yet. Returns its real power, in counts.
    async fn prepare(
        &self,
        writer: &mut Writer<'_>,
        setpoint: Setpoint,
        shed_mw: Option<f64>,
    ) -> Result<i32, Fault> {
        let wanted = [shed_mw.unwrap_or(setpoint.told_p()), setpoint.q];
        let counts = self.of_setpoint().zip(wanted).map(|(control, value)| control.counts_of(value));
        let counts: Vec<i32> = counts.collect::<Result<_, _>>()?;
        if let Some(volt_var) = &self.volt_var {
            volt_var.check(setpoint.curve())?;
            volt_var.prepare(writer, setpoint.curve()).await?;
        } else if setpoint.slope != 0.0 {
            return Err(Fault::Lacks("the model 705 that it had at the vote"));
        }
        for (control, &counts) in self.of_setpoint().zip(&counts).filter(|(control, _)| control.cap.is_none())
        {
            control.prepare(writer, counts).await?;
        }
        Ok(counts[0])
    }

    /// The same, and switches off the control whose place another has taken.
    async fn clear_way(
        &self,
        writer: &mut Writer<'_>,
        setpoint: Setpoint,
        shed_mw: Option<f64>,
    ) -> Result<i32, Fault> {
        let real_counts = self.prepare(writer, setpoint, shed_mw).await?;
        if let Some(control) = &self.displaced {
            writer.ensure(control.enable, DISABLED).await?;
        }
        Ok(real_counts)
    }

    /// Reactive power is what makes room for the real power. So unless one write can do both, it begins first and ends last.
    async fn switch_on(
        &self,
        writer: &mut Writer<'_>,
        setpoint: Setpoint,
        real_counts: i32,
        ceiling_mw: Option<f64>,
    ) -> Result<(), Fault> {
        self.rivals.switch_off(writer).await?;
        if let Some(volt_var) = &self.volt_var {
            volt_var.hold(writer, setpoint.curve()).await?;
        }
        // A device might carry out only the first part of a write that it refuses. So the first try changes nothing.
        if writer.quirks.takes_spans.is_none()
            && !self.real.read(writer.device).await?.is_in_force
            && self.real.pinned_under(writer.device).await?.is_none()
        {
            self.switch_both(writer, DISABLED).await?;
        }
        if writer.quirks.takes_spans != Some(true) || !self.switch_both(writer, ENABLED).await? {
            if let Some(control) = &self.reactive {
                control.enable(writer).await?;
            }
            if self.real.cap.is_some() {
                self.real.prepare(writer, real_counts).await?;
            }
            self.real.enable(writer).await?;
        }
        if let Some(ramp) = self.ramp {
            writer.ensure(ramp, FREE_RAMP).await?;
        }
        // A separate cap is lifted only once the setpoint is in force.
        if let Some(control) = &self.separate_cap {
            let counts = control.counts_within(ceiling_mw.unwrap_or(self.lifted_mw));
            control.lower_first(writer, counts).await?;
            control.prepare(writer, counts).await?;
            control.enable(writer).await?;
        }
        self.undo_leftovers(writer).await
    }

    async fn adjust(&self, writer: &mut Writer<'_>, mw: f64) -> Result<(), Fault> {
        let (counts, real) = (self.real.counts_of(mw)?, self.real.read(writer.device).await?);
        let mut unset_limit = None;
        if let Some(limit) = &self.separate_cap {
            let found = limit.read(writer.device).await?;
            let is_lifted = self.is_out_of_the_way(limit, found.value);
            unset_limit = (!found.is_set_up || !is_lifted || found.timer_s != real.timer_s).then_some(limit);
        }
        if !real.is_set_up || !real.is_in_force {
            self.lower_limit(writer, mw).await?;
            // It stands where its timer would leave it, so that may have run out.
            if real.has_former_cap {
                self.real.enable(writer).await?;
            }
            self.real.prepare(writer, counts).await?;
        } else {
            self.real.set_value(writer, counts).await?;
        }
        // The end of a lease may have cut the setpoint's last writes off.
        if let Some(ramp) = self.ramp {
            writer.ensure(ramp, FREE_RAMP).await?;
        }
        if let Some(limit) = unset_limit {
            limit.prepare(writer, limit.counts_within(self.lifted_mw)).await?;
            if self.ceiling_mw.is_some() {
                self.renew(writer).await?;
            }
        }
        // The node might die while it is off, so that must not be all that keeps a cap.
        let keeps_fallback = self.real.cap.is_some() && self.real.is_limit();
        let keeps_order = self.order != Cap::default() && self.order.allows(real.value);
        if writer.quirks.latch == Latch::Seen && !keeps_fallback && !keeps_order {
            writer.set(self.real.enable, DISABLED).await?;
            self.real.enable(writer).await?;
        }
        self.undo_leftovers(writer).await
    }

    /// A limit that keeps the fallback cap is always on, and its timer is restarted before it gets a value. An order's value
    /// goes first, so that a request which stops there has kept no session's setpoint up.
    async fn lower_limit(&self, writer: &mut Writer<'_>, mw: f64) -> Result<(), Fault> {
        if self.real.cap.is_some() && mw.abs() < self.real.read(writer.device).await?.value.abs() {
            self.real.set_value(writer, self.real.counts_of(mw)?).await?;
        }
        Ok(())
    }

    /// Whether a setpoint's reactive power is in force.
    async fn has_reactive(&self, device: &mut Connection) -> Result<bool, Fault> {
        Ok(match (&self.reactive, &self.volt_var) {
            (Some(control), _) => control.read(device).await?.is_in_force,
            (None, Some(volt_var)) => {
                let (found, _) = volt_var.read(device).await?;
                found.is_in_force && found.is_set_up
            }
            (None, None) => false,
        })
    }

    /// Sets the switches of real and of reactive power in one write, if the device takes that. Returns whether it did.
    async fn switch_both(&self, writer: &mut Writer<'_>, to: i32) -> Result<bool, Fault> {
        let Some(reactive) = self.spanned_reactive() else { return Ok(false) };
        writer
            .try_span(&[(self.real.enable, to), (reactive.enable, to)], |quirks| &mut quirks.takes_spans)
            .await
    }

    /// The cap comes back before the setpoint goes, unless that is the switch to `keep`. A control that fails does not keep the others in force,
    /// and gives the inner error. The outer one ends the request, so that real power which stays in force keeps its reactive power.
    pub async fn switch_off(
        &self,
        writer: &mut Writer<'_>,
        keep: Option<Register>,
    ) -> Result<Result<(), Fault>, Fault> {
        let mut outcome = Ok(());
        if let Some(ramp) = self.ramp {
            outcome = writer.ensure(ramp, RELEASED_RAMP).await;
        }
        let controls = self.separate_cap.iter().chain(self.of_setpoint()).chain(&self.displaced);
        for control in controls.filter(|control| Some(control.enable) != keep) {
            if control.enable == self.real.enable && control.read(writer.device).await?.is_in_force {
                outcome = outcome.and(self.switch_both(writer, DISABLED).await.map(drop));
            }
            let found = control.read(writer.device).await?;
            if found.is_in_force || (found.has_former_cap && !control.is_limit()) {
                match control.release(writer).await {
                    Err(fault) if control.enable == self.real.enable => return outcome.and(Err(fault)),
                    released => outcome = outcome.and(released),
                }
            }
        }
        Ok(outcome)
    }

    pub async fn fallback_curve(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let Some(volt_var) = &self.volt_var else { return Ok(()) };
        volt_var.fall_back(writer).await
    }
}
