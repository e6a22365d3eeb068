use super::*;
use feederwide_controller::{Records, Slot};
use feederwide_model::HostId;

const INVERTER: Device = Device::new(DeviceId(7), DeviceKind::Solar, 2.0);
const NOW: UnixTime = UnixTime::from_micros(100_000_000);

fn cap(mw: f64) -> Cap {
    Cap { export_mw: Some(mw), import_mw: None }
}

fn capping(mw: f64, scope: Scope) -> StandingOrder {
    StandingOrder { demand: Demand::Cap(cap(mw)), scope, until: StandingOrder::FOR_GOOD }
}

/// As a host gets it that has none of the order's devices.
fn lifting() -> StandingOrder {
    let scope = Scope { devices: Some(BTreeSet::new()), ..Scope::default() };
    StandingOrder { demand: Demand::HandBack, scope, until: StandingOrder::LIFTED }
}

fn book_of(orders: impl IntoIterator<Item = (u64, StandingOrder)>) -> OrderBook {
    let mut book = OrderBook::default();
    orders.into_iter().for_each(|(number, order)| book.take_from_operator(number, &order, NOW));
    book
}

#[test]
fn the_tightest_cap_holds_and_a_late_copy_brings_no_lifted_order_back() {
    let at = UnixTime::from_secs_f64;
    let order = |demand, until_s| StandingOrder { demand, scope: Scope::default(), until: at(until_s) };
    let restraint = |book: &OrderBook, time_s| book.restraint(BusId(1), &INVERTER, at(time_s));
    let old = book_of([
        (1, order(Demand::Cap(cap(0.0)), 900.0)),
        (2, order(Demand::CapAtShare(cap(0.25)), 200.0)),
        (3, order(Demand::HandBack, 300.0)),
    ]);
    assert_eq!(restraint(&old, 100.0), Some(Restraint::CapOnly(cap(0.0))));
    let mut book = book_of([1].into_iter().chain(10..5000).map(|number| (number, lifting())));
    book.merge(&old, NOW, true);
    let expected = [Some(Restraint::CapOnly(cap(0.5))), Some(Restraint::HandBack), None];
    assert_eq!([100.0, 200.0, 300.0].map(|time_s| restraint(&book, time_s)), expected);
}

#[test]
fn a_book_s_pieces_fit_their_notes_and_merge_to_it() {
    let longest = |count: u64| {
        let list = || (0..count).map(|less| u64::MAX - less);
        let scope = Scope {
            buses: (count > 0).then(|| list().take(70).map(BusId).collect()),
            devices: (count > 0).then(|| list().map(DeviceId).collect()),
            is_subtree: true,
            spared_kinds: vec![DeviceKind::Battery, DeviceKind::Flex],
        };
        let demand = Demand::CapAtShare(Cap { export_mw: Some(0.1), import_mw: Some(0.1) });
        StandingOrder { demand, ..capping(0.0, scope) }
    };
    let counts = (0..40).chain([0; 30]).chain([200]);
    let mut book = book_of((0..).map(|less| u64::MAX - less).zip(counts.map(longest)));
    (0..8).for_each(|less| book.take_from_operator(u64::MAX - less, &lifting(), NOW));
    let (mut merged, records) = (OrderBook::default(), Records::of_bus(BusId(0)));
    for piece in book.pieces().into_iter().rev() {
        let note = records.seal(Slot::Orders, &(HostId(u32::MAX), piece));
        assert!(note.len() + 16 <= 768, "{} bytes", note.len());
        merged.merge(&records.open::<(HostId, _)>(Slot::Orders, &note).unwrap().1, NOW, false);
    }
    assert!(merged == book);
}

