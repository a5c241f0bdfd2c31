//! Who has signed a certificate or a list. webpki tells that only of a whole chain. RFC 5280 has the formats.

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{SignatureVerificationAlgorithm, SubjectPublicKeyInfoDer};
use webpki::RawPublicKeyEntity;

/// One of any version, since an authority's may be of the first.
pub struct Certificate<'a> {
    pub whole: &'a [u8],
    pub serial: &'a [u8],
    pub issuer: &'a [u8],
    pub subject: &'a [u8],
    /// Its SubjectPublicKeyInfo.
    pub key: &'a [u8],
}

/// A value in DER.
struct Value<'a> {
    whole: &'a [u8],
    contents: &'a [u8],
}

impl<'a> Certificate<'a> {
    pub fn parse(whole: &'a [u8]) -> Option<Self> {
        const VERSION_TAG: u8 = 0xa0;
        let mut fields =
            fields(fields(whole).next()?.whole).skip_while(|it| it.whole[0] == VERSION_TAG);
        // An algorithm comes before the issuer, and the dates before the subject.
        let [serial, issuer, subject] =
            [fields.next()?, fields.nth(1)?, fields.nth(1)?].map(|it| it.contents);
        Some(Self { whole, serial, issuer, subject, key: fields.next()?.whole })
    }
}

pub fn algorithms() -> &'static [&'static dyn SignatureVerificationAlgorithm] {
    default_provider().signature_verification_algorithms.all
}

/// Whether a certificate or a list has the signature of this [key](Certificate::key).
pub fn is_signed_by(whole: &[u8], key: &[u8]) -> bool {
    let (mut fields, key) = (fields(whole), SubjectPublicKeyInfoDer::from(key));
    let (Some(signed), Some(Value { contents: [0, signature @ ..], .. }), Ok(key)) =
        (fields.next(), fields.nth(1), RawPublicKeyEntity::try_from(&key))
    else {
        return false;
    };
    algorithms().iter().any(|&it| key.verify_signature(it, signed.whole, signature).is_ok())
}

/// Those of a sequence, up to the first that is damaged.
fn fields(sequence: &[u8]) -> impl Iterator<Item = Value<'_>> {
    let mut rest = Value::first_of(sequence).map_or(&[][..], |it| it.contents);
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
}
