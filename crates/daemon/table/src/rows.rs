//! The rows of a CSV file that have anything in them, numbered as an editor numbers its lines.

use crate::InputError;
use csv::{ByteRecord, Reader, ReaderBuilder};
use std::io::{self, Chain, Read};
use std::path::{Path, PathBuf};

/// The header, and then the other rows. All have the same number of cells.
pub struct Rows<R> {
    path: PathBuf,
    reader: Reader<LineFeeds<Chain<R, &'static [u8]>>>,
    width: Option<usize>,
}

impl<R: Read> Rows<R> {
    /// Reads from any source, which errors will call `path`.
    pub fn new(path: &Path, source: R) -> Self {
        let source = LineFeeds { source: source.chain(&b"\n"[..]), is_after_return: false, has_ended: false };
        let reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .buffer_capacity(1 << 16)
            .from_reader(source);
        Self { path: path.to_owned(), reader, width: None }
    }

    /// Every cell without the spaces around it, beginning with the header.
    pub fn into_text(self) -> Result<Vec<Vec<String>>, InputError> {
        let mut rows = Vec::new();
        self.for_each_as_text(|cells| rows.push(cells.iter().map(|&cell| cell.to_owned()).collect()))?;
        Ok(rows)
    }

    /// The same, a row at a time.
    pub fn for_each_as_text(mut self, mut take: impl FnMut(&[&str])) -> Result<(), InputError> {
        let mut record = ByteRecord::new();
        while let Some(row) = self.read(&mut record)? {
            let cells: Result<Vec<_>, _> =
                record.iter().map(|cell| str::from_utf8(cell.trim_ascii())).collect();
            take(&cells.map_err(|_| InputError::in_row(&self.path, row, "it is not UTF-8"))?);
        }
        Ok(())
    }

    /// The same cells as CSV that any reader takes alike. Those that are not UTF-8 keep their bytes.
    pub fn into_plain_csv(mut self) -> Result<Vec<u8>, InputError> {
        let (mut record, mut plain) = (ByteRecord::new(), csv::Writer::from_writer(Vec::new()));
        while self.read(&mut record)?.is_some() {
            plain.write_record(record.iter().map(<[u8]>::trim_ascii)).expect("all rows are as wide");
        }
        Ok(plain.into_inner().expect("it writes to memory"))
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Reads the next row into `record`, and returns the line on which it begins.
    pub(crate) fn read(&mut self, record: &mut ByteRecord) -> Result<Option<u64>, InputError> {
        while self.reader.read_byte_record(record).map_err(|error| InputError::in_file(&self.path, error))? {
            if record.as_slice().trim_ascii().is_empty() {
                continue;
            }
            // A record's own position is that of the empty lines before it, so this counts back from its end.
            let breaks = record.as_slice().iter().filter(|&&byte| byte == b'\n').count();
            // Every line has an end, so only a quote lets a row reach that of the file.
            let is_unclosed = self.reader.get_ref().has_ended;
            let row = self.reader.position().line() - breaks as u64 - u64::from(!is_unclosed);
            let (len, width) = (record.len(), *self.width.get_or_insert(record.len()));
            if is_unclosed || breaks > 0 && has_swallowed_rows(record) {
                let problem = "a quote is not closed in this row, so the next ones would be lost";
                return Err(InputError::in_row(&self.path, row, problem));
            }
            if len != width {
                let problem = format_args!("it has {len} values where the header has {width}");
                return Err(InputError::in_row(&self.path, row, problem));
            }
            return Ok(Some(row));
        }
        Ok(None)
    }
}

/// Whether a cell of several lines has just the commas that it would have if it ran from one stray quote to another.
fn has_swallowed_rows(record: &ByteRecord) -> bool {
    let commas = |line: &[u8]| line.iter().filter(|&&byte| byte == b',').count();
    record.iter().enumerate().any(|(column, cell)| {
        let mut lines = cell.split(|&byte| byte == b'\n').map(commas);
        record.len() > 1
            && lines.next() == Some(record.len() - 1 - column)
            && lines.next_back() == Some(column)
    })
}

/// Ends every line with a line feed alone, since those are what the CSV reader counts.
struct LineFeeds<R> {
    source: R,
    is_after_return: bool,
    has_ended: bool,
}

impl<R: Read> Read for LineFeeds<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let count = self.source.read(buffer)?;
            self.has_ended = count == 0;
            if count == 0 || !self.is_after_return && !buffer[..count].contains(&b'\r') {
                return Ok(count);
            }
            let mut kept = 0;
            for at in 0..count {
                let byte = buffer[at];
                if !(self.is_after_return && byte == b'\n') {
                    buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
                self.is_after_return = byte == b'\r';
            }
            if kept > 0 {
                return Ok(kept);
            }
        }
    }
}
