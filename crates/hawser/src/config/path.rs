//! From a `[[peer.path]]` table to a route, and the socket that it needs.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, SystemTime};

use hawser_proto::{PathConfig, Rate, RelayAddress, Route, Token};

use super::address::port_of;
use super::error::Table;
use super::file::DEFAULT_RATE;
use super::resolver::Resolver;
use super::settings::{PathSocket, PeerSettings};
use super::text::Text;
use super::{ConfigError, DEFAULT_MTU, Host, PathEntry, PeerEntry, RelayEntry};

/// A token that expires within this many seconds draws a warning.
const EXPIRY_WARNING: u64 = 30 * 24 * 3600;

/// The route of a path that has no address to connect to yet. It listens on a port that no peer
/// knows.
const IDLE: Route = Route::Listen;

impl<H: Host> Resolver<'_, H> {
    pub(super) fn path(
        &mut self,
        table: &Table,
        peer: &PeerEntry,
        path: &PathEntry,
    ) -> Result<(PathConfig, PathSocket), ConfigError> {
        let mtu = path.mtu.unwrap_or(DEFAULT_MTU);
        let (route, bind) = self.route(table, peer, path)?;
        let min_delay = path.min_delay.unwrap_or_default();
        let min_delay_back = path.min_delay_back.unwrap_or(min_delay);
        let rate = path.rate.unwrap_or(match &route {
            Route::Relays { token, .. } => token.claims().rate,
            _ => DEFAULT_RATE,
        });
        let has_token_rate = path.rate.is_none() && matches!(route, Route::Relays { .. });
        let names = match &route {
            Route::Relays { pool, .. } => self.names_of_relays(path, pool),
            &Route::Connect(address) => {
                self.names(path, path.connect.iter().map(|it| (it, address)))
            }
            Route::Listen => Vec::new(),
        };
        let (is_rate_assumed, metered) = (path.rate.is_none(), path.metered.unwrap_or(false));
        Ok((
            PathConfig { rate, is_rate_assumed, mtu, min_delay, min_delay_back, metered, route },
            PathSocket { has_token_rate, ..self.socket(table, path, bind, names)? },
        ))
    }

    /// For a path through relays that gets its token later.
    pub(super) fn path_without_token(
        &mut self,
        table: &Table,
        path: &PathEntry,
    ) -> Result<(PathSocket, Vec<RelayAddress>), ConfigError> {
        let pool = self.pool(table, path)?;
        let pool =
            pool.ok_or_else(|| table.error("relays", "give exactly one of `pool` and `relays`"))?;
        let bind = local(path.bind, pool.first().map(|relay| relay.address));
        Ok((self.socket(table, path, bind, self.names_of_relays(path, &pool))?, pool))
    }

    fn socket(
        &self,
        table: &Table,
        path: &PathEntry,
        bind: SocketAddr,
        names: Vec<Vec<SocketAddr>>,
    ) -> Result<PathSocket, ConfigError> {
        // Linux keeps an interface's name, and a zero after it, in 16 bytes.
        if path.interface.as_ref().is_some_and(|name| !(1..16).contains(&name.len())) {
            return Err(table.error("interface", "no interface's name; use one from `ip link`"));
        }
        Ok(PathSocket {
            name: path.name.clone(),
            bind,
            names,
            interface: path.interface.clone(),
            shared_interface: path.shared_interface.unwrap_or(self.shared_interface),
            dscp: path.dscp,
            ecn: path.ecn.unwrap_or(true),
            has_token_rate: false,
        })
    }

    fn names_of_relays(&self, path: &PathEntry, pool: &[RelayAddress]) -> Vec<Vec<SocketAddr>> {
        let listed = path.pool.as_ref().map(|name| &self.pools[name].relays);
        let entries = listed.or(path.relays.as_ref()).into_iter().flatten();
        let address = |name| Some(pool.iter().find(|it| it.name == name)?.address);
        self.names(path, entries.filter_map(|it| Some((&it.address, address(it.name())?))))
    }

    /// See [`PathSocket::names`]. The host remembers its answers, so the DNS is not asked again.
    fn names<'a>(
        &self,
        path: &PathEntry,
        chosen: impl Iterator<Item = (&'a String, SocketAddr)>,
    ) -> Vec<Vec<SocketAddr>> {
        let all = |(name, first): (&String, SocketAddr)| {
            let mut all = self.host.look_up(name).ok()?;
            all.retain(|it| path.bind.is_none_or(|ip| ip.is_ipv4() == it.is_ipv4()));
            // The other family comes second, since a link often lacks a whole family (RFC 8305).
            all.sort_by_key(|&it| (it != first, it.is_ipv4() == first.is_ipv4(), it));
            all.dedup();
            Some(all)
        };
        let is_name = |(text, _): &(&String, _)| text.parse::<SocketAddr>().is_err();
        chosen.filter(is_name).filter_map(all).collect()
    }

    /// The route, and the local address that it starts from.
    fn route(
        &mut self,
        table: &Table,
        peer: &PeerEntry,
        path: &PathEntry,
    ) -> Result<(Route, SocketAddr), ConfigError> {
        let direct = path.pool.is_none() && path.relays.is_none();
        if direct && path.token.is_some() && (path.connect.is_some() || path.listen.is_some()) {
            return Err(table.error("token", "a path with no relay needs none; remove it"));
        }
        match (self.pool(table, path)?, direct, &path.connect, path.listen) {
            (Some(pool), _, None, None) => {
                let bind = local(path.bind, pool.first().map(|relay| relay.address));
                Ok((Route::Relays { pool, token: self.token(table, peer, path)? }, bind))
            }
            (_, true, Some(remote), None) => {
                let remote = self.address(table, "connect", remote, path.bind)?;
                Ok((remote.map_or(IDLE, Route::Connect), local(path.bind, remote)))
            }
            (_, true, None, Some(_)) if path.bind.is_some() => {
                Err(table.error("bind", "`listen` gives the local address; remove this"))
            }
            (_, true, None, Some(address)) => Ok((Route::Listen, address)),
            _ => {
                let message = "give exactly one of `pool`, `relays`, `connect` and `listen`";
                Err(table.error("relays", message))
            }
        }
    }

    /// The relays of a path that has exactly one of `pool` and `relays`, and no other route.
    fn pool(
        &mut self,
        table: &Table,
        path: &PathEntry,
    ) -> Result<Option<Vec<RelayAddress>>, ConfigError> {
        match (&path.pool, &path.relays, &path.connect, path.listen) {
            (Some(name), None, None, None) => {
                let Some(pool) = self.pools.get(name) else {
                    let remedy = format!("add a [pool.{name}] table, or correct the name");
                    return Err(table.error("pool", format!("there is no such pool; {remedy}")));
                };
                self.relays(&Table::default().entry("pool", name), &pool.relays, path.bind)
                    .map(Some)
            }
            (None, Some(relays), None, None) => self.relays(table, relays, path.bind).map(Some),
            _ => Ok(None),
        }
    }

    /// Those of a pool's relays that can be found today, which may be none: a retired relay or a
    /// silent DNS must not keep a whole centre from starting.
    fn relays(
        &mut self,
        table: &Table,
        entries: &[RelayEntry],
        bind: Option<IpAddr>,
    ) -> Result<Vec<RelayAddress>, ConfigError> {
        if entries.is_empty() {
            return Err(table.error("relays", "the list is empty; add a \"host:port\""));
        }
        let literal = |entry: &RelayEntry| entry.address.parse::<SocketAddr>().ok();
        let mut family = bind.or(entries.iter().find_map(literal).map(|address| address.ip()));
        let mut pool = Vec::<RelayAddress>::new();
        for (index, entry) in entries.iter().enumerate() {
            let name = entry.name();
            let repeats =
                |other: &RelayEntry| other.name() == name || other.address == entry.address;
            if entries[..index].iter().any(repeats) {
                let message = format!("`{name}` repeats a name or an address; list a relay once");
                return Err(table.error("relays", message));
            }
            let Some(address) = self.address(table, "relays", &entry.address, family)? else {
                continue;
            };
            if let Some(other) = pool.iter().find(|other| other.address == address) {
                let problem = format!("`{name}` and `{}` are both at {address}", other.name);
                self.warn(table.error("relays", problem + "; list a relay once").outage());
                continue;
            }
            family = Some(address.ip());
            pool.push(RelayAddress { name: name.to_owned(), address });
        }
        Ok(pool)
    }

    /// The address that `text` gives or names, of the same family as `family` if there is one. What
    /// is wrong with the text is an error; what is wrong in the DNS is an outage, and gives none.
    fn address(
        &mut self,
        table: &Table,
        key: &str,
        text: &str,
        family: Option<IpAddr>,
    ) -> Result<Option<SocketAddr>, ConfigError> {
        port_of(text).map_err(|problem| table.error(key, problem))?;
        let fits = |address: &SocketAddr| family.is_none_or(|ip| ip.is_ipv4() == address.is_ipv4());
        let misfit = || {
            let remedy = "a path's `bind` and addresses must be all IPv4 or all IPv6";
            table.error(key, format!("`{text}` is of another address family; {remedy}"))
        };
        if let Ok(address) = text.parse() {
            return if fits(&address) { Ok(Some(address)) } else { Err(misfit()) };
        }
        let found = match self.host.look_up(text) {
            // The least, so that the choice does not depend on the order of the DNS's answer.
            Ok(candidates) => candidates.into_iter().filter(fits).min().ok_or_else(misfit),
            Err(error) => {
                let remedy = "correct the name, or give an address";
                Err(table.error(key, format!("cannot look up `{text}`: {error}; {remedy}")))
            }
        };
        Ok(found.map_err(|warning| self.warn(warning.outage())).ok())
    }

    fn token(
        &mut self,
        table: &Table,
        peer: &PeerEntry,
        path: &PathEntry,
    ) -> Result<Token, ConfigError> {
        let refuse = |problem: &str| {
            let (id, role, rate) =
                (peer.id, peer.role.to_text(), path.rate.unwrap_or(DEFAULT_RATE).to_text());
            let command = format!("hawser token SECRET_FILE --id {id} --role {role} --rate {rate}");
            table.error("token", format!("{problem}; get one with `{command}`"))
        };
        let token = path.token.as_ref().ok_or_else(|| refuse("missing, and relays ask for it"))?;
        let token = token.get(self.host, table, "token")?;
        let (claims, now) = (token.claims(), self.host.unix_seconds());
        if claims.connection.0 != peer.id {
            return Err(refuse(&format!(
                "this is for connection {}, not {}",
                claims.connection, peer.id
            )));
        }
        if claims.role != peer.role {
            return Err(refuse(&format!("this is the {}'s", claims.role.to_text())));
        }
        if path.rate.is_some_and(|rate| claims.rate < rate) {
            let allowed = claims.rate.to_text();
            return Err(refuse(&format!("this allows {allowed}, less than the path's rate")));
        }
        if claims.expires <= now {
            // The token is still used: the relays check it against their own clocks, and this
            // host's clock may be wrong.
            self.warn(refuse(&format!("this expired at {}", date(claims.expires))).outage());
        } else if claims.expires - now < EXPIRY_WARNING {
            self.warn(refuse(&format!("this expires at {}", date(claims.expires))));
        }
        Ok(token)
    }
}

