//! Gives `snow` the X25519 of `aws-lc-rs`. In a large cluster most flows are between strangers, and
//! nearly all of a handshake's time goes into the curve.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

use crate::config::key_pair;

const KEY_BYTES: usize = 32;

pub struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(|| Box::new(KeyPair::default()) as _)
    }

    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

#[derive(Default)]
struct KeyPair {
    secret: [u8; KEY_BYTES],
    public: [u8; KEY_BYTES],
    parsed: Option<PrivateKey>,
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, secret: &[u8]) {
        self.secret.copy_from_slice(secret);
        let (parsed, public) = key_pair(&self.secret);
        (self.parsed, self.public) = (Some(parsed), public);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut secret = [0; KEY_BYTES];
        random.try_fill_bytes(&mut secret)?;
        self.set(&secret);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &self.secret
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let public = UnparsedPublicKey::new(&X25519, &public[..KEY_BYTES]);
        let private = self.parsed.as_ref().ok_or(Error::Dh)?;
        agree(private, public, Error::Dh, |shared| {
            out[..KEY_BYTES].copy_from_slice(shared);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_snows_own_curve() {
        let resolvers: [&dyn CryptoResolver; 2] = [&Resolver, &DefaultResolver];
        let [ours, theirs] = resolvers.map(|resolver| {
            let mut pair = resolver.resolve_dh(&DHChoice::Curve25519).unwrap();
            pair.generate(&mut *resolver.resolve_rng().unwrap())
                .unwrap();
            pair
        });
        let (mut here, mut there) = ([0; KEY_BYTES], [1; KEY_BYTES]);
        ours.dh(theirs.pubkey(), &mut here).unwrap();
        theirs.dh(ours.pubkey(), &mut there).unwrap();
        assert_eq!(here, there);
    }
}
