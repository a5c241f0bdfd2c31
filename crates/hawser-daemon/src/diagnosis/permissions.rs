//! Secrets that too many users can read, or that the service cannot.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use hawser::config::{self, ConfigError, EndpointFile, RelayFile, Secret};

const GROUP_READ: u32 = 0o040;
const OTHERS_READ: u32 = 0o004;
const OTHERS_ENTER: u32 = 0o001;
const SET_GROUP: u32 = 0o2000;

/// Warnings about the modes of a configuration file and of the files of its secrets.
pub fn permission_warnings(file: &Path) -> Vec<ConfigError> {
    const MOST: usize = 20;
    let directory = file.parent().unwrap_or(Path::new(""));
    let mut warnings = Vec::new();
    let places = secret_places(file);
    for name in places.iter().flatten() {
        let (secret, name) = (directory.join(name), name.display());
        if mode(&secret) & OTHERS_READ != 0 {
            warnings
                .push(format!("every user may read the secret in {name}; run `chmod o-r` on it"));
        } else if is_hidden_from_its_group(&secret) {
            warnings.push(format!("the service cannot read {name}; run `chmod 640` on it"));
        }
    }
    if places.contains(&None) && everyone_can_read(file) {
        warnings
            .push("it holds a secret, and every user may read it; run `chmod o-r` on it".into());
    } else if is_hidden_from_its_group(file) {
        warnings.push("the service cannot read it; run `chmod 640` on it".into());
    }
    warnings.iter().take(MOST).map(|message| ConfigError::new("", message)).collect()
}

/// The files of its secrets. `None` stands for those that are written in the configuration itself.
fn secret_places(file: &Path) -> BTreeSet<Option<PathBuf>> {
    fn place<T>(secret: &Secret<T>) -> Option<PathBuf> {
        if let Secret::File(name) = secret { Some(name.clone()) } else { None }
    }
    let text = config::read(file).unwrap_or_default();
    if let Ok(endpoint) = config::from_toml::<EndpointFile>(&text) {
        let keys = endpoint
            .peers
            .iter()
            .flat_map(|it| it.key.iter().chain(&it.second_key))
            .chain(&endpoint.key);
        let tokens = endpoint.peers.iter().flat_map(|peer| &peer.paths).flat_map(|it| &it.token);
        let api_key = endpoint.api.iter().map(|it| Some(it.key.clone()));
        return keys.map(place).chain(tokens.map(place)).chain(api_key).collect();
    }
    let relay = config::from_toml::<RelayFile>(&text);
    let api_key = relay.iter().flat_map(|relay| &relay.api).map(|it| Some(it.key.clone()));
    relay.iter().flat_map(|relay| &relay.secrets).map(place).chain(api_key).collect()
}

fn mode(file: &Path) -> u32 {
    file.metadata().map_or(0, |it| it.permissions().mode())
}

fn everyone_can_read(file: &Path) -> bool {
    let can_enter = |file: PathBuf| file.ancestors().skip(1).all(|it| mode(it) & OTHERS_ENTER != 0);
    mode(file) & OTHERS_READ != 0 && file.canonicalize().is_ok_and(can_enter)
}

/// The package's `/etc/hawser` gives its files the service's group, and is closed to all others.
fn is_hidden_from_its_group(file: &Path) -> bool {
    let directory = file.canonicalize().ok().and_then(|it| Some(mode(it.parent()?)));
    directory.is_some_and(|mode| mode & (SET_GROUP | OTHERS_ENTER) == SET_GROUP)
        && mode(file) & GROUP_READ == 0
}
