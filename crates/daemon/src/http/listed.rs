//! Converts a manifest's listed flows one by one, as they are parsed. Each then takes the memory of the one before, and
//! only the protocol's form of it lasts. `journal/wide-stages.md` has the measurements.

use std::fmt;
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeSeed, Error, IntoDeserializer, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tagflow_api as api;
use tagflow_protocol::manifest::Group;

use super::convert::{self, Paths};

const KEY: &str = "flows";

/// A manifest's `flows`, in order.
#[derive(Default)]
pub struct Listed {
    count: usize,
    groups: Vec<Group>,
    paths: Paths,
    /// What is wrong with the first that has no valid form.
    fault: Option<String>,
}

impl Listed {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn push(&mut self, flow: api::Flow) {
        match convert::flow(flow, &mut self.paths) {
            Ok(group) => self.groups.push(group),
            Err(cause) => {
                _ = (self.fault).get_or_insert_with(|| format!("{KEY}[{}]: {cause}", self.count))
            }
        }
        self.count += 1;
    }

    pub fn into_groups(self) -> Result<Vec<Group>, String> {
        self.fault.map_or(Ok(self.groups), Err)
    }
}

impl<'de> Deserialize<'de> for Listed {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Listed {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut flows: A) -> Result<Self, A::Error> {
        while let Some(flow) = flows.next_element()? {
            self.push(flow);
        }
        Ok(self)
    }
}

/// A submission or a batch. The flows that are `listed` come before any that the `rest` has.
pub struct Manifest<T> {
    pub listed: Listed,
    pub rest: T,
}

impl<T> From<T> for Manifest<T> {
    fn from(rest: T) -> Self {
        let listed = Listed::default();
        Self { listed, rest }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Manifest<T> {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(ManifestVisitor(PhantomData))
    }
}

struct ManifestVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ManifestVisitor<T> {
    type Value = Manifest<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, all: A) -> Result<Manifest<T>, A::Error> {
        let mut fields = OtherFields { all, listed: None };
        let rest = T::deserialize(MapAccessDeserializer::new(&mut fields))?;
        let listed = fields.listed.unwrap_or_default();
        Ok(Manifest { listed, rest })
    }
}

/// An object's fields, of which it keeps the flows for itself.
struct OtherFields<A> {
    all: A,
    listed: Option<Listed>,
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for OtherFields<A> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        while let Some(key) = self.all.next_key::<String>()? {
            if key != KEY {
                return seed.deserialize(key.into_deserializer()).map(Some);
            } else if self.listed.is_some() {
                return Err(Error::duplicate_field(KEY));
            }
            self.listed = Some(self.all.next_value()?);
        }
        Ok(None)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.all.next_value_seed(seed)
    }
}

#[cfg(test)]
#[test]
fn a_manifest_gives_the_batch_or_the_refusal_that_its_plain_type_would() {
    let good = r#"{"from": 1, "to": 2, "extents": [{"path": "/a", "offset": 3, "length": 4}]}"#;
    let flows = [
        good,
        good,
        good,
        r#"{"from": 2, "to": 1, "path": "/\u0062"}"#,
    ];
    let faulty = [
        r#"{"from": 2, "to": 1}"#,
        r#"{"from": 2}"#,
        r#"{"form": 1}"#,
        "7",
    ];
    let shuffles =
        r#""shuffles": [{"senders": [{"host": 1, "path": "/c"}], "receivers": [{"host": 2}]}]"#;
    let (mut rng, mut accepted) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..2_000 {
        let mut field = || {
            let flow = |_| {
                rng.choice(
                    flows
                        .repeat(4)
                        .into_iter()
                        .chain(faulty)
                        .collect::<Vec<_>>(),
                )
                .unwrap()
            };
            let list = Vec::from_iter((0..3).map(flow)).join(", ");
            match rng.u8(..10) {
                0 => r#""flows": null"#.into(),
                1 => r#""flow": []"#.into(),
                2 => format!(r#""fl\u006fws": [{list}]"#),
                3..6 => shuffles.into(),
                _ => format!(r#""flows": [{list}]"#),
            }
        };
        let fields = [field(), field(), field()];
        let json = format!("{{{}}}", fields[..rng.usize(..=3)].join(", "));
        let plain = api::parse_json::<api::Batch>(json.as_bytes()).map(Manifest::from);
        let [ours, theirs] = [api::parse_json(json.as_bytes()), plain]
            .map(|it| convert::batch(it?).map_err(|refusal| refusal.0.message));
        assert_eq!(ours, theirs, "{json}");
        accepted += usize::from(ours.is_ok_and(|it| it.groups.len() > 3));
    }
    assert!(accepted > 50, "{accepted}");
}
