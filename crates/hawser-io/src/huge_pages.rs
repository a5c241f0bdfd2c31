//! Moves the heap onto huge pages, as far as it fills them.
//!
//! A worker wakes with a cold TLB, and a miss there costs more than one in the cache, above all in a virtual machine.
//! To ask for huge pages beforehand would give every thread's heap at least one, and make a worker wait while the kernel
//! compacts memory. `journal/decisions/huge-pages.md` has the measurements.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;

const SETTINGS: &str = "/sys/kernel/mm/transparent_hugepage";
/// Linux has it from 6.1 on. Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;
/// A larger one would stop the workers for too long while it is copied.
const HUGE_PAGE: usize = 2 << 20;
/// A range is moved once no more than one in so many of its pages is unused.
const UNUSED_PARTS: usize = 4;

/// What is known of this process's memory.
pub struct HugePages {
    /// The resident pages at the last search.
    resident: usize,
    /// The starts of the ranges that have been moved.
    moved: BTreeSet<usize>,
}

impl HugePages {
    /// `None` if this host has no such pages, or its operator has turned them off.
    pub fn new() -> Option<Self> {
        let setting = |name| fs::read_to_string(format!("{SETTINGS}/{name}")).ok();
        let is_allowed = !setting("enabled")?.contains("[never]")
            && setting("hpage_pmd_size")?.trim().parse() == Ok(HUGE_PAGE);
        is_allowed.then_some(Self { resident: 0, moved: BTreeSet::new() })
    }

    /// Moves what has filled up since the last call. That may take long, so no worker should call it. A thread that uses
    /// a range waits only while that one is copied.
    pub fn collapse(&mut self) {
        let pages = HUGE_PAGE / rustix::param::page_size();
        let Some(resident) = resident_pages() else { return };
        if resident.abs_diff(self.resident) < pages / UNUSED_PARTS / 2 {
            return;
        }
        self.resident = resident;
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let mut states = vec![0; pages];
        for Range { start, end } in maps.lines().filter_map(anonymous_range) {
            for start in (start.div_ceil(HUGE_PAGE)..end / HUGE_PAGE).map(|it| it * HUGE_PAGE) {
                let address = std::ptr::without_provenance_mut(start);
                // SAFETY: `states` has a byte for each page. Neither call changes what any address holds, and both fail
                // if the range has been unmapped since.
                let is_moved = unsafe {
                    !self.moved.contains(&start)
                        && libc::mincore(address, HUGE_PAGE, states.as_mut_ptr()) == 0
                        && states.iter().filter(|&it| it & 1 == 0).count() <= pages / UNUSED_PARTS
                        && libc::madvise(address, HUGE_PAGE, MADV_COLLAPSE) == 0
                };
                self.moved.extend(is_moved.then_some(start));
            }
        }
    }
}

fn resident_pages() -> Option<usize> {
    fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()
}

/// The addresses in a line of `/proc/self/maps`, if that is private memory with no file.
fn anonymous_range(line: &str) -> Option<Range<usize>> {
    let mut fields = line.split_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    let address = |it| usize::from_str_radix(it, 16).ok();
    (fields.next()? == "rw-p" && fields.nth(2)? == "0").then_some(address(start)?..address(end)?)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn only_a_range_that_is_nearly_full_is_moved_and_it_keeps_its_bytes() {
        let mut memory = vec![0_u8; 40 * HUGE_PAGE];
        let skipped = memory.as_ptr().align_offset(HUGE_PAGE);
        let (full, sparse) = memory[skipped..][..2 * HUGE_PAGE].split_at_mut(HUGE_PAGE);
        full.fill(7);
        sparse[..HUGE_PAGE / 2].fill(9);
        let starts = black_box([&*full, &*sparse]).map(|it| it.as_ptr().addr());
        let always = fs::read_to_string(format!("{SETTINGS}/enabled")).unwrap_or_default();
        let Some(mut pages) = HugePages::new().filter(|_| !always.contains("[always]")) else {
            return;
        };
        pages.collapse();
        assert!(!pages.moved.contains(&starts[1]));
        // The kernel may be too old, or have no huge page free.
        // SAFETY: as in `collapse`.
        let can = unsafe { libc::madvise(sparse.as_mut_ptr().cast(), HUGE_PAGE, MADV_COLLAPSE) };
        let is_moved = |_| {
            pages.resident = 0;
            pages.collapse();
            pages.moved.contains(&starts[0])
        };
        assert!(can != 0 || (0..100).any(is_moved));
        assert!(black_box(full).iter().all(|&it| it == 7));
    }
}
