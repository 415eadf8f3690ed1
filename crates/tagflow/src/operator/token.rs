//! `tagflow token`: makes, lists and revokes the tokens that machines join with.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use tagflow_api::TokenInfo;

use crate::client::connect::Connect;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a new token. Its secret is not shown again
    Create {
        /// Admit stable hosts too, and not only transient ones
        #[arg(long)]
        stable: bool,
        /// For how long it admits machines
        #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
        ttl: u64,
        /// It admits them until it is revoked
        #[arg(long, conflicts_with = "ttl")]
        no_expiry: bool,
    },
    /// List the tokens, without their secrets
    List,
    /// Have a token admit no more machines. The hosts that it has admitted stay
    Revoke {
        /// The eight digits after `tagflow-`
        #[arg(value_parser = |text: &str| u32::from_str_radix(text, 16))]
        id: u32,
    },
}

pub fn run(Args { command, connect }: Args) -> Result<()> {
    connect.run(async |session| {
        let client = &session.client;
        match command {
            Command::Create {
                stable,
                ttl,
                no_expiry,
            } => {
                let ttl = (!no_expiry).then_some(Duration::from_secs(ttl));
                println!("{}", client.create_token(stable, ttl).await?.token);
            }
            Command::List => {
                for token in client.tokens().await? {
                    println!("{}", line(&token));
                }
            }
            Command::Revoke { id } => {
                client.revoke_token(id).await?;
                println!("Token {id:08x} is revoked.");
            }
        }
        Ok(())
    })
}

fn line(token: &TokenInfo) -> String {
    let expiry = token
        .expires_ms
        .map(|ms| UNIX_EPOCH + Duration::from_millis(ms));
    let state = match expiry.map(|at| at.duration_since(SystemTime::now())) {
        _ if token.revoked => "revoked".into(),
        None => "never expires".into(),
        Some(Err(_)) => "expired".into(),
        Some(Ok(left)) => format!("expires in {:.1} h", left.as_secs_f64() / 3_600.0),
    };
    let admits = if token.stable { "stable" } else { "transient" };
    format!("{}  {admits:<9}  {state}", token.id)
}
