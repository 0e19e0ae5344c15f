//! The objects of one run of the application in `applications/contention`, and the requests to them.

use anyhow::{Context, Result};
use vatline_client::{Token, Value};

use super::{
    generator::VAT_COUNT,
    history::{AccountState, Operation, Order, ProductState, State},
    shape::{Shape, Storage, get_variant_name},
};
use crate::{
    cluster::{parse_integer, parse_integers, parse_list, parse_token},
    schedule::{Request, ScheduleRunner},
};

const SOURCES: [(&str, &str); 4] = [
    ("app.ts", include_str!("../../applications/contention/app.ts")),
    ("account.ts", include_str!("../../applications/contention/account.ts")),
    ("order.ts", include_str!("../../applications/contention/order.ts")),
    ("product.ts", include_str!("../../applications/contention/product.ts")),
];
const LIST_PAGE_LENGTH: i64 = 2000;

pub struct DataSet<'a> {
    shape: &'a Shape,
    branches: Vec<Token>,
    /// Ordered by vat.
    accounts: Vec<Token>,
    pub products: Vec<Token>,
}

impl<'a> DataSet<'a> {
    pub fn create(runner: &mut dyn ScheduleRunner, shape: &'a Shape) -> Result<Self> {
        let root = runner.deploy_sources(&SOURCES)?;
        let requests = (0..VAT_COUNT).map(|_| Request::call(root, "createBranch", []));
        let branches = parse_list(&runner.run_requests(requests.collect())?.into(), parse_token)?;

        let requests =
            branches.iter().map(|&branch| Request::call(branch, "createAccounts", [shape.accounts_per_vat.into()]));
        let accounts =
            parse_list(&runner.run_requests(requests.collect())?.into(), |vat| parse_list(vat, parse_token))?;

        let requests = (0..shape.count_products()).map(|product| {
            let arguments = [get_variant_name(shape.get_storage(product)).into(), (shape.sell_out_rate > 0.0).into()];
            Request::call(branches[product], "createProduct", arguments)
        });
        let products = parse_list(&runner.run_requests(requests.collect())?.into(), parse_token)?;
        Ok(Self { shape, branches, accounts: accounts.concat(), products })
    }

    pub fn create_request(&self, operation: &Operation) -> Request {
        match *operation {
            Operation::Order(ref order) => self.create_order_request(order),
            Operation::Turn { account, .. } => Request::call(self.accounts[account], "recordLocalOrder", []),
            Operation::Query { account, ref products, ref read_accounts } => {
                let arguments = [select_tokens(&self.products, products), select_tokens(&self.accounts, read_accounts)];
                Request::query(self.accounts[account], "audit", arguments)
            }
            Operation::RaisePrice { account } => Request::call(self.accounts[account], "raisePrice", []),
            Operation::Reset { product } => Request::call(self.products[product], "resetSales", []),
            Operation::SetStock { product, version, stock } => {
                Request::call(self.products[product], "setStock", [version.into(), stock.into()])
            }
            Operation::Ledger(_) => unreachable!("operation={operation:?} is not of the shop"),
        }
    }

    fn create_order_request(&self, order: &Order) -> Request {
        let hot_target = order.products.first().filter(|_| self.shape.is_target_hot);
        let target = hot_target.map_or(self.accounts[order.written_accounts[0]], |&product| self.products[product]);
        let products = order.products.iter().map(|&index| vec![Value::from(index), self.products[index].into()]);
        let argument = Value::from_object([
            ("id", order.id.into()),
            ("products", products.collect()),
            ("writtenAccounts", select_tokens(&self.accounts, &order.written_accounts)),
            ("readAccounts", select_tokens(&self.accounts, &order.read_accounts)),
            ("serialUse", get_variant_name(self.shape.serial_use).into()),
            ("forwardsSerials", self.shape.forwards_serials.into()),
        ]);
        Request::call(target, "submitOrder", [argument])
    }

    pub fn read_state(&self, runner: &mut dyn ScheduleRunner) -> Result<State> {
        let create_queries =
            |targets: &[Token], method| targets.iter().map(|&target| Request::query(target, method, [])).collect();
        let vats = runner.run_requests(create_queries(&self.branches, "readAccounts"))?;
        let accounts = parse_list(&vats.into(), |vat| parse_list(vat, parse_account))?.concat();
        let mut products = Vec::new();
        for (index, state) in runner.run_requests(create_queries(&self.products, "getState"))?.iter().enumerate() {
            let [sales_total, total_at_reset, forwarded_sum] = parse_integers(state)?;
            let list_length = if self.shape.get_storage(index) == Storage::List { sales_total } else { 0 };
            let requests = (0..list_length).step_by(LIST_PAGE_LENGTH as usize).map(|start| {
                Request::query(self.products[index], "readOrderIds", [start.into(), (start + LIST_PAGE_LENGTH).into()])
            });
            let pages = runner.run_requests(requests.collect())?;
            let order_ids = parse_list(&pages.into(), |page| parse_list(page, parse_integer))?.concat();
            products.push(ProductState { sales_total, total_at_reset, forwarded_sum, order_ids });
        }
        Ok(State { products, accounts })
    }
}

fn select_tokens(tokens: &[Token], indexes: &[usize]) -> Value {
    indexes.iter().map(|&index| tokens[index]).collect()
}

fn parse_account(state: &Value) -> Result<AccountState> {
    let [order_count, price, serial_sum] = parse_integers(state)?;
    let receipts = parse_list(&state[3], |entry| {
        let key = entry[0].as_str().with_context(|| format!("expected a string key, got entry={entry:?}"))?;
        Ok((key.to_owned(), parse_integer(&entry[1])?))
    })?;
    Ok(AccountState { order_count, price, serial_sum, receipts })
}
