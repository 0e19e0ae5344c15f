//! Compares the final state with the initial state plus the ledger. No I/O.

use rustc_hash::FxHashMap;
use vatline_client::Token;

use super::{
    data_set::{AccountState, CatalogState, State},
    layout::Layout,
    workload::{Audit, Ledger, Mix, Sale},
};
use crate::violations::Violations;

/// What the ledger implies.
pub struct Checker<'a> {
    layout: Layout,
    mix: Mix,
    initial: &'a State,
    ledger: &'a Ledger,
    /// In the order of `sale_count`.
    sales_by_right: FxHashMap<usize, Vec<&'a Sale>>,
    /// Each sale's serial number with the revenue of the run up to it, in the order of serial numbers.
    sales_by_catalog: Vec<Vec<(i64, i64)>>,
    accounts: Vec<AccountState>,
    debit_totals: Vec<i64>,
}

impl<'a> Checker<'a> {
    pub fn new(layout: Layout, mix: Mix, initial: &'a State, ledger: &'a Ledger) -> Self {
        let mut sales_by_right = FxHashMap::<_, Vec<_>>::default();
        let mut sales_by_catalog = vec![Vec::new(); layout.vat_count];
        let mut accounts = initial.accounts.clone();
        let mut debit_totals = vec![0; layout.account_count];
        for sale in &ledger.sales {
            let listing = layout.get_listing(sale.order.right);
            sales_by_right.entry(sale.order.right).or_default().push(sale);
            sales_by_catalog[listing.catalog_vat].push((sale.serial, sale.price));
            accounts[sale.order.buyer].balance -= sale.price;
            debit_totals[sale.order.buyer] += sale.price;
            for (index, (payee, share)) in listing.split_royalty(sale.price).enumerate() {
                accounts[payee].balance += share;
                if index == 0 && !mix.is_peer_mix {
                    accounts[payee].statement_count += 1;
                    accounts[payee].statement_total += share;
                }
            }
        }
        sales_by_right.values_mut().for_each(|sales| sales.sort_unstable_by_key(|sale| sale.sale_count));
        for sales in &mut sales_by_catalog {
            sales.sort_unstable();
            (1..sales.len()).for_each(|index| sales[index].1 += sales[index - 1].1);
        }
        Self { layout, mix, initial, ledger, sales_by_right, sales_by_catalog, accounts, debit_totals }
    }

    pub fn check_state(&self, actual: &State) -> Violations {
        let mut violations = Violations::default();
        self.check_rights(actual, &mut violations);
        self.check_catalogs(actual, &mut violations);
        self.check_accounts(actual, &mut violations);
        self.ledger.audits.iter().for_each(|audit| self.check_audit(audit, &mut violations));
        violations
    }

    pub fn count_undelivered_statements(&self, accounts: &[AccountState]) -> i64 {
        let pairs = self.accounts.iter().zip(accounts);
        pairs.map(|(expected, actual)| (expected.statement_count - actual.statement_count).max(0)).sum()
    }

    /// Lists every license that a sale of the run replaced, with its right.
    pub fn list_revoked_licenses(&self) -> Vec<(usize, Token)> {
        let mut licenses = Vec::with_capacity(self.ledger.sales.len());
        for (&right, sales) in &self.sales_by_right {
            licenses.push((right, self.initial.rights[right].license));
            licenses.extend(sales[..sales.len() - 1].iter().map(|sale| (right, sale.license)));
        }
        licenses
    }

    fn get_sales(&self, right: usize) -> &[&'a Sale] {
        self.sales_by_right.get(&right).map_or(&[], Vec::as_slice)
    }

