//! The operations of a run with their outcomes. Products and accounts are indexes into the data set.

use std::time::Duration;

use vatline_client::{ErrorCode, Failure, Value};

use super::ledgers::LedgerRequest;
use crate::{
    cluster::{parse_integer, parse_list},
    schedule::is_transient,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub id: i64,
    pub products: Vec<usize>,
    /// The first is the buyer.
    pub written_accounts: Vec<usize>,
    pub read_accounts: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Operation {
    Order(Order),
    Ledger(Box<LedgerRequest>),
    /// Increments the order count of one account that no order uses.
    Turn {
        account: usize,
        is_timeline_hot: bool,
    },
    Query {
        account: usize,
        products: Vec<usize>,
        read_accounts: Vec<usize>,
    },
    RaisePrice {
        account: usize,
    },
    Reset {
        product: usize,
    },
    SetStock {
        product: usize,
        version: i64,
        stock: i64,
    },
}

impl Operation {
    /// Returns `None` unless it is one of the calls whose rate the shape sets.
    pub fn get_call_kind(&self) -> Option<&'static str> {
        match self {
            Self::Order(_) => Some("order"),
            Self::Ledger(request) if !request.is_query => Some(request.kind),
            _ => None,
        }
    }

    pub fn is_query(&self) -> bool {
        matches!(self, Self::Query { .. }) || matches!(self, Self::Ledger(request) if request.is_query)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Every method of the load returns an array of integers.
    Committed(Vec<i64>),
    SoldOut,
    /// The caller stopped retrying after overload or an outage.
    Refused,
    /// An error or a result that the application cannot produce.
    Unexpected(String),
}

impl Outcome {
    pub fn from_result(result: Result<Value, Failure>) -> Self {
        match result.map(|value| parse_list(&value, parse_integer)) {
            Ok(Ok(values)) => Self::Committed(values),
            Ok(Err(error)) => Self::Unexpected(error.to_string()),
            Err(failure) => match failure.code {
                ErrorCode::CounterOutOfBounds => Self::SoldOut,
                ErrorCode::ApplicationError if failure.message.contains("sold out") => Self::SoldOut,
                code if is_transient(code) => Self::Refused,
                _ => Self::Unexpected(failure.to_string()),
            },
        }
    }
}

/// The operation took effect, if at all, between `send_time` and `reply_time`.
#[derive(Clone, Debug)]
pub struct Record {
    pub operation: Operation,
    pub send_time: Duration,
    pub reply_time: Duration,
    pub outcome: Outcome,
}

impl Record {
    pub fn get_result(&self) -> Option<&[i64]> {
        if let Outcome::Committed(values) = &self.outcome { Some(values) } else { None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    pub order_count: i64,
    pub price: i64,
    pub serial_sum: i64,
    /// Ordered by key.
    pub receipts: Vec<(String, i64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProductState {
    pub sales_total: i64,
    pub total_at_reset: i64,
    pub forwarded_sum: i64,
    pub order_ids: Vec<i64>,
}

#[derive(Clone, Debug)]
pub struct State {
    pub products: Vec<ProductState>,
    pub accounts: Vec<AccountState>,
}