#[test]
fn only_a_subtree_gains_the_buses_that_it_comes_to_feed() {
    let lines = [(0, 1), (0, 4), (1, 2), (2, 3)];
    let mut children = BTreeMap::<_, Vec<_>>::new();
    lines.iter().for_each(|&(parent, child)| children.entry(BusId(parent)).or_default().push(BusId(child)));
    for (is_subtree, expected) in [(true, vec![1, 2, 3]), (false, vec![1])] {
        let scope = Scope { buses: Some([BusId(1)].into()), is_subtree, ..Scope::default() };
        let mut book = book_of([(1, capping(0.0, scope))]);
        book.grow_subtrees(&children);
        let ordered = (0..5).filter(|&bus| book.restraint(BusId(bus), &INVERTER, NOW).is_some());
        assert_eq!(Vec::from_iter(ordered), expected);
    }
}

#[test]
fn a_record_yields_no_cap_that_is_a_setpoint_and_no_long_list_of_kinds() {
    let long = Scope { spared_kinds: vec![DeviceKind::Flex; 10_000], ..Scope::default() };
    let orders = [-1.0, f64::NAN, f64::INFINITY, 0.5].map(|mw| capping(mw, long.clone()));
    let book = OrderBook::read(BTreeMap::from_iter((0_u64..).zip(orders)).write()).unwrap();
    let short = Scope { spared_kinds: vec![DeviceKind::Flex], ..Scope::default() };
    assert!(book == book_of([(3, capping(0.5, short))]));
}

#[test]
fn another_host_cannot_make_a_book_grow_without_bound() {
    let expired = StandingOrder { until: NOW, ..capping(0.0, Scope::default()) };
    let mut book = book_of([(0, capping(0.0, Scope::default()))]);
    for number in 1..=12_000 {
        let order = if number % 4 == 0 { expired.clone() } else { lifting() };
        book.merge(&book_of([(number, order)]), NOW, true);
    }
    assert_eq!(book.entries().count(), LIFTED_MAX + 2 * StandingOrder::FOR_A_SHARD_MAX);
    assert_eq!(book.restraint(BusId(1), &INVERTER, NOW), Some(Restraint::Cap(cap(0.0))));
}

#[test]
fn two_orders_with_one_number_do_not_mix() {
    let of =
        |device, mw| (1, capping(mw, Scope { devices: Some([DeviceId(device)].into()), ..Scope::default() }));
    assert_eq!(book_of([of(6, 1.0), of(7, 0.0)]), book_of([of(6, 1.0)]));
    assert!(book_of([of(7, 1.0)]).would_tighten(1, &of(7, 0.0).1, NOW), "so it is checked, and refused");
}

/// The three books of one shard, and the operator's log: whether each of two orders has been given, and lifted.
#[derive(Clone, Debug, Default)]
struct Model {
    books: [OrderBook; 3],
    log: [Option<bool>; 2],
    /// A copy of the first host's disk.
    backup: OrderBook,
    /// Whether bus 2, which has the inverter, has come to be fed from bus 1.
    is_switched: bool,
}

impl Model {
    /// One for the inverter by its number, and one for all below bus 1.
    fn order(number: usize) -> StandingOrder {
        let named = Scope { devices: Some([INVERTER.id].into()), ..Scope::default() };
        let below = Scope { buses: Some([BusId(1)].into()), is_subtree: true, ..Scope::default() };
        capping(0.0, [named, below][number].clone())
    }

    fn amend(&mut self, host: usize, change: impl FnOnce(&mut OrderBook)) {
        let before = self.books[host].clone();
        change(&mut self.books[host]);
        self.books[host]
            .grow_subtrees(&self.is_switched.then(|| (BusId(1), vec![BusId(2)])).into_iter().collect());
        for number in 0..2 {
            let (after, is_in_force) = (&self.books[host], |book| Self::in_force(book).contains(&number));
            assert!(after.is_lifted(number) >= before.is_lifted(number), "a lifting is lost: {self:?}");
            assert!(
                is_in_force(after) || after.is_lifted(number) || !is_in_force(&before),
                "an order is lost: {self:?}"
            );
            assert!(!(after.is_lifted(number) && is_in_force(after)), "an order is back: {self:?}");
        }
    }

