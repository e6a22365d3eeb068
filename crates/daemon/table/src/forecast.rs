//! The columns of a forecast that nothing reads. None is passed over in silence.

const NAMED_MAX: usize = 8;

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
    let named = &unread_columns[..unread_columns.len().min(NAMED_MAX)];
    (!named.is_empty()).then(|| {
        format!("these columns of the forecast are unknown, and are ignored: `{}`", named.join("`, `"))
    })
}
