//! The form of a record's content, which a later release can extend and an earlier one can still read.
//!
//! It is CBOR. A struct is a map from tags to its fields, and an enum is a list of a tag and the variant's fields. A reader
//! skips what it does not know, and takes what is absent for *empty*: zero, false, `None`, no elements, or the variant 0.
//! So an empty field need not be written.

pub use ciborium::Value;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// What can be part of a record. [`tagged!`](crate::tagged!) implements it from a list of tags.
pub trait Tagged: Sized {
    /// Its form, which is null only if it is empty.
    fn write(&self) -> Value;

    /// Reads that, unless it has another shape.
    fn read(value: Value) -> Option<Self>;
}

/// Gives the tags of structs' fields and of enums' variants.
///
/// A field with `else` gets that value if it cannot be read, and so does an enum whose variant is unknown. `unsaved` fields
/// get their defaults. `newtype` is written as what it wraps.
#[macro_export]
macro_rules! tagged {
    () => {};
    (
        struct $type:ty { $($tag:literal $field:ident $(else $unread:expr)?),* $(,)? }
        $(unsaved { $($unsaved:ident),* })?;
        $($rest:tt)*
    ) => {
        impl $crate::tagged::Tagged for $type {
            fn write(&self) -> $crate::tagged::Value {
                let Self { $($field,)* $($($unsaved: _),*)? } = self;
                $crate::tagged::write_fields([$(($tag, $crate::tagged::Tagged::write($field))),*])
            }

            fn read(value: $crate::tagged::Value) -> Option<Self> {
                let [$($field),*] = $crate::tagged::read_fields(value, [$($tag),*])?;
                Some(Self {
                    $($field: $crate::tagged::Tagged::read($field)$(.or(Some($unread)))??,)*
                    $($($unsaved: Default::default()),*)?
                })
            }
        }
        const _: () = assert!($crate::tagged::are_distinct(&[$($tag),*]), "two fields have one tag");
        $crate::tagged!($($rest)*);
    };
    (
        enum $type:ty {
            $($tag:literal $variant:ident $(($($part:ident),*))? $({ $($field:ident),* })?),* $(,)?
        }
        $(else $unknown:expr)?;
        $($rest:tt)*
    ) => {
        impl $crate::tagged::Tagged for $type {
            fn write(&self) -> $crate::tagged::Value {
                match self {
                    $(Self::$variant $(($($part),*))? $({ $($field),* })? => $crate::tagged::write_variant(
                        $tag,
                        [$($($crate::tagged::Tagged::write($part)),*)? $($($crate::tagged::Tagged::write($field)),*)?],
                    ),)*
                }
            }

            fn read(value: $crate::tagged::Value) -> Option<Self> {
                let known = |mut parts: $crate::tagged::Parts| match parts.take::<u8>()? {
                    $($tag => {
                        $($(let $part = parts.take()?;)*)?
                        Some(Self::$variant $(($($part),*))? $({ $($field: parts.take()?),* })?)
                    })*
                    _ => None,
                };
                known($crate::tagged::Parts::of(value)?)$(.or(Some($unknown)))?
            }
        }
        $crate::tagged!($($rest)*);
    };
    (newtype $($type:ty),+; $($rest:tt)*) => {
        $(impl $crate::tagged::Tagged for $type {
            fn write(&self) -> $crate::tagged::Value {
                $crate::tagged::Tagged::write(&self.0)
            }

            fn read(value: $crate::tagged::Value) -> Option<Self> {
                $crate::tagged::Tagged::read(value).map(Self)
            }
        })+
        $crate::tagged!($($rest)*);
    };
}

#[doc(hidden)]
pub const fn are_distinct(tags: &[u8]) -> bool {
    let (mut is_seen, mut index) = ([false; 256], 0);
    while index < tags.len() && !is_seen[tags[index] as usize] {
        is_seen[tags[index] as usize] = true;
        index += 1;
    }
    index == tags.len()
}

#[doc(hidden)]
pub fn write_fields<const N: usize>(fields: [(u8, Value); N]) -> Value {
    let mut map = Vec::with_capacity(N);
    map.extend(fields.into_iter().filter(|(_, form)| !form.is_null()).map(|(tag, form)| (tag.into(), form)));
    if map.is_empty() { Value::Null } else { Value::Map(map) }
}

#[doc(hidden)]
pub fn read_fields<const N: usize>(value: Value, tags: [u8; N]) -> Option<[Value; N]> {
    let mut fields = [const { Value::Null }; N];
    for (tag, form) in if value.is_null() { Vec::new() } else { value.into_map().ok()? } {
        if let Some(index) = tags.iter().position(|&own| tag.as_integer() == Some(own.into())) {
            fields[index] = form;
        }
    }
    Some(fields)
}

#[doc(hidden)]
pub fn write_variant<const N: usize>(tag: u8, fields: [Value; N]) -> Value {
    if (tag, N) == (0, 0) { Value::Null } else { list(std::iter::once(tag.into()).chain(fields)) }
}

fn list(elements: impl IntoIterator<Item = Value>) -> Value {
    let elements = Vec::from_iter(elements);
    if elements.is_empty() { Value::Null } else { Value::Array(elements) }
}

/// The elements of a list, followed by empty ones.
#[doc(hidden)]
pub struct Parts(std::vec::IntoIter<Value>);

impl Parts {
    pub fn of(value: Value) -> Option<Self> {
        Some(Self(if value.is_null() { Vec::new() } else { value.into_array().ok()? }.into_iter()))
    }

    pub fn take<T: Tagged>(&mut self) -> Option<T> {
        T::read(self.0.next().unwrap_or(Value::Null))
    }
}

