//! The offers of a case's own sessions, for a run of it.

use crate::{Day, Experience, Planner};
use feederwide_grid::fairness::{Loss, Losses};
use feederwide_grid::{Case, SESSIONS_AN_HOUR, Storage};
use feederwide_model::{DeviceId, Offer, Session};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

const UNPOISONED: &str = "nothing panics while it is held";

/// What the publisher of a run knows. All the offers of one session must be asked for before any of the next.
#[derive(Default)]
pub struct Offers {
    planner: OnceLock<Option<Planner>>,
    experience: Mutex<Experience>,
    losses: Mutex<Losses>,
    latest: Mutex<Option<Arc<Plan>>>,
}

struct Plan {
    session: Session,
    day: Option<Day>,
    plants: BTreeMap<usize, Offer>,
}

impl Offers {
    /// That of the store or solar plant with this index. It is empty if the forecast has a cost for the device.
    pub fn of(&self, case: &Case, session: Session, device: usize, storage: Option<Storage>) -> Offer {
        let (conditions, planner) =
            (case.conditions(session), self.planner.get_or_init(|| Planner::new(case)).as_ref());
        let plan = {
            let mut latest = self.latest.lock().expect(UNPOISONED);
            latest.take_if(|plan| plan.session != session);
            let new = || {
                let experience = &mut self.experience.lock().expect(UNPOISONED);
                let day = planner.map(|own| {
                    own.day(case, f64::from(session.0 - 1) / SESSIONS_AN_HOUR, conditions, experience)
                });
                Plan { session, day, plants: self.losses.lock().expect(UNPOISONED).offers(case, conditions) }
                    .into()
            };
            latest.get_or_insert_with(new).clone()
        };
        match (storage, planner, &plan.day) {
            (Some(storage), Some(planner), Some(day)) if !conditions.costs.contains_key(&device) => {
                let p_ref = storage.narrow(conditions.ranges[device]).p_ref;
                Offer { cost_p: Some(planner.offer(case, day, device, storage, p_ref)), cost_pp: None }
            }
            _ => plan.plants.get(&device).copied().unwrap_or_default(),
        }
    }

    /// Counts what a plant has lost in one period. Call it after [`of`](Self::of): it then changes no offer of that session.
    pub fn count(&self, device: DeviceId, loss: Loss) {
        self.losses.lock().expect(UNPOISONED).add(device, loss);
    }
}
