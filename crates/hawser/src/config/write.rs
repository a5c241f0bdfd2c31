//! Writes an endpoint's file for people to read: one table for each peer and each path, and one line
//! for each stream.

use std::mem::take;

use serde::Serialize;
use toml::de::DeTable;
use toml::ser::ValueSerializer;

use super::error::ConfigError;
use super::file::EndpointFile;

impl EndpointFile {
    /// The file's text, inline secrets included.
    pub fn to_toml(&self) -> Result<String, ConfigError> {
        let mut top = self.clone();
        let (pools, peers) = (take(&mut top.pools), take(&mut top.peers));
        let drive = top.drive.take();
        let mut text = lines(&top)?;
        if let Some(mut drive) = drive {
            let paths = list("path", &take(&mut drive.paths))?;
            text += &format!("\n[drive]\n{}{paths}", lines(&drive)?);
        }
        for (name, pool) in pools {
            let is_bare = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
            let name = if is_bare && !name.is_empty() { name } else { inline(&name)? };
            text += &format!("\n[pool.{name}]\n{}", lines(&pool)?);
        }
        for mut peer in peers {
            let consoles = list("consoles", &take(&mut peer.consoles))?;
            let streams = consoles + &list("send", &take(&mut peer.send))?;
            let streams = streams + &list("receive", &take(&mut peer.receive))?;
            let streams = streams + &list("two_way", &take(&mut peer.two_way))?;
            let paths = take(&mut peer.paths);
            text += &format!("\n[[peer]]\n{}{streams}", lines(&peer)?);
            for path in &paths {
                text += &format!("\n[[peer.path]]\n{}", lines(path)?);
            }
        }
        Ok(text.trim_start().to_owned())
    }
}

/// One `key = value` line for each field of `table`, in the order of their declaration.
fn lines(table: &impl Serialize) -> Result<String, ConfigError> {
    // The TOML library writes nested values inline only within an inline table. So the table is
    // written inline, and then cut into its fields.
    let text = format!("table = {}", inline(table)?);
    let document = DeTable::parse(&text).expect("the library reads what it wrote").into_inner();
    let fields = document.values().filter_map(|table| table.get_ref().as_table()).flatten();
    let mut spans: Vec<_> = fields.map(|(key, value)| key.span().start..value.span().end).collect();
    spans.sort_by_key(|span| span.start);
    Ok(spans.into_iter().map(|span| text[span].to_owned() + "\n").collect())
}

/// `key = [...]` with one line for each item, or nothing if there are none.
fn list(key: &str, items: &[impl Serialize]) -> Result<String, ConfigError> {
    let lines = items.iter().map(|item| Ok(format!("  {},\n", inline(item)?)));
    let lines = lines.collect::<Result<String, ConfigError>>()?;
    Ok(if items.is_empty() { lines } else { format!("{key} = [\n{lines}]\n") })
}

fn inline(value: &impl Serialize) -> Result<String, ConfigError> {
    let mut text = String::new();
    match value.serialize(ValueSerializer::new(&mut text)) {
        Ok(_) => Ok(text),
        Err(error) => Err(ConfigError::new("", error.to_string())),
    }
}