macro_rules! scalars {
    ($($type:ty: $read:expr),*) => {$(
        impl Tagged for $type {
            fn write(&self) -> Value {
                if *self == Self::default() { Value::Null } else { self.clone().into() }
            }

            fn read(value: Value) -> Option<Self> {
                if value.is_null() { Some(Self::default()) } else { $read(value).ok() }
            }
        }
    )*};
}

fn integer<T: TryFrom<ciborium::value::Integer>>(value: Value) -> Result<T, ()> {
    value.into_integer().map_err(drop)?.try_into().map_err(drop)
}

scalars!(u8: integer, u16: integer, u32: integer, u64: integer, i16: integer, i32: integer, i64: integer);
scalars!(bool: Value::into_bool, String: Value::into_text);

impl Tagged for usize {
    fn write(&self) -> Value {
        (*self as u64).write()
    }

    fn read(value: Value) -> Option<Self> {
        u64::read(value)?.try_into().ok()
    }
}

impl Tagged for f64 {
    fn write(&self) -> Value {
        if self.to_bits() == 0 { Value::Null } else { Value::Float(*self) }
    }

    fn read(value: Value) -> Option<Self> {
        if value.is_null() { Some(0.0) } else { value.as_float() }
    }
}

/// For a part that is passed through unread.
impl Tagged for Value {
    fn write(&self) -> Value {
        self.clone()
    }

    fn read(value: Value) -> Option<Self> {
        Some(value)
    }
}

/// A list of at most one.
impl<T: Tagged> Tagged for Option<T> {
    fn write(&self) -> Value {
        list(self.iter().map(T::write))
    }

    fn read(value: Value) -> Option<Self> {
        Parts::of(value)?.0.next().map_or(Some(None), |some| T::read(some).map(Some))
    }
}

impl<T: Tagged> Tagged for Vec<T> {
    fn write(&self) -> Value {
        list(self.iter().map(T::write))
    }

    fn read(value: Value) -> Option<Self> {
        Parts::of(value)?.0.map(T::read).collect()
    }
}

impl<T: Tagged, const N: usize> Tagged for [T; N] {
    fn write(&self) -> Value {
        list(self.iter().map(T::write))
    }

    fn read(value: Value) -> Option<Self> {
        let mut parts = Parts::of(value)?;
        (0..N).map(|_| parts.take()).collect::<Option<Vec<T>>>()?.try_into().ok()
    }
}

impl<A: Tagged, B: Tagged> Tagged for (A, B) {
    fn write(&self) -> Value {
        list([self.0.write(), self.1.write()])
    }

    fn read(value: Value) -> Option<Self> {
        let mut parts = Parts::of(value)?;
        parts.take().zip(parts.take())
    }
}

impl<T: Tagged + Ord> Tagged for BTreeSet<T> {
    fn write(&self) -> Value {
        list(self.iter().map(T::write))
    }

    fn read(value: Value) -> Option<Self> {
        Vec::read(value).map(Self::from_iter)
    }
}

/// A list of pairs.
impl<K: Tagged + Ord, V: Tagged> Tagged for BTreeMap<K, V> {
    fn write(&self) -> Value {
        list(self.iter().map(|(key, value)| list([key.write(), value.write()])))
    }

    fn read(value: Value) -> Option<Self> {
        Vec::<(K, V)>::read(value).map(Self::from_iter)
    }
}

impl<T: Tagged + Clone> Tagged for Cow<'_, T> {
    fn write(&self) -> Value {
        T::write(self)
    }

    fn read(value: Value) -> Option<Self> {
        T::read(value).map(Cow::Owned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq)]
    struct Earlier {
        count: Option<u32>,
        retired: bool,
        state: EarlierState,
    }

    #[derive(Debug, PartialEq)]
    enum EarlierState {
        Idle,
        Busy(u8),
    }

    #[derive(Debug, PartialEq)]
    struct Later {
        state: LaterState,
        added: Vec<f64>,
        renamed: Option<u32>,
    }

    #[derive(Debug, PartialEq)]
    enum LaterState {
        Idle,
        Busy(u8, String),
        Added,
    }

    tagged! {
        struct Earlier { 0 count, 1 retired, 2 state };
        enum EarlierState { 0 Idle, 1 Busy(load) } else Self::Idle;
        struct Later { 0 renamed, 2 state, 3 added };
        enum LaterState { 0 Idle, 1 Busy(load, why), 2 Added };
    }

    #[test]
    fn a_later_release_reads_what_an_earlier_one_wrote() {
        let earlier = Earlier { count: Some(0), retired: true, state: EarlierState::Busy(7) };
        let later = Later { state: LaterState::Busy(7, String::new()), added: Vec::new(), renamed: Some(0) };
        assert_eq!(Later::read(earlier.write()), Some(later));
    }

    #[test]
    fn an_earlier_release_reads_what_it_knows_of_a_later_one() {
        for (state, known) in [
            (LaterState::Busy(7, "why".into()), EarlierState::Busy(7)),
            (LaterState::Added, EarlierState::Idle),
        ] {
            let later = Later { state, added: vec![0.0, 1.5], renamed: Some(3) };
            assert_eq!(
                Earlier::read(later.write()),
                Some(Earlier { count: Some(3), retired: false, state: known })
            );
        }
    }

    #[test]
    fn a_field_of_another_shape_is_unreadable() {
        assert_eq!(Earlier::read(write_fields([(1, 5.into())])), None);
        assert_eq!(Earlier::read(write_fields([(0, list([(-1).into()]))])), None);
    }
}
