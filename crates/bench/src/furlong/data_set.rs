//! Creates the data set, or finds the one that an earlier run created, and reads its state.

use anyhow::{Context, Result};
use vatline_client::{Token, Value};

use super::{
    documents::{read_document, write_document},
    layout::{INITIAL_BALANCE, INITIAL_PRICE, Layout},
};
use crate::cluster::{Cluster, parse_integers, parse_list, parse_token, run_phase};

/// Requests in flight for the steps that take about a millisecond of a node's time, and for shorter ones.
const BULK_CONCURRENCY: usize = 96;
const CONCURRENCY: usize = 256;

/// The tokens of all objects, by vat or by index.
pub struct DataSet {
    pub layout: Layout,
    pub labels: Vec<Token>,
    pub catalogs: Vec<Token>,
    pub accounts: Vec<Token>,
    pub rights: Vec<Token>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CatalogState {
    pub sales_count: i64,
    pub revenue: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    pub balance: i64,
    pub statement_count: i64,
    pub statement_total: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RightState {
    pub price: i64,
    pub play_count: i64,
    pub sale_count: i64,
    /// What `license` downloads, which shows that it is valid.
    pub serial: i64,
    pub license: Token,
}

/// The state of every object while no load runs.
#[derive(Clone, Debug)]
pub struct State {
    pub catalogs: Vec<CatalogState>,
    pub accounts: Vec<AccountState>,
    pub rights: Vec<RightState>,
}

struct LabelObjects {
    catalog: Token,
    accounts: Vec<Token>,
    rights: Vec<Token>,
}

impl LabelObjects {
    fn parse(value: &Value) -> Result<Self> {
        Ok(Self {
            catalog: parse_token(&value["catalog"])?,
            accounts: parse_list(&value["accounts"], parse_token)?,
            rights: parse_list(&value["rights"], parse_token)?,
        })
    }
}

impl DataSet {
    /// Returns `None` unless a load of `layout` has completed.
    pub async fn find(cluster: &Cluster, layout: Layout) -> Result<Option<Self>> {
        let Some(labels) = read_document::<Vec<Token>>(cluster, &get_document_name(layout)).await? else {
            return Ok(None);
        };
        let objects = run_phase("Listing objects", labels.len(), CONCURRENCY, async |vat| {
            LabelObjects::parse(&cluster.query(labels[vat], "listObjects", &[]).await?)
        })
        .await?;
        let (catalogs, accounts, rights) = split_objects(objects);
        let accounts = layout.interleave(&accounts, layout.account_count)?;
        Ok(Some(Self { layout, labels, catalogs, accounts, rights: layout.interleave(&rights, layout.right_count)? }))
    }

    pub async fn create(cluster: &Cluster, layout: Layout) -> Result<Self> {
        let opened = run_phase("Creating vats", layout.vat_count, CONCURRENCY, async |vat| {
            let label = parse_token(&cluster.call(cluster.root, "createLabel", &[]).await?)?;
            let get_balance = |account| if layout.is_funded(account) { INITIAL_BALANCE } else { 0 };
            let balances = layout.list_indexes(vat, layout.account_count).map(get_balance).collect();
            Ok((label, LabelObjects::parse(&cluster.call(label, "open", &[balances]).await?)?))
        })
        .await?;
        let (labels, objects): (Vec<_>, Vec<_>) = opened.into_iter().unzip();
        let (catalogs, accounts, _) = split_objects(objects);
        let accounts = layout.interleave(&accounts, layout.account_count)?;
        let create_listing = |right| {
            let listing = layout.get_listing(right);
            let payees = listing.payees.iter().map(|&payee| accounts[payee]).collect();
            Value::Array(vec![INITIAL_PRICE.into(), payees, catalogs[listing.catalog_vat].into()])
        };
        let rights = run_phase("Creating rights", layout.vat_count, BULK_CONCURRENCY, async |vat| {
            let listings = layout.list_indexes(vat, layout.right_count).map(create_listing).collect();
            parse_list(&cluster.call(labels[vat], "publishRights", &[listings]).await?, parse_token)
        })
        .await?;
        write_document(cluster, &get_document_name(layout), &labels).await?;
        Ok(Self { layout, labels, catalogs, accounts, rights: layout.interleave(&rights, layout.right_count)? })
    }

    pub async fn set_uses_counters(&self, cluster: &Cluster, uses_counters: bool) -> Result<()> {
        let set_mode =
            async |vat: usize| cluster.call(self.catalogs[vat], "setUsesCounters", &[uses_counters.into()]).await;
        run_phase("Preparing catalogs", self.layout.vat_count, CONCURRENCY, set_mode).await.map(drop)
    }

    pub async fn read_state(&self, cluster: &Cluster) -> Result<State> {
        // Consecutive vats share a few leaders, which would do all the work in turn.
        let mut vats: Vec<_> = (0..self.layout.vat_count).collect();
        vats.sort_unstable_by_key(|vat| vat.reverse_bits());
        let mut rights = run_phase("Reading rights", vats.len(), BULK_CONCURRENCY, async |index| {
            let vat = vats[index];
            let rights = parse_list(&cluster.query(self.labels[vat], "readRights", &[]).await?, |right| {
                let [price, play_count, sale_count, serial] = parse_integers(right)?;
                let license = parse_token(&right[4]).context("a right has no license")?;
                Ok(RightState { price, play_count, sale_count, serial, license })
            })?;
            Ok((vat, rights))
        })
        .await?;
        rights.sort_unstable_by_key(|(vat, _)| *vat);
        let rights: Vec<_> = rights.into_iter().map(|(_, rights)| rights).collect();
        let rights = self.layout.interleave(&rights, self.layout.right_count)?;
        let (catalogs, accounts) = self.read_catalogs_and_accounts(cluster).await?;
        Ok(State { catalogs, accounts, rights })
    }

    pub async fn read_catalogs_and_accounts(
        &self,
        cluster: &Cluster,
    ) -> Result<(Vec<CatalogState>, Vec<AccountState>)> {
        let states = run_phase("Reading accounts", self.layout.vat_count, CONCURRENCY, async |vat| {
            let state = cluster.query(self.labels[vat], "readCatalogAndAccounts", &[]).await?;
            let [sales_count, revenue] = parse_integers(&state["catalog"])?;
            let accounts = parse_list(&state["accounts"], |account| {
                let [balance, statement_count, statement_total] = parse_integers(account)?;
                Ok(AccountState { balance, statement_count, statement_total })
            })?;
            Ok((CatalogState { sales_count, revenue }, accounts))
        })
        .await?;
        let (catalogs, accounts): (Vec<_>, Vec<_>) = states.into_iter().unzip();
        Ok((catalogs, self.layout.interleave(&accounts, self.layout.account_count)?))
    }
}

fn get_document_name(layout: Layout) -> String {
    format!("labels/seed={}/vat_count={}", layout.seed, layout.vat_count)
}

fn split_objects(objects: Vec<LabelObjects>) -> (Vec<Token>, Vec<Vec<Token>>, Vec<Vec<Token>>) {
    objects.into_iter().map(|objects| (objects.catalog, objects.accounts, objects.rights)).collect()
}
