//! Writes and reads values in the layout of one version of the wire format.
//!
//! Fields go by position, in postcard's encoding, since a vote has no room for tags. So their order is listed apart from
//! the types, with [`layout!`](crate::layout!), and both ends must have agreed on the version.

use crate::{KeyReply, KeyRequest, WireVersions};
use feederwide_model::{BusId, Edition, Epoch, Fingerprint, HostId, Instant, Session, SessionId, UnixTime};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::marker::PhantomData;

/// What can be sent in the protocol `P`, which is a type of the crate that lists the layouts.
pub trait Layout<P>: Sized {
    /// Appends it.
    fn put(&self, out: &mut Writer<P>);

    /// Takes it off the front, unless the bytes are malformed.
    fn take(input: &mut Reader<P>) -> Option<Self>;
}

/// Bytes in one version.
pub struct Writer<P> {
    /// Those so far.
    pub bytes: Vec<u8>,
    /// Theirs.
    pub version: u8,
    protocol: PhantomData<P>,
}

impl<P> Writer<P> {
    /// One that goes on after these `bytes`.
    pub fn after(bytes: Vec<u8>, version: u8) -> Self {
        Self { bytes, version, protocol: PhantomData }
    }

    /// Appends a value.
    pub fn put(&mut self, value: &impl Layout<P>) {
        value.put(self);
    }

    /// Appends one as serde sees it.
    pub fn put_plain(&mut self, value: &impl Serialize) {
        self.bytes = postcard::to_extend(value, std::mem::take(&mut self.bytes))
            .expect("plain data always serialises");
    }
}

/// Bytes in one version that have yet to be read.
pub struct Reader<'a, P> {
    /// Those.
    pub rest: &'a [u8],
    /// Theirs.
    pub version: u8,
    protocol: PhantomData<P>,
}

impl<'a, P> Reader<'a, P> {
    /// At the start of these `bytes`.
    pub fn new(bytes: &'a [u8], version: u8) -> Self {
        Self { rest: bytes, version, protocol: PhantomData }
    }

    /// The next value.
    pub fn take<T: Layout<P>>(&mut self) -> Option<T> {
        T::take(self)
    }

    /// The same, if nothing follows it.
    pub fn take_last<T: Layout<P>>(mut self) -> Option<T> {
        self.take().filter(|_| self.rest.is_empty())
    }

    /// The next as serde sees it.
    pub fn take_plain<T: DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.rest) = postcard::take_from_bytes(self.rest).ok()?;
        Some(value)
    }
}

/// Gives, `for` a protocol, the order of structs' fields and the numbers of enums' variants.
///
/// A field with `since` is sent only from that version on, and has its default before. So does an `unsent` one always.
/// `plain` types go as serde sees them, so they can never change.
#[macro_export]
macro_rules! layout {
    (for $protocol:ty;) => {};
    (
        for $protocol:ty;
        struct $type:ty { $($field:ident $(since $version:literal)?),* $(,)? } $(unsent { $($unsent:ident),* })?;
        $($rest:tt)*
    ) => {
        impl $crate::Layout<$protocol> for $type {
            fn put(&self, out: &mut $crate::Writer<$protocol>) {
                let Self { $($field,)* $($($unsent: _),*)? } = self;
                $(if true $(&& out.version >= $version)? {
                    out.put($field);
                })*
            }

            fn take(input: &mut $crate::Reader<$protocol>) -> Option<Self> {
                Some(Self {
                    $($field: $(if input.version < $version { Default::default() } else)? { input.take()? },)*
                    $($($unsent: Default::default()),*)?
                })
            }
        }
        $crate::layout!(for $protocol; $($rest)*);
    };
    (
        for $protocol:ty;
        enum $type:ty { $($number:literal $variant:ident $(($($part:ident),*))? $({ $($field:ident),* })?),* $(,)? };
        $($rest:tt)*
    ) => {
        impl $crate::Layout<$protocol> for $type {
            fn put(&self, out: &mut $crate::Writer<$protocol>) {
                match self {
                    $(Self::$variant $(($($part),*))? $({ $($field),* })? => {
                        out.bytes.push($number);
                        $($(out.put($part);)*)?
                        $($(out.put($field);)*)?
                    })*
                }
            }

            fn take(input: &mut $crate::Reader<$protocol>) -> Option<Self> {
                match input.take::<u8>()? {
                    $($number => {
                        $($(let $part = input.take()?;)*)?
                        Some(Self::$variant $(($($part),*))? $({ $($field: input.take()?),* })?)
                    })*
                    _ => None,
                }
            }
        }
        $crate::layout!(for $protocol; $($rest)*);
    };
    (for $protocol:ty; plain $($type:ty),+; $($rest:tt)*) => {
        $(impl $crate::Layout<$protocol> for $type {
            fn put(&self, out: &mut $crate::Writer<$protocol>) {
                out.put_plain(self);
            }

            fn take(input: &mut $crate::Reader<$protocol>) -> Option<Self> {
                input.take_plain()
            }
        })+
        $crate::layout!(for $protocol; $($rest)*);
    };
}

