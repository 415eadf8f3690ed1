//! Checks of single values, made while parsing so that an error has a line number.

use serde::de::{Deserialize, Deserializer, Error};
use tagflow_protocol::transport::PRIORITIES;

const MIN_TOKEN_CHARS: usize = 16;

pub fn within<'de, D, T, const MIN: u64, const MAX: u64>(input: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: TryFrom<u64>,
{
    let value = u64::deserialize(input)?;
    let fitting = T::try_from(value).ok();
    fitting
        .filter(|_| (MIN..=MAX).contains(&value))
        .ok_or_else(|| D::Error::custom(format!("{value} is not between {MIN} and {MAX}")))
}

pub fn some_within<'de, D: Deserializer<'de>, const MIN: u64, const MAX: u64>(
    input: D,
) -> Result<Option<u64>, D::Error> {
    within::<D, u64, MIN, MAX>(input).map(Some)
}

pub fn gbps<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    Some(f64::deserialize(input)?)
        .filter(|gbps| (0.0001..=1_000.0).contains(gbps))
        .ok_or_else(|| D::Error::custom("the rate must be between 0.0001 and 1000 Gbps"))
}

pub fn priority<'de, D: Deserializer<'de>>(input: D) -> Result<i8, D::Error> {
    let (value, (least, most)) = (i64::deserialize(input)?, PRIORITIES.into_inner());
    let fitting = i8::try_from(value).ok();
    fitting
        .filter(|priority| PRIORITIES.contains(priority))
        .ok_or_else(|| D::Error::custom(format!("{value} is not between {least} and {most}")))
}

pub fn some_priority<'de, D: Deserializer<'de>>(input: D) -> Result<Option<i8>, D::Error> {
    priority(input).map(Some)
}

pub fn token<'de, D: Deserializer<'de>>(input: D) -> Result<Option<String>, D::Error> {
    let token = String::deserialize(input)?;
    if token.len() < MIN_TOKEN_CHARS || !token.bytes().all(|b| b.is_ascii_graphic()) {
        return Err(D::Error::custom(format!(
            "a token needs at least {MIN_TOKEN_CHARS} printable ASCII characters, and no spaces"
        )));
    }
    Ok(Some(token))
}
