//! How a command that names sources waits for them to be bound.

use tagflow_api::{Client, CoflowId, Problem, Status, TroubleKind};

#[derive(clap::Args)]
pub struct BindingArgs {
    /// Wait for no sender to read its sources. You must then leave the files alone until the verdict
    #[arg(long)]
    pub allow_unbound: bool,
}

impl BindingArgs {
    pub fn client(&self, client: &Client) -> Client {
        let client = client.clone().allowing_unbound(self.allow_unbound);
        client.with_wait_notice(say_who_is_awaited)
    }
}

fn say_who_is_awaited(id: CoflowId, problem: &Problem) {
    let host = problem.unbound[0];
    let is_silent =
        (problem.troubles.iter()).any(|it| (it.host, it.kind) == (host, TroubleKind::Silent));
    let state = match is_silent {
        true => "is not answering",
        false => "is still reading its sources",
    };
    eprintln!("coflow {id} has taken the call, and waits for host {host}, which {state}");
}

pub fn warn_if_unbound(status: &Status) {
    if !status.unbound.is_empty() {
        let hosts = Vec::from_iter(status.unbound.iter().map(|host| format!("host {host}")));
        eprintln!(
            "the sources on {} are not bound: leave them alone until the verdict",
            hosts.join(", ")
        );
    }
}
