//! The application in `applications/probes`, which `hot_object` and `width` share.

use anyhow::Result;
use vatline_client::{Token, Value};

use crate::cluster::{Cluster, parse_integers, parse_list, parse_token, run_phase};

const CONCURRENCY: usize = 256;
/// The last module is the one that the deploy benchmark replaces.
pub const SOURCES: [(&str, &str); 4] = [
    ("app.ts", include_str!("../applications/probes/app.ts")),
    ("shard.ts", include_str!("../applications/probes/shard.ts")),
    ("wallet.ts", include_str!("../applications/probes/wallet.ts")),
    ("revision.ts", include_str!("../applications/probes/revision.ts")),
];

/// New vats with equally many wallets each. `wallets` lists those of the first vat first.
pub struct Shards {
    pub shards: Vec<Token>,
    pub wallets: Vec<Token>,
}

impl Shards {
    pub async fn create(cluster: &Cluster, vat_count: usize, wallets_per_vat: usize) -> Result<Self> {
        let created = run_phase("Creating vats", vat_count, CONCURRENCY, async |_| {
            let shard = parse_token(&cluster.call(cluster.root, "createShards", &[1.into()]).await?[0])?;
            Ok((
                shard,
                parse_list(&cluster.call(shard, "createWallets", &[wallets_per_vat.into()]).await?, parse_token)?,
            ))
        })
        .await?;
        let (shards, wallets): (Vec<_>, Vec<_>) = created.into_iter().unzip();
        Ok(Self { shards, wallets: wallets.concat() })
    }

    /// Returns each wallet's balance and serial total.
    pub async fn read_wallets(&self, cluster: &Cluster) -> Result<Vec<[i64; 2]>> {
        let read_vat =
            async |vat: usize| parse_list(&cluster.query(self.shards[vat], "readWallets", &[]).await?, parse_integers);
        Ok(run_phase("Reading wallets", self.shards.len(), CONCURRENCY, read_vat).await?.concat())
    }
}

pub fn list_tokens(tokens: &[Token]) -> Value {
    tokens.iter().copied().collect()
}
