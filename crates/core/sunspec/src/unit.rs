//! The visits to one device.

use crate::connection::{Connection, MOST_WORDS, Snapshot};
use crate::controls::Controls;
use crate::measuring::Sensors;
use crate::models::Models;
use crate::service::Service;
use crate::writer::Writer;
use crate::{Fault, Line, Permission, discovery};
use feederwide_controller::ShownStates;
use feederwide_host::Now;
use feederwide_model::{Curve, Device, Instant};
use feederwide_supervisor::{Reading, Request, Writes};

/// One device to drive.
#[derive(Clone, Copy)]
pub struct Target {
    /// As its case has it.
    pub device: Device,
    /// What it is to follow without a setpoint, if it has a curve.
    pub fallback_curve: Curve,
}

/// What the driver remembers of one device.
///
/// For a [`Request::Read`], call [`begin_visit`](Self::begin_visit) and [`discover`](Self::discover), since scale factors can
/// change, and so can the device behind an address. Then [`carry_out`](Self::carry_out) that and the visit's other requests.
/// After a fault, end the connection, and discover the device anew.
pub struct Unit {
    target: Target,
    /// What a write rests on. That outlives the connection, since a pause can fall between a reading and the write.
    began: Now,
    expected: Snapshot,
    most_words: u16,
    needs_function_6: Option<bool>,
    takes_spans: Option<bool>,
    service: Service,
}

/// A connection, and what has been discovered over it.
pub struct Opened {
    connection: Connection,
    controls: Controls,
    sensors: Sensors,
    serial: Option<String>,
}

impl Opened {
    /// The serial number that the device gave.
    pub fn serial(&self) -> Option<&str> {
        self.serial.as_deref()
    }
}

impl Unit {
    /// Nothing is known of the device yet.
    pub fn new(target: Target, now: Now) -> Self {
        Self {
            target,
            began: now,
            expected: Snapshot::new(),
            most_words: MOST_WORDS,
            needs_function_6: None,
            takes_spans: None,
            service: Service::default(),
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

    /// Takes up what the same device has shown to former drivers.
    pub fn recall(&mut self, shown: ShownStates) {
        self.service.recall(shown);
    }

    /// Whether it was last found with a fault, off or disconnected.
    pub fn is_out(&self) -> bool {
        self.service.is_out()
    }

    /// Finds the device's registers, and checks any `serial`. It only reads, so it may be tried again over another line.
    pub async fn discover(&self, line: Box<dyn Line>, serial: Option<&str>) -> Result<Opened, Fault> {
        let mut connection = Connection::new(line, self.most_words);
        let models = Models::list(&mut connection).await?.of_device()?;
        let serial = models.identify(&mut connection, serial).await?;
        let controls = discovery::discover(&mut connection, &models, &self.target).await?;
        Ok(Opened { connection, controls, sensors: Sensors::of(&models), serial })
    }

    /// A setpoint waits for the lease to be confirmed after `unpaused_since`. The `writes` are kept up to date at every
    /// step, so they are right also if the caller gives up on this.
    pub async fn carry_out(
        &mut self,
        Opened { connection, controls, sensors, serial }: &mut Opened,
        request: Request,
        permission: &Permission,
        unpaused_since: Instant,
        writes: &mut Writes,
    ) -> Result<Reading, Fault> {
        let mut terminals = None;
        if let Request::Write { change, holder, until } = request {
            connection.forget();
            let writer = &mut Writer {
                device: connection,
                mark: (controls.real.timer, holder.0.cast_signed()),
                expected: &mut self.expected,
                visited_at: self.began,
                until,
                permission,
                unpaused_since,
                writes,
                needs_function_6: &mut self.needs_function_6,
                takes_spans: &mut self.takes_spans,
            };
            controls.write(writer, change).await?;
        } else {
            let state;
            (terminals, state) = sensors.read(connection).await?;
            self.service.note(&self.target.device, state, terminals);
        }
        self.expected = connection.snapshot(&controls.watched()).await?;
        let mut reading = controls.read(connection).await?;
        self.service.confine(&self.target.device, &mut reading, self.began.instant);
        self.most_words = connection.most_words;
        Ok(Reading { terminals, serial: serial.clone(), shown: self.service.shown, ..reading })
    }
}
