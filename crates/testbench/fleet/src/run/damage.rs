//! What a fault does to the data folder of a node that is down.

use feederwide_faults::DiskDamage;
use rand::Rng;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// A corrupt file has one flipped bit in about this many bytes.
const BYTES_PER_FLIP: usize = 4096;

/// Keeps the copy that [`DiskDamage::Old`] restores. It is taken from under a running node, as backups are.
pub(super) fn back_up(data: &Path) -> io::Result<()> {
    copy_files(data, &data.with_extension("old"))
}

pub(super) fn inject(data: &Path, how: DiskDamage, random: &mut impl Rng) -> io::Result<()> {
    match how {
        // No process can make the kernel forget what was written and not yet synced.
        DiskDamage::Intact | DiskDamage::PowerLoss => Ok(()),
        DiskDamage::Empty => clear(data),
        DiskDamage::Old => copy_files(&data.with_extension("old"), data),
        DiskDamage::Corrupt => files(data)?.iter().try_for_each(|file| flip_bits(file, random)),
        DiskDamage::Torn => {
            let newest =
                files(data)?.into_iter().max_by_key(|file| file.metadata().and_then(|it| it.modified()).ok());
            let Some(newest) = newest else { return Ok(()) };
            let file = File::options().write(true).open(newest)?;
            file.set_len(random.random_range(0..=file.metadata()?.len()))
        }
    }
}

fn flip_bits(file: &Path, random: &mut impl Rng) -> io::Result<()> {
    let mut bytes = fs::read(file)?;
    for _ in 0..bytes.len().div_ceil(BYTES_PER_FLIP) {
        let at = random.random_range(0..bytes.len());
        bytes[at] ^= 1 << random.random_range(0..8);
    }
    fs::write(file, bytes)
}

fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    clear(to)?;
    fs::create_dir(to)?;
    files(from)?
        .iter()
        .try_for_each(|file| fs::copy(file, to.join(file.file_name().unwrap_or_default())).map(drop))
}

fn clear(dir: &Path) -> io::Result<()> {
    if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) }
}

fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    if !dir.exists() {
        return Ok(Vec::new());
    }
    fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn each_kind_of_damage_does_what_it_says() {
        let after = |how| {
            let dir = tempfile::tempdir().unwrap();
            let (data, file) = (dir.path().join("data"), dir.path().join("data/state"));
            fs::create_dir(&data).unwrap();
            fs::write(&file, b"old").unwrap();
            back_up(&data).unwrap();
            fs::write(&file, [0; 1000]).unwrap();
            inject(&data, how, &mut rand::rngs::StdRng::seed_from_u64(1)).unwrap();
            fs::read(file).ok()
        };
        assert_eq!(after(DiskDamage::Intact).unwrap(), [0; 1000]);
        assert_eq!(after(DiskDamage::Empty), None);
        assert_eq!(after(DiskDamage::Old).unwrap(), b"old");
        assert!(after(DiskDamage::Torn).unwrap().len() < 1000);
        assert_eq!(after(DiskDamage::Corrupt).unwrap().iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
    }
}
