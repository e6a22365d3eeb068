//! Tables as editors and spreadsheets save them.

use feederwide_table::Table;
use std::io::Read;
use std::path::Path;

/// The line and the bus of each row, or the error.
fn read(source: impl Read) -> Result<Vec<(u64, u32)>, String> {
    let columns = ["bus", "q_min_kvar", "q_max_kvar", "g_pu"];
    let table = Table::from_reader(Path::new("t.csv"), source, columns, &columns[1..]);
    let (mut table, mut rows) = (table.map_err(|error| error.to_string())?, Vec::new());
    while let Some([bus, ..]) = table.next_row().map_err(|error| error.to_string())? {
        rows.push((bus.row(), bus.integer().map_err(|error| error.to_string())?));
    }
    Ok(rows)
}

#[test]
fn rows_have_the_numbers_of_their_lines_whatever_ends_or_separates_them() {
    for end in ["\n", "\r\n", "\r"] {
        for last in ["", end] {
            let lines = ["\u{feff}bus,note", "7,a", "", ",", "  ", "8,\"two", "lines\"", ",,,,", "9,b"];
            let text = lines.join(end) + last;
            for cut in 4..text.len() {
                let (first, second) = text.as_bytes().split_at(cut);
                assert_eq!(read(first.chain(second)), Ok(vec![(2, 7), (6, 8), (9, 9)]), "{text:?}, {cut}");
            }
        }
    }
}

#[test]
fn a_short_row_is_named() {
    let error = read(&b"bus,note\r\n\r\n7\r\n"[..]).unwrap_err();
    assert_eq!(error, "t.csv, row 3: it has 1 values where the header has 2");
}

#[test]
fn a_stray_quote_swallows_no_rows() {
    for text in ["bus,note\n7,a\n8,\"old mill\n9,b\n", "bus,note,g_pu\n7,a,1\n8,\"old mill,1\n9,5\",1\n"] {
        let error = read(text.as_bytes()).unwrap_err();
        assert!(error.starts_with("t.csv, row 3: a quote"), "{error}");
    }
}

#[test]
fn a_misspelt_optional_column_is_not_ignored() {
    for title in ["q_min_kVAr", "Q min (kvar)", "q_min_mvar", "q_mni_kvar", "q_min_kva", "G_pu"] {
        let error = read(format!("bus,{title}\n7,1\n").as_bytes()).unwrap_err();
        assert!(error.contains(&format!("but there is `{title}`")), "{error}");
    }
}

#[test]
fn columns_of_the_users_own_are_ignored() {
    assert_eq!(read(&b"bus,b_pu,owner,q_min_kvar,Q_min_kvar\n7,1,2,3,4\n"[..]), Ok(vec![(2, 7)]));
}

#[test]
fn another_separator_or_encoding_or_a_title_is_named() {
    let utf16: Vec<u8> = "\u{feff}bus,g_pu\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts: [(&[u8], _); 4] = [
        (b"bus;g_pu\n7;0,5\n", "semicolons"),
        (b"bus\tg_pu\n", "tabs"),
        (&utf16, "UTF-16"),
        (b"Feeder 12,\nbus,g_pu\n", "the header, which is `Feeder 12,`"),
    ];
    for (text, cause) in texts {
        let error = read(text).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}
