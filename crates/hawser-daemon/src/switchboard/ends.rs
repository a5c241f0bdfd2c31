//! The switched streams of one crane or one desk, and how they are joined to those of another.

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser::config::{Rtp, StreamSettings};

use super::NOBODY;
use super::queue::Queue;
use super::source::Source;

#[derive(Default)]
pub(super) struct Ends {
    /// The origin of the epochs that carry its messages on.
    pub number: u16,
    /// The board's id for its connection. A reload may begin a new one while the old one's streams are still closing.
    pub connection: u64,
    pub sources: BTreeMap<String, Arc<Source>>,
    pub outputs: BTreeMap<String, Output>,
    /// A crane's outputs that are closing. It may deliver a former desk's messages of them until they have gone.
    pub closing: Vec<Arc<Queue>>,
    /// The desk that a crane [obeys](Self::obey).
    driver: Option<u16>,
}

pub(super) struct Output {
    pub queue: Arc<Queue>,
    /// An empty message in it asks a camera for a keyframe.
    is_rtcp: bool,
    /// A desk that only watches gets nothing in it.
    is_for_driver: bool,
    from: Option<Arc<Source>>,
    /// A reload has closed its stream, and its queue waits for the next of that name.
    pub is_vacant: bool,
}

impl Ends {
    pub fn is_empty(&self) -> bool {
        self.sources.is_empty() && self.outputs.is_empty()
    }

    /// Those of its streams, in both directions.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.sources.keys().chain(self.outputs.keys())
    }

    /// For a crane: whether its desks can get anything of it at this host.
    pub fn is_heard(&self) -> bool {
        match self.sources.is_empty() {
            true => self.queues().any(Queue::is_open),
            false => self.sources.values().any(|it| it.is_heard()),
        }
    }

    pub fn has_answered(&self) -> bool {
        self.closing.is_empty() && self.queues().all(Queue::is_answered)
    }

    /// An output that has a source, but whose deadline the peer refuses.
    pub fn too_short_output(&self) -> Option<String> {
        let mut plugged = self.outputs.iter().filter(|it| it.1.from.is_some());
        plugged.find(|it| it.1.queue.is_deadline_too_short()).map(|it| it.0.clone())
    }

    /// Stops all that goes to it, and leaves its epochs as they are.
    pub fn unplug(&mut self) {
        self.driver = None;
        self.outputs.values_mut().for_each(Output::unplug);
        self.sources.values().for_each(|it| it.set_controller(None));
    }

    /// The same, with new epochs.
    pub fn renew(&mut self, origin: u16) {
        self.unplug();
        let is_news = |it: &&Queue| origin != NOBODY || it.origin() != NOBODY;
        self.queues().filter(is_news).for_each(|it| it.renew(origin));
    }

    /// Stops all that goes to it, and ends its epochs after what they have been given.
    pub fn run_out(&mut self) {
        self.unplug();
        self.queues().for_each(|it| it.end(NOBODY, false));
    }

    /// For a crane whose epochs are this desk's already: gives it those that the desk begins for it from now on.
    pub fn obey(&mut self, desk: &Self) {
        self.unplug();
        desk.sources.values().for_each(|it| it.reserve(self.number));
        self.driver = Some(desk.number);
        self.join_driver(desk);
    }

    /// Joins the streams that are not joined yet, if it obeys this desk. A reload can bring new ones to either.
    pub fn join_driver(&mut self, desk: &Self) {
        if self.driver != Some(desk.number) {
            return;
        }
        desk.sources.values().filter(|it| !it.is_reserved()).for_each(|it| it.reserve(self.number));
        for (name, source) in &self.sources {
            source.set_controller(desk.outputs.get(name).map(|it| it.queue.clone()));
        }
        for (name, output) in &mut self.outputs {
            if let Some(source) = desk.sources.get(name).filter(|it| !output.is_from(it)) {
                if output.queue.origin() != desk.number {
                    output.queue.renew(desk.number);
                }
                output.plug(source);
            }
        }
    }

    /// For a desk: gives it those of the crane's streams that it does not have yet, in new epochs. Unless it `drives`, it
    /// loses those that are only for the driver. It `has_driven` if it may just have had them directly.
    pub fn watch(&mut self, crane: &Self, drives: bool, has_driven: bool) {
        for (name, output) in &mut self.outputs {
            if output.is_for_driver && !drives {
                output.unplug();
                if output.queue.origin() != NOBODY {
                    output.queue.renew(NOBODY);
                }
                continue;
            }
            if let Some(source) = crane.sources.get(name).filter(|it| !output.is_from(it)) {
                let is_reloaded = output.from.is_some();
                output.unplug();
                match is_reloaded {
                    true => output.queue.end(crane.number, false),
                    false => output.queue.join(crane.number, source.is_heard(), has_driven),
                }
                output.plug(source);
            }
        }
    }

    pub fn drop_vacant(&mut self) {
        self.outputs.retain(|_, it| !it.is_vacant);
    }

    pub fn ask_for_keyframes(&self) {
        let cameras = self.outputs.values().filter(|it| it.is_rtcp);
        cameras.for_each(|it| it.queue.ask_for_keyframe());
    }

    fn queues(&self) -> impl Iterator<Item = &Queue> {
        self.outputs.values().map(|it| &*it.queue)
    }
}

impl Output {
    pub fn new(queue: Arc<Queue>, stream: &StreamSettings) -> Self {
        let (is_rtcp, is_for_driver) =
            (stream.rtp == Some(Rtp::Control), stream.desk_tunnel.is_some());
        Self { queue, is_rtcp, is_for_driver, from: None, is_vacant: false }
    }

    fn is_from(&self, source: &Arc<Source>) -> bool {
        self.from.as_ref().is_some_and(|it| Arc::ptr_eq(it, source))
    }

    fn plug(&mut self, source: &Arc<Source>) {
        self.unplug();
        self.from.insert(source.clone()).plug(&self.queue);
    }

    fn unplug(&mut self) {
        self.from.take().into_iter().for_each(|source| source.unplug(&self.queue));
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.unplug();
    }
}
