//! The address of a node or of its HTTP API, as a configuration names it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

/// `host:port`, where the host is a name, an IPv4 address or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// Without brackets.
    host: String,
    port: u16,
}

impl Address {
    pub fn new(host: &str, port: u16) -> anyhow::Result<Self> {
        let host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host);
        ensure!(rustls::pki_types::ServerName::try_from(host).is_ok(), "host={host:?} is not a name or an IP address");
        ensure!(
            !host.parse::<IpAddr>().is_ok_and(|address| address.is_unspecified()),
            "host={host} cannot be reached by others: give the machine's name or address"
        );
        ensure!(port != 0, "port=0 of host={host} must be between 1 and 65535");
        Ok(Self { host: host.to_owned(), port })
    }

    pub fn host(&self) -> &str {
        &self.host
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// A loopback host listens only there. Any other listens on all interfaces, because a machine's own name or
    /// public address often does not denote one of them.
    pub fn get_default_listen_address(&self) -> SocketAddr {
        let address = match self.host.parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(address, self.port)
    }

    /// Like [`Self::get_default_listen_address`], but a name that may have only IPv6 addresses listens on both families.
    pub fn resolve_listen_address(&self) -> SocketAddr {
        // A machine need not know the name by which others reach it.
        let resolved = (self.host(), self.port).to_socket_addrs().into_iter().flatten();
        let is_ipv6_supported = Socket::new(Domain::IPV6, Type::STREAM, None).is_ok();
        self.choose_listen_address(resolved.map(|address| address.ip()), is_ipv6_supported)
    }

    fn choose_listen_address(&self, resolved: impl Iterator<Item = IpAddr>, is_ipv6_supported: bool) -> SocketAddr {
        let mut address = self.get_default_listen_address();
        // Many systems also map their own name to a loopback address.
        let best = resolved.min_by_key(|ip| (ip.is_loopback(), ip.is_ipv6()));
        if address.ip().is_unspecified() && best.map_or(is_ipv6_supported, |ip| ip.is_ipv6()) {
            address.set_ip(Ipv6Addr::UNSPECIFIED.into());
        }
        address
    }
}

impl std::str::FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (host, port) = text.rsplit_once(':').with_context(|| format!("address={text:?} must be host:port"))?;
        Self::new(host, port.parse().with_context(|| format!("address={text:?} has an invalid port"))?)
    }
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(formatter, "[{host}]:{port}") } else { write!(formatter, "{host}:{port}") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_listens_on_ipv6_if_others_reach_it_only_there() {
        for (host, resolved, expected) in [
            ("node", &["fd00::1"][..], "[::]:1"),
            ("node", &["127.0.1.1", "fd00::1"], "[::]:1"),
            ("node", &["fd00::1", "10.0.0.1"], "0.0.0.0:1"),
            ("node", &["::1", "127.0.1.1"], "0.0.0.0:1"),
            ("node", &[], "[::]:1"),
            ("localhost", &["::1"], "127.0.0.1:1"),
        ] {
            let resolved = resolved.iter().map(|ip| ip.parse().unwrap());
            assert_eq!(Address::new(host, 1).unwrap().choose_listen_address(resolved, true).to_string(), expected);
        }
        let without_ipv6 = Address::new("node", 1).unwrap().choose_listen_address(std::iter::empty(), false);
        assert_eq!(without_ipv6.to_string(), "0.0.0.0:1");
    }
}
