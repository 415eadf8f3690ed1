//! Fetches a coflow's saved flows one after another, from whichever host has each.

use std::io::Write;

use anyhow::Result;
use tagflow_api::{
    Client, Code, CoflowId, Error, FlowId, FlowRange, FlowReader, FlowsReader, Position, Problem,
};

use super::connect::Session;
use super::holder::Holder;

/// How often in a row a read may break with no new bytes before it fails.
const STALLED_ATTEMPTS: u32 = 3;
/// A flow can be rerouted while its read waits. Hosts that disagree must not pass it around for ever.
const MOST_REDIRECTS: u32 = 64;
const MOST_FLOWS_A_CALL: u32 = 1 << 16;

pub struct Source {
    session: Session,
    id: CoflowId,
    /// The host that had the last flow.
    client: Client,
    /// How many flows in a row it has had. The next call asks for as many again, so a long run
    /// takes few calls, and flows that alternate between hosts waste none.
    streak: u32,
    /// A call in progress for the next flows.
    ahead: Option<FlowsReader>,
    holder: Holder,
}

impl Source {
    pub fn new(session: Session, id: CoflowId) -> Result<Self> {
        Ok(Self {
            holder: Holder::start(session.twin(&session.client), id)?,
            client: session.client.clone(),
            session,
            id,
            streak: 0,
            ahead: None,
        })
    }

    /// Keeps the lease until the next copy, which is of this flow.
    pub fn hold(&self, flow: FlowId) {
        self.holder.hold(flow);
    }

    /// Writes one flow. The caller must then ask for the batch's flows up to `last`, in order.
    pub async fn copy(&mut self, flow: FlowId, last: u32, output: &mut impl Write) -> Result<()> {
        self.holder.rest();
        self.fetch(flow, last, output).await?;
        self.holder.hold(flow);
        Ok(())
    }

    async fn fetch(&mut self, flow: FlowId, last: u32, output: &mut impl Write) -> Result<()> {
        let mut write = |holder: &Holder, chunk: &[u8]| {
            holder.hold(flow);
            let written = output.write_all(chunk);
            holder.rest();
            written.map_err(crate::output::failed)
        };
        let mut broke_at = None;
        if let Some(mut reader) = self.ahead_at(flow, last).await? {
            while let Ok(chunk) = reader.chunk().await {
                let Some(chunk) = chunk else {
                    (self.ahead, self.streak) = (Some(reader), self.streak.saturating_add(1));
                    return Ok(());
                };
                write(&self.holder, &chunk)?;
            }
            broke_at = Some(reader.position());
        }
        // Whatever went wrong above, a call for this flow alone either gets past it or names it.
        self.streak = 1;
        let (mut reader, mut stalls) = (self.open(flow, broke_at).await?, 0);
        loop {
            match reader.chunk().await {
                Ok(None) => return Ok(()),
                Ok(Some(chunk)) => stalls = write(&self.holder, &chunk).map(|()| 0)?,
                Err(error) if error.is_transient() && stalls < STALLED_ATTEMPTS => {
                    reader = self.open(flow, Some(reader.position())).await?;
                    stalls += 1;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// A call for many flows that stands at the start of this one, if there can be one.
    async fn ahead_at(&mut self, flow: FlowId, last: u32) -> Result<Option<FlowsReader>, Error> {
        if let Some(mut reader) = self.ahead.take() {
            match reader.next_flow().await {
                Ok(Some((next, _))) => return Ok((next == flow).then_some(reader)),
                Ok(None) => {}
                Err(_) => return Ok(None),
            }
        }
        let count = self
            .streak
            .min(MOST_FLOWS_A_CALL)
            .min((last - flow.index).saturating_add(1));
        if count == 0 {
            return Ok(None);
        }
        let range = FlowRange {
            count,
            ..FlowRange::single(flow)
        };
        match self.client.read_many(self.id, &[range]).await {
            Ok(mut reader) => Ok(reader.next_flow().await.ok().flatten().map(|_| reader)),
            // It has had all the patience that the daemon is due.
            Err(error @ Error::Unreachable { .. }) => Err(error),
            Err(_) => Ok(None),
        }
    }

    async fn open(&mut self, flow: FlowId, from: Option<Position>) -> Result<FlowReader, Error> {
        let id = self.id;
        let read = async |client: &Client| match from {
            Some(position) => client.resume(id, flow, position).await,
            None => client.read(id, flow).await,
        };
        let (mut answer, mut redirects) = (read(&self.client).await, 0);
        while let Err(Error::Refused(Problem {
            code: Code::WrongHost,
            host: Some(host),
            ..
        })) = answer
            && redirects < MOST_REDIRECTS
            && let Some(receiver) = self.session.neighbour(host)
        {
            self.holder.move_to(self.session.twin(&receiver));
            (self.client, self.streak) = (receiver, 0);
            (answer, redirects) = (read(&self.client).await, redirects + 1);
        }
        answer
    }
}
