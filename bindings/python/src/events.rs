//! Takes events, as the name and the fields of a class of `python/hawser/_events.py`.

use std::ops::Range;
use std::os::fd::AsRawFd;

use hawser::{Epoch, Event, Events, Message, Receiver, RecvError, Stream, TargetRate};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyRange};

use crate::{Closed, fields};

type Described<'py> = (&'static str, Bound<'py, PyDict>);

#[pyclass]
pub struct Queue {
    source: Option<Source>,
    /// Python has a copy of the last message. Dropping this one reads the clock the second time.
    last: Option<Message>,
}

enum Source {
    One(Receiver),
    Many(Events),
}

impl Queue {
    pub fn of_one(receiver: Receiver) -> Self {
        Self { source: Some(Source::One(receiver)), last: None }
    }

    pub fn of_many(events: Events) -> Self {
        Self { source: Some(Source::Many(events)), last: None }
    }

    fn source(&mut self) -> PyResult<&mut Source> {
        self.source.as_mut().ok_or_else(|| Closed::new_err("the receiver is closed"))
    }
}

#[pymethods]
impl Queue {
    fn try_recv<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Described<'py>>> {
        self.release();
        loop {
            let next = match self.source()? {
                Source::One(it) => it.try_recv().map(|event| (it.stream().clone(), event)),
                Source::Many(it) => it.try_recv(),
            };
            let (stream, event) = match next {
                Ok(next) => next,
                Err(RecvError::Empty) => return Ok(None),
                Err(error) => return Err(Closed::new_err(error.to_string())),
            };
            let described = describe(py, &stream, &event)?;
            if let Event::Message(message) = event {
                self.last = Some(message);
            }
            if described.is_some() {
                return Ok(described);
            }
        }
    }

    fn checked(&mut self, epoch: u64) -> PyResult<u64> {
        Ok(match self.source()? {
            Source::One(receiver) => receiver.stream().checked(Epoch(epoch)),
            Source::Many(events) => events.checked(Epoch(epoch)),
        })
    }

    fn release(&mut self) {
        self.last = None;
    }

    fn fileno(&mut self) -> PyResult<i32> {
        let descriptor = match self.source()? {
            Source::One(receiver) => receiver.descriptor(),
            Source::Many(events) => events.descriptor(),
        };
        Ok(descriptor?.as_raw_fd())
    }

    fn close(&mut self) {
        (self.last, self.source) = (None, None);
    }
}

/// There is none for a kind that the package does not know yet.
fn describe<'py>(
    py: Python<'py>,
    stream: &Stream,
    event: &Event,
) -> PyResult<Option<Described<'py>>> {
    let range = |it: &Range<u64>| py.get_type::<PyRange>().call1((it.start, it.end));
    let (kind, fields) = match event {
        Event::Message(message) => {
            let fields = fields! {
                py, data = PyBytes::new(py, message), epoch = message.epoch().0, seq = message.seq(),
                age = message.age().as_secs_f64(), valid_until_ns = message.valid_until_nanos(),
                _expiry = message.expiry().to_bits(),
            };
            ("Message", fields)
        }
        Event::Lost(numbers) => ("Lost", fields!(py, numbers = range(numbers)?)),
        Event::LostAmong { among, count, .. } => {
            ("LostAmong", fields!(py, among = range(among)?, count = count))
        }
        Event::Late { epoch, numbers, .. } => {
            ("Late", fields!(py, epoch = epoch.0, numbers = range(numbers)?))
        }
        Event::LostAfterEnd { epoch, numbers, .. } => {
            ("LostAfterEnd", fields!(py, epoch = epoch.0, numbers = range(numbers)?))
        }
        Event::Shed { among, count, .. } => {
            ("Shed", fields!(py, among = range(among)?, count = count))
        }
        Event::TargetRate(target) => ("TargetRate", describe_target(py, target)?),
        Event::NewEpoch(epoch) => ("NewEpoch", fields!(py, epoch = epoch.0)),
        Event::EpochEnded { epoch, next, confirmed, clean, .. } => (
            "EpochEnded",
            fields!(py, epoch = epoch.0, next = next, confirmed = confirmed, clean = clean),
        ),
        Event::Refused => ("Refused", fields!(py)),
        Event::LinkDown => ("LinkDown", fields!(py)),
        Event::LinkUp => ("LinkUp", fields!(py)),
        Event::Controller { console, is_this_end, .. } => {
            ("Controller", fields!(py, console = console, is_this_end = is_this_end))
        }
        Event::Alarm(it) => {
            ("Alarm", fields!(py, name = it.name(), path = it.path(), text = it.to_string()))
        }
        Event::Skipped(count) => ("Skipped", fields!(py, count = count)),
        Event::Closed => ("StreamClosed", fields!(py)),
        _ => return Ok(None),
    };
    fields.set_item("peer", stream.peer().name())?;
    fields.set_item("stream", stream.name())?;
    Ok(Some((kind, fields)))
}

fn describe_target<'py>(py: Python<'py>, it: &TargetRate) -> PyResult<Bound<'py, PyDict>> {
    Ok(fields! {
        py, bits_per_second = it.bits_per_second, survives_a_cut = it.survives_a_cut, missed = it.missed,
        largest_burst = it.largest_burst,
    })
}
