//! Names the slip behind a syntax error. The parser only says which token it wanted.

/// The cause of `error` and its remedy, or else the parser's own message.
pub fn explain(error: &toml::de::Error, text: &str) -> String {
    let message = error.message();
    let place = error.span().and_then(|span| text.split_at_checked(span.start));
    let Some((before, after)) = place else { return message.to_owned() };
    let start = before.rfind('\n').map_or(0, |newline| newline + 1);
    let line = &text[start..before.len() + after.find('\n').unwrap_or(after.len())];
    let bare = outside_quotes(line);
    let has_decimal_comma =
        bare.as_bytes().windows(3).any(|it| matches!(it, [b'0'..=b'9', b',', b'0'..=b'9']));
    let has_leading_zero = (bare.split([' ', '=', '[', ',']))
        .any(|word| word.len() > 1 && word.starts_with('0') && word.parse::<u64>().is_ok());

    if let Some(odd) = bare.chars().find(|it| !it.is_ascii()) {
        return odd_character(odd);
    }
    let remedy = if line.trim_end_matches('\r').contains('\r') || line.ends_with("\r\r") {
        "save the file with LF or CRLF at the end of each line"
    } else if message.contains("duplicate") && bare.trim_start().starts_with('[') {
        "a table that comes more than once has double brackets each time, as in [[peer]]"
    } else if message.contains("duplicate") {
        "give it only once in its table"
    } else if message.contains("escape") || message.contains("unicode") {
        "a backslash between double quotes starts an escape, so put this text in single quotes"
    } else if ["//", ";"]
        .iter()
        .any(|it| bare.trim_start().starts_with(it) || bare.contains(&format!(" {it}")))
    {
        "a comment starts with #"
    } else if has_decimal_comma && !bare.contains('[') {
        "write a number with no comma, such as 1400 or 0.5"
    } else if has_leading_zero {
        "write a number with no leading zeros"
    } else if before.trim_end().ends_with('=') && after.starts_with(char::is_alphanumeric)
        || is_unquoted_text(&bare)
    {
        "put text in quotes, also a duration, a rate, an address or a range, and write true and false in lower case"
    } else {
        return message.to_owned();
    };
    format!("{message}; {remedy}")
}

/// Whether a value starts as a number and goes on as something else, such as `60ms` or `10.0.0.1`.
fn is_unquoted_text(bare: &str) -> bool {
    let mut values = bare.split('=').skip(1).filter_map(|it| it.split([',', '}', ']']).next());
    values.any(|value| {
        let value = value.trim_matches([' ', '[', '\t', '\r']);
        value.starts_with(|it: char| it.is_ascii_digit())
            && toml::de::DeValue::parse(value).is_err()
    })
}

fn odd_character(odd: char) -> String {
    let code = format!("U+{:04X}", u32::from(odd));
    match odd {
        '‘'..='‟' | '«' | '»' => {
            format!("`{odd}` ({code}) is a typographic quote; type \" in its place")
        }
        _ if odd.is_whitespace() => {
            format!(
                "this line has a no-break space or the like ({code}); type a plain space in its place"
            )
        }
        _ if crate::has_no_width(odd) => {
            format!("this line has an invisible character ({code}); type the line again")
        }
        _ => format!("`{odd}` ({code}) may stand only between quotes or in a comment"),
    }
}

/// A line without its comment, and without what is between its quotes.
fn outside_quotes(line: &str) -> String {
    let (mut bare, mut open) = (String::new(), None);
    for character in line.chars() {
        match (open, character) {
            (None, '#') => break,
            (None, '"' | '\'') => open = Some(character),
            (Some(quote), _) if quote == character => open = None,
            // A word processor may have changed only the closing quote.
            (Some(_), '”' | '“' | '’') | (None, _) => {}
            (Some(_), _) => continue,
        }
        bare.push(character);
    }
    bare
}
