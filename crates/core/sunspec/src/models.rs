//! A unit's own list of models.
//!
//! One unit can list several pieces of equipment, such as an inverter and its meters. Each begins with a model 1.

use crate::connection::Connection;
use crate::{CallError, Fault};
use feederwide_model::DeviceKind;
use sunspec::models::model1::Model1;
use sunspec::{DEFAULT_DISCOVERY_ADDRESSES, Model, ModelAddr, SUNS_IDENTIFIER, Value};

/// What stands in the place of a model after the last. The standard says 0xFFFF, and some makes give zeros.
const ENDS: [u16; 2] = [0xffff, 0];

#[derive(Clone, Copy)]
struct Entry {
    id: u16,
    address: u16,
    length: u16,
}

pub(crate) struct Models(Vec<Entry>);

impl Models {
    pub async fn list(unit: &mut Connection) -> Result<Self, Fault> {
        let too_long = || Fault::Discovery("their list runs past the last register".into());
        let (mut header, mut entries) = (Self::base(unit).await? + 2, Vec::new());
        loop {
            let address = header.checked_add(2).ok_or_else(too_long)?;
            let (id, length) = match unit.read_words(header, 2).await {
                Ok(words) if !ENDS.contains(&words[0]) => (words[0], words[1]),
                Ok(_) => return Ok(Self(entries)),
                // Some makes have no registers after their last model.
                Err(CallError::ILLEGAL_ADDRESS) if !entries.is_empty() => return Ok(Self(entries)),
                Err(error) => return Err(Fault::Discovery(error.to_string())),
            };
            header = address.checked_add(length).ok_or_else(too_long)?;
            entries.push(Entry { id, address, length });
        }
    }

    async fn base(unit: &mut Connection) -> Result<u16, Fault> {
        for base in DEFAULT_DISCOVERY_ADDRESSES {
            match unit.read_words(base, 2).await {
                Ok(words) if words == SUNS_IDENTIFIER => return Ok(base),
                // Makes differ in how they refuse. Higher codes are those of a busy unit or of its gateway.
                Ok(_) | Err(CallError::Exception(1..=4)) => {}
                Err(error) => return Err(Fault::Discovery(error.to_string())),
            }
        }
        Err(Fault::Discovery("it has no list of them at 40000, 0 or 50000".into()))
    }

    /// Those of the piece of equipment that has controls, so that no other's serial, ratings or state is taken for its own.
    pub fn of_device(self, kind: DeviceKind) -> Result<Self, Fault> {
        let controls = [704, if kind == DeviceKind::Solar { 123 } else { 124 }];
        let mut has_begun = false;
        let pieces = self.0.chunk_by(|before, next| {
            has_begun |= before.id == Model1::ID;
            next.id != Model1::ID || !has_begun
        });
        let pieces = pieces.map(|piece| Self(piece.to_vec()));
        let mut controlled = pieces.filter(|piece| piece.count(&controls) > 0);
        let Some(own) = controlled.next() else { return Ok(self) };
        if controlled.next().is_some() || controls.iter().any(|&id| own.count(&[id]) > 1) {
            return Err(Fault::Discovery(
                "it lists the controls of several devices, and each needs a unit of its own".into(),
            ));
        }
        Ok(own)
    }

    pub fn ids(&self) -> impl Iterator<Item = u16> {
        self.0.iter().map(|entry| entry.id)
    }

    /// Its maker, model and version, if it gives those as text.
    pub async fn make(&self, unit: &mut Connection) -> Option<String> {
        let Model1 { mn, md, vr, .. } = self.read(unit).await.ok()??;
        Some([mn, md, vr.unwrap_or_default()].map(|part| part.trim().to_owned()).join(" "))
    }

    /// How many are one of these.
    pub fn count(&self, ids: &[u16]) -> usize {
        self.0.iter().filter(|entry| ids.contains(&entry.id)).count()
    }

    /// The first that is one of these.
    pub fn first_of(&self, ids: &[u16]) -> Option<u16> {
        self.ids().find(|id| ids.contains(id))
    }

    /// Where the first `M` is. Its length is 0 if there is none.
    pub fn at<M: Model>(&self) -> ModelAddr<M> {
        self.like(&[M::ID])
    }

    /// Likewise the first of some models that are laid out like `M`.
    pub fn like<M: Model>(&self, ids: &[u16]) -> ModelAddr<M> {
        let mut at = ModelAddr::default();
        if let Some(entry) = self.0.iter().find(|entry| ids.contains(&entry.id)) {
            at.set_addr(entry.address, entry.length);
        }
        at
    }

    pub async fn read<M: Model>(&self, unit: &mut Connection) -> Result<Option<M>, Fault> {
        let ModelAddr { addr, len, .. } = self.at::<M>();
        if addr == 0 {
            return Ok(None);
        }
        let failed = |error: String| Fault::Discovery(format!("model {}: {error}", M::ID));
        let words = unit.read_span(addr..addr + len).await.map_err(|error| failed(error.to_string()))?;
        M::parse(&words).map(Some).map_err(|error| failed(error.to_string()))
    }

    /// The same for a model that the device can be driven without. One that it refuses, or that makes no sense, counts as none.
    pub async fn read_if_sound<M: Model>(&self, unit: &mut Connection) -> Result<Option<M>, Fault> {
        let ModelAddr { addr, len, .. } = self.at::<M>();
        match unit.read_span(addr..addr + len).await {
            Err(error) if !error.is_illegal() => Err(Fault::Discovery(format!("model {}: {error}", M::ID))),
            words => Ok(words.ok().and_then(|words| M::parse(&words).ok())),
        }
    }

    /// Has a model remembered, so that its points cost no further requests.
    pub async fn fetch<M: Model>(&self, unit: &mut Connection) -> Result<(), Fault> {
        let ModelAddr { addr, len, .. } = self.at::<M>();
        let words = unit.read_span(addr..addr + len).await;
        words.map(drop).map_err(|error| Fault::Discovery(format!("model {}: {error}", M::ID)))
    }

    /// The device's serial number, unless it gives none and none is expected. One that is not text counts as none.
    pub async fn identify(
        &self,
        unit: &mut Connection,
        expected: Option<&str>,
    ) -> Result<Option<String>, Fault> {
        let (at, point) = (self.at::<Model1>(), Model1::SN);
        let words = if point.offset + point.length <= at.len {
            unit.read_span(at.addr + point.offset..at.addr + point.offset + point.length).await
        } else {
            Ok(Vec::new())
        };
        let serial = match words {
            Ok(words) => String::decode(&words).unwrap_or_default().trim().to_owned(),
            Err(error) if error.is_illegal() && expected.is_none() => String::new(),
            Err(error) => return Err(Fault::Discovery(format!("model 1: {error}"))),
        };
        match expected {
            Some(expected) if expected != serial => {
                Err(Fault::Stranger { serial, expected: expected.into() })
            }
            _ => Ok(Some(serial).filter(|serial| expected.is_some() || !serial.is_empty())),
        }
    }
}
