//! The calls that read flows.

use reqwest::Method;

use super::{Client, json};
use crate::awaited::Awaited;
use crate::read::Body;
use crate::*;

impl Client {
    /// Reads a flow that this host receives, waiting until it is saved.
    pub async fn read(&self, id: CoflowId, flow: FlowId) -> Result<FlowReader, Error> {
        self.read_flow(id, flow, 0, None).await
    }

    /// Skips the flow's first bytes. It is refused with [`Code::SourceChanged`] if an earlier read
    /// could have had another version. To go on with one that broke, use [`resume`](Self::resume).
    pub async fn read_from(
        &self,
        id: CoflowId,
        flow: FlowId,
        offset: u64,
    ) -> Result<FlowReader, Error> {
        self.read_flow(id, flow, offset, None).await
    }

    /// Goes on from where a reader stopped. Refused with [`Code::SourceChanged`] if the host has
    /// since lost the flow and been sent other bytes. The flow's checksum is checked over both parts.
    pub async fn resume(
        &self,
        id: CoflowId,
        flow: FlowId,
        position: Position,
    ) -> Result<FlowReader, Error> {
        self.read_flow(id, flow, position.offset, Some(position))
            .await
    }

    async fn read_flow(
        &self,
        id: CoflowId,
        flow @ FlowId { batch, index }: FlowId,
        offset: u64,
        resumed: Option<Position>,
    ) -> Result<FlowReader, Error> {
        let condition = resumed.map_or_else(String::new, |it| format!("&digest={}", it.digest));
        let reach = if self.anywhere { "&anywhere=true" } else { "" };
        let path =
            format!("/v1/coflows/{id}/flows/{batch}/{index}?offset={offset}{condition}{reach}");
        let response = self.send(Method::GET, &path, None).await?;
        let asked = subject::of_flow(id, flow, offset);
        let body = Body::new(response, self.endpoint.clone(), &asked)?;
        FlowReader::new(body, offset, resumed.map(|it| it.crc32c_so_far))
    }

    /// Reads many flows that this host receives in one call, in the order given.
    pub async fn read_many(&self, id: CoflowId, flows: &[FlowRange]) -> Result<FlowsReader, Error> {
        let request = ReadRequest {
            flows: flows.to_vec(),
            ..ReadRequest::default()
        };
        self.read_request(id, &request).await
    }

    /// The same with options. The client, not the request, decides on checksums and digests.
    pub async fn read_request(
        &self,
        id: CoflowId,
        request: &ReadRequest,
    ) -> Result<FlowsReader, Error> {
        let request = &ReadRequest {
            checksums: self.checksums,
            digests: self.checksums,
            anywhere: self.anywhere || request.anywhere,
            ..request.clone()
        };
        let response = self
            .send(
                Method::POST,
                &format!("/v1/coflows/{id}/read"),
                json(request),
            )
            .await?;
        Ok(FlowsReader::new(
            Body::new(response, self.endpoint.clone(), &subject::of_flows(id))?,
            Awaited::new(request),
            self.checksums,
        ))
    }

    /// Reads a range of partitions from every sender, as one frame for each flow that has any of them. To go on
    /// after a break, repeat it with the number of whole frames as `skip`, and compare [`FlowsReader::flows_left`].
    /// The client decides on checksums.
    pub async fn read_partitions(
        &self,
        id: CoflowId,
        request: &PartitionRequest,
    ) -> Result<FlowsReader, Error> {
        let request = &PartitionRequest {
            checksums: self.checksums,
            anywhere: self.anywhere || request.anywhere,
            ..request.clone()
        };
        let response = self
            .send(
                Method::POST,
                &format!("/v1/coflows/{id}/partitions"),
                json(request),
            )
            .await?;
        let asked = subject::of_partitions(id, request);
        let body = Body::new(response, self.endpoint.clone(), &asked)?;
        FlowsReader::of_partitions(body, self.checksums)
    }
}
