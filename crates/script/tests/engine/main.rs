//! Tests of the application API, from TypeScript source to rows.

mod blocking;
mod calls;
mod cluster;
mod collections;
mod conformance;
mod conversions;
mod deploy_histories;
mod deploys;
mod differential;
mod facets;
mod fetches;
mod fields;
mod harness;
mod identity;
mod libraries;
mod limits;
mod migrations;
mod misuse;
mod model;
mod modules;
mod races;
mod revisions;
mod sandbox;
mod try_call;
mod upgrades;
mod values;
