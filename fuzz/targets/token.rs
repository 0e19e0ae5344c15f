#![no_main]

use libfuzzer_sys::fuzz_target;
use vatline_value::{ClusterKey, find_token, format_token, format_transaction_id, parse_token, parse_transaction_id};

fuzz_target!(|text: &str| {
    if let Ok(token) = parse_token(text) {
        assert_eq!(format_token(&token), text);
        assert_eq!(find_token(text.as_bytes()), Some((0..text.len(), Ok(token))));
        assert!(ClusterKey::new([1; 32]).verify_token(&token).is_err());
    }
    if let Ok(id) = parse_transaction_id(text) {
        assert_eq!(format_transaction_id(&id), text);
    }
});
