//! Long forecasts travel as gzip, since a host may have a few gigabytes a month for everything.

use flate2::Compression;
use flate2::read::{GzDecoder, GzEncoder};
use std::borrow::Cow;
use std::io::{self, Read};

/// No text begins so.
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// `text` as gzip. The same text always gives the same bytes.
pub fn pack(text: &[u8]) -> Vec<u8> {
    let mut packed = Vec::new();
    GzEncoder::new(text, Compression::new(4)).read_to_end(&mut packed).expect("memory can always be read");
    packed
}

/// The text of a `body` that may be gzip. It is an error if that unpacks to more than `bytes_max`.
pub fn unpack(body: &[u8], bytes_max: usize) -> io::Result<Cow<'_, [u8]>> {
    if !body.starts_with(&GZIP_MAGIC) {
        return Ok(body.into());
    }
    let mut text = Vec::new();
    GzDecoder::new(body).take((bytes_max as u64).saturating_add(1)).read_to_end(&mut text)?;
    if text.len() > bytes_max {
        return Err(io::Error::other(format!("it unpacks to more than {bytes_max} bytes")));
    }
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_that_is_torn_or_unpacks_beyond_the_limit_is_refused() {
        let (text, packed) = ([b'7'; 1000], pack(&[b'7'; 1000]));
        assert_eq!([&packed[..], &text].map(|body| unpack(body, 1000).unwrap().into_owned()), [text; 2]);
        assert!(unpack(&packed, 999).is_err() && unpack(&packed[..packed.len() - 1], 1000).is_err());
    }
}
