//! Who is calling: a tenant, found from a token or from the socket's peer credentials, and within
//! it an application, found from its key.

use std::sync::Arc;

use aws_lc_rs::{constant_time, digest};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use tagflow_api::{Code, KEY_HEADER};
use tagflow_protocol::request::Caller;

use super::connections::Connection;
use super::origin::Origin;
use super::{App, Refusal};
use crate::config::{DEFAULT_TENANT, Tenant};

/// Any caller that is not a stranger.
pub struct Known(pub Caller);

/// A known caller, and the user whose rights limit the sources that it names. There is none for an
/// operator's own call, or where a token's roots say what it may send.
pub struct Author(pub Caller, pub Option<u32>);

/// What a call showed, and whom it was taken for.
pub struct Credentials {
    origin: Origin,
    token: Option<Box<[u8]>>,
    tenant: String,
    operator: bool,
}

impl Credentials {
    /// Whether they are still that tenant's, with no fewer rights.
    pub fn hold(&self, tenants: &[Tenant]) -> bool {
        let found = identify_by(tenants, self.origin, self.token.as_deref(), None);
        found.is_ok_and(|Author(now, _)| now.tenant == self.tenant && now.operator >= self.operator)
    }
}

/// A caller that may change the host.
pub struct Operator;

/// A caller that may see the fleet, and every tenant's metrics.
pub struct Monitor;

impl Monitor {
    pub fn of(app: &App, caller: &Caller) -> Option<Self> {
        let monitors = |tenant: &Tenant| tenant.monitor && tenant.name == caller.tenant;
        (caller.operator || app.engine.config().tenants.iter().any(monitors)).then_some(Self)
    }
}

impl FromRequestParts<App> for Monitor {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Refusal> {
        let Known(caller) = Known::from_request_parts(parts, app).await?;
        let message = "only an operator, or a tenant with monitor = true, may see this";
        Self::of(app, &caller).ok_or_else(|| Refusal::new(Code::Forbidden, message))
    }
}

impl FromRequestParts<App> for Author {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Refusal> {
        let taken_at = Some(crate::clock::now());
        let connection = Connection::from_request_parts(parts, app).await?;
        let origin = connection.origin();
        loop {
            let config = app.engine.config();
            let author = identify(&config.tenants, origin, &parts.headers)?;
            connection.belongs_to(&author.0.tenant);
            // A copy, because the header shares the connection's whole buffer.
            let token = parts.headers.get(header::AUTHORIZATION);
            connection.set_credentials(Some(Credentials {
                origin,
                token: token.map(|value| value.as_bytes().into()),
                tenant: author.0.tenant.clone(),
                operator: author.0.operator,
            }));
            // A reload in between may have looked at the connection too early.
            if Arc::ptr_eq(&config, &app.engine.config()) {
                return Ok(Self(
                    Caller {
                        taken_at,
                        ..author.0
                    },
                    author.1,
                ));
            }
        }
    }
}

impl FromRequestParts<App> for Known {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Refusal> {
        Ok(Self(Author::from_request_parts(parts, app).await?.0))
    }
}

impl FromRequestParts<App> for Operator {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Refusal> {
        let Known(caller) = Known::from_request_parts(parts, app).await?;
        let message = "only an operator may do this, and with no application key";
        caller
            .operator
            .then_some(Self)
            .ok_or_else(|| Refusal::new(Code::Forbidden, message))
    }
}

/// The tenant that a connection's calls belong to if they carry no token.
pub fn tenant_of(tenants: &[Tenant], origin: Origin) -> Option<String> {
    let Author(caller, _) = identify(tenants, origin, &HeaderMap::new()).ok()?;
    Some(caller.tenant)
}

fn identify(tenants: &[Tenant], origin: Origin, headers: &HeaderMap) -> Result<Author, Refusal> {
    let value = |name: &str| headers.get(name).map(|value| value.as_bytes());
    identify_by(
        tenants,
        origin,
        value(header::AUTHORIZATION.as_str()),
        value(KEY_HEADER),
    )
}

