//! The values of live queries.

use super::*;

#[test]
fn detects_a_torn_an_older_a_repeated_and_a_missing_value() {
    // Each pair selects the states of two accounts, from before or after a transfer between them.
    let corruptions: [&[[usize; 2]]; 4] =
        [&[[0, 0], [1, 0], [1, 1]], &[[1, 1], [0, 0], [1, 1]], &[[1, 1], [1, 1]], &[[0, 0]]];
    for corruption in corruptions {
        assert_detected("live queries", |builder, is_corrupted| {
            let before = [builder.observe(0), builder.observe(2)];
            builder.commit(transfer(&[(0, -10), (2, 10)], None));
            let states = [before, [builder.observe(0), builder.observe(2)]];
            let create_exchange = |&[first, second]: &[usize; 2]| {
                let answer = Answer::Committed(Some(vec![states[first][0], states[second][1]]));
                Exchange { request: Request::Query, is_http: false, node: None, start: 0, end: 9 * SECOND, answer }
            };
            let exchanges =
                (if is_corrupted { corruption } else { &[[0, 0], [1, 1]] }).iter().map(create_exchange).collect();
            builder.0.watches.push(Operation {
                number: 0,
                action: Action::Read { accounts: vec![0, 2] },
                id: None,
                exchanges,
            });
        });
    }
}
