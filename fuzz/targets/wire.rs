#![no_main]

use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};
use vatline_model::{admin::AdminRequest, client};

fn check_message<Message: Serialize + for<'a> Deserialize<'a>>(input: &[u8]) {
    let Ok(message) = postcard::from_bytes::<Message>(input) else { return };
    let encoded = postcard::to_stdvec(&message).expect("a decoded message encodes");
    let decoded: Message = postcard::from_bytes(&encoded).expect("an encoded message decodes");
    assert_eq!(postcard::to_stdvec(&decoded), Ok(encoded));
}

fuzz_target!(|input: &[u8]| {
    let Some((selector, input)) = input.split_first() else { return };
    match selector % 8 {
        0 => check_message::<client::Hello>(input),
        1 => check_message::<client::Welcome>(input),
        2 => check_message::<client::Request>(input),
        3 => check_message::<client::Response>(input),
        4 => check_message::<vatline_replication::Message>(input),
        5 => check_message::<vatline_transaction::PeerMessage>(input),
        6 => check_message::<vatline_directory::Message>(input),
        _ => drop(serde_json::from_slice::<AdminRequest>(input)),
    }
});
