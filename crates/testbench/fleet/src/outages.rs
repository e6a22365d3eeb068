//! A fault script on many machines. Nothing coordinates them, so each carries out its own part by the wall clock.

use crate::allowances::allowances;
use anyhow::{Result, ensure};
use feederwide_faults::{DiskDamage, Effect, ScheduledFault, Trigger};
use feederwide_grid::Case;
use feederwide_model::{BusId, DeviceId, HostId};
use feederwide_provision::Division;
use feederwide_sim::Options;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

/// A time without something. Times count from when session 1 is due, and two outages of one thing never overlap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    #[serde(flatten)]
    pub(crate) loss: Loss,
    pub(crate) from_s: f64,
    pub(crate) until_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "loss", rename_all = "snake_case")]
pub(crate) enum Loss {
    Device { bus: BusId, device: DeviceId },
    Process { host: HostId },
    Modem { host: HostId, buses: Vec<BusId> },
    DiskSpace { host: HostId },
}

/// A fleet with standbys, and the faults that it is to suffer.
pub struct ScriptedFleet<'a> {
    division: Division<'a>,
    options: Options,
    scheduled_faults: Vec<ScheduledFault>,
    lead_in_s: f64,
}

impl<'a> ScriptedFleet<'a> {
    /// Takes the hosts, the script and the period from a simulation's options.
    pub fn new(case: &'a Case, options: Options) -> Result<Self> {
        let options = Options { failover: true, ..options };
        let division = Division::new(case, options.hosts.clone())?.with_standbys()?;
        let (script, scheduled_faults) = options.draw_faults(case)?;
        for (number, fault) in (1..).zip(&script.faults) {
            ensure!(
                fault.on == Trigger::Start && can_happen(fault.effect),
                "fault {number} of the script: many machines can have unreachable, site_cut_off, disk_full, cut, and kill or \
                 site_dead with a sound disk, each at a set time"
            );
        }
        Ok(Self { division, options, scheduled_faults, lead_in_s: script.lead_in_s.unwrap_or_default() })
    }

    /// What the machines carry out. That is all but the cuts, which are to be made in the real network.
    pub fn outages(&self) -> Vec<Outage> {
        let lead_in_s = self.lead_in_s;
        let mut spans_s = BTreeMap::<Loss, Vec<Range<f64>>>::new();
        for fault in &self.scheduled_faults {
            let Some(loss) = self.loss_by(fault) else { continue };
            let due_s = (self.options.period * (fault.session.0 - 1) + fault.after).as_secs_f64();
            let from_s = if fault.leads_in() { -lead_in_s } else { due_s };
            let until_s = fault.lasts.map_or(f64::INFINITY, |lasts| due_s + lasts.as_secs_f64());
            spans_s.entry(loss).or_default().push(from_s..until_s);
        }
        let mut outages = Vec::new();
        for (loss, spans_s) in spans_s {
            outages.extend(joined(spans_s).into_iter().map(|span_s| Outage {
                loss: loss.clone(),
                from_s: span_s.start,
                until_s: Some(span_s.end).filter(|end_s| end_s.is_finite()),
            }));
        }
        outages
    }

    fn loss_by(&self, fault: &ScheduledFault) -> Option<Loss> {
        let (sites, home) = (self.division.case().sites(), self.division.host_of()[fault.bus]);
        let (site, host) = (&sites[fault.bus], HostId(home as u32));
        Some(match fault.effect {
            Effect::Unreachable {} => {
                Loss::Device { bus: site.bus, device: site.equipment().nth(fault.device?)? }
            }
            Effect::Kill { .. } => Loss::Process { host },
            Effect::SiteCutOff {} => Loss::Modem {
                host,
                buses: self.division.buses_of()[home].iter().map(|&bus| sites[bus].bus).collect(),
            },
            Effect::DiskFull {} => Loss::DiskSpace { host },
            _ => return None,
        })
    }

    /// Adds the faults to the record in a folder, so that each excuses only what it can have caused.
    pub fn write_into(&self, record: &Path) -> Result<()> {
        self.options.write_into(self.division.case(), record)?;
        Ok(allowances(&self.division, &self.options, &self.scheduled_faults).write(record)?)
    }
}

fn can_happen(effect: Effect) -> bool {
    match effect {
        Effect::Kill { disk } | Effect::SiteDead { disk } => {
            matches!(disk, DiskDamage::Intact | DiskDamage::PowerLoss)
        }
        Effect::Unreachable {} | Effect::SiteCutOff {} | Effect::DiskFull {} | Effect::Cut { .. } => true,
        _ => false,
    }
}

/// In order, and with those that touch or overlap as one.
fn joined(mut spans: Vec<Range<f64>>) -> Vec<Range<f64>> {
    spans.sort_by(|a, b| a.start.total_cmp(&b.start));
    spans.dedup_by(|later, earlier| {
        let overlaps = later.start <= earlier.end;
        if overlaps {
            earlier.end = earlier.end.max(later.end);
        }
        overlaps
    });
    spans
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_inside_another_does_not_end_it() {
        assert_eq!(joined(vec![7.0..8.0, 1.0..2.0, 0.0..5.0, 4.0..6.0]), [0.0..6.0, 7.0..8.0]);
    }
}
