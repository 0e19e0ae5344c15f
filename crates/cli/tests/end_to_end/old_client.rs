//! A client of protocol version 1, as in release 0.1.0.

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use vatline_client::{CallKind, ClientConfig, ErrorCode, TransactionId, Value, parse_token};
use vatline_model::client::{Call, Hello, Request, RequestBody, Response, ResponseBody, append_frame};

use crate::harness::TestCluster;

fn fetch_refusal_code(cluster: &TestCluster, call: &Call) -> ErrorCode {
    let ClientConfig { seeds, ca_certificate, .. } = ClientConfig::load(&cluster.path).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca_certificate.as_bytes()).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider in this build")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let tls = rustls::ClientConnection::new(Arc::new(config), "node-1.vatline".try_into().unwrap()).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(&seeds[0].address).unwrap());
    let mut frames = Vec::new();
    append_frame(&mut frames, &Hello { protocol_version: 1, operator_credential: None });
    append_frame(&mut frames, &Request { request_id: 1, body: RequestBody::Call(call.clone()) });
    stream.write_all(&frames).unwrap();
    let [_welcome, response] = [(); 2].map(|()| {
        let mut header = [0; 4];
        stream.read_exact(&mut header).unwrap();
        let mut body = vec![0; u32::from_le_bytes(header) as usize];
        stream.read_exact(&mut body).unwrap();
        body
    });
    match postcard::from_bytes::<Response>(&response).unwrap().body {
        ResponseBody::Refused(failure) => failure.code,
        body => panic!("unexpected body={body:?}"),
    }
}

#[test]
fn a_call_whose_token_was_replaced_gets_no_final_refusal() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    let call = Call {
        kind: CallKind::Retained,
        id: TransactionId::Keyed("first".into()),
        target: parse_token(&account).unwrap(),
        method: "deposit".into(),
        arguments: Value::encode_array(&[1.into()]).unwrap(),
        acknowledged: Vec::new(),
    };
    let mut mistyped = call.clone();
    mistyped.target.mac[0] ^= 1;
    assert_eq!(fetch_refusal_code(&cluster, &mistyped), ErrorCode::InvalidReference);
    cluster.run(&["rotate", "token", &account]);
    assert_eq!(fetch_refusal_code(&cluster, &call), ErrorCode::Timeout);
}
