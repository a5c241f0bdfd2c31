//! The native part of the Python package. `python/hawser` has the classes that a program uses, with
//! their documentation and type hints, and `python/hawser/_native.pyi` describes what is here.
//!
//! No call here waits for a message. A thread that did would have to take the interpreter's lock again
//! after the message had been checked against the clock, and that can take any time. So Python waits on a
//! descriptor, and then takes the event while it holds the lock.

mod config;
mod events;

use std::ffi::CString;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyDict;

use self::config::{PeerConfig, StreamConfig, name_overflow};
use self::events::Queue;

pyo3::import_exception!(hawser._errors, Error);
pyo3::import_exception!(hawser._errors, ConfigError);
pyo3::import_exception!(hawser._errors, Closed);
pyo3::import_exception!(hawser._errors, SendError);
pyo3::import_exception!(hawser._errors, NoEpoch);
pyo3::import_exception!(hawser._errors, StreamRefused);
pyo3::import_exception!(hawser._errors, TooLong);
pyo3::import_exception!(hawser._errors, TooFast);

/// Makes a dictionary of the keyword arguments for one of the package's data classes.
macro_rules! fields {
    ($py:expr $(, $name:ident = $value:expr)* $(,)?) => {{
        let fields = PyDict::new($py);
        $(fields.set_item(pyo3::intern!($py, stringify!($name)), $value)?;)*
        fields
    }};
}
pub(crate) use fields;

#[pyclass(frozen)]
struct Endpoint(Mutex<Option<Arc<hawser::Endpoint>>>);

#[pymethods]
impl Endpoint {
    #[new]
    fn new(py: Python<'_>, file: Option<PathBuf>, threads: usize) -> PyResult<Self> {
        let open =
            || file.map_or_else(|| hawser::Endpoint::with_threads(threads), hawser::Endpoint::open);
        Ok(Self(Mutex::new(Some(py.detach(open).map_err(failed)?.into()))))
    }

    #[staticmethod]
    fn attach(py: Python<'_>, socket: PathBuf) -> PyResult<Self> {
        let endpoint = py.detach(|| hawser::Endpoint::attach(socket)).map_err(failed)?;
        Ok(Self(Mutex::new(Some(endpoint.into()))))
    }

    fn add_peer(&self, py: Python<'_>, config: Bound<'_, PyAny>) -> PyResult<Peer> {
        let builder = config.extract().and_then(PeerConfig::builder);
        let (builder, endpoint) = (builder.map_err(|it| name_overflow(py, it))?, self.get()?);
        py.detach(move || endpoint.add_peer(builder)).map(Peer).map_err(failed)
    }

    fn peer(&self, name: &str) -> PyResult<Peer> {
        self.get()?.peer(name).map(Peer).map_err(failed)
    }

    fn peers(&self) -> PyResult<Vec<Peer>> {
        Ok(self.get()?.peers().into_iter().map(Peer).collect())
    }

    fn events(&self, py: Python<'_>) -> PyResult<Queue> {
        let endpoint = self.get()?;
        py.detach(move || endpoint.events()).map(Queue::of_many).map_err(failed)
    }

    fn reload(&self, py: Python<'_>) -> PyResult<()> {
        let endpoint = self.get()?;
        py.detach(move || endpoint.reload()).map(drop).map_err(failed)
    }

    /// Passes the warnings of the last change to Python's module `warnings`.
    fn warn(&self, py: Python<'_>, category: &Bound<'_, PyAny>, stack_level: i32) -> PyResult<()> {
        let endpoint = self.get()?;
        for warning in py.detach(move || endpoint.warnings()) {
            PyErr::warn(py, category, &CString::new(warning.to_string())?, stack_level)?;
        }
        Ok(())
    }

    fn close(&self, py: Python<'_>) {
        let endpoint = self.0.lock().expect("nothing panics under it").take();
        py.detach(|| drop(endpoint));
    }
}

impl Endpoint {
    fn get(&self) -> PyResult<Arc<hawser::Endpoint>> {
        let endpoint = self.0.lock().expect("nothing panics under it").clone();
        endpoint.ok_or_else(|| Closed::new_err("the endpoint is closed"))
    }
}

#[pyclass(frozen)]
struct Peer(hawser::Peer);

#[pymethods]
impl Peer {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn sender(&self, py: Python<'_>, stream: &str) -> PyResult<Sender> {
        py.detach(|| self.0.sender(stream)).map(Sender).map_err(failed)
    }

    fn receiver(&self, py: Python<'_>, stream: &str) -> PyResult<Queue> {
        py.detach(|| self.0.receiver(stream)).map(Queue::of_one).map_err(failed)
    }

