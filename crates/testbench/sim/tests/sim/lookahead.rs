//! Batteries and cars behind a line of 100 kW, on a day whose first six hours are simulated.

use crate::{checked, record_of, verdicts, with_plant};
use feederwide_grid::Case;
use feederwide_model::{DeviceId, Session};
use feederwide_record::Record;
use feederwide_sim::{Options, Verdict};
use std::fmt::Write;

const BATTERY: &str = "1,2,battery,60,,80,50,10,100,0.2";

struct Day {
    devices: Vec<String>,
    storage: &'static str,
    load_kw: fn(usize) -> f64,
    price: fn(usize) -> f64,
    /// The outlook's loads over the true ones.
    outlook: Option<f64>,
    /// The most load that the outlook foresees.
    foreseen_kw: f64,
    hours: usize,
}

impl Day {
    /// Energy is dearest in hour 3, and the line is too small in hour 4.
    fn with_a_late_peak() -> Self {
        Self {
            devices: vec![BATTERY.into()],
            storage: "1,0.9,,",
            load_kw: |hour| if hour == 4 { 115.0 } else { 50.0 },
            price: |hour| if hour == 3 { 200.0 } else { 90.0 },
            outlook: Some(1.0),
            foreseen_kw: f64::MAX,
            hours: 6,
        }
    }

    fn case(&self) -> Result<Case, String> {
        let (mut sessions, mut forecast, mut outlook) = (String::new(), String::new(), String::new());
        for session in 1..=12 * self.hours {
            let hour = (session - 1) / 12 % 24;
            writeln!(sessions, "{session},{},50", (self.price)(hour)).unwrap();
            writeln!(forecast, "{session},1,,{},0,,", (self.load_kw)(hour)).unwrap();
            for (device, row) in (1..).zip(&self.devices) {
                let range = match (row.contains("battery"), hour) {
                    (true, _) => "0,,-60,60",
                    (false, 0) => "-30,,-30,0",
                    (false, _) => "0,,0,0",
                };
                writeln!(forecast, "{session},2,{device},{range}").unwrap();
            }
        }
        for (hour, share) in (0..24).filter_map(|hour| Some((hour, self.outlook?))) {
            let (load, price) = (share * (self.load_kw)(hour).min(self.foreseen_kw), (self.price)(hour));
            writeln!(outlook, "{hour},1,,{load},0,,,\n{hour},,,,,,,{price}").unwrap();
        }
        let buses = "0,,,,,1,1\n1,0,0.02,0.02,0.1,0.9,1.1\n2,1,0.02,0.02,,0.9,1.1";
        let folder = tempfile::tempdir().unwrap();
        for (name, header, rows) in [
            ("buses", "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu", buses),
            (
                "devices",
                "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,capacity_kwh,soc",
                &self.devices.join("\n"),
            ),
            ("storage", "device,round_trip,need_kwh,due_hour", self.storage),
            ("sessions", "session,energy_price,loss_price", &sessions),
            ("forecast", "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw", &forecast),
            ("outlook", "hour,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,energy_price", &outlook),
        ] {
            if !rows.is_empty() {
                std::fs::write(folder.path().join(format!("{name}.csv")), format!("{header}\n{rows}"))
                    .unwrap();
            }
        }
        Case::read(folder.path()).map_err(|error| error.to_string())
    }

    fn failures(&self) -> usize {
        let endings = verdicts(&checked(&self.case().unwrap(), &Options::default()));
        endings.into_iter().filter(|&ending| ending == Verdict::Failed).count()
    }

    fn record(&self) -> Record {
        record_of(&self.case().unwrap(), &Options::default())
    }
}

fn soc(record: &Record, device: u64, hour: u32) -> f64 {
    let wanted = (DeviceId(device), Session(12 * hour + 1));
    record.charges.iter().find(|row| (row.device, row.session) == wanted).unwrap().soc.unwrap()
}

