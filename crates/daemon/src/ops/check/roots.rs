//! Whether the daemon can read what it will be asked to send.

use std::time::Duration;

use tagflow_api::{Client, RootReport, Survey};
use tokio::time::timeout;

use super::Finding;
use crate::config::Config;
use crate::ops::survey::survey;

const SURVEY_TIME: Duration = Duration::from_secs(10);
const PRIVILEGE: &str = "Run the daemon with CAP_DAC_READ_SEARCH, as the packaged unit does.";

/// Asks the daemon, whose rights and mounts may differ from this command's.
pub async fn check(config: &Config, report: &mut impl FnMut(Finding)) {
    let client = Client::unix(&config.api.socket);
    let (found, by_daemon) = match timeout(SURVEY_TIME, client.survey()).await {
        Ok(Ok(found)) => (Ok(found), true),
        _ => (survey(config), false),
    };
    let Survey {
        user,
        privileged,
        roots,
    } = match found {
        Ok(found) => found,
        Err(error) => {
            let advice = "The daemon cannot start until this is mended.";
            return report(Finding::failure("root", format!("{error:#}"), advice));
        }
    };
    for found in roots {
        report(root(found, by_daemon));
    }
    let mut users = config.tenants.iter().flat_map(|tenant| &tenant.users);
    if let Some(other) = users.find(|&&other| other != user && by_daemon && !privileged) {
        let found = format!("the daemon cannot send what user {other} keeps closed, as Spark does");
        report(Finding::warning("root", found, PRIVILEGE));
    }
}

fn root(found: RootReport, by_daemon: bool) -> Finding {
    let name = match &found.tenant {
        Some(tenant) => format!("{}, of tenant {tenant:?}", found.path),
        None => found.path,
    };
    if let Some(cause) = found.unusable {
        let advice = "Create it, as a directory that the daemon may enter.";
        // One tenant's trouble must not hold up a rolling restart.
        return Finding::ok("root", format!("{name}: {cause}"))
            .fail_if(found.tenant.is_none(), advice)
            .warn_if(true, advice);
    }
    let Some(closed) = found.unreadable else {
        return Finding::ok("root", name);
    };
    Finding::ok("root", format!("{name}: {closed} cannot be read"))
        .fail_if(by_daemon, PRIVILEGE)
        .warn_if(
            true,
            "Start the daemon and check again: it may have more rights than this command.",
        )
}