fn identify_by(
    tenants: &[Tenant],
    origin: Origin,
    authorization: Option<&[u8]>,
    key: Option<&[u8]>,
) -> Result<Author, Refusal> {
    let stranger = |message: String| Refusal::new(Code::Unauthorized, message);
    let (tenant, operator, user) = match (authorization, origin) {
        (Some(value), _) => {
            let tenant = bearer(value).and_then(|token| with_token(tenants, token));
            let tenant =
                tenant.ok_or_else(|| stranger("the bearer token is not a tenant's".into()))?;
            let user = match origin {
                // A proxy that runs as root must not lend its rights to the tokens that it passes.
                Origin::Socket {
                    uid, owner: false, ..
                } if tenant.roots.is_none() => uid,
                _ => None,
            };
            (tenant.name.as_str(), tenant.operator, user)
        }
        (None, Origin::Tcp(_)) => {
            return Err(stranger(
                "calls over TCP need a tenant's bearer token".into(),
            ));
        }
        (None, Origin::Socket { uid: None, .. }) => {
            return Err(stranger(
                "the daemon's user namespace, or api.contained, makes this user an outsider, so the call needs a tenant's bearer token".into(),
            ));
        }
        (
            None,
            Origin::Socket {
                uid: Some(uid),
                owner,
                ..
            },
        ) => match tenants.iter().find(|t| t.users.contains(&uid)) {
            Some(tenant) => (tenant.name.as_str(), tenant.operator || owner, Some(uid)),
            None if owner => (DEFAULT_TENANT, true, None),
            None => {
                return Err(stranger(format!(
                    "user {uid} is not among any tenant's users"
                )));
            }
        },
    };
    let caller = Caller {
        tenant: tenant.into(),
        key: key_digest(tenant, key.unwrap_or_default()),
        // Applications that run as root must still be kept apart by their keys.
        operator: operator && key.is_none(),
        ..Caller::default()
    };
    Ok(Author(caller, user))
}

fn bearer(value: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = value.split_at_checked("bearer ".len())?;
    scheme
        .eq_ignore_ascii_case(b"bearer ")
        .then_some(token.trim_ascii())
}

fn with_token<'a>(tenants: &'a [Tenant], token: &[u8]) -> Option<&'a Tenant> {
    let matches =
        |known: &String| constant_time::verify_slices_are_equal(known.as_bytes(), token).is_ok();
    tenants.iter().find(|tenant| tenant.tokens().any(matches))
}

/// Includes the tenant, so that two tenants with the same key, or none, stay apart.
fn key_digest(tenant: &str, key: &[u8]) -> [u8; 16] {
    let input = [&(tenant.len() as u64).to_be_bytes(), tenant.as_bytes(), key].concat();
    *digest::digest(&digest::SHA256, &input)
        .as_ref()
        .first_chunk()
        .expect("32 bytes")
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    const OWNER: Origin = Origin::Socket {
        uid: Some(0),
        pid: None,
        owner: true,
    };
    const TCP: Origin = Origin::Tcp(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST));

    fn user(uid: u32) -> Origin {
        Origin::process(uid, 1)
    }

    fn who(origin: Origin, headers: &[(&'static str, &str)]) -> Result<Caller, Code> {
        let tenants = [Tenant {
            name: "etl".into(),
            token: Some("0123456789abcdef".into()),
            previous_token: Some("the-previous-token".into()),
            users: vec![1001],
            ..Tenant::default()
        }];
        let headers = headers
            .iter()
            .map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        identify(&tenants, origin, &headers.collect())
            .map(|author| author.0)
            .map_err(|refusal| refusal.0.code)
    }

    #[test]
    fn strangers_are_refused() {
        assert_eq!(who(user(1002), &[]), Err(Code::Unauthorized));
        assert_eq!(who(TCP, &[]), Err(Code::Unauthorized));
        for value in ["Bearer 0123456789abcdeX", "Bearer ", "0123456789abcdef"] {
            assert_eq!(
                who(OWNER, &[("authorization", value)]),
                Err(Code::Unauthorized)
            );
        }
    }

    #[test]
    fn a_token_and_a_listed_user_are_the_same_tenant() {
        let by_token = who(TCP, &[("authorization", "bearer 0123456789abcdef")]).unwrap();
        assert_eq!(
            (by_token.tenant.as_str(), by_token.operator),
            ("etl", false)
        );
        assert_eq!(who(user(1001), &[]).as_ref(), Ok(&by_token));
        let previous = [("authorization", "Bearer the-previous-token")];
        assert_eq!(who(TCP, &previous), Ok(by_token));
    }

    #[test]
    fn a_key_gives_up_operator_rights_and_differs_by_tenant() {
        assert!(who(OWNER, &[]).unwrap().operator);
        let keyed = who(OWNER, &[(KEY_HEADER, "a")]).unwrap();
        assert!(!keyed.operator);
        assert_ne!(keyed.key, who(OWNER, &[(KEY_HEADER, "b")]).unwrap().key);
        assert_ne!(
            keyed.key,
            who(user(1001), &[(KEY_HEADER, "a")]).unwrap().key
        );
    }
}
