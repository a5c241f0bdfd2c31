//! Switches for an ablation: `OFF=a,b` switches rules off, and `OFF=c=1.5` sets a number.
#![allow(missing_docs)]

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, OnceLock};

pub struct Knob(&'static str, OnceLock<Option<f64>>, AtomicBool);
static ALL: Mutex<Vec<&'static Knob>> = Mutex::new(Vec::new());
static SHADOW: LazyLock<bool> = LazyLock::new(|| std::env::var("SHADOW").is_ok());
thread_local!(static TRIED: Cell<&'static str> = const { Cell::new("") });

impl Knob {
    pub const fn new(name: &'static str) -> Self {
        Self(name, OnceLock::new(), AtomicBool::new(false))
    }

    pub fn value(&'static self) -> Option<f64> {
        *self.1.get_or_init(|| {
            ALL.lock().unwrap().push(self);
            let all = std::env::var("OFF").unwrap_or_default();
            let mut pairs = all.split(',').map(|it| it.split_once('=').unwrap_or((it, "0")));
            pairs.find(|it| it.0 == self.0).map(|it| it.1.parse().unwrap())
        })
    }

    pub fn choose<T: PartialEq>(&'static self, with: T, without: T) -> T {
        if with != without && !self.0.starts_with("p.") {
            self.2.store(true, Relaxed);
        }
        if self.value().is_some() || (*SHADOW && TRIED.get() == self.0) { without } else { with }
    }
}

/// Notes which of the planner's rules change the result.
pub fn shadow<T: PartialEq>(plan: impl Fn() -> T) -> T {
    let result = plan();
    if *SHADOW {
        let all = ALL.lock().unwrap().clone();
        for knob in all.iter().filter(|it| it.0.starts_with("p.") && !it.2.load(Relaxed)) {
            TRIED.set(knob.0);
            knob.2.store(plan() != result, Relaxed);
        }
        TRIED.set("");
    }
    result
}

pub fn hits() -> Vec<&'static str> {
    ALL.lock().unwrap().iter().filter(|it| it.2.load(Relaxed)).map(|it| it.0).collect()
}

#[macro_export]
macro_rules! k {
    ($name:literal) => {
        $crate::k!($name, true, false)
    };
    ($name:literal = $value:expr) => {{
        static K: $crate::knob::Knob = $crate::knob::Knob::new($name);
        K.value().unwrap_or($value)
    }};
    ($name:literal, $with:expr) => {
        $crate::k!($name, $with, false)
    };
    ($name:literal, $with:expr, $without:expr) => {{
        static K: $crate::knob::Knob = $crate::knob::Knob::new($name);
        K.choose($with, $without)
    }};
}
