//! Random edits of declarations. Each deploy is refused or leaves every stored value with its meaning, the remedy of each
//! refusal works, and the unchanged source then deploys without a backfill.

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::cluster::*;

const SEED_COUNT: u64 = 24;
const EDIT_COUNT: usize = 16;

/// One way to declare a field: top-level declarations, the member, the statements that store its model value, and the
/// condition that this code finds that value. A field without a member is undeclared.
type Variant = [&'static str; 4];

const FIELDS: &[(&str, &[Variant])] = &[
    (
        "sales",
        &[
            [
                "",
                "sales: number[] | PersistentList<{ cents: number }> = [];",
                "this.sales = new PersistentList(); this.sales.append({ cents: 5 });",
                "(await this.sales.slice())[0].cents === 5",
            ],
            [
                "",
                "sales: number[] | PersistentList<{ mills: number }> = [];",
                "this.sales = new PersistentList(); this.sales.append({ mills: 50 });",
                "(await this.sales.slice())[0].mills === 50",
            ],
            [
                "",
                "sales = new PersistentList<{ cents: number }>();",
                "this.sales = new PersistentList(); this.sales.append({ cents: 5 });",
                "(await this.sales.slice())[0].cents === 5",
            ],
        ],
    ),
    (
        "stock",
        &[
            [
                "",
                "stock: Counter | null = new Counter();",
                "this.stock = null;",
                "this.stock === null || this.stock instanceof Counter",
            ],
            ["", "stock = new Counter();", "this.stock = new Counter();", "this.stock instanceof Counter"],
            [
                "",
                "stock: number | Counter = 5;",
                "this.stock = new Counter();",
                "this.stock === 5 || this.stock instanceof Counter",
            ],
            ["", "stock = 5;", "this.stock = 5;", "this.stock === 5"],
        ],
    ),
    (
        "status",
        &[
            [
                "",
                "status?: `frozen:${'debt' | 'fraud'}`;",
                "this.status = 'frozen:debt';",
                "this.status === 'frozen:debt'",
            ],
            [
                "",
                "status?: `frozen:${'late' | 'fraud'}`;",
                "this.status = 'frozen:late';",
                "this.status === 'frozen:late'",
            ],
            [
                "",
                "status?: `frozen:${'debt' | 'late'}`;",
                "this.status = 'frozen:late';",
                "/debt|late/.test(this.status)",
            ],
        ],
    ),
    (
        "totals",
        &[
            ["", "totals = new Array(2).fill('0');", "this.totals = ['5'];", "this.totals[0] === '5'"],
            ["", "totals = new Array(2).fill(0);", "this.totals = [5];", "this.totals[0] === 5"],
        ],
    ),
    (
        "summary",
        &[
            [
                "class Money { cents = 0; }",
                "summary?: Pick<Money, 'cents'>;",
                "this.summary = { cents: 5 };",
                "this.summary.cents === 5",
            ],
            [
                "class Money { mills = 0; }",
                "summary?: Pick<Money, 'mills'>;",
                "this.summary = { mills: 50 };",
                "this.summary.mills === 50",
            ],
            [
                "class Bank extends Persistent { sum = { cents: 0 }; }",
                "summary?: Bank['sum'];",
                "this.summary = { cents: 5 };",
                "this.summary.cents === 5",
            ],
            [
                "class Bank extends Persistent { sum = { mills: 0 }; }",
                "summary?: Bank['sum'];",
                "this.summary = { mills: 50 };",
                "this.summary.mills === 50",
            ],
        ],
    ),
    (
        "profile",
        &[
            [
                "",
                "profile = { name: '' };",
                "this.profile = { name: 'a', ...this.getExtras() };",
                "this.profile.name === 'a'",
            ],
            [
                "",
                "profile: { name: string; isVerified?: boolean } = { name: '' };",
                "this.profile = { name: 'a' };",
                "!this.profile.isVerified",
            ],
        ],
    ),
    (
        "isVerified",
        &[
            ["", "", "Object.assign(this, this.getExtras());", "true"],
            ["", "isVerified?: boolean;", "this.isVerified = false;", "!this.isVerified"],
        ],
    ),
    ("credit", &[["", "credit = 100;", "this.credit = 0;", "this.credit === 0"], ["", "", "", "true"]]),
    (
        "rights",
        &[
            ["enum Right { Read = 1, Comment = 2 }", "rights = 0;", "this.rights = 2;", "this.rights < 3"],
            ["enum Right { Read = 1 }", "rights = 0;", "", "this.rights < 3"],
            ["enum Right { Read = 1, Admin = 2 }", "rights = 0;", "this.rights = 1;", "this.rights !== Right.Admin"],
        ],
    ),
];

struct Program {
    /// For each of [`FIELDS`].
    variants: Vec<Variant>,
    version: u32,
    step: String,
}

impl Program {
    fn format_source(&self) -> String {
        let join = |index: usize, separator| {
            Vec::from_iter(self.variants.iter().map(|variant| variant[index])).join(separator)
        };
        let members = format!(
            "{} store() {{ {} }} async check() {{ return [{}]; }}
             getExtras() {{ return {{ isVerified: true }}; }}",
            join(1, " "),
            join(2, " "),
            join(3, ", ")
        );
        format!("{} {}", join(0, " "), format_version(self.version, &members, &self.step))
    }
}

/// Deploys as the command does, with a dry run and a backfill.
fn deploy_with_dry_run(cluster: &mut Cluster, source: &str) -> Result<(), String> {
    let plan = cluster.plan_deploy(source)?;
    cluster.harness.perform_dry_run(&plan).map_err(|failure| failure.message)?;
    cluster.install_plan(plan);
    cluster.harness.finish_backfill().unwrap();
    Ok(())
}

/// Returns the number of refused edits.
fn run_edits(seed: u64) -> usize {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut program =
        Program { variants: FIELDS.iter().map(|field| field.1[0]).collect(), version: 1, step: String::new() };
    let (mut cluster, mut items, mut refusal_count) = (Cluster::new(&program.format_source()), Vec::new(), 0);
    for _ in 0..EDIT_COUNT {
        if items.len() < 3 {
            items.push(cluster.create_item());
        }
        for &item in [items[random.random_range(0..items.len())], items[items.len() - 1]].iter() {
            cluster.harness.call_on(item, "store", &[]).unwrap();
        }
        let index = random.random_range(0..FIELDS.len());
        let (name, variants) = FIELDS[index];
        program.variants[index] = variants[random.random_range(0..variants.len())];
        if deploy_with_dry_run(&mut cluster, &program.format_source()).is_err() {
            refusal_count += 1;
            // The step stores no undeclared value.
            let conversion = program.variants[index][2].replace("this.getExtras()", "{}");
            let deletion =
                if program.variants[index][1].is_empty() { format!("delete this.{name};") } else { String::new() };
            (program.version, program.step) = (program.version + 1, format!("{deletion} {conversion}"));
            if let Err(refusal) = deploy_with_dry_run(&mut cluster, &program.format_source()) {
                let options = refusal.split("`--accept-change ").skip(1);
                cluster.accepted_changes = options.map(|text| text.split('`').next().unwrap().to_owned()).collect();
                let result = deploy_with_dry_run(&mut cluster, &program.format_source());
                assert_eq!(result, Ok(()), "seed={seed} refusal={refusal}\n{}", program.format_source());
                cluster.accepted_changes.clear();
            }
        }
        let source = program.format_source();
        for &item in &items {
            let conditions = cluster.harness.call_on(item, "check", &[]).map(|value| value.to_json());
            assert_eq!(conditions, Ok(vec![true; FIELDS.len()].into()), "seed={seed}\n{source}");
        }
        assert!(cluster.plan_deploy(&source).unwrap().backfills.is_empty(), "seed={seed}\n{source}");
    }
    refusal_count
}

#[test]
fn each_edit_is_refused_or_keeps_the_meaning_of_every_stored_value() {
    let (refusal_count, edit_count) = ((0..SEED_COUNT).map(run_edits).sum::<usize>(), SEED_COUNT as usize * EDIT_COUNT);
    assert!((edit_count / 5..edit_count * 4 / 5).contains(&refusal_count), "refusal_count={refusal_count}");
}
