//! What a host gives a desk so that it can connect to a crane by itself.

use hawser::config::{DriveSettings, PeerSettings};
use hawser_control::Grant;
use hawser_proto::{
    ConnectionId, DeskClaim, PathConfig, PrivateKey, PublicKey, Rate, Role, Route, Time, TimeDelta,
    Token,
};
use serde::{Deserialize, Serialize};

/// A desk's tokens get a new date once theirs is so far from the wall clock, so they always outlast the hosts by 47 hours.
const RENEW_AFTER_MS: u64 = 3_600_000;
/// No note is acknowledged for its tokens, so a driver gets them again at this interval.
const REPEAT_EVERY: TimeDelta = TimeDelta::from_secs(10);

/// The date of a desk's tokens. They stay the same until it changes, or their parents do.
#[derive(Default)]
pub(super) struct Renewal {
    /// For this grant, in milliseconds since 1970.
    issued: Option<(Grant, u64)>,
    /// When the desk is to get them again, while it drives directly.
    pub due_at: Option<Time>,
}

impl Renewal {
    /// Call it for each note that has the tokens.
    pub fn issued_ms(&mut self, now: Time, unix_ms: u64, grant: Grant) -> u64 {
        self.due_at = Some(now + REPEAT_EVERY);
        self.issued.take_if(|it| it.0 != grant || it.1.abs_diff(unix_ms) >= RENEW_AFTER_MS);
        self.issued.get_or_insert((grant, unix_ms)).1
    }
}

/// For one grant. It travels only in the notes to that desk.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Access {
    pub grant: Grant,
    /// The desk's private key. Only the host that makes the grant has it, and a desk keeps the first that it gets.
    pub key: Option<String>,
    crane_key: String,
    id: u32,
    /// In the crane's order.
    paths: Vec<Path>,
    /// The desk's streams that the host does not have for this crane, as for one of another model.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lacked: Vec<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Path {
    name: String,
    /// A path with no relays has none.
    token: Option<String>,
    rate: u64,
    is_rate_assumed: bool,
    mtu: u16,
    min_delays_ns: [u64; 2],
    metered: bool,
}

/// What a host keeps of a crane's settings for that: all but the lists of relays.
#[derive(Clone, Default, PartialEq)]
pub(super) struct CranePaths {
    id: u32,
    paths: Vec<(Path, Option<Token>)>,
}

impl CranePaths {
    pub fn of(crane: &PeerSettings) -> Self {
        let paths = crane.config.paths.iter().zip(&crane.sockets).map(|(path, socket)| {
            let &PathConfig { rate, is_rate_assumed, mtu, metered, .. } = path;
            let min_delays_ns = [path.min_delay, path.min_delay_back].map(TimeDelta::as_nanos);
            let (name, rate) = (socket.name.clone(), rate.0);
            let token = match &path.route {
                Route::Relays { token, .. } => Some(token.clone()),
                Route::Connect(_) | Route::Listen => None,
            };
            (Path { name, token: None, rate, is_rate_assumed, mtu, min_delays_ns, metered }, token)
        });
        Self { id: crane.config.id.0, paths: paths.collect() }
    }

    /// There is none if the crane's id has no drives.
    pub fn access(&self, grant: Grant, crane_key: PublicKey, desk: DeskClaim) -> Option<Access> {
        let paths = self.paths.iter().map(|(path, token)| {
            let token = token.as_ref().and_then(|it| it.for_drive(grant, Some(desk)));
            Path { token: token.map(|it| it.reveal()), ..path.clone() }
        });
        let (id, crane_key) = (ConnectionId(self.id).drive(grant)?.0, crane_key.to_string());
        Some(Access { grant, key: None, crane_key, id, paths: paths.collect(), lacked: Vec::new() })
    }
}

impl Access {
    pub fn with_key(&self, key: Option<&PrivateKey>) -> Self {
        Self { key: key.map(PrivateKey::reveal), ..self.clone() }
    }

