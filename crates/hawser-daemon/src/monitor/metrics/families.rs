//! One scrape's samples, as a collector of `prometheus-client`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use hawser_proto::Delays;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

pub type Labels = Vec<(&'static str, Arc<String>)>;

/// Each family, by its prefix and the rest of its name. As the conventions have it, a name that ends in `_total` is a
/// counter's.
#[derive(Debug, Default)]
pub struct Families(BTreeMap<[&'static str; 2], Family>);

#[derive(Debug)]
struct Family {
    help: String,
    samples: Vec<(Labels, Value)>,
}

#[derive(Debug)]
pub enum Value {
    Count(u64),
    Real(f64),
    Histogram(Box<Delays>),
}

impl Families {
    pub fn add(&mut self, name: [&'static str; 2], help: &str, labels: Labels, value: Value) {
        let new = || Family { help: help.to_owned(), samples: Vec::new() };
        self.0.entry(name).or_insert_with(new).samples.push((labels, value));
    }

    pub fn into_text(self) -> String {
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self));
        prometheus_text::encode(&mut text, &registry).expect("a string grows");
        text
    }
}

impl Collector for Families {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for (name, Family { help, samples }) in &self.0 {
            let name = name.concat();
            let counter = name.strip_suffix("_total");
            let kind = match samples[0].1 {
                Value::Histogram(_) => MetricType::Histogram,
                _ if counter.is_some() => MetricType::Counter,
                _ => MetricType::Gauge,
            };
            let mut family =
                encoder.encode_descriptor(counter.unwrap_or(&name), help, None, kind)?;
            for (labels, value) in samples {
                let mut series = family.encode_family(labels)?;
                match (value, counter) {
                    (Value::Count(it), Some(_)) => {
                        series.encode_counter::<NoLabelSet, _, u64>(it, None)
                    }
                    (Value::Real(it), Some(_)) => {
                        series.encode_counter::<NoLabelSet, _, u64>(it, None)
                    }
                    (Value::Count(it), None) => series.encode_gauge(it),
                    (Value::Real(it), None) => series.encode_gauge(it),
                    (Value::Histogram(delays), _) => {
                        let buckets = Vec::from_iter(delays.buckets().map(|(bound, count)| {
                            (bound.map_or(f64::INFINITY, |it| it.as_micros() as f64 / 1e6), count)
                        }));
                        let (sum, count) =
                            (delays.total_seconds(), buckets.iter().map(|it| it.1).sum());
                        series.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
                    }
                }?;
            }
        }
        Ok(())
    }
}

impl From<u64> for Value {
    fn from(count: u64) -> Self {
        Self::Count(count)
    }
}

impl From<usize> for Value {
    fn from(count: usize) -> Self {
        Self::Count(count as u64)
    }
}

impl From<f64> for Value {
    fn from(real: f64) -> Self {
        Self::Real(real)
    }
}
