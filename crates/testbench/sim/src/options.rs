//! All that decides a run, beside its case.

use feederwide_channel::Profile;
use feederwide_controller::{Action, Method, Slot};
use feederwide_faults::{Layout, Script, ScriptError, Strike};
use feederwide_grid::Case;
use feederwide_model::{Forecast, Site};
use std::time::Duration;

/// The settings of one run. The same settings and case give the same record.
#[derive(Clone, Debug)]
pub struct Options {
    /// The profile of every link.
    pub links: Profile,
    /// The controllers' solver.
    pub method: Method,
    /// The time from one forecast to the next.
    pub period: Duration,
    /// The seed of every random choice.
    pub seed: u64,
    /// What goes wrong.
    pub faults: Faults,
    /// A mistake to plant in every controller, to show that the checks find it.
    pub bug: Option<Bug>,
}

/// Where a run's faults come from.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Faults {
    /// There are none.
    #[default]
    None,
    /// They are drawn from the seed.
    Random,
    /// They are these.
    Scripted(Script),
}

/// A change to what passes between a controller and its host. It keeps planted bugs out of the shipped code.
#[derive(Clone, Copy, Debug)]
pub enum Bug {
    /// Changes what it reads from its disk.
    Boot(fn(&mut Vec<(Slot, Vec<u8>)>)),
    /// Changes each forecast that it is given.
    Forecast(fn(&mut Forecast)),
    /// Changes what it asks for.
    Actions(fn(&Site, &mut Vec<Action>)),
}

impl Default for Options {
    fn default() -> Self {
        let (links, method, faults) = Default::default();
        Self { links, method, period: Duration::from_secs(300), seed: 1, faults, bug: None }
    }
}

impl Options {
    /// The faults of a run on `case`, as a script that gives the same run again.
    pub fn script(&self, case: &Case) -> Script {
        match &self.faults {
            Faults::None => Script::default(),
            Faults::Random => self.with_layout(case, |layout| Script::random(layout, self.seed)),
            Faults::Scripted(script) => script.clone(),
        }
    }

    /// The strikes at each bus.
    pub(crate) fn strikes(&self, case: &Case) -> Result<Vec<Vec<Strike>>, ScriptError> {
        let mut by_bus = vec![Vec::new(); case.sites().len()];
        for strike in self.with_layout(case, |layout| self.script(case).strikes(layout, self.seed))? {
            by_bus[strike.bus].push(strike);
        }
        Ok(by_bus)
    }

    /// For faults that strike a whole machine, n buses fill about √n machines in depth-first order.
    fn with_layout<T>(&self, case: &Case, use_it: impl FnOnce(&Layout) -> T) -> T {
        let (sites, sessions) = (case.sites(), case.sessions().len() as u32);
        let machines: Vec<usize> = (0..sites.len()).map(|bus| bus / sites.len().isqrt()).collect();
        let centres: Vec<usize> = case.network().trees().iter().map(|tree| tree.centre).collect();
        use_it(&Layout { sites, machines: &machines, centres: &centres, sessions, period: self.period })
    }
}
