//! The arithmetic of case files, by recursive descent. A value is a flat list of numbers.

use super::script::Workspace;

type Value = Result<Vec<f64>, String>;

/// Bounds the recursion, whatever the file holds.
const DEEPEST_NESTING: usize = 50;

pub struct Parser<'a> {
    workspace: &'a Workspace,
    rest: &'a str,
    nesting: usize,
}

impl<'a> Parser<'a> {
    pub fn new(workspace: &'a Workspace, text: &'a str) -> Self {
        Self { workspace, rest: text, nesting: 0 }
    }

    /// The value of all the text.
    pub fn whole(mut self) -> Value {
        let value = self.sum()?;
        if self.rest.trim().is_empty() { Ok(value) } else { Err(self.stuck()) }
    }

    /// The values of expressions that spaces or commas separate.
    pub fn list(&self, text: &'a str) -> Value {
        let mut values = Vec::new();
        for item in text.split(|c: char| c.is_whitespace() || c == ',').filter(|item| !item.is_empty()) {
            values.extend(Self { rest: item, ..*self }.whole()?);
        }
        Ok(values)
    }

    /// The positions in the matrix `name` that `(rows, columns)` selects.
    pub fn cells(&mut self, name: &str) -> Result<Vec<(usize, usize)>, String> {
        let matrix = self.workspace.matrix(name)?;
        let rows = self.expect("(").and_then(|()| self.subscript(matrix.len()))?;
        let width = matrix.iter().map(Vec::len).min().unwrap_or(0);
        let columns = self.expect(",").and_then(|()| self.subscript(width))?;
        self.expect(")")?;
        Ok(rows.iter().flat_map(|&row| columns.iter().map(move |&column| (row, column))).collect())
    }

    fn subscript(&mut self, count: usize) -> Result<Vec<usize>, String> {
        if self.take(":") {
            return Ok((0..count).collect());
        }
        let position = |index: f64| match index as usize {
            number if (1..=count).contains(&number) && number as f64 == index => Ok(number - 1),
            _ => Err(format!("the index `{index}` is not one of 1 to {count}")),
        };
        self.sum()?.into_iter().map(position).collect()
    }

    fn sum(&mut self) -> Value {
        let mut value = self.product()?;
        while let Some(sign) = ["+", "-"].into_iter().find(|sign| self.take(sign)) {
            value = combine(&value, sign, &self.product()?)?;
        }
        Ok(value)
    }

    fn product(&mut self) -> Value {
        let mut value = self.signed_power()?;
        while let Some(operator) = ["*", "/", ".*", "./"].into_iter().find(|operator| self.take(operator)) {
            value = combine(&value, operator, &self.signed_power()?)?;
        }
        Ok(value)
    }

    fn signed_power(&mut self) -> Value {
        let sign = self.sign();
        let mut value = self.atom()?;
        while let Some(operator) = ["^", ".^"].into_iter().find(|operator| self.take(operator)) {
            let exponent = combine(&[self.sign()], "*", &self.atom()?)?;
            value = combine(&value, operator, &exponent)?;
        }
        combine(&[sign], "*", &value)
    }

    fn sign(&mut self) -> f64 {
        if ["+", "-"].into_iter().find(|sign| self.take(sign)) == Some("-") { -1.0 } else { 1.0 }
    }

    fn atom(&mut self) -> Value {
        if self.nesting >= DEEPEST_NESTING {
            return Err(self.stuck());
        }
        self.nesting += 1;
        let value = if self.take("(") {
            self.sum().and_then(|value| self.expect(")").map(|()| value))
        } else if self.take("[") {
            let (inside, after) = self.rest.split_once(']').ok_or_else(|| self.stuck())?;
            self.rest = after;
            self.list(inside)
        } else if self.rest.starts_with(|c: char| c.is_ascii_alphabetic()) {
            self.named()
        } else {
            self.number()
        };
        self.nesting -= 1;
        value
    }

    /// A variable, some cells of one, or a function's value.
    fn named(&mut self) -> Value {
        let name = self.take_while(|_, c| c.is_ascii_alphanumeric() || "._".contains(c));
        let function = match name {
            "sqrt" => f64::sqrt,
            "sin" => f64::sin,
            "cos" => f64::cos,
            "tan" => f64::tan,
            "acos" => f64::acos,
            _ if self.rest.starts_with('(') => {
                let matrix = self.workspace.matrix(name)?;
                return Ok(self.cells(name)?.into_iter().map(|(row, column)| matrix[row][column]).collect());
            }
            _ => return Ok(self.workspace.matrix(name)?.concat()),
        };
        Ok(self.atom()?.into_iter().map(function).collect())
    }

    fn number(&mut self) -> Value {
        let is_part = |previous: char, c: char| {
            c.is_ascii_digit() || ".eE".contains(c) || ("eE".contains(previous) && "+-".contains(c))
        };
        let before = Self { ..*self };
        self.take_while(is_part).parse().map(|number| vec![number]).map_err(|_| before.stuck())
    }

    /// Takes characters while `belongs` accepts them, given also the one before.
    fn take_while(&mut self, belongs: impl Fn(char, char) -> bool) -> &'a str {
        let mut previous = ' ';
        let end = self.rest.find(|c| !belongs(std::mem::replace(&mut previous, c), c));
        let (taken, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
        self.rest = rest;
        taken
    }

    fn take(&mut self, token: &str) -> bool {
        self.rest = self.rest.trim_start();
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<(), String> {
        if self.take(token) { Ok(()) } else { Err(self.stuck()) }
    }

    fn stuck(&self) -> String {
        format!("cannot make sense of `{}`", self.rest.chars().take(40).collect::<String>())
    }
}

/// Element by element. Without a dot, `*`, `/` and `^` of two matrices mean something else, and are refused.
fn combine(left: &[f64], operator: &str, right: &[f64]) -> Value {
    let is_by_element = !["*", "/", "^"].contains(&operator) && left.len() == right.len();
    let count = match (left.len(), right.len()) {
        (count, 1) | (1, count) => count,
        (count, _) if is_by_element => count,
        (a, b) => return Err(format!("`{operator}` between {a} and {b} values is unsupported")),
    };
    let apply = |(&a, &b): (&f64, &f64)| match operator.trim_start_matches('.') {
        "+" => a + b,
        "-" => a - b,
        "*" => a * b,
        "/" => a / b,
        _ => a.powf(b),
    };
    Ok(left.iter().cycle().zip(right.iter().cycle()).take(count).map(apply).collect())
}
