//! Where a daemon listens.

use std::convert::Infallible;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use crate::Error;

/// Where a daemon listens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Unix(PathBuf),
    /// `host:port`.
    Tcp(String),
    /// The same with TLS. The system's authorities are trusted, or those in `$SSL_CERT_FILE`.
    Tls(String),
}

impl Endpoint {
    pub(crate) fn unreachable(&self, mut error: &dyn std::error::Error) -> Error {
        while let Some(source) = error.source() {
            error = source;
        }
        Error::Unreachable {
            endpoint: self.to_string(),
            cause: error.to_string(),
        }
    }
}

/// Parses `http://host:port` or `https://host:port`, or else a socket's path.
impl FromStr for Endpoint {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(match text.split_once("://") {
            Some(("http", address)) => Self::Tcp(address.trim_end_matches('/').into()),
            Some(("https", address)) => Self::Tls(address.trim_end_matches('/').into()),
            _ => Self::Unix(text.into()),
        })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unix(path) => path.display().fmt(f),
            Self::Tcp(address) => write!(f, "http://{address}"),
            Self::Tls(address) => write!(f, "https://{address}"),
        }
    }
}
