use super::*;
use feederwide_node::Row;

const START_S: f64 = 1.8e9;

fn table(number: u32, p_kw: f64) -> Submission {
    Submission {
        session: Session(number),
        rows: vec![Row { p_kw, ..Row::default() }],
        ..Submission::default()
    }
}

/// Publishes `table` so many seconds after the start. Returns the forecast that is sent, unless it is refused.
fn publish(memory: &mut Memory, table: Submission, after_s: f64) -> Option<Submission> {
    let (request, now) = (Request::of(&table), START_S + after_s);
    let recalled = memory.recall(&request, now).unwrap();
    // As a plan for the sun does, this differs each time.
    let planned = Submission { jump_ratio: Some(after_s), ..table };
    let forecast = request.issue(planned, now);
    let earlier = memory.save(&request, &forecast, None, now).unwrap();
    assert_eq!(earlier, recalled);
    match earlier {
        None => Some(forecast),
        Some(Earlier::Same(first)) => Some(*first),
        Some(Earlier::Other(_)) => None,
    }
}

fn dated(table: Submission, after_s: f64) -> Submission {
    Submission { issued_unix_s: Some(START_S + after_s), ..table }
}

#[test]
fn for_a_minute_a_number_is_repeated_with_its_table_and_refused_with_another() {
    let dir = tempfile::tempdir().unwrap();
    let publish = |table, after_s| publish(&mut Memory::open(dir.path()).unwrap(), table, after_s);
    let first = publish(table(1, 0.1 + 0.2), 0.123);
    assert!(first.is_some() && publish(table(2, 5.0), 10.0).is_some());
    assert_eq!(publish(table(1, 0.1 + 0.2), 59.0), first);
    assert_eq!(publish(dated(table(1, 0.1 + 0.2), 30.0), 30.0), first);
    assert_eq!(publish(table(1, 0.3), 59.0), None);
    let later = publish(table(1, 0.3), 61.0).unwrap();
    assert_eq!(later.issued_unix_s, Some(START_S + 61.0));
    assert_ne!(later.edition, first.unwrap().edition);
}

#[test]
fn for_an_hour_a_time_of_issue_has_one_table() {
    let memory = &mut Memory::transient().unwrap();
    let first = publish(memory, table(1, 1.0), 0.0);
    publish(memory, table(2, 1.0), 3590.0);
    assert_eq!(publish(memory, dated(table(1, 1.0), 0.0), 3599.0), first);
    assert_eq!(publish(memory, dated(table(1, 2.0), 0.0), 3599.0), None);
    publish(memory, table(3, 1.0), 3601.0);
    assert_eq!(entries(&memory.0).unwrap().len(), 2);
    (4..300).for_each(|number| _ = publish(memory, table(number, 1.0), 3602.0));
    assert_eq!(entries(&memory.0).unwrap().len(), KEPT_MAX as usize);
}

#[test]
fn a_number_that_was_typed_one_too_high_is_free_unless_the_client_has_counted_on() {
    for (numbers, is_free) in [(&[1, 3][..], true), (&[1, 3, 2], true), (&[1, 3, 4], false), (&[2, 3], false)]
    {
        let memory = &mut Memory::transient().unwrap();
        numbers.iter().zip(0..).for_each(|(&number, at)| _ = publish(memory, table(number, 1.0), at.into()));
        assert_eq!(publish(memory, table(3, 2.0), 10.0).is_some(), is_free, "{numbers:?}");
    }
}

#[test]
fn a_session_that_reached_no_host_holds_its_time_of_issue_but_not_its_number() {
    let (saved, refused) = (Outcome::Saved(Duration::ZERO), Outcome::Refused(String::new()));
    for (deliveries, is_held) in [
        ([Outcome::Unanswered, refused.clone()], false),
        ([saved.clone(), refused.clone()], true),
        ([refused, saved], true),
    ] {
        let memory = &mut Memory::transient().unwrap();
        let first = publish(memory, table(1, 1.0), 0.0).unwrap();
        deliveries.into_iter().for_each(|outcome| memory.note(&first, &[outcome]).unwrap());
        assert_eq!(publish(memory, dated(table(1, 2.0), 0.0), 5.0), None);
        assert_eq!(publish(memory, table(1, 1.0), 5.0) == Some(first), is_held);
    }
}

#[test]
fn publishers_that_share_a_folder_issue_each_session_once() {
    let dir = tempfile::tempdir().unwrap();
    Memory::open(dir.path()).unwrap();
    let sent_by = |copy: u32| {
        let mut memory = Memory::open(dir.path()).unwrap();
        let send = |number: u32| {
            let (request, now) = (Request::of(&table(number, 1.0)), START_S + f64::from(300 * number + copy));
            let own = request.issue(table(number, copy.into()), now);
            match memory.save(&request, &own, None, now).unwrap() {
                Some(Earlier::Same(first)) => *first,
                _ => own,
            }
        };
        Vec::from_iter((1..=5).map(send))
    };
    let [one, other] = std::thread::scope(|scope| {
        [0, 1].map(|copy| scope.spawn(move || sent_by(copy))).map(|copy| copy.join().unwrap())
    });
    assert_eq!(one, other);
}

#[test]
fn a_damaged_file_is_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(FILE), [7; 5000]).unwrap();
    assert!(publish(&mut Memory::open(dir.path()).unwrap(), table(1, 1.0), 0.0).is_some());
    assert_eq!(fs::read(dir.path().join("damaged-memory.db")).unwrap(), [7; 5000]);
}
