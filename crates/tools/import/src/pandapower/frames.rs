//! The data frames inside a pandapower JSON file.

use serde::Deserialize;
use serde_json::{Map, Value};

/// A network's tables and settings, by name.
pub struct Net(Map<String, Value>);

/// A table in the "split" layout of pandas.
#[derive(Default, Deserialize)]
pub struct Frame {
    #[serde(skip)]
    name: &'static str,
    columns: Vec<String>,
    index: Vec<u64>,
    data: Vec<Vec<Value>>,
}

/// One element: a bus, a line, a load and so on.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub id: u64,
    frame: &'a Frame,
    values: &'a [Value],
}

impl Net {
    pub fn parse(text: &str) -> Result<Self, String> {
        let outer: Value =
            serde_json::from_str(&strict_json(text)).map_err(|error| format!("it is not JSON: {error}"))?;
        match unwrap(outer) {
            Ok(Value::Object(fields)) if fields.contains_key("bus") => Ok(Self(fields)),
            _ => Err("it is not a network written by pandapower.to_json".to_owned()),
        }
    }

    pub fn setting(&self, name: &str) -> Option<f64> {
        self.0.get(name)?.as_f64()
    }

    /// A table, which is empty if the file lacks it.
    pub fn frame(&self, name: &'static str) -> Result<Frame, String> {
        let Some(value) = self.0.get(name) else { return Ok(Frame::default()) };
        let frame = unwrap(value.clone()).and_then(serde_json::from_value::<Frame>);
        frame
            .map(|frame| Frame { name, ..frame })
            .map_err(|error| format!("the table `{name}` cannot be read: {error}"))
    }
}

/// pandapower wraps each object in a note of its class, and often writes the object itself as a string.
fn unwrap(mut wrapped: Value) -> serde_json::Result<Value> {
    match wrapped.get_mut("_object").map(Value::take) {
        Some(Value::String(text)) => serde_json::from_str(&strict_json(&text)),
        Some(object) => Ok(object),
        None => Ok(wrapped),
    }
}

/// Python writes `NaN` and `Infinity`, which JSON does not have. They become `null`.
fn strict_json(mut text: &str) -> String {
    let (mut strict, mut in_string, mut is_escaped) = (String::with_capacity(text.len()), false, false);
    while let Some(c) = text.chars().next() {
        if !in_string
            && let Some(rest) =
                ["NaN", "Infinity", "-Infinity"].iter().find_map(|word| text.strip_prefix(word))
        {
            strict.push_str("null");
            text = rest;
            continue;
        }
        in_string ^= c == '"' && !is_escaped;
        is_escaped = c == '\\' && !is_escaped;
        strict.push(c);
        text = &text[c.len_utf8()..];
    }
    strict
}

impl Frame {
    /// The rows that are in service.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.all_rows().filter(|row| row.flag("in_service") != Some(false))
    }

    pub fn all_rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.index.iter().zip(&self.data).map(|(&id, values)| Row { id, frame: self, values })
    }
}

impl<'a> Row<'a> {
    /// Such as `line 7`.
    pub fn name(self) -> String {
        format!("{} {}", self.frame.name, self.id)
    }

    /// The cell, if the table has such a column.
    pub fn get(self, column: &str) -> Option<&'a Value> {
        self.values.get(self.frame.columns.iter().position(|name| name == column)?)
    }

    /// pandas holds a column of flags as numbers if some are missing.
    pub fn flag(self, column: &str) -> Option<bool> {
        self.get(column)?.as_bool().or(self.optional(column).map(|number| number != 0.0))
    }

    pub fn text(self, column: &str) -> Option<&'a str> {
        self.get(column)?.as_str()
    }

    pub fn optional(self, column: &str) -> Option<f64> {
        self.get(column)?.as_f64()
    }

    pub fn number(self, column: &str) -> Result<f64, String> {
        self.optional(column).ok_or_else(|| self.error(column, "but must be a number"))
    }

    /// The index of another element.
    pub fn reference(self, column: &str) -> Result<u64, String> {
        let number = self.number(column)?;
        Some(number as u64)
            .filter(|&id| id as f64 == number)
            .ok_or_else(|| self.error(column, "which is not an index"))
    }

    pub fn error(self, column: &str, complaint: &str) -> String {
        let value = self.get(column).map_or("missing".to_owned(), |value| format!("`{value}`"));
        format!("{}: {column} is {value}, {complaint}", self.name())
    }
}
