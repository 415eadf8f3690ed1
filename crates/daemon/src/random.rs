//! Numbers from the system's random source.

pub fn random() -> u64 {
    let mut bytes = [0; 8];
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())
        .expect("the system has a random source");
    u64::from_le_bytes(bytes)
}
