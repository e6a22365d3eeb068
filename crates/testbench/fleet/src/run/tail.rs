//! Following a logbook as it grows.

use feederwide_testnode::logbook::{self, Entry};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;

/// It holds no descriptor between reads, since there may be one for each of 12,000 processes.
pub(super) struct Tail {
    path: PathBuf,
    read_to: u64,
}

impl Tail {
    pub fn new(path: PathBuf) -> Self {
        Self { path, read_to: 0 }
    }

    /// The entries that have been completed since the last call.
    pub fn news(&mut self) -> io::Result<Vec<Entry>> {
        if !self.path.metadata().is_ok_and(|metadata| metadata.len() > self.read_to) {
            return Ok(Vec::new());
        }
        let (mut file, mut text) = (File::open(&self.path)?, Vec::new());
        file.seek(SeekFrom::Start(self.read_to))?;
        file.read_to_end(&mut text)?;
        let whole = text.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        self.read_to += whole as u64;
        Ok(logbook::entries(&text[..whole]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_read_once_and_only_when_it_is_whole() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let mut tail = Tail::new(path.clone());
        let text = concat!(r#"{"unix_us":5,"what":{"started":{"name":"a","buses":[]}}}"#, "\n");
        assert!(tail.news().unwrap().is_empty());
        for (written, expected) in [(20, 0), (text.len(), 1), (text.len(), 0)] {
            std::fs::write(&path, &text[..written]).unwrap();
            assert_eq!(tail.news().unwrap().len(), expected);
        }
    }
}
