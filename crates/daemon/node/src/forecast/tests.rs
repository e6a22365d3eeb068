use super::*;
use feederwide_model::{Connection, Device, DeviceKind, DeviceRange, Edition, Power};
use proptest::prelude::*;

const HEADER: &str = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n";
const SOLAR_ROW: &str = "3,5,70,8,,0,8\n";

/// Bus 5 with device 70, and bus 6 with none.
fn sites() -> Vec<Site> {
    let solar = Device { cost_pp: 1.0, cost_qq: 1.0, ..Device::new(DeviceId(70), DeviceKind::Solar, 0.01) };
    let site = |bus, devices| Site { devices, ..Site::new(BusId(bus)) };
    vec![site(5, vec![solar]), site(6, Vec::new())]
}

fn heading(buses: Option<&str>) -> Heading {
    Heading {
        session: Session(3),
        energy_price: Some(80.0),
        loss_price: Some(5.0),
        issued_unix_s: Some(1.8e9),
        edition: None,
        is_first: false,
        jump_factor: None,
        trees: Some("12,34".to_owned()),
        buses: buses.map(Into::into),
    }
}

fn forecasts_of(submission: &Submission, sites: &[Site]) -> Result<Vec<(BusId, Forecast)>, BadForecast> {
    let records = submission.records(ForecastKind::Real, sites)?;
    assert!(records.iter().all(|(_, record)| record.trees == [Fingerprint(12), Fingerprint(34)]));
    Ok(records.into_iter().map(|(bus, record)| (bus, record.forecast)).collect())
}

fn from_csv(buses: Option<&str>, body: &str) -> Result<Vec<(BusId, Forecast)>, BadForecast> {
    forecasts_of(&Submission::from_csv(&heading(buses), body.as_bytes())?, &sites())
}

#[test]
fn rows_become_each_bus_s_forecast_in_megawatts() {
    let forecasts = from_csv(None, &format!("{HEADER}{SOLAR_ROW}3,5,,2,1,,\n")).unwrap();
    assert_eq!(forecasts[0].1.load, Power { p: 0.002, q: 0.001 });
    assert_eq!(forecasts[0].1.ranges, [DeviceRange { p_ref: 0.008, p_min: 0.0, p_max: 0.008 }]);
    assert_eq!((forecasts[1].0, forecasts[1].1.load), (BusId(6), Power::default()));
}

#[test]
fn a_negative_price_raises_the_loss_price() {
    let heading = Heading { energy_price: Some(-300.0), ..heading(None) };
    let table = Submission::from_csv(&heading, format!("{HEADER}{SOLAR_ROW}").as_bytes()).unwrap();
    assert_eq!(forecasts_of(&table, &sites()).unwrap()[0].1.loss_price, 310.0);
}

#[test]
fn whole_numbers_may_be_written_as_a_data_frame_writes_them() {
    let read = |rows: &str| from_csv(None, &format!("{HEADER}{rows}")).unwrap();
    assert_eq!(read("3.0,5.0,70.0,8.0,,0.0,8.0\n"), read(SOLAR_ROW));
}

#[test]
fn json_says_the_same_as_csv() {
    let forecasts = from_csv(None, &format!("{HEADER}{SOLAR_ROW}3,6,,2,1,,\n")).unwrap();
    let sites = sites();
    let rows =
        sites.iter().zip(&forecasts).flat_map(|(site, (_, forecast))| Row::all_of(site, forecast)).collect();
    let sent = Submission { rows, ..Submission::from_csv(&heading(None), HEADER.as_bytes()).unwrap() };
    let received = Submission::from_json(&serde_json::to_vec(&sent).unwrap()).unwrap();
    assert_eq!(forecasts_of(&received, &sites).unwrap(), forecasts);
}

#[test]
fn a_forecast_may_be_for_some_buses_only() {
    let forecasts = from_csv(Some("6"), HEADER).unwrap();
    assert_eq!(forecasts.iter().map(|(bus, _)| *bus).collect::<Vec<_>>(), [BusId(6)]);
    assert!(
        from_csv(Some("6,9"), HEADER).unwrap_err().to_string().contains("9 is repeated or not on this node")
    );
}

