//! Edited bodies of `POST /v1/orders`. Orders are logged and delivered again as JSON, so whatever is accepted must be accepted then too.

#![no_main]

use feederwide_fuzz::{TextEdit, retold};
use feederwide_node::orders::Orders;

const JSON: &str = r#"{"request": 7, "orders": [
{"number": 1, "action": "cap_export", "kw": 2.5, "kind": "solar", "by": "operator", "reason": "work"},
{"number": 2, "action": "cap_import", "percent": 40, "buses": [1, 5], "is_subtree": true, "until_unix_s": 999},
{"number": 3, "action": "hand_back", "devices": [5], "is_lifted": true}
]}"#;

libfuzzer_sys::fuzz_target!(|edits: Vec<TextEdit>| {
    match Orders::from_json(&retold(JSON.as_bytes(), &edits)) {
        Ok(taken) => {
            let again = Orders::from_json(&serde_json::to_vec(&taken).unwrap()).unwrap();
            assert_eq!(again.orders.len(), taken.orders.len());
        }
        Err(error) => assert!(!edits.is_empty(), "{error:#}"),
    }
});
