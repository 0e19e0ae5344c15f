//! The front end, embedded as it is written. It has no build step and holds no secret.

use axum::{Router, http::header, routing::get};

macro_rules! embed_files {
    ($($content_type:literal: $($name:literal),+;)+) => {
        [$($(($name, $content_type, include_str!(concat!("../assets/", $name)))),+),+]
    };
}

pub fn build_router() -> Router {
    let files = embed_files! {
        "text/html; charset=utf-8": "index.html";
        "text/css; charset=utf-8": "style.css";
        "image/svg+xml": "icon.svg";
        "text/javascript; charset=utf-8":
            "api.js", "chart.js", "dom.js", "format.js", "health.js", "main.js", "value.js", "widgets.js",
            "pages/dead-letters.js", "pages/methods.js", "pages/nodes.js", "pages/objects.js", "pages/overview.js",
            "pages/record.js", "pages/timelines.js", "pages/transactions.js";
    };
    files.into_iter().fold(Router::new(), |router, (name, content_type, contents)| {
        let path = format!("/console/{}", name.trim_end_matches("index.html"));
        router.route(&path, get(([(header::CONTENT_TYPE, content_type)], contents)))
    })
}