    /// A host whose clock is days behind gives tokens that have expired, or soon will. So if this desk's clock, which says
    /// `unix_ms`, agrees that they are old, it keeps the later ones that it `had` for the same pools.
    pub fn keep_later_tokens(&mut self, had: &Self, unix_ms: u64) {
        let read = |path: &Path| {
            let token: Token = path.token.as_ref()?.parse().ok()?;
            Some((token.pool_key, token.claims().desk()?.issued_ms))
        };
        let old_before = unix_ms.saturating_sub(DeskClaim::LIFETIME * 1_000 / 2);
        for (path, had) in self.paths.iter_mut().zip(&had.paths) {
            if let (Some((pool, issued_ms)), Some((had_pool, had_ms))) = (read(path), read(had))
                && pool == had_pool
                && issued_ms < had_ms.min(old_before)
            {
                path.token.clone_from(&had.token);
            }
        }
    }

    /// The desk's end of the connection, with no streams. `host` is any of its peers.
    pub fn settings(&self, own: &DriveSettings, host: &PeerSettings) -> Option<PeerSettings> {
        let key: PrivateKey = self.key.as_ref()?.parse().ok()?;
        let is_sound = (1..=hawser_proto::MAX_PATHS).contains(&self.paths.len())
            && self.paths.iter().all(|it| hawser_proto::MTU_RANGE.contains(&it.mtu))
            && ConnectionId(self.id).is_drive();
        let paths = self.paths.iter().map(|path| {
            let &Path { rate, is_rate_assumed, mtu, metered, .. } = path;
            let known = own.paths.iter().find(|it| it.0.name == path.name);
            let token = path.token.as_ref().and_then(|it| it.parse().ok());
            let relays =
                known.zip(token).map(|(it, token)| Route::Relays { pool: it.1.clone(), token });
            let (route, rate) = (relays.unwrap_or(Route::Listen), Rate(rate));
            let [min_delay, min_delay_back] = path.min_delays_ns.map(TimeDelta::from_nanos);
            let mut socket = known.unwrap_or(&own.paths[0]).0.clone();
            socket.name.clone_from(&path.name);
            (
                PathConfig {
                    rate,
                    is_rate_assumed,
                    mtu,
                    min_delay,
                    min_delay_back,
                    metered,
                    route,
                },
                socket,
            )
        });
        let ends = (Role::Initiator, key, self.crane_key.parse().ok()?);
        is_sound.then(|| host.for_drive(ConnectionId(self.id), ends, paths, own.distance))
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::{PoolSecret, TokenClaims};

    use super::*;

    #[test]
    fn a_desk_keeps_its_tokens_only_if_the_new_ones_are_earlier_and_old_by_its_own_clock() {
        const HOUR: u64 = 3_600_000;
        let access = |pool: u8, hour: u64| {
            let rate = Rate(1_000_000);
            let claims = TokenClaims::new(ConnectionId(1), Role::Initiator, rate, u64::MAX);
            let token = PoolSecret::from_bytes([pool; 32]).issue(claims);
            let (name, token_text, min_delays_ns, metered) = Default::default();
            let path = Path {
                name,
                token: token_text,
                rate: rate.0,
                is_rate_assumed: false,
                mtu: 1_400,
                min_delays_ns,
                metered,
            };
            let desk =
                DeskClaim { connection: ConnectionId(2), version: 0, issued_ms: hour * HOUR };
            let key = PrivateKey::from_bytes([1; 32]).public();
            CranePaths { id: 1, paths: vec![(path, Some(token))] }.access(7, key, desk).unwrap()
        };
        let keeps = |(had, pool, new)| {
            let mut new = access(pool, new);
            new.keep_later_tokens(&access(1, had), 100 * HOUR);
            new == access(1, had)
        };
        let cases = [(99, 1, 28), (99, 2, 28), (99, 1, 98), (200, 1, 100), (20, 1, 28)];
        assert_eq!(cases.map(keeps), [true, false, false, false, false]);
    }

    #[test]
    fn tokens_get_a_new_date_each_hour_for_each_grant_and_when_the_clock_is_set_back() {
        const HOUR: u64 = 3_600_000;
        let mut renewal = Renewal::default();
        let asked = [(5 * HOUR, 1), (6 * HOUR - 1, 1), (6 * HOUR, 1), (6 * HOUR + 1, 2), (HOUR, 2)];
        let dates =
            asked.map(|(unix_ms, grant)| renewal.issued_ms(Time::default(), unix_ms, grant));
        assert_eq!(dates, [5 * HOUR, 5 * HOUR, 6 * HOUR, 6 * HOUR + 1, HOUR]);
    }
}