    fn events(&self, py: Python<'_>) -> PyResult<Queue> {
        py.detach(|| self.0.events()).map(Queue::of_many).map_err(failed)
    }

    fn add_stream(&self, py: Python<'_>, config: StreamConfig) -> PyResult<()> {
        let builder = config.builder()?;
        py.detach(|| self.0.add_stream(builder)).map(drop).map_err(failed)
    }

    fn take(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.0.take()).map_err(failed)
    }

    fn release(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.0.release()).map_err(failed)
    }

    fn close_stream(&self, py: Python<'_>, stream: &str) -> PyResult<()> {
        py.detach(|| self.0.stream(stream).map(|stream| stream.close())).map_err(failed)
    }

    fn close(&self, py: Python<'_>) {
        py.detach(|| self.0.close());
    }

    fn stats<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let stats = py.detach(|| self.0.stats()).map_err(failed)?;
        let (paths, streams) = (PyDict::new(py), PyDict::new(py));
        for it in &stats.paths {
            let path = fields! {
                py, works = it.works, obstacle = it.obstacle, delay = it.delay.as_secs_f64(),
                loss = it.loss, rate = it.rate, bytes_sent = it.bytes_sent,
                bytes_received = it.bytes_received, metered = it.metered,
            };
            paths.set_item(&it.name, path)?;
        }
        for it in &stats.streams {
            let stream = fields! {
                py, sent = it.sent, shed = it.shed, failed = it.failed, received = it.received,
                repaired = it.repaired, expired = it.expired, late = it.late, lost = it.lost,
            };
            streams.set_item(&it.name, stream)?;
        }
        Ok(fields! {
            py, connected = stats.connected, link_up = stats.link_up,
            survives_a_cut = stats.survives_a_cut, paths = paths, streams = streams,
            clock_uncertainty = stats.clock_uncertainty.map(|it| it.as_secs_f64()),
        })
    }
}

#[pyclass(frozen)]
struct Sender(hawser::Sender);

#[pymethods]
impl Sender {
    /// Returns the epoch and the number.
    fn send(&self, message: PyBackedBytes, age: f64) -> PyResult<(u64, u64)> {
        let made_at = Instant::now().checked_sub(seconds(age, "age")?);
        let made_at = made_at.ok_or_else(|| PyValueError::new_err("`age` is too great"))?;
        self.0.send_at(&message, made_at).map(|sent| (sent.epoch.0, sent.seq)).map_err(not_sent)
    }

    fn wait_for_epoch(&self, py: Python<'_>, timeout: f64) -> PyResult<u64> {
        let timeout = seconds(timeout, "timeout")?;
        py.detach(|| self.0.wait_for_epoch(timeout)).map(|epoch| epoch.0).map_err(not_sent)
    }

    fn target_rate(&self) -> Option<u64> {
        self.0.target_rate().map(|target| target.bits_per_second)
    }

    fn events(&self) -> PyResult<Queue> {
        self.0.events().map(Queue::of_one).map_err(failed)
    }
}

#[pyfunction]
fn generate_key() -> PyResult<String> {
    Ok(hawser::generate_key()?.reveal())
}

#[pyfunction]
fn public_key(key: &str) -> PyResult<String> {
    Ok(config::parse::<hawser::PrivateKey>(key, "key")?.public().to_string())
}

#[pyfunction]
fn has_expired(expiry: u64) -> bool {
    hawser::Expiry::from_bits(expiry).has_passed()
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Endpoint, Peer, Queue, Sender, generate_key, has_expired, public_key};

    #[pymodule_export]
    const MAX_MESSAGE: usize = hawser::MAX_MESSAGE;
}

fn seconds(seconds: f64, name: &str) -> PyResult<Duration> {
    let wrong = |_| PyValueError::new_err(not_seconds(seconds, name));
    Duration::try_from_secs_f64(seconds).map_err(wrong)
}

fn not_seconds(value: f64, name: &str) -> String {
    format!("`{name}` is {value}; give seconds, from zero up")
}

fn failed(error: hawser::Error) -> PyErr {
    match error {
        hawser::Error::Invalid(_) => ConfigError::new_err(error.to_string()),
        hawser::Error::Stopped => Closed::new_err(error.to_string()),
        _ => Error::new_err(error.to_string()),
    }
}

fn not_sent(error: hawser::SendError) -> PyErr {
    let reason = error.to_string();
    match error {
        hawser::SendError::NoEpoch => NoEpoch::new_err(reason),
        hawser::SendError::Refused => StreamRefused::new_err(reason),
        hawser::SendError::TooLong => TooLong::new_err(reason),
        hawser::SendError::TooFast => TooFast::new_err(reason),
        hawser::SendError::Closed => Closed::new_err(reason),
        _ => SendError::new_err(reason),
    }
}
