//! Writing registers. Every write goes through a [`Writer`], which checks that it is permitted, and reads it back.

use crate::connection::{Connection, Register, Snapshot};
use crate::quirks::Quirks;
use crate::{Call, CallError, Fault, Line, Permission};
use feederwide_host::Now;
use feederwide_model::{DeviceTiming, Instant};
use feederwide_supervisor::Writes;

/// Whether a device takes some kind of write, once that has been tried.
type Quirk = fn(&mut Quirks) -> &mut Option<bool>;

/// Makes the writes of one request.
pub(crate) struct Writer<'a> {
    pub device: &'a mut Connection,
    /// The register of the revert timer, if there is one, and what it must hold.
    pub mark: Option<Register>,
    pub timer_s: i32,
    /// The one that holds that in its place while the control is [pinned](crate::pinning).
    pub keeper: Option<Register>,
    /// What the controls held at the last reading, with our own writes since.
    pub expected: &'a mut Snapshot,
    /// The clocks before the visit's first reading. After a pause, only a new visit may write.
    pub visited_at: Now,
    pub until: Instant,
    pub permission: &'a Permission,
    /// A setpoint waits for the lease to be confirmed after this time.
    pub unpaused_since: Instant,
    pub writes: &'a mut Writes,
    pub quirks: &'a mut Quirks,
}

