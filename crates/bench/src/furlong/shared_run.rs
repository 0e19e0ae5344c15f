//! Several generator processes in one run. They need no shared file system and no synchronized clocks.
//!
//! Generator 0, the coordinator, loads the data and publishes the settings. When the others are ready, it publishes one
//! plan per rate; each generator starts a plan as soon as it sees it, and publishes its statistics afterwards. At the
//! end they publish their ledgers, and the coordinator verifies the sum.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    documents::{read_document, take_document, wait_for_document, write_document},
    layout::Layout,
    workload::Mix,
};
use crate::{cluster::Cluster, driver::Plan};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub layout: Layout,
    pub mix: Mix,
    pub generator_count: u32,
    pub rate_per_generator: f64,
}

/// One generator's view of the run. With one generator, it sends nothing.
pub struct SharedRun<'a> {
    pub cluster: &'a Cluster,
    pub run_id: &'a str,
    pub generator_index: u32,
    pub generator_count: u32,
}

impl SharedRun<'_> {
    /// Refuses a run id whose documents would be mistaken for those of this run.
    pub async fn check_unused(&self) -> Result<()> {
        let name = if self.generator_index == 0 { "settings" } else { "plan/0" };
        let is_unused =
            self.generator_count == 1 || read_document::<()>(self.cluster, &self.get_name(name)).await?.is_none();
        ensure!(is_unused, "run_id={:?} has been used on this cluster; choose another --run-id", self.run_id);
        Ok(())
    }

    pub async fn publish_settings(&self, settings: &Settings) -> Result<()> {
        self.publish("settings", settings).await
    }

    pub async fn wait_for_settings(&self) -> Result<Settings> {
        wait_for_document(self.cluster, &self.get_name("settings")).await
    }

    /// `None` ends the load.
    pub async fn publish_plan(&self, step: usize, plan: Option<Plan>) -> Result<()> {
        self.publish(&format!("plan/{step}"), &plan).await
    }

    pub async fn wait_for_plan(&self, step: usize) -> Result<Option<Plan>> {
        wait_for_document(self.cluster, &self.get_name(&format!("plan/{step}"))).await
    }

    /// Sends `document` to the coordinator.
    pub async fn submit(&self, topic: &str, document: &impl Serialize) -> Result<()> {
        self.publish(&format!("{topic}/{}", self.generator_index), document).await
    }

    /// Waits for the document that each other generator submits under `topic`.
    pub async fn collect<T: DeserializeOwned>(&self, topic: &str) -> Result<Vec<T>> {
        let mut documents = Vec::new();
        for index in 1..self.generator_count {
            eprintln!("Waiting for generator {index}: {topic}");
            documents.push(take_document(self.cluster, &self.get_name(&format!("{topic}/{index}"))).await?);
        }
        Ok(documents)
    }

    async fn publish(&self, name: &str, document: &impl Serialize) -> Result<()> {
        if self.generator_count == 1 {
            Ok(())
        } else {
            write_document(self.cluster, &self.get_name(name), document).await
        }
    }

    fn get_name(&self, name: &str) -> String {
        format!("runs/{}/{name}", self.run_id)
    }
}