    fn in_force(book: &OrderBook) -> Vec<u64> {
        book.in_force(BusId(2), &INVERTER, NOW).map(|(number, _)| number).collect()
    }

    fn tell(&mut self, from: usize, to: usize) {
        for piece in self.books[from].pieces() {
            let piece = OrderBook::read(piece.write())
                .unwrap()
                .cut_to(&[1, 2].map(BusId).into(), &[INVERTER.id].into());
            self.amend(to, |book| book.merge(&piece, NOW, true));
        }
    }

    /// The courier sends a standing order, and the lifting of one that the host reports.
    fn deliver(&mut self, host: usize, number: usize) {
        let order = match self.log[number] {
            Some(false) => Self::order(number),
            Some(true) if self.books[host].standing().contains_key(&(number as u64)) => lifting(),
            _ => return,
        };
        self.amend(host, |book| book.take_from_operator(number as u64, &order, NOW));
    }

    fn successors(&self) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| {
            all.push(self.clone());
            change(all.last_mut().unwrap());
        };
        step(&|next| next.backup = next.books[0].clone());
        step(&|next| {
            next.books[0] = next.backup.clone();
            next.amend(0, |_| {});
        });
        step(&|next| {
            next.is_switched = true;
            (0..3).for_each(|host| next.amend(host, |_| {}));
        });
        for number in 0..2 {
            step(&|next| next.log[number] = Some(next.log[number].is_some()));
            (0..3).for_each(|host| step(&|next| next.deliver(host, number)));
        }
        (0..9).for_each(|pair| step(&|next| next.tell(pair / 3, pair % 3)));
        all
    }

    /// The hosts alone come to agree, and a courier that reaches any one of them then leaves just the log's orders.
    fn check_outcome(mut self) {
        let tell_all =
            |model: &mut Self| [(0, 1), (2, 1), (1, 0), (1, 2)].map(|(from, to)| model.tell(from, to));
        let known = BTreeSet::from_iter(self.books.iter().flat_map(Self::in_force));
        let standing =
            Vec::from_iter(known.into_iter().filter(|&it| !self.books.iter().any(|book| book.is_lifted(it))));
        tell_all(&mut self);
        assert!(self.books.iter().all(|book| Self::in_force(book) == standing), "{self:?}");
        (0..2).for_each(|number| self.deliver(2, number));
        tell_all(&mut self);
        let is_expected =
            |&number: &u64| self.log[number as usize] == Some(false) && (number == 0 || self.is_switched);
        let expected = Vec::from_iter((0..2).filter(is_expected));
        assert!(self.books.iter().all(|book| Self::in_force(book) == expected), "{self:?}");
    }
}

#[test]
fn in_every_history_of_three_books_a_device_ends_under_just_the_log_s_orders() {
    let (mut open, mut seen) = (vec![Model::default()], BTreeSet::new());
    while let Some(model) = open.pop() {
        let is_new = |next: &Model| {
            let state = |book: &OrderBook| {
                [0, 1].map(|it| {
                    (book.is_lifted(it), book.standing().get(&it).map(|order| order.scope.buses.clone()))
                })
            };
            seen.insert((next.books.each_ref().map(state), state(&next.backup), next.log, next.is_switched))
        };
        open.extend(model.successors().into_iter().filter(is_new));
        model.check_outcome();
    }
    assert!(seen.len() > 10_000, "{} states", seen.len());
}

#[test]
#[should_panic(expected = "its hand-back is repeated")]
fn known_issue_a_long_lifting_covers_its_whole_shard() {
    let others = Scope { devices: Some((0..5).map(DeviceId).collect()), ..Scope::default() };
    let book = book_of([(1, capping(0.0, others)), (1, lifting())]);
    let caps = book.caps_not_in(&OrderBook::default());
    assert!(!caps.iter().any(|cap| cap.covers(BusId(1), &INVERTER)), "its hand-back is repeated");
}
