//! The certificate of the API's TCP listener.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::{Api, read_text};

impl Api {
    pub(super) fn check(&self) -> Result<()> {
        let has_tls = self.tls_cert_file.is_some();
        ensure!(
            has_tls == self.tls_key_file.is_some(),
            "set both of api.tls_cert_file and api.tls_key_file, or neither"
        );
        ensure!(
            !(has_tls && self.plain),
            "api.plain is set beside a certificate: remove one of them"
        );
        let is_local = (self.listen).is_none_or(|at| at.ip().to_canonical().is_loopback());
        ensure!(
            has_tls || self.plain || is_local,
            "api.listen would carry tokens and flows in the clear: set api.tls_cert_file and \
             api.tls_key_file, or api.plain = true on a network that you trust"
        );
        Ok(())
    }

    /// Reads the certificate and its key, if there is one. It blocks on the disk.
    pub fn load_certificate(&self) -> Result<Option<Arc<ServerConfig>>> {
        let (Some(chain_file), Some(key_file)) = (&self.tls_cert_file, &self.tls_key_file) else {
            return Ok(None);
        };
        let (chain_name, key_name) = (chain_file.display(), key_file.display());
        let chain = CertificateDer::pem_slice_iter(read_text(chain_file)?.as_bytes())
            .collect::<Result<Vec<_>, _>>()
            .ok()
            .filter(|chain| !chain.is_empty())
            .with_context(|| format!("{chain_name} has no certificate in PEM"))?;
        // The library's error may quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(read_text(key_file)?.as_bytes())
            .ok()
            .with_context(|| format!("{key_name} has no unencrypted private key in PEM"))?;
        let server = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| format!("cannot serve {chain_name} with the key in {key_name}"))?;
        Ok(Some(Arc::new(server)))
    }
}
