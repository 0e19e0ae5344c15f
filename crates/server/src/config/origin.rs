//! An element of `http.allowed_origins`.

use serde::Deserialize;
use url::{Position, Url};

/// `*`, or an origin in the form in which browsers send it.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub enum AllowedOrigin {
    Any,
    Exact(String),
}

impl AllowedOrigin {
    pub fn matches_header(&self, origin: &[u8]) -> bool {
        match self {
            Self::Any => true,
            Self::Exact(allowed) => allowed.as_bytes() == origin,
        }
    }
}

impl TryFrom<String> for AllowedOrigin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_origin = |url: &Url| {
            url.has_host() && !text.contains(['*', '@']) && matches!(&url[Position::BeforePath..], "" | "/")
        };
        match Url::parse(&text).ok().filter(is_origin) {
            Some(url) => Ok(Self::Exact(url[..Position::BeforePath].to_owned())),
            None if text == "*" => Ok(Self::Any),
            None => {
                Err(format!("origin={text:?} must be \"*\", or a scheme and a host such as \"https://shop.example\""))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origins_are_normalized_as_browsers_send_them() {
        for (text, expected) in [
            ("https://Shop.example:443/", "https://shop.example"),
            ("http://localhost:5173", "http://localhost:5173"),
            ("https://bücher.example", "https://xn--bcher-kva.example"),
            ("capacitor://localhost", "capacitor://localhost"),
        ] {
            let origin = AllowedOrigin::try_from(text.to_owned()).unwrap();
            assert!(origin.matches_header(expected.as_bytes()) && !origin.matches_header(b"https://other.example"));
        }
        for text in ["", "shop.example", "localhost:5173", "https://shop.example/cart", "https://*.example", "null"] {
            assert!(AllowedOrigin::try_from(text.to_owned()).is_err(), "text={text}");
        }
    }
}
