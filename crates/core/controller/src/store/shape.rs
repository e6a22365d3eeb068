//! Saves a large value compactly, and yet leaves its type free to change.
//!
//! A [`Shape`] lists the fields that go by position, in postcard's encoding. It never changes. A field that the type has
//! lost is written as zero. One that it has gained is *left over*, and is saved beside those bytes with its name as its tag.

use super::tagged::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Of a value as serde sees it.
#[derive(Clone, Copy)]
pub(super) enum Shape {
    Unit,
    Bool,
    Varint,
    F32,
    F64,
    Text,
    Bytes,
    /// A field that the type has lost. It is written as this byte, and with any other the whole is unreadable.
    Always(u8),
    Optional(&'static Shape),
    Array(usize, &'static Shape),
    List(&'static Shape),
    /// From numbers.
    Map(&'static Shape),
    Fields(&'static [(&'static str, Shape)]),
    /// Each holds one value, or a `Unit`.
    Variants(&'static [(&'static str, Shape)]),
}

pub(super) fn put(out: &mut Vec<u8>, value: impl Serialize) {
    *out = postcard::to_extend(&value, std::mem::take(out)).expect("plain data always serialises");
}

pub(super) fn take<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

impl Shape {
    /// Appends what it lists of `value`, and returns what is left over, or null. Fails if `value` has another shape.
    pub fn write(self, value: Value, out: &mut Vec<u8>) -> Option<Value> {
        let is_lost = value.is_null();
        match self {
            Self::Unit => {}
            Self::Always(byte) => out.push(byte),
            Self::Bool => out.push(if is_lost { 0 } else { value.as_bool()?.into() }),
            Self::Varint => put(out, if is_lost { 0 } else { u64::try_from(value.as_integer()?).ok()? }),
            Self::F32 => out.extend((if is_lost { 0.0 } else { value.as_float()? as f32 }).to_le_bytes()),
            Self::F64 => out.extend((if is_lost { 0.0 } else { value.as_float()? }).to_le_bytes()),
            Self::Text => put(out, if is_lost { "" } else { value.as_text()? }),
            Self::Bytes => put(out, if is_lost { &[][..] } else { value.as_bytes()? }),
            Self::Optional(shape) => {
                out.push((!is_lost).into());
                return if is_lost { Some(value) } else { shape.write(value, out) };
            }
            Self::Array(length, shape) => {
                let all = if is_lost { vec![Value::Null; length] } else { value.into_array().ok()? };
                return (all.len() == length).then(|| shape.write_each(all, out))?;
            }
            Self::List(shape) => {
                let all = if is_lost { Vec::new() } else { value.into_array().ok()? };
                put(out, all.len());
                return shape.write_each(all, out);
            }
            Self::Map(shape) => {
                let mut entries = entries_of(value)?;
                put(out, entries.len());
                for (key, value) in &mut entries {
                    Self::Varint.write(key.clone(), out)?;
                    *value = shape.write(std::mem::replace(value, Value::Null), out)?;
                }
                entries.retain(|(_, rest)| !rest.is_null());
                return Some(map_of(entries));
            }
            Self::Fields(fields) => {
                let (mut entries, mut rests) = (entries_of(value)?, Vec::new());
                entries.reverse();
                for &(name, shape) in fields {
                    let place = entries.iter().rposition(|(key, _)| key.as_text() == Some(name));
                    let rest =
                        shape.write(place.map_or(Value::Null, |place| entries.remove(place).1), out)?;
                    rests.extend((!rest.is_null()).then(|| (name.into(), rest)));
                }
                rests.append(&mut entries);
                return Some(map_of(rests));
            }
            Self::Variants(variants) => {
                let (key, value) = match value {
                    Value::Null => (variants[0].0.into(), Value::Null),
                    Value::Map(mut one) => one.pop()?,
                    name => (name, Value::Null),
                };
                let place = variants.iter().position(|&(name, _)| key.as_text() == Some(name))?;
                put(out, place);
                let rest = variants[place].1.write(value, out)?;
                return Some(if rest.is_null() { rest } else { Value::Map(vec![(key, rest)]) });
            }
        }
        Some(Value::Null)
    }

    fn write_each(self, mut all: Vec<Value>, out: &mut Vec<u8>) -> Option<Value> {
        for value in &mut all {
            *value = self.write(std::mem::replace(value, Value::Null), out)?;
        }
        Some(if all.iter().all(Value::is_null) { Value::Null } else { Value::Array(all) })
    }

