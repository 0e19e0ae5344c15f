//! Backups on the volumes and images that operators have.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use crate::harness::TestCluster;

#[test]
fn backup_and_restore_accept_the_root_of_a_new_volume() {
    let (cluster, restored) = (TestCluster::start(1), TestCluster::new());
    let backup_path = cluster.temporary_directory.path().join("volume");
    for path in [&backup_path, &restored.path] {
        fs::create_dir_all(path.join("lost+found")).unwrap();
    }
    cluster.run(&["backup", backup_path.to_str().unwrap()]);
    restored.run(&["restore", backup_path.to_str().unwrap(), "--new-cluster-key"]);
    assert!(restored.path.join("cluster.json").exists() && restored.path.join("lost+found").exists());
}

#[test]
fn s3_endpoint_on_plain_http_needs_no_system_certificates() {
    let cluster = TestCluster::start(1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let body =
            "<ListBucketResult><CommonPrefixes><Prefix>backup/other/</Prefix></CommonPrefixes></ListBucketResult>";
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        (&mut stream).lines().map(Result::unwrap).find(String::is_empty);
        write!(stream.get_mut(), "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    });
    let empty_directory = tempfile::tempdir().unwrap();
    let mut command = cluster.build_command(&["backup", "s3://bucket/backup"]);
    command.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", empty_directory.path());
    command.env("AWS_ENDPOINT", endpoint).env("AWS_ALLOW_HTTP", "true");
    command.env("AWS_ACCESS_KEY_ID", "mock").env("AWS_SECRET_ACCESS_KEY", "mock");
    let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(message.contains(r#"it has "other""#), "the command has not read the listing: {message}");
}
