//! Finding columns in a header, and saying why one is not there.

use csv::ByteRecord;

/// Shorter names, such as `g_pu` and `b_pu`, differ by one letter on purpose.
const LETTERS_MIN_FOR_A_SLIP: usize = 7;
const SHOWN_CHARACTERS_MAX: usize = 80;

/// Where each of the `names` is.
pub(crate) fn positions<const N: usize>(
    header: &ByteRecord,
    names: [&str; N],
    optional: &[&str],
) -> Result<[Option<usize>; N], String> {
    check_form(header)?;
    let titles: Vec<_> = header.iter().map(|title| String::from_utf8_lossy(title.trim_ascii())).collect();
    let mut positions = [None; N];
    for (name, position) in names.into_iter().zip(&mut positions) {
        let mut matches = (0..titles.len()).filter(|&at| titles[at] == name);
        *position = matches.next();
        if matches.next().is_some() {
            return Err(format!("the column `{name}` is repeated"));
        }
        if position.is_some() {
            continue;
        }
        let mut unknown = titles.iter().filter(|title| !names.contains(&title.as_ref()));
        if let Some(title) = unknown.find(|title| resembles(title, name)) {
            return Err(format!(
                "the column `{name}` is missing, but there is `{title}`. Spell it `{name}`, or name it quite differently"
            ));
        }
        if !optional.contains(&name) {
            let shown: String = titles.join(",").chars().take(SHOWN_CHARACTERS_MAX).collect();
            return Err(format!("the column `{name}` is missing from the header, which is `{shown}`"));
        }
    }
    Ok(positions)
}

/// In a table whose columns are all optional, another separator or encoding would otherwise hide every one of them.
fn check_form(header: &ByteRecord) -> Result<(), String> {
    let text = header.as_slice();
    if text.contains(&0) {
        return Err("it is UTF-16, or no text at all. Save it as CSV in UTF-8".to_owned());
    }
    let separators = [(b';', "semicolons"), (b'\t', "tabs"), (b'|', "bars")];
    match separators.iter().find(|(byte, _)| header.len() == 1 && text.trim_ascii().contains(byte)) {
        Some((_, name)) => {
            Err(format!("its columns are separated by {name}. Save it with commas, and with decimal points"))
        }
        None => Ok(()),
    }
}

/// Whether they differ only in capitals and punctuation, or by one slip in a long name.
fn resembles(title: &str, name: &str) -> bool {
    let letters = |text: &str| text.to_lowercase().replace(|letter: char| !letter.is_alphanumeric(), "");
    let (title, name) = (letters(title), letters(name));
    let may_be_a_slip = name.len() >= LETTERS_MIN_FOR_A_SLIP && title.len().abs_diff(name.len()) <= 1;
    title == name || may_be_a_slip && strsim::osa_distance(&title, &name) == 1
}
