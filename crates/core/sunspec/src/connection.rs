//! Reading one unit's registers.
//!
//! A serial line takes tens of milliseconds for each request. So a model is read whole, and remembered until the next write.

use crate::{Call, CallError, Fault, Line, Table};
use feederwide_model::Instant;
use std::collections::BTreeMap;
use std::ops::Range;
use sunspec::{Group, Model, ModelAddr, Point, Value};

/// The most registers that Modbus lets one request read.
pub(crate) const MOST_WORDS: u16 = 125;

/// Where a device keeps one point of one or two registers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Register {
    pub name: &'static str,
    /// The address and the length of its model.
    model: (u16, u16),
    pub address: u16,
    is_wide: bool,
}

impl Register {
    /// The model must have been read whole, which shows that the point lies inside it.
    pub fn of<M: Model, T: Value>(name: &'static str, model: ModelAddr<M>, point: Point<M, T>) -> Self {
        Self::within(name, model, 0, point)
    }

    /// A point of a repeating group, which begins this far into the model.
    pub fn within<M: Model, G: Group, T: Value>(
        name: &'static str,
        model: ModelAddr<M>,
        start: u16,
        point: Point<G, T>,
    ) -> Self {
        let address = model.addr + start + point.offset;
        Self { name, model: (model.addr, model.len), address, is_wide: point.length == 2 }
    }

    /// Whether both are of one model.
    pub fn is_beside(self, other: Self) -> bool {
        self.model == other.model
    }

    pub fn end(self) -> u16 {
        self.address + 1 + u16::from(self.is_wide)
    }

    /// One word of the same model.
    pub fn word_at(self, address: u16) -> Self {
        Self { address, is_wide: false, ..self }
    }

    pub fn encode(self, value: i32) -> impl Iterator<Item = u16> {
        [(value >> 16) as u16, value as u16].into_iter().skip(usize::from(!self.is_wide))
    }

    /// Every point is taken as signed. No value that we write to an unsigned one reaches its top bit.
    fn decode(self, words: &[u16]) -> i32 {
        let high = i32::from(words[0].cast_signed());
        if self.is_wide { high << 16 | i32::from(words[1]) } else { high }
    }
}

/// Some registers, and what they hold.
pub(crate) type Snapshot = Vec<(Register, i32)>;

pub(crate) struct Connection {
    pub line: Box<dyn Line>,
    /// The longest read that the unit is taken to answer.
    pub most_words: u16,
    /// What has been read since the last write, and when the first of it was asked for.
    words: BTreeMap<u16, u16>,
    asked: Option<Instant>,
}

impl Connection {
    pub fn new(line: Box<dyn Line>, most_words: u16) -> Self {
        Self { line, most_words, words: BTreeMap::new(), asked: None }
    }

    /// Has every register read afresh. Returns when the oldest reading was asked for.
    pub fn forget(&mut self) -> Option<Instant> {
        self.words.clear();
        self.asked.take()
    }

    pub async fn read(&mut self, register: Register) -> Result<i32, Fault> {
        Ok(self.snapshot(&[register]).await?[0].1)
    }

    pub async fn holds(&mut self, expected: &[(Register, i32)]) -> Result<bool, Fault> {
        let registers: Vec<_> = expected.iter().map(|&(register, _)| register).collect();
        Ok(self.snapshot(&registers).await? == expected)
    }

    /// Reads the models of those that are not remembered.
    pub async fn snapshot(&mut self, registers: &[Register]) -> Result<Snapshot, Fault> {
        for &register in registers {
            if self.recall(register).is_none() {
                let (start, length) = register.model;
                self.read_span(start..start + length).await.map_err(Fault::reading(register.name))?;
            }
        }
        self.recall_all(registers)
    }

    /// The same, but reads no more of a model than spans them.
    pub async fn excerpt(&mut self, registers: &[Register]) -> Result<Snapshot, Fault> {
        for &register in registers {
            if self.recall(register).is_none() {
                let beside = registers.iter().filter(|other| other.is_beside(register));
                let mut points = Vec::from_iter(beside.map(|other| other.address..other.end()));
                points.sort_by_key(|point| point.start);
                points.dedup();
                self.read_parts(&points).await.map_err(Fault::reading(register.name))?;
            }
        }
        self.recall_all(registers)
    }

    fn recall(&self, register: Register) -> Option<i32> {
        let words = (register.address..register.end()).map(|address| self.words.get(&address).copied());
        Some(register.decode(&words.collect::<Option<Vec<_>>>()?))
    }

    fn recall_all(&self, registers: &[Register]) -> Result<Snapshot, Fault> {
        let value =
            |&register: &Register| Ok((register, self.recall(register).ok_or(Fault::Lacks(register.name))?));
        registers.iter().map(value).collect()
    }

    /// Reads these addresses, in as many requests as it takes.
    pub async fn read_span(&mut self, span: Range<u16>) -> Result<Vec<u16>, CallError> {
        self.read_parts(&Vec::from_iter(span.clone().map(|address| address..address + 1))).await?;
        Ok(self.words.range(span).map(|(_, &word)| word).collect())
    }

    /// Reads `parts`, which are in order, and cuts only between them.
    ///
    /// Some devices refuse a long read, and some one that ends inside a point of two registers. So a read that is refused
    /// is tried without its last part, then at half its length, and so on.
    async fn read_parts(&mut self, mut parts: &[Range<u16>]) -> Result<(), CallError> {
        let (mut most_words, mut refusals) = (self.most_words, 0);
        while let Some(first) = parts.first() {
            let count = parts.iter().take_while(|part| part.end - first.start <= most_words).count().max(1);
            let length = parts[count - 1].end - first.start;
            match self.read_words(first.start, length).await {
                Ok(_) => {
                    if refusals > 1 {
                        self.most_words = (most_words + refusals % 2).min(self.most_words);
                    }
                    (parts, most_words, refusals) = (&parts[count..], self.most_words, 0);
                }
                Err(error) if error.is_illegal() && count > 1 => {
                    most_words = if refusals % 2 == 0 { length - 1 } else { length / 2 };
                    refusals += 1;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// In one request.
    pub async fn read_words(&mut self, address: u16, count: u16) -> Result<Vec<u16>, CallError> {
        let asked = self.line.now().instant;
        let words = self.line.call(Call::Read { table: Table::Holding, address, count }).await?;
        if words.len() != usize::from(count) {
            return Err(CallError::misfit());
        }
        self.words.extend((address..=u16::MAX).zip(words.iter().copied()));
        self.asked.get_or_insert(asked);
        Ok(words)
    }
}
