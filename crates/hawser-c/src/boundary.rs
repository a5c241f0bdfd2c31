//! What every call goes through: pointers are checked on the way in, and errors and panics become
//! a status on the way out.

use std::any::Any;
use std::borrow::Cow;
use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int};
use std::fmt::Display;
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::str::FromStr;
use std::time::Duration;
use std::{ptr, slice};

use hawser::{RecvError, SendError};

use self::hawser_status::*;
use crate::HAWSER_NAME_SIZE;

/// How a call went. After any but HAWSER_OK and HAWSER_EMPTY, `hawser_error` has the reason in words.
/// Later versions may add failures.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum hawser_status {
    /// It worked.
    HAWSER_OK = 0,
    /// No event came in the time given.
    HAWSER_EMPTY = 1,
    /// The receiver has not answered, so nothing can be sent yet.
    HAWSER_NO_EPOCH = 2,
    /// The message is longer than HAWSER_MAX_MESSAGE.
    HAWSER_TOO_LONG = 3,
    /// The endpoint's thread has not kept up with the sends.
    HAWSER_TOO_FAST = 4,
    /// The stream has ended for good.
    HAWSER_CLOSED = 5,
    /// A setting is wrong, there is no such peer or stream, or the system refused something.
    HAWSER_FAILED = 6,
    /// A pointer is null, a string is not UTF-8, or a structure's `size` is wrong.
    HAWSER_INVALID = 7,
    /// Hawser has a bug. Free the handle; nothing else can be asked of it.
    HAWSER_PANICKED = 8,
    /// The peer has no receive stream of this name, so nothing can be sent yet.
    HAWSER_REFUSED = 9,
}

/// A status other than `HAWSER_OK`, and its reason.
pub(crate) struct Failure(hawser_status, Cow<'static, str>);

pub(crate) type Result<T> = std::result::Result<T, Failure>;

thread_local!(static REASON: RefCell<CString> = RefCell::default());

/// Why this thread's last failed call failed. The string lasts until another of its calls fails.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_error() -> *const c_char {
    REASON.try_with(|reason| reason.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// Runs a call's body, so that nothing unwinds into C.
pub(crate) fn guard(body: impl FnOnce() -> Result<()>) -> hawser_status {
    match catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|panic| Err(panicked(&*panic))) {
        Ok(()) => HAWSER_OK,
        Err(Failure(HAWSER_EMPTY, _)) => HAWSER_EMPTY,
        Err(Failure(status, reason)) => {
            // This fails only in a thread's last moments, as from a C++ destructor.
            REASON.try_with(|last| last.replace(c_string(&reason))).ok();
            status
        }
    }
}

/// Makes a handle and writes it to `place`, which is left null on failure.
pub(crate) fn create<T>(
    place: Result<&mut MaybeUninit<*mut T>>,
    make: impl FnOnce() -> Result<T>,
) -> hawser_status {
    guard(|| {
        let place = place?.write(ptr::null_mut());
        *place = Box::into_raw(Box::new(make()?));
        Ok(())
    })
}

pub(crate) fn free<T>(handle: T) {
    guard(move || {
        drop(handle);
        Ok(())
    });
}

pub(crate) fn given<T>(argument: Option<T>, name: &str) -> Result<T> {
    argument.ok_or_else(|| invalid(format!("`{name}` is null")))
}

/// # Safety
/// `pointer` is null, or may be written for `'a`.
pub(crate) unsafe fn place<'a, T>(pointer: *mut T, name: &str) -> Result<&'a mut MaybeUninit<T>> {
    // SAFETY: it may be written, and nothing is assumed of what it holds.
    given(unsafe { pointer.cast::<MaybeUninit<T>>().as_mut() }, name)
}

/// # Safety
/// `pointer` is null, or a C string that lasts for `'a`.
pub(crate) unsafe fn text<'a>(pointer: *const c_char, name: &str) -> Result<&'a str> {
    // SAFETY: it is not null, so it is a string.
    let text = given((!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }), name)?;
    text.to_str().map_err(|_| invalid(format!("`{name}` is not UTF-8")))
}