#[test]
fn a_bad_row_is_named_with_its_value() {
    for (row, expected) in [
        ("3,6,,NaN,0,,", "row 3: p_kw is NaN, not a finite number"),
        ("3,6,,9.97e36,0,,", "row 3: p_kw is 9.97e36, not within ±1e12"),
        ("3,6,,1,lots,,", "row 3: q_kvar cannot be `lots`"),
        ("3,6,,1.5.0,0,,", "row 3: p_kw cannot be `1.5.0`"),
        ("3,6,,1,,,", "row 3: q_kvar is missing"),
        ("4,6,,1,0,,", "row 3: session is 4 in a forecast for session 3"),
        ("3,9,,1,0,,", "row 3: bus 9 is not on this node, or not in `buses`"),
        ("3,6,70,1,,0,1", "row 3: device 70 is not at bus 6"),
        ("3,5,70,1,,0,1", "row 3: device 70 has a row already"),
        ("3,5,70,1,,2,1", "row 3: p_min_kw 2 is above p_max_kw 1"),
        ("3,6,,1,0,,\n3,6,,1,0,,", "row 4: bus 6 has a load row already"),
    ] {
        assert_eq!(from_csv(None, &format!("{HEADER}{SOLAR_ROW}{row}\n")).unwrap_err().to_string(), expected);
    }
}

#[test]
fn a_provisional_forecast_counts_on_less_of_a_reading() {
    let mut row = Row { p_min_kw: Some(-800.0), p_max_kw: Some(800.0), ..Row::default() };
    (row.capacity_kwh, row.soc) = (Some(100.0), Some(0.42));
    let most_kw = |kind| (1e3 * row.range(kind).unwrap().p_max).round();
    assert_eq!([ForecastKind::Real, ForecastKind::Provisional].map(most_kw), [40.0, 30.0]);
}

#[test]
fn a_reading_narrows_the_range_or_is_refused() {
    let range = |reading: &str| {
        let body = format!("bus,device,p_kw,p_min_kw,p_max_kw,capacity_kwh,soc\n5,70,0,-8,8,{reading}\n");
        from_csv(None, &body).map(|all| all[0].1.ranges[0]).map_err(|bad| bad.to_string())
    };
    assert_eq!(range("20,1"), Ok(DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.008 }));
    assert_eq!(range("20,80"), Err("row 2: soc is 80, not from 0 to 1".into()));
    assert_eq!(range("0,1"), Err("row 2: capacity_kwh is 0, not above 0".into()));
    assert_eq!(range("20,"), Err("row 2: capacity_kwh and soc must be given together".into()));
}

#[test]
fn a_battery_without_a_reading_is_idle_but_not_taken_to_stop_by_itself() {
    let battery = Device::new(DeviceId(70), DeviceKind::Battery, 0.01);
    let range = |cells: &str, batteries: &[DeviceId]| {
        let body = format!("bus,device,p_kw,p_min_kw,p_max_kw,capacity_kwh,soc\n5,70,{cells}\n");
        let mut submission = Submission::from_csv(&heading(None), body.as_bytes()).unwrap();
        submission.idle_unread(&batteries.iter().copied().collect());
        forecasts_of(&submission, &sites()).map(|all| all[0].1.ranges[0])
    };
    for (cells, own_mw) in [("0,-8,8,,", 0.0), ("0,-8,8,20,", 0.0), ("-3,-8,8,,", -0.003), ("3,2,8,,", 0.003)]
    {
        let idle = range(cells, &[battery.id]).unwrap();
        assert_eq!((idle.p_min, idle.p_max, battery.fallback(idle).p), (0.0, 0.0, own_mw), "{cells}");
    }
    assert_eq!(range("0,-8,8,,", &[]).unwrap().p_max, 0.008);
    assert_eq!(range("0,-8,8,20,0.5", &[battery.id]).unwrap().p_max, 0.008);
    assert!(range("0,8,2,,", &[battery.id]).is_err());
}

#[test]
fn what_is_missing_is_named() {
    let refusal = |body| from_csv(None, body).unwrap_err().to_string();
    assert_eq!(refusal(HEADER), "device 70 at bus 5 has no row");
    assert_eq!(
        refusal("bus,q_kvar\n"),
        "header: the column `p_kw` is missing from the header, which is `bus,q_kvar`"
    );
    assert_eq!(refusal("bus,p_kw,bus\n"), "header: the column `bus` is repeated");
}

#[test]
fn bad_json_is_named_by_its_path() {
    let body = br#"{"session": 1, "energy_price": 1, "loss_price": 1, "rows": [{"bus": 5, "p_kw": "lots"}]}"#;
    let error = Submission::from_json(body).unwrap_err().to_string();
    assert!(error.contains("rows[0].p_kw") && error.contains("lots"), "{error}");
}

proptest! {
    #[test]
    fn whatever_is_accepted_is_finite_and_ordered(cells in "((|0|8|-1|1e999|nan|inf|x),){3}(|0|8|-1|nan)") {
        if let Ok(forecasts) = from_csv(None, &format!("{HEADER}3,5,70,{cells}\n")) {
            let range = forecasts[0].1.ranges[0];
            prop_assert!((range.p_ref + range.p_min + range.p_max).is_finite() && range.p_min <= range.p_max);
        }
    }
}