/// Warnings about paths that share one token's rate at a relay, and together need more.
pub(super) fn overdrawn_tokens(
    table: &Table,
    peer: &PeerSettings,
) -> impl Iterator<Item = ConfigError> {
    let paths = || peer.config.paths.iter().zip(&peer.sockets);
    paths().enumerate().filter_map(move |(index, (path, socket))| {
        let Route::Relays { token, .. } = &path.route else { return None };
        let earlier = paths().take(index).filter(|(it, _)| share_a_rate(&it.route, &path.route));
        let (_, first) = earlier.clone().next()?;
        let sum = earlier.fold(path.rate, |sum, (it, _)| Rate(sum.0.saturating_add(it.rate.0)));
        let (allowed, needed) = (token.claims().rate, sum.to_text());
        let message = format!(
            "path `{}` has the same token at the same relay, so they share its {} and may lose \
             packets; get a token for {needed}, and give each path its own `rate`",
            first.name,
            allowed.to_text()
        );
        (sum > allowed).then(|| table.entry("path", &socket.name).error("token", message))
    })
}

/// A relay knows a token by its claims. One relay can have an address for each path, and then has one name.
fn share_a_rate(a: &Route, b: &Route) -> bool {
    let (Route::Relays { pool, token }, Route::Relays { pool: others, token: other }) = (a, b)
    else {
        return false;
    };
    let is_shared = |relay: &RelayAddress| {
        others
            .iter()
            .any(|it| it.address == relay.address || (it.name == relay.name && token == other))
    };
    token.claims() == other.claims() && pool.iter().any(is_shared)
}

/// Where to bind a socket that talks to `remote`.
pub(super) fn local(bind: Option<IpAddr>, remote: Option<SocketAddr>) -> SocketAddr {
    let any = match remote {
        Some(SocketAddr::V4(_)) | None => Ipv4Addr::UNSPECIFIED.into(),
        Some(SocketAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(bind.unwrap_or(any), 0)
}

fn date(unix_seconds: u64) -> humantime::Rfc3339Timestamp {
    // The end of the year 9999, beyond which there is no such date to write.
    const LAST: u64 = 253_402_300_799;
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.min(LAST));
    humantime::format_rfc3339_seconds(time)
}
