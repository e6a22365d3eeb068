//! The columns of a forecast that nothing reads. None is passed over in silence.

const NAMED_MAX: usize = 8;
/// A column that only studies read. A node has no use for it, and needs no warning of it.
pub const OWN_SHARE: &str = "own_share";

/// Refuses a column that seems meant to bound a flow, since the session would be proved without that bound.
pub fn refuse_lost_limits(unread_columns: &[String]) -> Result<(), String> {
    let seems_a_limit = |title: &&String| {
        let has_any = |words: &[&str]| words.iter().any(|word| title.to_lowercase().contains(word));
        has_any(&["import", "export", "target"]) && has_any(&["kw", "mw", "kva", "max", "limit"])
    };
    unread_columns.iter().find(seems_a_limit).map_or(Ok(()), |title| {
        Err(format!(
            "the column `{title}` is unknown. To bound a flow, use import_max_kw, export_max_kw or target_kw. Otherwise name it quite differently"
        ))
    })
}

/// What the user is told of any others.
pub fn note_on(unread_columns: &[String]) -> Option<String> {
    let unknown = unread_columns.iter().map(String::as_str).filter(|&title| title != OWN_SHARE);
    let named = Vec::from_iter(unknown.take(NAMED_MAX));
    (!named.is_empty()).then(|| {
        format!("these columns of the forecast are unknown, and are ignored: `{}`", named.join("`, `"))
    })
}
