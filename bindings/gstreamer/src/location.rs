//! The properties that name a stream, and the endpoints that a process's elements share.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use gst::glib::{self, ParamSpec, ParamSpecString};
use gst::prelude::*;
use hawser::{Direction, Endpoint, Stream};
use parking_lot::Mutex;

/// The endpoints that elements use, by their files or sockets. All elements with one file share its connections,
/// so that priorities hold between their streams.
static ENDPOINTS: Mutex<Vec<(PathBuf, Arc<Endpoint>)>> = Mutex::new(Vec::new());

/// Which stream an element is for.
#[derive(Clone, Default)]
pub struct Location {
    file: Option<String>,
    socket: Option<String>,
    peer: Option<String>,
    stream: Option<String>,
}

/// A share in an endpoint. The last one to be dropped shuts it down.
pub struct Lease {
    endpoint: Option<Arc<Endpoint>>,
    is_attached: bool,
}

impl Location {
    pub fn properties() -> Vec<ParamSpec> {
        let property =
            |name, blurb| ParamSpecString::builder(name).blurb(blurb).mutable_ready().build();
        vec![
            property("file", "The endpoint's configuration file"),
            property("socket", "In place of `file`, the socket of a running `hawser endpoint`"),
            property("peer", "The peer's name; needed if the file has several"),
            property(
                "stream",
                "The stream's name; needed if the peer has several in this direction",
            ),
        ]
    }

    /// The value of one of [`properties`](Self::properties).
    pub fn field(&mut self, property: &ParamSpec) -> &mut Option<String> {
        match property.name() {
            "file" => &mut self.file,
            "socket" => &mut self.socket,
            "peer" => &mut self.peer,
            "stream" => &mut self.stream,
            other => unreachable!("there is no property `{other}`"),
        }
    }

    /// Opens the file, unless another element has, and finds the stream.
    pub fn open(
        &self,
        element: &gst::Element,
        direction: Direction,
    ) -> Result<(Lease, Stream), String> {
        let lease =
            match (&self.file, &self.socket) {
                (Some(file), None) => Lease::open(element, file.as_ref(), false)?,
                (None, Some(socket)) => Lease::open(element, socket.as_ref(), true)?,
                (None, None) => return Err(
                    "set `file` to an endpoint's configuration file, or `socket` to a service's"
                        .into(),
                ),
                (Some(_), Some(_)) => return Err("set only one of `file` and `socket`".into()),
            };
        let endpoint = lease.endpoint.as_ref().expect("it is taken only by the drop");
        let peer = match &self.peer {
            Some(name) => endpoint.peer(name).map_err(|error| error.to_string())?,
            None => only(endpoint.peers(), "the file", "peer")?,
        };
        let stream = match &self.stream {
            Some(name) => peer.stream(name).map_err(|error| error.to_string())?,
            None => {
                let streams = peer.streams().into_iter().filter(|it| it.direction() == direction);
                only(streams.collect(), &format!("the peer's `{direction}` list"), "stream")?
            }
        };
        if stream.direction() != direction {
            return Err(format!("{stream} goes the other way; name one of its `{direction}` list"));
        }
        Ok((lease, stream))
    }
}

fn only<T>(all: Vec<T>, owner: &str, property: &str) -> Result<T, String> {
    let wrong =
        |all: Vec<T>| format!("{owner} has {} {property}s; name one with `{property}`", all.len());
    <[T; 1]>::try_from(all).map(|[only]| only).map_err(wrong)
}

impl Lease {
    fn open(element: &gst::Element, file: &Path, is_attached: bool) -> Result<Self, String> {
        // If this fails, so will the endpoint, and with a better message.
        let name = file.canonicalize().unwrap_or_else(|_| file.to_owned());
        let mut endpoints = ENDPOINTS.lock();
        if let Some((_, endpoint)) = endpoints.iter().find(|(open, _)| *open == name) {
            return Ok(Self { endpoint: Some(endpoint.clone()), is_attached });
        }
        let endpoint = if is_attached { Endpoint::attach(file) } else { Endpoint::open(file) };
        let endpoint = Arc::new(endpoint.map_err(|error| error.to_string())?);
        endpoints.push((name, endpoint.clone()));
        drop(endpoints);
        endpoint.warnings().iter().for_each(|warning| crate::warn(element, warning));
        Ok(Self { endpoint: Some(endpoint), is_attached })
    }

    /// Gives the share up. A service's stream is then free for another program.
    pub fn give_back(self, stream: &Stream) {
        if self.is_attached {
            stream.close();
        }
    }

    /// Gives the share up, and ends the epoch of a stream that it was for. If it is the last share of an
    /// endpoint of this process, the shutdown does that.
    pub fn end_epoch_of(self, stream: &Stream) {
        // An element that starts meanwhile must find the stream.
        let endpoints = ENDPOINTS.lock();
        // The list holds one count, and this share another.
        let is_shared = self.endpoint.as_ref().is_some_and(|it| Arc::strong_count(it) > 2);
        match (self.is_attached || is_shared).then(|| stream.restart()) {
            Some(Ok(fresh)) if self.is_attached => fresh.close(),
            Some(Err(error)) => gst::warning!(crate::LOG, "{stream} cannot start again: {error}"),
            _ => {}
        }
        drop(endpoints);
    }
}

impl Drop for Lease {
    /// The shutdown is under the lock, so that an element that starts meanwhile finds the ports free.
    fn drop(&mut self) {
        let mut endpoints = ENDPOINTS.lock();
        self.endpoint = None;
        endpoints.retain(|(_, endpoint)| Arc::strong_count(endpoint) > 1);
    }
}

/// The error of an element that cannot start.
pub fn cannot_start(reason: impl std::fmt::Display) -> gst::ErrorMessage {
    gst::error_msg!(gst::ResourceError::Settings, ("{reason}"))
}

/// Reads a property's value, whose type GLib has checked.
pub fn checked<'a, T: glib::value::FromValue<'a>>(value: &'a glib::Value) -> T {
    value.get().expect("GLib checks the type")
}
