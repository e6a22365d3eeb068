//! An outcome is that of the very table that was published.

use crate::publish::{publish, table};
use crate::support::{Bench, assert_says, unix_s};

#[test]
fn another_tables_commit_under_the_same_time_of_issue_is_no_success() {
    let bench = Bench::new(2);
    let hosts = bench.fleet(2, "--links lan");
    let options = format!("--outcome --wait-s 5 --issued-unix-s {}", unix_s());
    let [first, second] = [1, 2].map(|session| format!("{} {options}", publish(&bench, session)));
    bench.succeed(&first);
    let rival = format!("{first} --memory other").replace("--energy-price 80", "--energy-price 81");
    assert_says(&bench.exits(&rival, 1), "another table is committed");
    hosts[1].kill();
    assert_says(&bench.exits(&second, 1), "0 of 1 trees have committed it");
}

#[test]
fn a_commit_on_provisional_rows_is_named_and_is_no_success_without_the_tables_limit() {
    let bench = Bench::new(2);
    let hosts = bench.fleet(2, "--links lan");
    bench.succeed(&format!("{} --outcome --provisional {}", publish(&bench, 1), table(&bench, 2)));
    let (line, bus) = (publish(&bench, 2), hosts[1].buses()[0]["bus"].clone());
    bench.edit("session-2.csv", |csv| {
        format!("{},\n2,{bus},,,,,,90000", csv.replace('\n', ",\n").replacen(",\n", ",export_max_kw\n", 1))
    });
    // That host refuses a forecast which names no tree.
    bench.edit("bundles/roster.json", |text| {
        let mut roster: serde_json::Value = serde_json::from_str(&text).unwrap();
        roster["hosts"][1]["trees"] = serde_json::json!([]);
        roster.to_string()
    });
    let said = bench.exits(&format!("{line} --outcome"), 1);
    assert_says(&said, &format!("{} buses used provisional rows", hosts[1].buses().len()));
    assert_says(&said, &format!("the limit at bus {bus} is not proved"));
}
