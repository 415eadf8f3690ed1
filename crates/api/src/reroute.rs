//! Going on without a host: which flows are saved, and where the others should go.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{FlowRange, HostId};

/// A coflow's flows, by the host that now receives them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Inventory {
    pub receivers: Vec<Stock>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stock {
    #[schema(value_type = u16)]
    pub host: HostId,
    pub flows: u64,
    /// If not, both lists are empty.
    pub answered: bool,
    pub saved: Vec<FlowRange>,
    pub missing: Vec<FlowRange>,
}