impl Writer<'_> {
    /// To be awaited before a setpoint is put in force. Finding the device unchanged is not enough for that, since a
    /// successor that cannot reach it waits out its timer, and goes on without it.
    pub async fn confirm_lease(&mut self) -> Result<(), Fault> {
        while !self
            .permission
            .await_confirmation(&*self.device.line, self.unpaused_since, self.until)
            .await
            .ok_or(Fault::Outdated)?
        {
            self.device.forget();
            self.device.read(self.expected.first().ok_or(Fault::Outdated)?.0).await?;
        }
        self.device.forget();
        Ok(())
    }

    /// Writes a value, unless the register has it already.
    pub async fn ensure(&mut self, register: Register, value: i32) -> Result<(), Fault> {
        if self.device.read(register).await? == value { Ok(()) } else { self.set(register, value).await }
    }

    pub async fn ensure_all(&mut self, values: &[(Register, i32)]) -> Result<(), Fault> {
        for &(register, value) in values {
            self.ensure(register, value).await?;
        }
        Ok(())
    }

    /// The same for a value that the driver can do without. Returns whether the device takes it, which this `quirk` remembers.
    pub async fn offer(&mut self, register: Register, value: i32, quirk: Quirk) -> Result<bool, Fault> {
        if *quirk(self.quirks) == Some(false) {
            return Ok(false);
        }
        let outcome = self.ensure(register, value).await;
        self.note_taken(outcome, quirk)
    }

    pub fn note_taken(&mut self, outcome: Result<(), Fault>, quirk: Quirk) -> Result<bool, Fault> {
        let is_taken = match outcome {
            Ok(()) => true,
            Err(Fault::ReadBack { .. }) => false,
            Err(Fault::Modbus { verb: "write", error, .. }) if error.is_final() => false,
            Err(fault) => return Err(fault),
        };
        Ok(*quirk(self.quirks).insert(is_taken))
    }

    /// Writes a value, and reads it back.
    pub async fn set(&mut self, register: Register, value: i32) -> Result<(), Fault> {
        self.set_adjacent(&[(register, value)]).await
    }

    /// The same in one write, for registers that follow each other.
    pub async fn set_adjacent(&mut self, values: &[(Register, i32)]) -> Result<(), Fault> {
        let before = self.send(values).await?;
        self.read_back(values, before).await
    }

    async fn read_back(&mut self, values: &[(Register, i32)], before: Writes) -> Result<(), Fault> {
        let registers: Vec<_> = values.iter().map(|&(register, _)| register).collect();
        for (&(register, written), (_, read)) in values.iter().zip(self.device.snapshot(&registers).await?) {
            if read != written {
                return Err(Fault::ReadBack { point: register.name, written, read });
            }
        }
        self.settle(values, before);
        Ok(())
    }

    /// Gives registers of one model these `values` in one write, with all between them as it was. They come in the order of their
    /// addresses. Returns whether the device took it. That is remembered in this `quirk`.
    pub async fn try_span(&mut self, values: &[(Register, i32)], quirk: Quirk) -> Result<bool, Fault> {
        let (first, last) = (values[0].0, values[values.len() - 1].0);
        if *quirk(self.quirks) == Some(false) {
            return Ok(false);
        }
        let word = |address| first.word_at(address);
        let mut span = self.device.snapshot(&Vec::from_iter((first.address..last.end()).map(word))).await?;
        for &(end, value) in values {
            let words = span[usize::from(end.address - first.address)..].iter_mut();
            words.zip(end.encode(value)).for_each(|(word, new)| word.1 = new.cast_signed().into());
        }
        // Only the write itself is to be judged, and not the check before it.
        self.device.holds(self.expected).await?;
        let sent = self.send(&span).await;
        if let Err(Fault::Outdated) = sent {
            return Err(Fault::Outdated);
        }
        // Silence counts as a refusal only if it has never taken one.
        quirk(self.quirks).get_or_insert(false);
        let (before, is_accepted) = match sent {
            Err(fault) if *self.writes == Writes::InDoubt => return Err(fault),
            Err(_) => (*self.writes, false),
            Ok(before) => (before, true),
        };
        // It may have carried out a part.
        let found =
            self.device.snapshot(&Vec::from_iter(values.iter().map(|&(register, _)| register))).await?;
        self.settle(&Vec::from_iter(found.iter().copied().filter(|found| values.contains(found))), before);
        *quirk(self.quirks) = Some(is_accepted && found == values);
        Ok(*quirk(self.quirks) == Some(true))
    }

    /// Makes a write, which is in doubt until it is [settled](Self::settle). Returns how the earlier ones stood.
    pub async fn send(&mut self, values: &[(Register, i32)]) -> Result<Writes, Fault> {
        let Register { name, address, .. } = values[0].0;
        let words = Vec::from_iter(values.iter().flat_map(|&(register, value)| register.encode(value)));
        let &[word] = &words[..] else {
            return self.send_call(name, Call::WriteMany { address, words }).await;
        };
        let one = Call::WriteOne { address, word };
        if self.quirks.needs_function_6 == Some(true) {
            return self.send_call(name, one).await;
        }
        let first = self.send_call(name, Call::WriteMany { address, words }).await;
        let is_refused =
            matches!(&first, Err(Fault::Modbus { verb: "write", error, .. }) if error.is_illegal());
        let sent = if is_refused && self.quirks.needs_function_6.is_none() {
            self.send_call(name, one).await
        } else {
            first
        };
        if sent.is_ok() {
            self.quirks.needs_function_6 = Some(is_refused);
        }
        sent
    }

    /// Writes each of these registers in turn, and in one burst if the line takes that.
    pub async fn set_together(&mut self, values: &[(Register, i32)]) -> Result<(), Fault> {
        let may_burst = values.len() > 1 && self.device.line.takes_bursts();
        let Some(needs_function_6) = self.quirks.needs_function_6.filter(|_| may_burst) else {
            for &(register, value) in values {
                self.set(register, value).await?;
            }
            return Ok(());
        };
        let call = |&(register, value): &(Register, i32)| match Vec::from_iter(register.encode(value)) {
            words if needs_function_6 && words.len() == 1 => {
                Call::WriteOne { address: register.address, word: words[0] }
            }
            words => Call::WriteMany { address: register.address, words },
        };
        let is_ours = self.is_ours().await?;
        let (asked, line) = (self.device.forget().unwrap_or_default(), &*self.device.line);
        let fuse = line.light_fuse()?;
        self.check(is_ours, asked)?;
        let settled = Writes::Settled.max(std::mem::replace(self.writes, Writes::InDoubt));
        let answers = line.call_together(values.iter().map(call).collect()).await;
        drop(fuse);
        if let Some((error, (register, _))) =
            answers.iter().zip(values).find_map(|(it, of)| Some((it.clone().err()?, of)))
        {
            if answers.iter().all(|answer| answer.as_ref().err().is_none_or(CallError::is_final)) {
                *self.writes = settled;
            }
            return Err(Fault::Modbus { verb: "write", point: register.name, error });
        }
        self.read_back(values, settled).await
    }

    /// Whatever a successor has changed stops a request that was paused halfway, even if the marks have come round.
    async fn is_ours(&mut self) -> Result<bool, Fault> {
        let has = |register, seconds| self.expected.contains(&(register, seconds));
        let has_mark = self.mark.map_or(!self.expected.is_empty(), |mark| {
            has(mark, self.timer_s) || (has(mark, 0) && self.keeper.is_some_and(|it| has(it, self.timer_s)))
        });
        Ok(has_mark && self.device.holds(self.expected).await?)
    }

    /// Whether a write may rest on a reading that was `asked` for then. Nothing may be waited for from that to the write.
    fn check(&self, is_ours: bool, asked: Instant) -> Result<(), Fault> {
        let (now, until) =
            (self.device.line.now(), self.permission.or(self.until).min(asked + DeviceTiming::ANSWER_TIME));
        if !is_ours || now.instant >= until || now.shows_pause_since(self.visited_at) {
            return Err(Fault::Outdated);
        }
        Ok(())
    }

    async fn send_call(&mut self, name: &'static str, call: Call) -> Result<Writes, Fault> {
        let is_ours = self.is_ours().await?;
        let (asked, line) = (self.device.forget().unwrap_or_default(), &*self.device.line);
        let _fuse = line.light_fuse()?;
        self.check(is_ours, asked)?;
        write(line, name, call, self.writes).await
    }

    /// Notes that the last write has been seen to give these registers these values.
    pub fn settle(&mut self, values: &[(Register, i32)], before: Writes) {
        for &(register, value) in values {
            if let Some((_, expected)) = self.expected.iter_mut().find(|(watched, _)| *watched == register) {
                *expected = value;
            }
        }
        *self.writes = before;
    }
}

/// Sends a write, which stays in doubt unless it is refused. Returns how the `writes` stand once it has been seen to work.
pub(crate) async fn write(
    line: &dyn Line,
    point: &'static str,
    call: Call,
    writes: &mut Writes,
) -> Result<Writes, Fault> {
    let settled = Writes::Settled.max(std::mem::replace(writes, Writes::InDoubt));
    let Err(error) = line.call(call).await else { return Ok(settled) };
    if error.is_final() {
        *writes = settled;
    }
    Err(Fault::Modbus { verb: "write", point, error })
}
