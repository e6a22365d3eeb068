//! Tampering with text files, a word or a line at a time, so that most results get past the first check.

use crate::{Edit, edited};
use arbitrary::Arbitrary;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, process};

const AWKWARD_WORDS: [&str; 20] = [
    "",
    "0",
    "-0",
    "1",
    "2",
    "-1",
    "0.5",
    "NaN",
    "inf",
    "-inf",
    "1e308",
    "-1e308",
    "1e-320",
    "1e30",
    "1e-30",
    "null",
    "true",
    "4294967295",
    "18446744073709551615",
    "99999999999999999999",
];

/// A case of three buses, the lists of its fleet, and the record of a run of it. Each subfolder has another case.
pub const SEED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/seed");

/// In memory, and this process's own.
static SCRATCH: LazyLock<PathBuf> = LazyLock::new(|| {
    let dir = Path::new("/dev/shm/feederwide-fuzz").join(process::id().to_string());
    fs::create_dir_all(&dir).unwrap();
    dir
});

/// One change to a text. Words and lines are counted round and round.
#[derive(Arbitrary, Debug)]
pub enum TextEdit<'a> {
    Bytes(Edit<'a>),
    AwkwardWord { at: u16, which: u8 },
    CopyWord { at: u16, from: u16 },
    DropLine(u8),
    RepeatLine(u8),
}

/// `original` after the first few of these edits.
pub fn retold(original: &[u8], edits: &[TextEdit]) -> Vec<u8> {
    edits.iter().take(6).fold(original.to_vec(), |text, edit| edit.of(&text))
}

/// A folder to write the files of an input into.
pub fn scratch() -> &'static Path {
    &SCRATCH
}

/// Some files that are sound together, and are tampered with one at a time.
pub struct Folder(Vec<(PathBuf, Vec<u8>)>);

impl Folder {
    /// Remembers these files of the scratch folder as they are now.
    pub fn of(names: &[&str]) -> Self {
        let paths = names.iter().map(|name| scratch().join(name));
        Self(paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    /// Copies these files of the [`SEED`].
    pub fn seeded(names: &[&str]) -> Self {
        for name in names {
            fs::create_dir_all(scratch().join(name).parent().unwrap()).unwrap();
            fs::copy(Path::new(SEED).join(name), scratch().join(name)).unwrap();
        }
        Self::of(names)
    }

    /// Has `read` look at a file's folder while that file is edited.
    pub fn tampered(&self, which: u8, edits: &[TextEdit], read: impl FnOnce(&Path)) {
        let (path, original) = &self.0[usize::from(which) % self.0.len()];
        fs::write(path, retold(original, edits)).unwrap();
        read(path.parent().unwrap());
        fs::write(path, original).unwrap();
    }
}

impl TextEdit<'_> {
    fn of(&self, text: &[u8]) -> Vec<u8> {
        let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"._-".contains(byte);
        let mut pieces: Vec<&[u8]> = match self {
            Self::Bytes(edit) => return edited(text, std::slice::from_ref(edit)),
            _ if text.is_empty() => return Vec::new(),
            Self::DropLine(_) | Self::RepeatLine(_) => text.split_inclusive(|&byte| byte == b'\n').collect(),
            _ => text.chunk_by(|a, b| is_in_word(a) && is_in_word(b)).collect(),
        };
        let words: Vec<_> = (0..pieces.len()).filter(|&index| is_in_word(&pieces[index][0])).collect();
        let word = |number: u16| words.get(usize::from(number) % words.len().max(1)).copied().unwrap_or(0);
        let lines = pieces.len();
        match *self {
            Self::AwkwardWord { at, which } => {
                pieces[word(at)] = AWKWARD_WORDS[usize::from(which) % AWKWARD_WORDS.len()].as_bytes();
            }
            Self::CopyWord { at, from } => pieces[word(at)] = pieces[word(from)],
            Self::DropLine(line) => pieces[usize::from(line) % lines] = &[],
            Self::RepeatLine(line) => {
                pieces.insert(usize::from(line) % lines, pieces[usize::from(line) % lines])
            }
            Self::Bytes(_) => {}
        }
        pieces.concat()
    }
}
