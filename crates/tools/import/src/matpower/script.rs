//! Running a case file.
//!
//! A case file is a MATLAB function, and many distribution cases end with code that converts their tables from
//! ohms and kW. Skipping that code would give a network wrong by a factor of a thousand, so the few kinds of
//! statement that such files use are carried out, and any other is an error.

use super::expression::Parser;
use std::collections::BTreeMap;

/// The variables of a case file. Every one is a matrix, by rows.
#[derive(Default)]
pub struct Workspace {
    variables: BTreeMap<String, Vec<Vec<f64>>>,
}

impl Workspace {
    /// Runs a file, in which each name in a list of `columns` stands for its position in that list.
    pub fn run(text: &str, columns: &[&[&str]]) -> Result<Self, String> {
        let mut workspace = Self::default();
        let constants = [("pi", std::f64::consts::PI), ("Inf", f64::INFINITY), ("NaN", f64::NAN)];
        let positions = columns.iter().flat_map(|names| names.iter().copied().zip((1..).map(f64::from)));
        for (name, value) in positions.chain(constants) {
            workspace.variables.insert(name.to_owned(), vec![vec![value]]);
        }
        for (line, statement) in statements(text) {
            workspace.execute(statement.trim()).map_err(|problem| format!("line {line}: {problem}"))?;
        }
        Ok(workspace)
    }

    pub fn matrix(&self, name: &str) -> Result<&[Vec<f64>], String> {
        self.variables.get(name).map(Vec::as_slice).ok_or_else(|| format!("`{name}` is not defined"))
    }

    pub fn number(&self, name: &str) -> Result<f64, String> {
        match self.matrix(name)? {
            [row] if row.len() == 1 => Ok(row[0]),
            _ => Err(format!("`{name}` is not a single number")),
        }
    }

    fn execute(&mut self, statement: &str) -> Result<(), String> {
        if matches!(statement, "" | "define_constants" | "end" | "return")
            || statement.starts_with("function ")
        {
            return Ok(());
        }
        let unsupported = || format!("`{}` is unsupported", statement.chars().take(60).collect::<String>());
        let (target, value) = statement.split_once('=').ok_or_else(unsupported)?;
        let (target, value) = (target.trim(), value.trim());
        let name = target.split('(').next().unwrap_or(target).trim();
        if value.starts_with("idx_") || value.starts_with(['\'', '"', '{']) {
            Ok(())
        } else if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || "._".contains(c)) {
            Err(unsupported())
        } else if name != target {
            self.assign_cells(name, &target[name.len()..], value)
        } else {
            let rows = match value.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
                Some(body) => self.literal(name, body)?,
                None => vec![Parser::new(self, value).whole()?],
            };
            self.variables.insert(name.to_owned(), rows);
            Ok(())
        }
    }

    fn literal(&self, name: &str, body: &str) -> Result<Vec<Vec<f64>>, String> {
        let read_row = |(number, row): (usize, &str)| {
            Parser::new(self, "").list(row).map_err(|problem| format!("row {number} of {name}: {problem}"))
        };
        (1..).zip(body.split([';', '\n']).filter(|row| !row.trim().is_empty())).map(read_row).collect()
    }

    /// `name(rows, columns) = value`
    fn assign_cells(&mut self, name: &str, subscripts: &str, value: &str) -> Result<(), String> {
        let (cells, values) = (Parser::new(self, subscripts).cells(name)?, Parser::new(self, value).whole()?);
        if values.len() != 1 && values.len() != cells.len() {
            return Err(format!("{} values cannot be assigned to {} cells", values.len(), cells.len()));
        }
        let matrix = self.variables.entry(name.to_owned()).or_default();
        cells
            .into_iter()
            .zip(values.into_iter().cycle())
            .for_each(|((row, column), value)| matrix[row][column] = value);
        Ok(())
    }
}

/// The statements without their comments, each with the line that it starts on.
fn statements(text: &str) -> Vec<(usize, String)> {
    let (mut statements, mut current) = (Vec::new(), (1, String::new()));
    let (mut nesting, mut in_block_comment) = (0, false);
    for (number, line) in (1..).zip(text.lines()) {
        in_block_comment = (in_block_comment || line.trim() == "%{") && line.trim() != "%}";
        let code = if in_block_comment { "" } else { without_comment(line) };
        let (code, ending) = code.split_once("...").map_or((code, '\n'), |(before, _)| (before, ' '));
        let mut in_string = false;
        for c in code.chars().chain([ending]) {
            in_string ^= c == '\'';
            match c {
                '[' | '{' | '(' if !in_string => nesting += 1,
                ']' | '}' | ')' if !in_string => nesting -= 1,
                ';' | '\n' if nesting <= 0 && !in_string => {
                    statements.push(std::mem::take(&mut current));
                    continue;
                }
                _ => {}
            }
            if current.1.is_empty() {
                current.0 = number;
            }
            current.1.push(c);
        }
    }
    statements.push(current);
    statements
}

fn without_comment(line: &str) -> &str {
    let mut in_string = false;
    let start = line.find(|c| {
        in_string ^= c == '\'';
        c == '%' && !in_string
    });
    &line[..start.unwrap_or(line.len())]
}