#[test]
fn a_battery_keeps_enough_for_a_peak_that_comes_after_the_dearest_hour() {
    assert_eq!(Day { outlook: None, ..Day::with_a_late_peak() }.failures(), 12);
    for share in [0.9, 1.0, 1.1] {
        assert_eq!(Day { outlook: Some(share), ..Day::with_a_late_peak() }.failures(), 0, "{share}");
    }
}

#[test]
fn a_peak_that_the_outlook_lacks_costs_fewer_sessions_each_day() {
    let days = Day {
        load_kw: |hour| (122.0 - 14.0 * (hour as f64 - 4.5).abs()).max(50.0),
        foreseen_kw: 70.0,
        hours: 55,
        ..Day::with_a_late_peak()
    };
    let endings = verdicts(&checked(&days.case().unwrap(), &Options::default()));
    let failures = Vec::from_iter(
        endings.chunks(288).map(|day| day.iter().filter(|&&ending| ending == Verdict::Failed).count()),
    );
    assert!(failures.is_sorted_by(|a, b| a > b) && 4 * failures[2] < failures[0], "{failures:?}");
}

#[test]
fn on_a_mild_day_it_keeps_nothing_back() {
    // Its rating and the rule of one hour leave it 36%.
    let mild = Day { load_kw: |_| 50.0, ..Day::with_a_late_peak() }.record();
    assert!(soc(&mild, 1, 3) > 0.8 && soc(&mild, 1, 4) < 0.4, "{:?}", [3, 4].map(|hour| soc(&mild, 1, hour)));
}

#[test]
fn it_does_not_trade_on_a_spread_that_its_losses_would_eat() {
    let gained = |storage| {
        let price = |hour| if hour < 3 { 80.0 } else { 100.0 };
        soc(&Day { storage, price, load_kw: |_| 20.0, ..Day::with_a_late_peak() }.record(), 1, 3) - 0.2
    };
    assert!(gained("1,1,,") > 0.5);
    assert!(gained("1,0.5,,") < 0.02);
}

#[test]
fn cars_share_a_line_wait_for_cheap_energy_and_are_full_in_time() {
    let day = Day {
        devices: (1..=4).map(|device| format!("{device},2,flex,30,0,300,50,0,,")).collect(),
        storage: "1,,30,5\n2,,30,5\n3,,30,5\n4,,30,5",
        load_kw: |_| 50.0,
        price: |hour| 120.0 - 15.0 * hour.min(4) as f64,
        ..Day::with_a_late_peak()
    };
    let record = day.record();
    for car in 1..=4 {
        assert!(
            soc(&record, car, 1) < 0.05 && soc(&record, car, 5) > 0.99,
            "{:?}",
            [1, 5].map(|hour| soc(&record, car, hour))
        );
    }
    assert_eq!(day.failures(), 0);
    assert_eq!(with_plant(&day.case().unwrap(), &Options::default()).0.plant.batteries, None);
}

#[test]
fn an_outlook_and_a_session_s_own_costs_are_written_with_their_case() {
    let mut case = Day::with_a_late_peak().case().unwrap();
    case.conditions_mut(Session(2))
        .costs
        .insert(0, feederwide_model::Offer { cost_p: Some(-7.5), cost_pp: None });
    let folder = tempfile::tempdir().unwrap();
    case.write(folder.path()).unwrap();
    assert_eq!(Case::read(folder.path()).unwrap(), case);
    let record = record_of(&case, &Options::default());
    let [planned, given] =
        [0, 1].map(|session| record.charges[session].soc.unwrap() - record.charges[session + 1].soc.unwrap());
    assert!(planned < 0.0 && given > 0.0, "the forecast's own cost makes it discharge");
}

#[test]
fn a_wrong_row_of_storage_is_named() {
    for (storage, cause) in [
        ("1,90,,", "round_trip is `90`"),
        ("7,0.9,,", "not in devices.csv"),
        ("1,0.9,20,7", "must be empty for a battery"),
        ("1,0.9,,\n1,0.8,,", "repeated"),
    ] {
        let error = Day { storage, ..Day::with_a_late_peak() }.case().unwrap_err();
        assert!(error.contains("storage.csv") && error.contains(cause), "{error}");
    }
}