    fn check_rights(&self, state: &State, violations: &mut Violations) {
        for (right, (initial, actual)) in self.initial.rights.iter().zip(&state.rights).enumerate() {
            let subject = ("right", right);
            let play_count = self.ledger.play_counts.get(&(right as u32)).map_or(0, |&count| i64::from(count));
            violations.check_equal("play_count", subject, initial.play_count + play_count, actual.play_count);
            match self.ledger.last_prices.get(&(right as u32)) {
                None => violations.check_equal("price", subject, initial.price, actual.price),
                Some(writes) if writes.iter().any(|write| write.price == actual.price) => {}
                Some(writes) => {
                    let prices: Vec<_> = writes.iter().map(|write| write.price).collect();
                    violations
                        .record("price", format!("right={right}: expected one of {prices:?}, actual={}", actual.price));
                }
            }
            let sales = self.get_sales(right);
            violations.check_equal("sale_count", subject, initial.sale_count + sales.len() as i64, actual.sale_count);
            for (expected_count, sale) in (initial.sale_count + 1..).zip(sales) {
                violations.check_equal("sale_order", subject, expected_count, sale.sale_count);
                if !self.ledger.last_prices.contains_key(&(right as u32)) {
                    violations.check_equal("sale_price", subject, initial.price, sale.price);
                }
            }
            if !self.mix.uses_counters && !sales.is_sorted_by_key(|sale| sale.serial) {
                violations.record("sale_order", format!("right={right}: its catalog ordered its sales differently"));
            }
            let expected = sales.last().map_or((initial.license, initial.serial), |sale| (sale.license, sale.serial));
            violations.check_equal("license", subject, expected, (actual.license, actual.serial));
        }
    }

    fn check_catalogs(&self, state: &State, violations: &mut Violations) {
        for (vat, (initial, sales)) in self.initial.catalogs.iter().zip(&self.sales_by_catalog).enumerate() {
            violations.check_equal("catalog", ("vat", vat), self.get_catalog(vat, sales.len()), state.catalogs[vat]);
            let mut serials = (initial.sales_count + 1..).zip(sales.iter().map(|&(serial, _)| serial));
            if !self.mix.uses_counters
                && let Some((expected, actual)) = serials.find(|(expected, actual)| expected != actual)
            {
                violations.check_equal("serial", ("vat", vat), expected, actual);
            }
        }
    }

    /// Returns the state of a catalog after `sale_count` sales of the run.
    fn get_catalog(&self, vat: usize, sale_count: usize) -> CatalogState {
        let initial = self.initial.catalogs[vat];
        let revenue = self.sales_by_catalog[vat][..sale_count].last().map_or(0, |&(_, revenue)| revenue);
        CatalogState { sales_count: initial.sales_count + sale_count as i64, revenue: initial.revenue + revenue }
    }

    fn check_accounts(&self, state: &State, violations: &mut Violations) {
        let get_statements = |account: &AccountState| (account.statement_count, account.statement_total);
        for (account, (expected, actual)) in self.accounts.iter().zip(&state.accounts).enumerate() {
            violations.check_equal("balance", ("account", account), expected.balance, actual.balance);
            violations.check_equal("statement", ("account", account), get_statements(expected), get_statements(actual));
        }
    }

    /// Checks that a query saw each sale of its right in both the right and the catalog, or in neither.
    fn check_audit(&self, audit: &Audit, violations: &mut Violations) {
        let right = audit.order.right;
        let (listing, initial, sales) =
            (self.layout.get_listing(right), &self.initial.rights[right], self.get_sales(right));
        let vat = listing.catalog_vat;
        let seen_right_sales =
            usize::try_from(audit.sale_count - initial.sale_count).ok().and_then(|count| sales.get(..count));
        let seen_catalog_count =
            usize::try_from(audit.catalog_sales_count - self.initial.catalogs[vat].sales_count).ok();
        let is_consistent = seen_right_sales.zip(seen_catalog_count).is_some_and(|(seen_sales, catalog_count)| {
            let unseen_count = sales.len() - seen_sales.len();
            let is_possible = catalog_count >= seen_sales.len()
                && catalog_count + unseen_count <= self.sales_by_catalog[vat].len()
                && audit.serial == seen_sales.last().map_or(initial.serial, |sale| sale.serial);
            // Counters give no serial numbers, so the order of a catalog's sales is unknown.
            is_possible
                && (self.mix.uses_counters
                    || (seen_sales.len() == sales.partition_point(|sale| sale.serial <= audit.catalog_sales_count)
                        && audit.catalog_revenue == self.get_catalog(vat, catalog_count).revenue))
        });
        if !is_consistent {
            violations.record("query_snapshot", format!("no state of the run matches {audit:?}"));
        }
        for (&account, &balance) in [audit.order.buyer].iter().chain(&listing.payees).zip(&audit.balances) {
            let debit_total = self.debit_totals[account];
            let range =
                self.initial.accounts[account].balance - debit_total..=self.accounts[account].balance + debit_total;
            if !range.contains(&balance) {
                violations
                    .record("query_balance", format!("account={account}: balance={balance} is outside {range:?}"));
            }
        }
    }
}
