//! Forecasts from Spark's event logs what Tagflow would gain. `docs/estimate.md` has the method.

mod application;
mod codecs;
mod events;
mod forecast;
mod logs;
mod page;
mod replay;
mod summary;
mod traffic;

pub use application::Application;
pub use forecast::{Cluster, Forecast, Times};
pub use logs::Log;
