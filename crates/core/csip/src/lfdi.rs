//! The identifiers of a client.

use std::fmt;
use std::str::FromStr;

/// A *long-form device identifier*: the first 160 bits of the SHA-256 of a client's certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lfdi(pub [u8; 20]);

impl Lfdi {
    /// The short form: its first 36 bits in decimal, and a digit that makes all add up to a multiple of ten.
    pub fn sfdi(self) -> u64 {
        let first = self.0[..5].iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)) >> 4;
        let sum: u64 = first.to_string().bytes().map(|digit| u64::from(digit - b'0')).sum();
        10 * first + (10 - sum % 10) % 10
    }
}

/// Labels group the digits with hyphens, and `openssl` with colons.
impl FromStr for Lfdi {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; 20];
        hex::decode_to_slice(text.replace(['-', ':', ' '], ""), &mut bytes)
            .map_err(|_| "an LFDI is 40 hexadecimal digits")?;
        Ok(Self(bytes))
    }
}

impl fmt::Display for Lfdi {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode_upper(self.0))
    }
}