macro_rules! plain_in_every_protocol {
    ($($type:ty),*) => {$(
        impl<P> Layout<P> for $type {
            fn put(&self, out: &mut Writer<P>) {
                out.put_plain(self);
            }

            fn take(input: &mut Reader<P>) -> Option<Self> {
                input.take_plain()
            }
        }
    )*};
}

plain_in_every_protocol!(bool, u16, u32, u64, usize, i16, i64, f32, f64, KeyRequest, KeyReply, WireVersions);
plain_in_every_protocol!(BusId, HostId, Epoch, Edition, Session, SessionId, Fingerprint, Instant, UnixTime);

impl<P> Layout<P> for u8 {
    fn put(&self, out: &mut Writer<P>) {
        out.bytes.push(*self);
    }

    fn take(input: &mut Reader<P>) -> Option<Self> {
        input.rest.split_off_first().copied()
    }
}

impl<P, T: Layout<P>> Layout<P> for Option<T> {
    fn put(&self, out: &mut Writer<P>) {
        out.bytes.push(self.is_some().into());
        self.iter().for_each(|value| out.put(value));
    }

    fn take(input: &mut Reader<P>) -> Option<Self> {
        if input.take()? { input.take().map(Some) } else { Some(None) }
    }
}

impl<P, T: Layout<P>> Layout<P> for Vec<T> {
    fn put(&self, out: &mut Writer<P>) {
        out.put(&self.len());
        self.iter().for_each(|value| out.put(value));
    }

    fn take(input: &mut Reader<P>) -> Option<Self> {
        let length = input.take().filter(|&length| length <= input.rest.len())?;
        let mut values = Self::with_capacity(length);
        for _ in 0..length {
            values.push(input.take()?);
        }
        Some(values)
    }
}

impl<P, T: Layout<P> + Copy + Default, const N: usize> Layout<P> for [T; N] {
    fn put(&self, out: &mut Writer<P>) {
        self.iter().for_each(|value| out.put(value));
    }

    fn take(input: &mut Reader<P>) -> Option<Self> {
        let mut values = [T::default(); N];
        for value in &mut values {
            *value = input.take()?;
        }
        Some(values)
    }
}

impl<P, A: Layout<P>, B: Layout<P>> Layout<P> for (A, B) {
    fn put(&self, out: &mut Writer<P>) {
        out.put(&self.0);
        out.put(&self.1);
    }

    fn take(input: &mut Reader<P>) -> Option<Self> {
        Some((input.take()?, input.take()?))
    }
}

impl<P, K: Layout<P> + Ord + Copy, V: Layout<P> + Copy> Layout<P> for BTreeMap<K, V> {
    fn put(&self, out: &mut Writer<P>) {
        out.put(&self.len());
        self.iter().for_each(|(&key, &value)| out.put(&(key, value)));
    }

    fn take(input: &mut Reader<P>) -> Option<Self> {
        input.take::<Vec<(K, V)>>().map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    enum Protocol {}

    #[derive(Debug, PartialEq)]
    struct News {
        first: u16,
        added: Option<u8>,
        last: bool,
    }

    layout! {
        for Protocol;
        struct News { first, added since 6, last };
    }

    fn written(version: u8) -> Vec<u8> {
        let mut out = Writer::<Protocol>::after(Vec::new(), version);
        out.put(&News { first: 300, added: Some(9), last: true });
        out.bytes
    }

    #[test]
    fn a_field_is_sent_only_from_its_version_on() {
        assert_eq!([5, 6].map(written), [vec![0xac, 2, 1], vec![0xac, 2, 1, 9, 1]]);
        let read = |version| Reader::<Protocol>::new(&written(version), version).take_last();
        assert_eq!(
            [5, 6].map(read),
            [None, Some(9)].map(|added| Some(News { first: 300, added, last: true }))
        );
    }
}
