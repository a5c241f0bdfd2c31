//! The ports that the kernel hands out by itself.

use std::fs::File;
use std::io::{self, Read};
use std::ops::RangeInclusive;

/// Linux's default of `net.ipv4.ip_local_port_range`.
const USUAL_PORTS: RangeInclusive<u16> = 32_768..=60_999;

pub struct KernelsPorts {
    range: RangeInclusive<u16>,
    reserved: Vec<RangeInclusive<u16>>,
}

impl KernelsPorts {
    pub fn read() -> Self {
        let read = |name| setting(name).unwrap_or_default();
        // Such as "32768 60999", "40000-40100" or "40000".
        let range = |text: &str| {
            let ends =
                || text.split([' ', '\t', '\n', '-']).filter_map(|it| it.parse::<u16>().ok());
            Some(ends().min()?..=ends().max()?)
        };
        Self {
            range: range(&read("ip_local_port_range")).unwrap_or(USUAL_PORTS),
            reserved: read("ip_local_reserved_ports").split(',').filter_map(range).collect(),
        }
    }

    pub fn is_reserved(&self, port: u16) -> bool {
        self.reserved.iter().any(|range| range.contains(&port))
    }

    /// Counts round the range, whether its ports are reserved or not.
    pub fn nth(&self, index: u32) -> u16 {
        self.range.start() + (index as usize % self.range.len()) as u16
    }

    /// Those that are not reserved, in order.
    pub fn all(&self) -> Vec<u16> {
        self.range.clone().filter(|&port| !self.is_reserved(port)).collect()
    }
}

/// The kernel gives a list only to the first read of its file, so that read must have room for all.
fn setting(name: &str) -> io::Result<String> {
    let mut bytes = vec![0; 256];
    loop {
        let len = File::open(format!("/proc/sys/net/ipv4/{name}"))?.read(&mut bytes)?;
        if len < bytes.len() {
            return Ok(String::from_utf8_lossy(&bytes[..len]).into());
        }
        bytes.resize(8 * len, 0);
    }
}
