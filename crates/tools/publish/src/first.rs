//! The publisher's word that a session is the fleet's first, which narrows the ranges of devices that have never answered.
//!
//! Neither a session's number nor an empty memory shows that, since a publisher that has lost its folder has both. So
//! `provision` leaves a file, and whoever removes it may say so once. It lies beside the roster, or in the folder of the `memory`.

use crate::{Fleet, Outcome};
use feederwide_model::Session;
use feederwide_node::Submission;
use feederwide_provision::{NEW_FLEET_FILE, Roster};
use std::path::Path;

impl Fleet {
    /// Calls the `forecast` the first if it is. Any other number than 1 shows that another client has been at work.
    pub fn tell_if_first(&self, forecast: &mut Submission, memory: &Path) {
        let was_new = [&self.dir, memory]
            .map(|dir| std::fs::remove_file(dir.join(NEW_FLEET_FILE)).is_ok())
            .contains(&true);
        forecast.is_first = was_new && forecast.session == Session(1);
    }
}

/// A fleet is still new if its first `forecast` has surely reached no host, as before they have started.
pub fn stay_new_if_unsent(forecast: &Submission, outcomes: &[Outcome], memory: &Path) -> anyhow::Result<()> {
    let is_unsent = |outcome: &Outcome| matches!(outcome, Outcome::Unreached(_) | Outcome::Refused(_));
    if forecast.is_first && outcomes.iter().all(is_unsent) { Roster::mark_as_new(memory) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_forecast_that_may_have_arrived_is_called_the_first() {
        let [bundles, memory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::write(bundles.path().join("roster.json"), r#"{"hosts":[],"buses":[],"unsupplied":[]}"#)
            .unwrap();
        let fleet = Fleet::read(bundles.path()).unwrap();
        let publish = |(number, outcome): (u32, Outcome)| {
            let mut forecast = Submission { session: Session(number), ..Submission::default() };
            fleet.tell_if_first(&mut forecast, memory.path());
            stay_new_if_unsent(&forecast, &[Outcome::Unreached(String::new()), outcome], memory.path())
                .unwrap();
            forecast.is_first
        };
        let (unsent, sent) = (|| (1, Outcome::Unreached(String::new())), || (1, Outcome::Unanswered));
        assert!(!publish(sent()), "neither its number nor an empty memory is enough");
        Roster::mark_as_new(bundles.path()).unwrap();
        assert_eq!([unsent(), sent(), sent()].map(publish), [true, true, false]);
        Roster::mark_as_new(bundles.path()).unwrap();
        assert_eq!([(2, Outcome::Unanswered), sent()].map(publish), [false; 2]);
    }
}