#[test]
fn an_unbalanced_bus_takes_a_row_for_each_connection() {
    let wiring = serde_json::json!({
        "phases": "12",
        "no_load": [[[1, 0], [-1, 0]], 2, null],
        "shunt": [[[0, 0], [0, 0], [0, 0], [0, 0]], 2, 2],
        "branch": null,
        "children": [],
        "connections": {},
    });
    let site = Site { wiring: serde_json::from_value(wiring).unwrap(), ..sites().remove(1) };
    let read = |rows: &str| {
        let body = format!("bus,connection,p_kw,q_kvar,capacitor_kvar,tap_pu,p_exponent,q_exponent\n{rows}");
        forecasts_of(&Submission::from_csv(&heading(None), body.as_bytes())?, std::slice::from_ref(&site))
    };
    let (_, forecast) = read("6,1,2,1,,,0.8,3\n6,21,4,0,3,,,\n").unwrap().remove(0);
    assert_eq!(forecast.load, Power { p: 0.006, q: 0.001 });
    assert_eq!(
        (forecast.phase_loads[1].connection, forecast.phase_loads[1].capacitor_mvar),
        (Connection::Between(1, 2), 0.003)
    );
    let rows = Row::all_of(&site, &forecast).map(|row| (row.p_exponent, row.q_exponent));
    assert_eq!(Vec::from_iter(rows), [(Some(0.8), Some(3.0)), (None, None)]);

    let refusal = |rows| read(rows).unwrap_err().to_string();
    assert_eq!(refusal("6,,2,1,,,,\n"), "row 2: connection is missing, and bus 6 has phases");
    assert_eq!(refusal("6,13,2,1,,,,\n"), "row 2: bus 6 has the phases 12, and so no connection 13");
    assert_eq!(refusal("6,1,2,1,,1.05,,\n"), "row 2: bus 6 is a source, and so has no tap_pu");
    assert!(refusal("6,1,2,1,,,,NaN\n").starts_with("row 2: bus 6 has a load with the exponent NaN"));
    assert!(from_csv(Some("6"), "bus,connection,p_kw,q_kvar\n6,1,2,1\n").is_err(), "this bus has no phases");
}

#[test]
fn an_edition_is_any_short_token_and_the_same_in_json_and_in_a_query() {
    let edition_of = |submission: Submission| {
        let records = submission.records(ForecastKind::Real, &sites()).map_err(|bad| bad.to_string())?;
        Ok::<_, String>(records[0].1.edition)
    };
    let in_query = |token: Option<&str>| {
        let heading = Heading { edition: token.map(Into::into), ..heading(Some("6")) };
        edition_of(Submission::from_csv(&heading, HEADER.as_bytes()).unwrap())
    };
    let in_json = |token: &str| {
        let heading =
            r#""session":3,"energy_price":1,"loss_price":1,"issued_unix_s":1,"trees":[1],"buses":[6]"#;
        let body = format!(r#"{{{heading},"edition":{token},"rows":[]}}"#);
        edition_of(Submission::from_json(body.as_bytes()).map_err(|bad| bad.to_string())?)
    };
    assert_eq!([in_query(None), in_json("null")], [Ok(Edition(0)), Ok(Edition(0))]);
    assert_eq!([in_json("7"), in_json(r#""7""#)], [in_query(Some("7")), in_query(Some("7"))]);
    assert_ne!(in_query(Some("7")), in_query(Some("8")));
    assert_ne!(in_query(Some("0")), in_query(None));
    assert_eq!(in_query(Some("")), Err("edition has 0 bytes, not 1 to 128".into()));
    assert!(in_json("[]").unwrap_err().starts_with("edition: it is neither a string nor an integer"));
}

#[test]
fn a_row_has_the_number_that_an_editor_shows_even_after_a_cell_of_two_lines() {
    let refusal = |cell: &str| {
        let body = format!("bus,p_kw,q_kvar,note\n5,1,0,\"a\nb\"\n6,{cell},0,\n");
        let read = Submission::from_csv(&heading(None), body.as_bytes());
        read.and_then(|submission| forecasts_of(&submission, &sites())).unwrap_err().to_string()
    };
    assert_eq!(refusal("n/a"), "row 4: p_kw cannot be `n/a`");
    assert_eq!(refusal("inf"), "row 4: p_kw is inf, not a finite number");
}

#[test]
fn a_row_says_what_its_device_may_do_unattended() {
    let unattended = |cells: &str| {
        let body =
            format!("bus,device,p_kw,p_min_kw,p_max_kw,unattended_kw,capacity_kwh,soc\n5,70,{cells}\n");
        from_csv(None, &body).unwrap()[0].1.unattended_mw.get(&0).copied()
    };
    let rows = ["2,0,2,8,,", "2,0,2,1,,", "-4,-8,8,,20,1", "-4,-8,8,,20,0.98", "4,-8,8,,20,1"];
    assert_eq!(rows.map(unattended), [Some(0.008), None, Some(0.0), None, None]);
}