    /// Takes a value off the front.
    pub fn read(self, input: &mut &[u8]) -> Option<Value> {
        let length = |input: &mut &[u8]| take::<usize>(input).filter(|&length| length <= input.len());
        Some(match self {
            Self::Unit => Value::Null,
            Self::Always(byte) => (take::<u8>(input)? == byte).then_some(Value::Null)?,
            Self::Bool => take::<bool>(input)?.into(),
            Self::Varint => take::<u64>(input)?.into(),
            Self::F32 => take::<f32>(input)?.into(),
            Self::F64 => take::<f64>(input)?.into(),
            Self::Text => take::<String>(input)?.into(),
            Self::Bytes => Value::Bytes(take(input)?),
            Self::Optional(shape) if take(input)? => shape.read(input)?,
            Self::Optional(_) => Value::Null,
            Self::Array(length, shape) => {
                Value::Array((0..length).map(|_| shape.read(input)).collect::<Option<_>>()?)
            }
            Self::List(shape) => Self::Array(length(input)?, shape).read(input)?,
            Self::Map(shape) => {
                let entries =
                    (0..length(input)?).map(|_| Some((Self::Varint.read(input)?, shape.read(input)?)));
                Value::Map(entries.collect::<Option<_>>()?)
            }
            Self::Fields(fields) => {
                let entries = fields.iter().map(|&(name, shape)| Some((name.into(), shape.read(input)?)));
                Value::Map(entries.collect::<Option<_>>()?)
            }
            Self::Variants(variants) => match *variants.get(take::<usize>(input)?)? {
                (name, Self::Unit) => name.into(),
                (name, shape) => Value::Map(vec![(name.into(), shape.read(input)?)]),
            },
        })
    }
}

fn entries_of(value: Value) -> Option<Vec<(Value, Value)>> {
    if value.is_null() { Some(Vec::new()) } else { value.into_map().ok() }
}

fn map_of(entries: Vec<(Value, Value)>) -> Value {
    if entries.is_empty() { Value::Null } else { Value::Map(entries) }
}

/// Gives a `value` that has been read the `rest` that was left over when it was written.
pub(super) fn restore(value: &mut Value, rest: Value) {
    match (value, rest) {
        (Value::Array(all), Value::Array(rests)) => {
            all.iter_mut().zip(rests).for_each(|(one, rest)| restore(one, rest))
        }
        (Value::Map(entries), Value::Map(rests)) => {
            for (key, rest) in rests {
                match entries.iter_mut().find(|(own, _)| *own == key) {
                    Some((_, value)) => restore(value, rest),
                    None => entries.push((key, rest)),
                }
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::Shape::*;
    use super::*;
    use serde::Deserialize;

    const PART: Shape = Fields(&[("size", F64), ("count", Varint), ("name", Optional(&Text))]);
    const WHOLE: Shape = List(&Variants(&[("Empty", Unit), ("Full", PART)]));

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Slot<Part> {
        Empty,
        Full(Part),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        size: f64,
        count: u32,
        name: Option<String>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        name: Option<String>,
        #[serde(default)]
        added: [f64; 2],
        size: f64,
    }

    fn read<T: DeserializeOwned>(mut bytes: &[u8], rest: Value) -> Vec<Slot<T>> {
        let mut value = WHOLE.read(&mut bytes).unwrap();
        restore(&mut value, rest);
        value.deserialized().unwrap()
    }

    #[test]
    fn a_type_may_gain_lose_and_reorder_its_fields() {
        let earlier =
            |count| vec![Slot::Empty, Slot::Full(Earlier { size: 1.5, count, name: Some("a".into()) })];
        let later = |added| vec![Slot::Empty, Slot::Full(Later { name: Some("a".into()), added, size: 1.5 })];
        assert_eq!(read(&postcard::to_allocvec(&earlier(300)).unwrap(), Value::Null), later([0.0; 2]));

        let mut bytes = Vec::new();
        let rest = WHOLE.write(Value::serialized(&later([2.0, 3.0])).unwrap(), &mut bytes).unwrap();
        assert_eq!(bytes, postcard::to_allocvec(&earlier(0)).unwrap());
        assert_eq!((read(&bytes, rest.clone()), read(&bytes, rest)), (later([2.0, 3.0]), earlier(0)));
    }
}
