//! Notes that many elements share.

use crate::Element;
use std::collections::BTreeMap;

/// For each note, how many elements it is about, the first of them, and the sum of their amounts.
#[derive(Default)]
pub struct Tally(BTreeMap<&'static str, Entry>);

struct Entry {
    count: usize,
    first: Element,
    amount: f64,
}

impl Tally {
    /// A `{}` in the `note` stands for the sum of the amounts.
    pub fn add(&mut self, note: &'static str, element: Element, amount: f64) {
        let entry = self.0.entry(note).or_insert(Entry { count: 0, first: element, amount: 0.0 });
        entry.count += 1;
        entry.amount += amount;
    }

    pub fn into_notes(self) -> impl Iterator<Item = String> {
        self.0.into_iter().map(|(note, Entry { count, first, amount })| {
            let note = note.replace("{}", &format!("{amount:.3}"));
            format!("{note} ({count} in all, such as {} {})", first.table, first.index)
        })
    }
}