/// # Safety
/// `pointer` is null, or has `len` elements that last for `'a`.
pub(crate) unsafe fn array<'a, T>(pointer: *const T, len: usize, name: &str) -> Result<&'a [T]> {
    if len == 0 {
        return Ok(&[]);
    }
    // SAFETY: it is not null, so it has `len` elements.
    given((!pointer.is_null()).then(|| unsafe { slice::from_raw_parts(pointer, len) }), name)
}

/// A timeout as `poll` takes it: a negative one never ends.
pub(crate) fn timeout(millis: c_int) -> Duration {
    millis.try_into().map_or(Duration::MAX, Duration::from_millis)
}

pub(crate) fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// A value that is written as in a file. No error quotes a key or a token.
///
/// # Safety
/// `pointer` is null, or a C string.
pub(crate) unsafe fn parse<T: FromStr<Err: Display>>(
    pointer: *const c_char,
    name: &str,
) -> Result<T> {
    // SAFETY: as the caller says.
    unsafe { text(pointer, name) }?.parse().map_err(|why| failed(format!("{name}: {why}")))
}

/// Writes a C string, cut to fit.
///
/// # Safety
/// `pointer` is null, or `size` bytes may be written there.
pub(crate) unsafe fn write_text(
    text: &str,
    pointer: *mut c_char,
    size: usize,
    name: &str,
) -> Result<()> {
    given(Some(()).filter(|()| !pointer.is_null()), name)?;
    let Some(room) = size.checked_sub(1) else { return Ok(()) };
    let len = text.floor_char_boundary(room);
    // SAFETY: `len` is less than `size`.
    unsafe {
        ptr::copy_nonoverlapping(text.as_ptr().cast(), pointer, len);
        pointer.add(len).write(0);
    }
    Ok(())
}

/// A name has at most 64 bytes, so it always fits.
pub(crate) fn name(name: &str) -> [c_char; HAWSER_NAME_SIZE] {
    let mut field = [0; HAWSER_NAME_SIZE];
    field[..HAWSER_NAME_SIZE - 1].iter_mut().zip(name.bytes()).for_each(|(to, it)| *to = it as _);
    field
}

pub(crate) fn invalid(reason: String) -> Failure {
    Failure(HAWSER_INVALID, reason.into())
}

pub(crate) fn c_string(text: &str) -> CString {
    CString::new(text.replace('\0', "")).unwrap_or_default()
}

pub(crate) fn failed(error: impl ToString) -> Failure {
    Failure(HAWSER_FAILED, error.to_string().into())
}

fn panicked(panic: &dyn Any) -> Failure {
    let owned = panic.downcast_ref::<String>().map(String::as_str);
    let message = owned.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
    Failure(HAWSER_PANICKED, format!("a bug in Hawser: {message}").into())
}

impl From<SendError> for Failure {
    fn from(error: SendError) -> Self {
        let status = match error {
            SendError::NoEpoch => HAWSER_NO_EPOCH,
            SendError::TooLong => HAWSER_TOO_LONG,
            SendError::TooFast => HAWSER_TOO_FAST,
            SendError::Closed => HAWSER_CLOSED,
            SendError::Refused => HAWSER_REFUSED,
            _ => HAWSER_FAILED,
        };
        Self(status, error.to_string().into())
    }
}

impl From<RecvError> for Failure {
    fn from(error: RecvError) -> Self {
        match error {
            RecvError::Empty => Self(HAWSER_EMPTY, "".into()),
            RecvError::Closed => Self(HAWSER_CLOSED, error.to_string().into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_a_status_with_its_message() {
        assert_eq!(guard(|| panic!("number {} slipped", 3 + 4)), HAWSER_PANICKED);
        assert_eq!(REASON.take().to_str(), Ok("a bug in Hawser: number 7 slipped"));
    }
}
