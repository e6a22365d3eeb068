//! Without standbys: remembering across a restart which copy of an adjacent host is the newest.

use crate::bus::Bus;
use crate::shard::Guard;
use crate::{Host, Output, Tap};
use feederwide_controller::Slot;
use feederwide_model::{Instant, Port};
use feederwide_supervisor::Supervisor;

impl<T: Tap> Host<T> {
    /// The bus at `place` has accepted a new incarnation of the neighbour on `port`.
    pub(crate) fn note_incarnation(&mut self, place: usize, port: Port, now: Instant) {
        let bus = &self.buses[place];
        let neighbour = bus.config.site.neighbours[port];
        if self.shards[bus.shard].guard == Guard::Witnesses && !self.is_in_shard(neighbour, bus.shard) {
            let bus = &mut self.buses[place];
            let epoch = bus.running.as_ref().and_then(|running| running.controller.accepted_epoch(port));
            bus.followed.0.extend(epoch.map(|epoch| (neighbour, epoch)));
            self.newly_followed.insert(bus.config.site.bus);
            self.review_due = now;
            let shard = &mut self.shards[bus.shard];
            if let Some(running) = bus.running.as_mut().filter(|_| self.has_seen_second_copy) {
                running.must_start_anew |= running.is_caught_up;
            }
            if shard.components[bus.component].meet_restart(now) {
                // One may have a successor's mark, so the neighbour's answer waits for them.
                bus.running.iter_mut().for_each(|running| running.doubts.note_restart(port, now));
                for place in shard.places.clone() {
                    let Bus { config, shard, supervising, .. } = &self.buses[place];
                    self.shards[*shard].unread.extend(supervising.as_ref().map(|_| config.site.bus));
                    self.tell_supervisor(place, Supervisor::probe);
                }
            }
        }
    }

    pub(crate) fn save_followed(&mut self, now: Instant, out: &mut Vec<Output>) {
        for bus in std::mem::take(&mut self.newly_followed) {
            let Some(place) = self.place_of(bus) else { continue };
            let followed = &self.buses[place].followed;
            self.disk.write(bus, Slot::Followed, followed.seal(bus).into(), now, out);
        }
    }
}
