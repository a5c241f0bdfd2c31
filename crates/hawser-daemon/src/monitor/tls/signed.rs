//! Who has signed a certificate or a list. webpki tells that only of a whole chain. RFC 5280 has the formats.

use std::time::Duration;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{
    CertificateDer, SignatureVerificationAlgorithm, SubjectPublicKeyInfoDer, UnixTime,
};
use webpki::RawPublicKeyEntity;

use super::extensions::Extensions;

/// One of any version, since an authority's may be of the first.
#[derive(Clone)]
pub struct Certificate {
    pub whole: CertificateDer<'static>,
    pub serial: Vec<u8>,
    pub issuer: Name,
    pub subject: Name,
    pub not_before: UnixTime,
    not_after: UnixTime,
    /// Its SubjectPublicKeyInfo.
    pub key: Vec<u8>,
    pub extensions: Extensions,
}

/// A distinguished name, with no regard to types of string, case or runs of spaces (RFC 5280, 7.1).
#[derive(Clone, PartialEq, Eq)]
pub struct Name(Vec<Vec<u8>>);

#[cfg(test)]
thread_local! {
    /// The signatures that this thread has checked.
    pub static CHECKS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// A value in DER.
pub struct Value<'a> {
    pub whole: &'a [u8],
    pub contents: &'a [u8],
}

impl Certificate {
    pub fn parse(whole: &CertificateDer<'_>) -> Option<Self> {
        const VERSION_TAG: u8 = 0xa0;
        const EXTENSIONS_TAG: u8 = 0xa3;
        let mut own =
            fields(fields(whole).next()?.whole).skip_while(|it| it.whole[0] == VERSION_TAG);
        // An algorithm comes before the issuer.
        let (serial, issuer, mut dates) = (own.next()?, own.nth(1)?, fields(own.next()?.whole));
        Some(Self {
            whole: whole.clone().into_owned(),
            serial: serial.contents.into(),
            issuer: Name::new(issuer.contents),
            subject: Name::new(own.next()?.contents),
            not_before: dates.next()?.time()?,
            not_after: dates.next()?.time()?,
            key: own.next()?.whole.into(),
            extensions: Extensions::parse(
                own.find(|it| it.whole[0] == EXTENSIONS_TAG).map_or(&[], |it| it.contents),
            )?,
        })
    }

    /// The names decide if the signature is of an unknown kind, as an old root's is.
    pub fn is_issued_by(&self, other: &Self) -> bool {
        self.issuer == other.subject
            && (algorithms_of(&self.whole).next().is_none()
                || is_signed_by(&self.whole, &other.key))
    }

    pub fn check_dates(&self, time: UnixTime) -> Result<(), webpki::Error> {
        let Self { not_before, not_after, .. } = *self;
        match time {
            _ if time < not_before => Err(webpki::Error::CertNotValidYet { time, not_before }),
            _ if time > not_after => Err(webpki::Error::CertExpired { time, not_after }),
            _ => Ok(()),
        }
    }
}

impl Name {
    /// From the contents of its sequence.
    pub fn new(contents: &[u8]) -> Self {
        let attributes = values(contents).flat_map(|set| values(set.contents));
        let fold = |attribute: Value<'_>| {
            let mut parts = values(attribute.contents);
            let (kind, text) = (parts.next()?, parts.next()?);
            // A wide string has zeros between its letters.
            let text = text.contents.iter().filter(|&&it| it != 0).map(u8::to_ascii_lowercase);
            let text = Vec::from_iter(text);
            let words = Vec::from_iter(text.split(|&it| it == b' ').filter(|it| !it.is_empty()));
            Some([kind.whole, &words.join(&b' ')].concat())
        };
        Self(attributes.filter_map(fold).collect())
    }
}

/// When a list was made.
pub fn date_of_list(whole: &[u8]) -> Option<UnixTime> {
    const TIME_TAGS: [u8; 2] = [0x17, 0x18];
    fields(fields(whole).next()?.whole).find(|it| TIME_TAGS.contains(&it.whole[0]))?.time()
}

pub fn algorithms() -> &'static [&'static dyn SignatureVerificationAlgorithm] {
    default_provider().signature_verification_algorithms.all
}

/// Those that a certificate or a list names for its signature: one for each kind of key.
fn algorithms_of(
    whole: &[u8],
) -> impl Iterator<Item = &'static dyn SignatureVerificationAlgorithm> {
    let named = fields(whole).nth(1).map(|it| it.contents);
    algorithms().iter().copied().filter(move |it| Some(it.signature_alg_id().as_ref()) == named)
}

/// Whether a certificate or a list has the signature of this [key](Certificate::key).
pub fn is_signed_by(whole: &[u8], key: &[u8]) -> bool {
    let (mut fields, key) = (fields(whole), SubjectPublicKeyInfoDer::from(key));
    let (Some(signed), Some(Value { contents: [0, signature @ ..], .. }), Ok(key)) =
        (fields.next(), fields.nth(1), RawPublicKeyEntity::try_from(&key))
    else {
        return false;
    };
    #[cfg(test)]
    CHECKS.set(CHECKS.get() + 1);
    algorithms_of(whole).any(|it| key.verify_signature(it, signed.whole, signature).is_ok())
}

/// Those of a sequence.
pub fn fields(sequence: &[u8]) -> impl Iterator<Item = Value<'_>> {
    values(Value::first_of(sequence).map_or(&[][..], |it| it.contents))
}

/// Up to the first that is damaged.
pub fn values(mut rest: &[u8]) -> impl Iterator<Item = Value<'_>> {
    std::iter::from_fn(move || Value::first_of(rest).inspect(|it| rest = &rest[it.whole.len()..]))
}

impl<'a> Value<'a> {
    fn first_of(bytes: &'a [u8]) -> Option<Self> {
        let (start, length) = match usize::from(*bytes.get(1)?) {
            length @ ..=0x7f => (2, length),
            long @ 0x81..=0x84 => {
                let digits = bytes.get(2..2 + long - 0x80)?;
                (2 + digits.len(), digits.iter().fold(0, |sum, &it| sum << 8 | usize::from(it)))
            }
            _ => return None,
        };
        let whole = bytes.get(..length.checked_add(start)?)?;
        Some(Self { whole, contents: &whole[start..] })
    }

    /// A UTCTime or a GeneralizedTime.
    fn time(&self) -> Option<UnixTime> {
        const UTC_TIME_TAG: u8 = 0x17;
        let text = str::from_utf8(self.contents).ok()?;
        let century = match self.whole[0] {
            UTC_TIME_TAG if text < "50" => "20",
            UTC_TIME_TAG => "19",
            _ => "",
        };
        let text = format!("{century}{text}");
        let time = jiff::civil::DateTime::strptime("%Y%m%d%H%M%SZ", text).ok()?;
        let since = time.duration_since(jiff::civil::date(1970, 1, 1).into());
        Some(UnixTime::since_unix_epoch(Duration::try_from(since).unwrap_or_default()))
    }
}
